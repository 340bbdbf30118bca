package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// rebuildWitnessTimeout bounds one wait for silent witnesses, which may know that the group had continued while it was
// detached.
const rebuildWitnessTimeout = 10 * time.Second

// ErrCopyProven stops a replica whose copy from the log archive has been proven after its rebuild. The caller starts
// it again, and its survey then hears the witnesses that have returned.
var ErrCopyProven = errors.New("the witnesses have confirmed the log archive's copy")

// proveCopy reports whether a survey will find any confirmed commit after the copy of header. That needs every witness,
// or only the gateways if none has rebooted and the archive has seen no detachment. The archive's view alone proves
// nothing, because it cannot tell a partition from the loss of the group's machines.
// See journal/decisions/log-archive.md.
func (n *Node) proveCopy(ctx context.Context, header *pb.ArchiveCopyPart_Header) bool {
	if n.config.ListWitnesses == nil || header.IsImported {
		return false
	}
	var gateways sync.WaitGroup
	haveGatewaysConfirmed := false
	if header.WasAttached {
		gateways.Go(func() {
			haveGatewaysConfirmed = waitForWitnesses(ctx, n.config.ListGatewayWitnesses(), header.LastAppendTimeMs,
				(*pb.WitnessReport).GetInMemorySinceMs)
		})
	}
	haveAllConfirmed := waitForWitnesses(ctx, n.config.ListWitnesses(), header.LastAppendTimeMs, (*pb.WitnessReport).GetRecordingSinceMs)
	gateways.Wait()
	return haveAllConfirmed || haveGatewaysConfirmed
}

// waitForWitnesses returns once each of silent has answered, so that the survey after the rebuild hears it too. It
// reports whether all have kept their files since before copyTimeMS, according to getSinceMS.
func waitForWitnesses(ctx context.Context, silent []Witness, copyTimeMS int64, getSinceMS func(*pb.WitnessReport) int64) (isWitnessed bool) {
	ctx, cancel := context.WithTimeout(ctx, rebuildWitnessTimeout)
	defer cancel()
	var hasGap atomic.Bool
	for {
		var calls sync.WaitGroup
		for index, witness := range silent {
			calls.Go(func() {
				report, err := witness(ctx, &pb.WitnessQuery{})
				if err != nil {
					return
				}
				if silent[index] = nil; getSinceMS(report) == 0 || getSinceMS(report) > copyTimeMS {
					hasGap.Store(true)
				}
			})
		}
		calls.Wait()
		silent = slices.DeleteFunc(silent, func(witness Witness) bool { return witness == nil })
		if len(silent) == 0 || !wait.SleepUnlessDone(ctx, lossPollInterval) {
			return len(silent) == 0 && !hasGap.Load()
		}
	}
}

func (n *Node) getUnprovenCopy() *pb.ArchiveCopyPart_Header {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetUnprovenCopy()
}

// runLateProof keeps asking the witnesses while the log is an unproven copy, so that one which was only down costs no
// accepted loss.
func (n *Node) runLateProof() {
	for wait.SleepUnlessDone(n.ctx, copyPollInterval) {
		header := proto.CloneOf(n.getUnprovenCopy())
		if header == nil {
			return
		}
		if header.IsProven = n.proveCopy(n.ctx, header); header.IsProven && n.getUnprovenCopy() != nil {
			n.cancel(cmp.Or(n.store.RecordArchiveCopy(header), ErrCopyProven))
		}
	}
}
