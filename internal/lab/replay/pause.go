package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// finalPauseLease covers the audit. It ends the pause of a cluster that outlives a killed run.
const finalPauseLease = 15 * time.Minute

// preventLateCycles keeps a quiescent cluster unchanged until resumeLedgers, so that the output files agree.
// The finder would otherwise probe each vanished participant again, with a cycle of one minor unit.
func (r *run) preventLateCycles(ctx context.Context) error {
	if r.output == nil || len(r.day.agents) == 0 {
		return nil
	}
	for ledger := uint32(1); int(ledger) <= r.settings.LedgerCount; ledger++ {
		if r.faults.isPermanentlyDown(config.RoleLedger, ledger) {
			continue
		}
		r.pausedLedgers = append(r.pausedLedgers, ledger)
		if err := r.setPauseLease(ctx, ledger, finalPauseLease); err != nil {
			return err
		}
	}
	// A probe may have begun before the pause.
	return r.waitForQuiescence(ctx)
}

func (r *run) resumeLedgers(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lostNodeTimeout)
	defer cancel()
	for _, ledger := range r.pausedLedgers {
		err = errors.Join(err, r.setPauseLease(ctx, ledger, 0))
	}
	return err
}

func (r *run) setPauseLease(ctx context.Context, ledger uint32, lease time.Duration) error {
	_, err := r.client.PauseLedger(ctx, &pb.PauseLedgerRequest{
		RequestId: r.writer.createRequestID(), Ledger: ledger, Paused: true, LeaseMs: new(lease.Milliseconds()),
	})
	if err != nil {
		return fmt.Errorf("set the pause of ledger=%d to lease=%s: %w", ledger, lease, err)
	}
	return nil
}
