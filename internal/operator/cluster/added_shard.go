package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/driver"
)

// getMinAvailableDuration exceeds the time that a shard takes to report a ledger that does not answer it.
func getMinAvailableDuration(settings config.Settings) time.Duration {
	var maxCommitDelay time.Duration
	for _, ledger := range settings.GetLedgers() {
		maxCommitDelay = max(maxCommitDelay, ledger.CommitDelay)
	}
	return driver.UnavailableAfter + maxCommitDelay + time.Second
}

// waitForAddedShard returns once the shard that follows storedCount, if any, has reported every ledger as available for
// getMinAvailableDuration. The ledgers refuse its connections until they load the cluster file, and it refuses their
// cycles until it has reconnected.
func (a *Access) waitForAddedShard(ctx context.Context, storedCount int, timeout time.Duration) error {
	shard := a.Config.Settings.ShardCount
	if shard == storedCount {
		return nil
	}
	minDuration := getMinAvailableDuration(a.Config.Settings)
	ctx, cancel := context.WithTimeout(ctx, minDuration+timeout)
	defer cancel()
	group := a.NewShardClient(uint32(shard))
	defer group.Close()
	cause := context.DeadlineExceeded
	for since := time.Now(); ; {
		err := checkLedgersAvailable(ctx, group)
		switch {
		case err == nil && time.Since(since) >= minDuration:
			return nil
		case err != nil && ctx.Err() == nil:
			since, cause = time.Now(), err
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("shard=%d has not reached every ledger: %w", shard, cause)
		}
	}
}

func checkLedgersAvailable(ctx context.Context, shard *groupclient.Shard) error {
	status, err := shard.FetchStatus(ctx)
	if err != nil {
		return err
	}
	for index, condition := range status.GetAdmission().GetLedgers() {
		if condition.Unavailable {
			return fmt.Errorf("ledger=%d is unavailable", index+1)
		}
	}
	return nil
}
