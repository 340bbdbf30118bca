package cluster

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// countLedgers returns the number of ledgers in the backup.
func (m Manifest) countLedgers() (ledgerCount int) {
	for _, entry := range m.Groups {
		if entry.Group == (config.NodeID{Role: config.RoleLedger, Group: uint32(ledgerCount + 1)}).GetGroupName() {
			ledgerCount++
		}
	}
	return ledgerCount
}

// hasPausedLedger reports whether one of the first ledgerCount ledgers is paused.
func (a *Access) hasPausedLedger(ctx context.Context, ledgerCount int) (bool, error) {
	for index := range uint32(ledgerCount) {
		group := a.NewGroupClient(config.RoleLedger, index+1)
		status, err := getLedgerStatus(ctx, group)
		group.Close()
		if err != nil || status.Paused {
			return err == nil, err
		}
	}
	return false, nil
}

// submitWhilePaused keeps cycles from taking a debt between two batches, before its cancellation or its hold.
//
// A ledger that was added after the restore stays paused like the others, but is paused only once. Any other ledger
// that an operator has resumed gets the longest lease, which a failed run leaves in place.
func (r *ledgerReapplication) submitWhilePaused(ctx context.Context) error {
	if r.isPaused || !slices.Contains(r.isNew, true) && len(r.holdChanges) == 0 {
		return r.submitWrites(ctx)
	}
	setPause := func(requestID string, leaseMS *int64) error {
		pause := &pb.SetPausedCommand{RequestId: requestID, Paused: true, LeaseMs: leaseMS}
		return r.submitBatch(ctx, []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_SetPaused{SetPaused: pause}}})
	}
	if r.isAdded && r.isAnyPaused {
		if err := setPause("reapply-"+r.config.ClusterID, nil); err != nil {
			return err
		}
	}
	// A lease has no effect on a pause without one.
	if err := setPause("reapply-"+rand.Text(), new(maxPauseLimit.Milliseconds())); err != nil {
		return err
	}
	if err := r.submitWrites(ctx); err != nil {
		return err
	}
	return setPause("reapply-"+rand.Text(), new(int64(0)))
}
