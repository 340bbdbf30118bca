package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/storage"
)

const (
	defaultScrubPeriod = 24 * time.Hour
	// The first pass begins after 1/scrubDelayDivisor of the period.
	scrubDelayDivisor = 24
	// A scrub pauses for scrubPause after each scrubStepBytes, which gives at most 8 MiB/s.
	scrubStepBytes, scrubPause = 1 << 20, 125 * time.Millisecond
)

// scrubPacer is a writer that only takes time.
type scrubPacer struct {
	ctx          context.Context
	pendingBytes int
}

func (p *scrubPacer) Write(frame []byte) (int, error) {
	for p.pendingBytes += len(frame); p.pendingBytes >= scrubStepBytes; p.pendingBytes -= scrubStepBytes {
		wait.SleepUnlessDone(p.ctx, scrubPause)
	}
	return len(frame), p.ctx.Err()
}

// runScrub reads the snapshot's files once in each Config.ScrubPeriod, so that damage is repaired while the peers' copies
// are intact. Each pass has a random order, because a restart would otherwise always omit the same files.
func (n *Node) runScrub() {
	pacer := &scrubPacer{ctx: n.ctx}
	for wait.SleepUnlessDone(n.ctx, n.config.ScrubPeriod/scrubDelayDivisor) {
		numbers := n.store.ListSnapshotFiles()
		for _, index := range rand.Perm(len(numbers)) {
			n.handleScrubResult(n.store.VerifyFile(numbers[index], pacer))
			if !wait.SleepUnlessDone(n.ctx, n.config.ScrubPeriod/time.Duration(len(numbers))) {
				return
			}
		}
	}
}

// handleScrubResult gives up damaged data only while every peer serves. Nobody has needed that part yet, so the member
// is otherwise more useful as it is, and the next pass finds the damage again.
func (n *Node) handleScrubResult(err error) {
	if err == nil || n.ctx.Err() != nil {
		return
	}
	isRepairable := errors.Is(err, storage.ErrCorrupt) && len(n.config.Members) > 1 && n.checkEveryMember(isFollowingLeader)
	n.config.Logger.Error("the scrub cannot read a file", "error", err, "is_repairable", isRepairable)
	if isRepairable {
		n.stopIfCorrupt(err)
	}
}
