package finderrole

import (
	"slices"

	"github.com/cervane/cervane/internal/netting/finder"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxBatchCount keeps a request with the longest names below the replica's payload limit.
	maxBatchCount = 1_000
	// typicalSubmissionBytes sizes the buffer of a batch.
	typicalSubmissionBytes = 96
)

// sendSubmissions gives the batches to the shards in turn, and skips those that are silent or have no leader.
func (v *graphView) sendSubmissions() error {
	for shardIndex := 0; ; {
		select {
		case <-v.stopped:
			return nil
		case cycles := <-v.submissions:
			for batch := range slices.Chunk(cycles, maxBatchCount) {
				for range v.shards {
					shardIndex = (shardIndex + 1) % len(v.shards)
					if v.shards[shardIndex].client.HasLeader() && !v.tracker.IsShardSilent(shardIndex+1) {
						break
					}
				}
				v.sendBatch(shardIndex+1, batch)
			}
		}
	}
}

func (v *graphView) sendBatch(shard int, cycles []finder.Cycle) {
	handleResponse := func(response *pb.CoordinatorResponse) {
		var refusals []finder.Refusal
		for index := 0; response.Error != nil && index < len(cycles); index++ {
			refusals = append(refusals, finder.Refusal{Number: cycles[index].Number})
		}
		for _, result := range response.Results {
			number := cycles[result.Index].Number
			if result.Error != nil {
				v.role.config.Logger.Error("shard rejected a finder's submission", "number", number,
					"cause", result.Error)
			}
			refusals = finder.AppendResultRefusal(refusals, number, result)
		}
		if len(refusals) > 0 {
			// The callback must not block. The in-flight limit bounds these goroutines.
			go v.postInput(func() { v.core.ApplyRefusals(refusals) })
		}
	}
	tracker := v.tracker
	if tracker.IsShardSilent(shard) {
		silence := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard=%d does not answer", shard)
		handleResponse(&pb.CoordinatorResponse{Error: silence})
		return
	}
	batch := make([]byte, 0, typicalSubmissionBytes*len(cycles))
	tracker.SubmitBatch(shard, v.core.AppendSubmissions(batch, cycles, tracker.ListDeadlines()...), handleResponse)
}
