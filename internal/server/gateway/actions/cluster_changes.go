package actions

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const changePollInterval = time.Second

// RecordClusterChanges queues each change that the machines report, until ctx ends. Every gateway does so after each
// start, because a batch is idempotent.
func (s *Service) RecordClusterChanges(ctx context.Context, readReport func() *pb.MachineReport, getSettings func() *config.Settings) {
	isQueued := map[uint64]bool{}
	for wait.SleepUntilMultiple(ctx, changePollInterval) {
		expiredAtMS := time.Now().Add(-getSettings().HistoryRetention).UnixMilli()
		for _, batch := range readReport().GetChanges() {
			if !isQueued[batch.BatchId] && len(batch.Actions) > 0 && batch.Actions[0].TimeMs > expiredAtMS {
				isQueued[batch.BatchId] = true
				s.AddBatch(batch)
			}
		}
	}
}
