package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// minClockAgreementTimeout lets a shard replace a measurement from before a restart of a ledger.
const minClockAgreementTimeout = 3 * time.Second

// WaitForClockAgreement returns an error if the first shard still refuses cycles for the skew of two ledgers after timeout.
// A shard that does not answer reports no skew.
func (a *Access) WaitForClockAgreement(ctx context.Context, timeout time.Duration) (skewErr error) {
	ctx, cancel := context.WithTimeout(ctx, max(timeout, minClockAgreementTimeout))
	defer cancel()
	shard := a.NewShardClient(1)
	defer shard.Close()
	for {
		if status, err := shard.FetchStatus(ctx); err == nil {
			skewErr = checkClockSpread(status.GetAdmission().GetLedgers(), a.Config.Settings)
		}
		if skewErr == nil || !wait.SleepUnlessDone(ctx, pollInterval) {
			return skewErr
		}
	}
}

func checkClockSpread(conditions []*pb.LedgerCondition, settings config.Settings) error {
	var earliest, latest, spreadMS int64
	for first, early := range conditions {
		for second, late := range conditions {
			if distanceMS := late.ClockOffsetMs - early.ClockOffsetMs; distanceMS > spreadMS && !early.Unavailable && !late.Unavailable {
				earliest, latest, spreadMS = int64(first+1), int64(second+1), distanceMS
			}
		}
	}
	limitMS := coordinator.GetMaxClockSpreadMS(settings.MaxStagger.Milliseconds(), settings.GetClockSkewMargin().Milliseconds())
	if spreadMS <= limitMS {
		return nil
	}
	return fmt.Errorf("the clock of ledger-%d is %s ahead of that of ledger-%d, and their cycles are refused above %s; "+
		"check NTP on their machines, and see ClockWrong in the runbook",
		latest, time.Duration(spreadMS)*time.Millisecond, earliest, time.Duration(limitMS)*time.Millisecond)
}
