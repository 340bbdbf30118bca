package outcome

import (
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxUnloggedRefusals bounds the memory that a dead shard costs (S10). A refusal
// beyond it rests on its markers alone.
const maxUnloggedRefusals = 100_000

// rememberRefusal keeps a refusal that is about to be reported until the shard has logged it.
// The shard would otherwise give a repetition its own reason at admission.
func (t *Tracker) rememberRefusal(submission *pb.CycleSubmission, cycle *pb.Cycle) {
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_REFUSED || !matchesSubmission(cycle, submission) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unloggedRefusals[submission.SubmissionId] == nil && len(t.unloggedRefusals) < maxUnloggedRefusals {
		t.unloggedRefusals[submission.SubmissionId] = &pb.DerivedRefusal{Submission: submission, Reason: cycle.Reason}
	}
}

// attachRefusals keeps the submissions of request from overtaking their unlogged refusals.
func (t *Tracker) attachRefusals(request *pb.CoordinatorRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, submission := range request.Submissions {
		if refusal := t.unloggedRefusals[submission.SubmissionId]; refusal != nil {
			request.Refusals = append(request.Refusals, refusal)
		}
	}
}

// logRefusals sends the unlogged refusals to the shard, and forgets those that it confirms.
func (t *Tracker) logRefusals() {
	t.mutex.Lock()
	var refusals []*pb.DerivedRefusal
	for _, id := range slices.Sorted(maps.Keys(t.unloggedRefusals)) {
		refusals = append(refusals, t.unloggedRefusals[id])
	}
	t.mutex.Unlock()
	for chunk := range slices.Chunk(refusals, maxSubmissionsPerRequest) {
		request := &pb.CoordinatorRequest{Refusals: chunk}
		t.environment.SubmitToShard(t.config.Shard, request, func(response *pb.CoordinatorResponse) {
			if response.Error != nil {
				return
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, refusal := range chunk {
				delete(t.unloggedRefusals, refusal.Submission.SubmissionId)
			}
		})
	}
}
