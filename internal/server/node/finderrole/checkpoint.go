package finderrole

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	missCheckpointInterval = time.Second
	// mandateQueryTimeout bounds the read of one page of a debtor's events.
	mandateQueryTimeout = 10 * time.Second
)

type datedCheckpoint struct {
	checkpoint *pb.MissCheckpoint
	exportedAt time.Time
	leaseEpoch uint64
}

// checkpointExchange passes the checkpoints of one view between its planning goroutine and the lease goroutine.
type checkpointExchange struct {
	// received is the next checkpoint to import, and exported the next to store in shard 1.
	received, exported atomic.Pointer[datedCheckpoint]
	// mandateChecks leads to runMandateChecks. Each export offers the unfinished checks again.
	mandateChecks chan []finder.MandateCheck
	// The lease goroutine owns receivedEpoch.
	receivedEpoch uint64
	// The planning goroutine owns importedEpoch and exportedAt.
	importedEpoch uint64
	exportedAt    time.Time
}

func (e *checkpointExchange) fillRequest(request *pb.FinderLeaseRequest, now time.Time) {
	request.KnownEpoch = e.receivedEpoch
	// The shard dates a checkpoint on arrival, so an old one would lengthen its back-offs.
	if exported := e.exported.Swap(nil); exported != nil && exported.leaseEpoch == e.receivedEpoch &&
		now.Sub(exported.exportedAt) < missCheckpointInterval {
		request.Checkpoint = exported.checkpoint
	}
}

func (e *checkpointExchange) observeResponse(
	request *pb.FinderLeaseRequest, response *pb.CoordinatorResponse, now time.Time,
) {
	if lease := response.FinderLease; lease.GetHolder() == request.Holder && lease.Epoch != request.KnownEpoch {
		age := time.Duration(response.TimeMs-lease.CheckpointAtMs) * time.Millisecond
		e.receivedEpoch = lease.Epoch
		e.received.Store(&datedCheckpoint{lease.Checkpoint, now.Add(-age), lease.Epoch})
	}
}

// synchronizeFinder imports a received checkpoint into core, or exports one at each missCheckpointInterval.
func (e *checkpointExchange) synchronizeFinder(core *finder.Finder, now time.Time) {
	if received := e.received.Swap(nil); received != nil {
		e.importedEpoch = received.leaseEpoch
		core.ImportMisses(received.checkpoint, now.Sub(received.exportedAt).Milliseconds())
	} else if e.importedEpoch != 0 && now.Sub(e.exportedAt) >= missCheckpointInterval {
		e.exportedAt = now
		e.exported.Store(&datedCheckpoint{core.ExportMisses(), now, e.importedEpoch})
		if checks := core.ListMandateChecks(); len(checks) > 0 {
			select {
			case e.mandateChecks <- checks:
			default:
			}
		}
	}
}

// runMandateChecks ends the imported rejections that a mandate has ended since their checkpoint.
func (v *graphView) runMandateChecks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case checks := <-v.checkpoints.mandateChecks:
			hasLedgerFailed := map[uint32]bool{}
			for _, check := range checks {
				hasLedgerFailed[check.LedgerID] = hasLedgerFailed[check.LedgerID] || v.checkMandate(ctx, check) != nil
			}
		}
	}
}

func (v *graphView) checkMandate(ctx context.Context, check finder.MandateCheck) error {
	isFound, err := check.FindMandate(func(query []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, mandateQueryTimeout)
		defer cancel()
		return v.ledgers[check.LedgerID-1].client.Query(ctx, query, replica.Linearizable)
	})
	if err == nil {
		v.postInput(func() { v.core.FinishMandateCheck(check, isFound) })
	}
	return err
}
