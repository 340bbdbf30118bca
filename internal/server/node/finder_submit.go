package node

import (
	"slices"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxFinderBatchCount keeps a request with the longest names below the replica's payload limit.
	maxFinderBatchCount = 1_000
	// typicalSubmissionBytes sizes the buffer of a batch.
	typicalSubmissionBytes = 96
)

// sendSubmissions gives the batches to the shards in turn, and skips those without a leader.
func (v *finderView) sendSubmissions() error {
	for shardIndex := 0; ; {
		select {
		case <-v.stopped:
			return nil
		case cycles := <-v.submissions:
			for batch := range slices.Chunk(cycles, maxFinderBatchCount) {
				for range v.shards {
					shardIndex = (shardIndex + 1) % len(v.shards)
					if v.shards[shardIndex].client.HasLeader() {
						break
					}
				}
				v.sendBatch(v.shards[shardIndex].client, batch)
			}
		}
	}
}

func (v *finderView) sendBatch(shard *replica.Client, cycles []finder.Cycle) {
	batch := v.core.AppendSubmissions(make([]byte, 0, typicalSubmissionBytes*len(cycles)), cycles)
	shard.Submit(pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: batch}), replica.PriorityNormal,
		func(encoded []byte, err error) {
			response, err := decodeShardResponse(encoded, err)
			var refusals []finder.Refusal
			for index := 0; err != nil && index < len(cycles); index++ {
				refusals = append(refusals, finder.Refusal{Number: cycles[index].Number})
			}
			for _, result := range response.GetResults() {
				number := cycles[result.Index].Number
				if result.Error != nil {
					v.role.environment.Logger.Error("shard rejected a finder's submission", "number", number,
						"cause", result.Error)
				}
				refusals = finder.AppendResultRefusal(refusals, number, result)
			}
			if len(refusals) > 0 {
				// The callback must not block. The in-flight limit bounds these goroutines.
				go v.postInput(func() { v.core.ApplyRefusals(refusals) })
			}
		})
}
