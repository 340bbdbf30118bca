package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// countPausedLedgers counts the pauses without a lease among the first ledgerCount ledgers.
func (a *Access) countPausedLedgers(ctx context.Context, ledgerCount int) (pausedCount int, err error) {
	days := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: math.MaxUint32}}
	query := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: days}})
	for index := range uint32(ledgerCount) {
		group, result := a.NewGroupClient(config.RoleLedger, index+1), &pb.LedgerQueryResult{}
		answer, err := group.QueryLinearizable(ctx, query)
		group.Close()
		if err == nil {
			err = result.UnmarshalVT(answer)
		}
		if err != nil {
			return 0, err
		}
		if result.Error != nil {
			return 0, result.Error
		}
		if result.Day.GetIsPausedWithoutLease() {
			pausedCount++
		}
	}
	return pausedCount, nil
}

// buildPause returns a pause without a lease if leaseMS is nil.
func buildPause(requestID string, leaseMS *int64) *pb.LedgerCommand {
	pause := &pb.SetPausedCommand{RequestId: requestID, Paused: true, LeaseMs: leaseMS}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{SetPaused: pause}}
}

// buildRestorePause returns the pause of a ledger that the restore could not pause. Its ID lets it apply only once.
func buildRestorePause(clusterID string) *pb.LedgerCommand {
	return buildPause("reapply-"+clusterID, nil)
}

// pauseAddedLedger pauses the ledger that follows the first storedCount, if the cluster is a restored one and all of
// those are still paused. It must precede the ledger's first use, because a schedule waits only while none runs.
func (a *Access) pauseAddedLedger(ctx context.Context, storedCount int, timeout time.Duration) error {
	_, err := os.Stat(filepath.Join(a.layout.getDirectory(), originFileName))
	if storedCount == a.Config.Settings.LedgerCount || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if pausedCount, err := a.countPausedLedgers(ctx, storedCount); err != nil || pausedCount < storedCount {
		return err
	}
	group := a.NewGroupClient(config.RoleLedger, uint32(storedCount+1))
	defer group.Close()
	return (&ledgerReapplication{group: group}).submitBatch(ctx, []*pb.LedgerCommand{buildRestorePause(a.Config.ID)})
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
		return r.submitBatch(ctx, []*pb.LedgerCommand{buildPause(requestID, leaseMS)})
	}
	if r.isAdded && r.isAnyPaused {
		if err := r.submitBatch(ctx, []*pb.LedgerCommand{buildRestorePause(r.config.ClusterID)}); err != nil {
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
