package node

import (
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxFinderRequestBytes keeps a request far below the replica's payload limit
// and, at 100 bytes or more for each submission, below the shard's count limit.
const maxFinderRequestBytes = 512 << 10

func (v *finderView) sendSubmissions() error {
	for {
		select {
		case <-v.stopped:
			return nil
		case submissions := <-v.submissions:
			byShard, sizes := make([][]*pb.CycleSubmission, len(v.shards)), make([]int, len(v.shards))
			for _, submission := range submissions {
				index := swap.GetShard(submission.SubmissionId, len(v.shards)) - 1
				byShard[index] = append(byShard[index], submission)
				if sizes[index] += max(submission.SizeVT(), 100); sizes[index] >= maxFinderRequestBytes {
					v.sendRequest(index, byShard[index])
					byShard[index], sizes[index] = nil, 0
				}
			}
			for index, rest := range byShard {
				if len(rest) > 0 {
					v.sendRequest(index, rest)
				}
			}
		}
	}
}

func (v *finderView) sendRequest(shardIndex int, submissions []*pb.CycleSubmission) {
	payload := pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)})
	v.shards[shardIndex].client.Submit(payload, replica.PriorityNormal, func(encoded []byte, err error) {
		response, err := decodeShardResponse(encoded, err)
		var failed []*pb.Cycle
		if err != nil {
			for _, submission := range submissions {
				failed = append(failed, &pb.Cycle{SubmissionId: submission.SubmissionId})
			}
		}
		for _, result := range response.GetResults() {
			if submissionID := submissions[result.Index].SubmissionId; result.Error != nil {
				v.role.environment.Logger.Error("shard rejected a finder's submission",
					"submission_id", submissionID, "cause", result.Error)
				failed = append(failed, &pb.Cycle{SubmissionId: submissionID})
			} else if result.Cycle != nil {
				failed = append(failed, result.Cycle)
			}
		}
		if len(failed) > 0 {
			// The callback must not block. The in-flight limit bounds these goroutines.
			go v.postInput(func() { v.applyOutcomes(failed) })
		}
	})
}
