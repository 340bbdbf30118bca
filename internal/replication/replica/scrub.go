package replica

import (
	"errors"
	"io"

	"github.com/cervane/cervane/internal/replication/storage"
)

// runScrub reads the snapshot's files once in each Config.ScrubPeriod, so that damage is repaired while the peers' copies
// are intact.
func (n *Node) runScrub() {
	storage.RunScrub(n.ctx, n.config.ScrubPeriod, n.store.ListSnapshotFiles, func(number uint64, pacer io.Writer) {
		n.handleScrubResult(n.store.VerifyFile(number, pacer))
	})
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
