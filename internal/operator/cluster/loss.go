package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// silenceTimeout is how long a ledger of the previous cluster may send nothing
// before it counts as lost.
const silenceTimeout = 3 * time.Second

var errEndOfStream = errors.New("reached the ledger's last entry")

// Loss is what the previous cluster did after a backup, and a restore would undo.
type Loss struct {
	ClaimedLegCount int `json:"claimed_leg_count"`
	// OtherChangeCount counts postings, amendments, cancellations, transfers and
	// account changes. The snapshots may hold those of the pause.
	OtherChangeCount int `json:"other_change_count"`
	// UnreadLedgers maps each ledger whose loss is not fully known to the cause.
	UnreadLedgers map[uint32]string `json:"unread_ledgers"`
}

// MeasureLoss reads the events that followed a backup from each ledger that
// survives, and passes each claimed leg to visit.
func (a *Access) MeasureLoss(ctx context.Context, backup *Backup, visit func(*pb.LegEvent)) (Loss, error) {
	if backup.ClusterID != a.Config.ID {
		return Loss{}, fmt.Errorf("the backup has cluster_id=%s, but %s has cluster_id=%s", backup.ClusterID, a.ClusterFile, a.Config.ID)
	}
	loss := Loss{UnreadLedgers: map[uint32]string{}}
	for _, ledger := range backup.Settings.GetLedgers() {
		err := a.readEvents(ctx, ledger.ID, backup.Groups[ledger.ID-1].Cursor, func(event *pb.LedgerEvent) {
			switch kind := event.Kind.(type) {
			case *pb.LedgerEvent_Leg:
				if kind.Leg.Status.GetState() == pb.LegState_LEG_STATE_CLAIMED {
					loss.ClaimedLegCount++
					visit(kind.Leg)
				}
			case *pb.LedgerEvent_Obligation, *pb.LedgerEvent_Transfer, *pb.LedgerEvent_Account:
				loss.OtherChangeCount++
			}
		})
		if err != nil {
			loss.UnreadLedgers[ledger.ID] = err.Error()
		}
	}
	return loss, ctx.Err()
}

// readEvents visits a ledger's events from afterCursor to its current end.
func (a *Access) readEvents(ctx context.Context, ledgerID uint32, afterCursor uint64, visit func(*pb.LedgerEvent)) error {
	ledger := a.NewGroupClient(config.RoleLedger, ledgerID)
	defer ledger.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	status, err := getLedgerStatus(ctx, ledger)
	if err != nil {
		return err
	}
	if status.Cursor < afterCursor {
		return fmt.Errorf("the ledger is at cursor=%d, before the backup's cursor=%d: it has lost its data", status.Cursor, afterCursor)
	}
	err = ledger.Subscribe(ctx, machine.StreamEvents, afterCursor, func(cursor uint64, _ int64, record []byte) error {
		silence.Reset(silenceTimeout)
		var batch pb.LedgerEventBatch
		if err := batch.UnmarshalVT(record); err != nil {
			return err
		}
		for _, event := range batch.Events {
			visit(event)
		}
		if cursor >= status.Cursor {
			return errEndOfStream
		}
		return nil
	})
	if errors.Is(err, errEndOfStream) {
		return nil
	}
	return err
}
