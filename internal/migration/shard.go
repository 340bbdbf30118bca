package migration

import (
	"fmt"
	"strings"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// convertShard loads state into target, and converts the retained outcomes.
func convertShard(
	state *oldpb.CoordinatorSnapshot, shardCount int, target *coordinator.Machine,
	past machine.HistoryReader, history machine.History,
) error {
	// The present snapshot has every other field of format 1, with the same number.
	state.RecentCycles, state.IndexBuckets, state.FormatVersion = nil, nil, coordinator.SnapshotFormatVersion
	snapshot := &pb.CoordinatorSnapshot{}
	if err := snapshot.UnmarshalVT(oldpb.Encode(state)); err != nil {
		return err
	}
	if snapshot.Policy != nil {
		snapshot.Policy.ShardCount = uint32(shardCount)
	}
	if err := target.LoadSnapshot(snapshot); err != nil {
		return err
	}
	return convertOutcomes(target, past, history)
}

// convertOutcomes re-encodes both streams. Only a cycle's history key has its no_wait.
func convertOutcomes(target *coordinator.Machine, past machine.HistoryReader, history machine.History) error {
	noWaitIDs := map[string]bool{}
	err := scanMessages(past, keySubmission, func(submissionID string, finished *oldpb.FinishedCycle) {
		if finished.NoWait && !strings.HasPrefix(submissionID, swap.FinderPrefix) {
			noWaitIDs[submissionID] = true
		}
	})
	for stream := machine.Stream(0); stream < machine.StreamCount && err == nil; stream++ {
		err = history.(machine.Rewriter).RewriteRecords(stream, func(cursor uint64, record []byte) ([]byte, error) {
			// The present CycleBatch only adds fields to that of format 1.
			batch := &pb.CycleBatch{}
			if err := batch.UnmarshalVT(record); err != nil {
				return nil, fmt.Errorf("decode the cycles at cursor=%d: %w", cursor, err)
			}
			outcomes := make([]wire.Outcome, len(batch.Cycles))
			for index, cycle := range batch.Cycles {
				outcomes[index] = wire.ConvertCycle(cycle)
				outcomes[index].NoWait = noWaitIDs[cycle.SubmissionId]
			}
			if stream == machine.StreamEvents {
				return target.ImportOutcomes(history, cursor, outcomes), nil
			}
			var notices []byte
			for index := range outcomes {
				notices = wire.AppendOutcome(notices, &outcomes[index])
			}
			return notices, nil
		})
	}
	return err
}
