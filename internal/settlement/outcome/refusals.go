package outcome

import (
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These bound the memory that a dead shard costs (S10). A refusal
// beyond them waits on its ledgers for CollectRefusals.
const (
	maxUnloggedRefusals = 100_000
	maxUnloggedBytes    = 32 << 20
)

// maxRefusalsPerRequest keeps a request of the largest submissions, 72 KiB each, below a replica's payload limit.
const maxRefusalsPerRequest = 100

func (t *Tracker) addRefusal(refusal *pb.DerivedRefusal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addRefusalLocked(refusal)
}

// addRefusalLocked reports whether the tracker has a refusal with that ID afterwards.
func (t *Tracker) addRefusalLocked(refusal *pb.DerivedRefusal) bool {
	id := refusal.Submission.SubmissionId
	if t.unloggedRefusals[id].GetUnmarked() && !refusal.Unmarked {
		t.removeRefusalLocked(id)
	}
	if t.unloggedRefusals[id] == nil && len(t.unloggedRefusals) < maxUnloggedRefusals &&
		t.unloggedBytes < maxUnloggedBytes {
		t.unloggedRefusals[id] = refusal
		t.unloggedBytes += refusal.SizeVT()
	}
	return t.unloggedRefusals[id] != nil
}

func (t *Tracker) removeRefusalLocked(submissionID string) {
	t.unloggedBytes -= t.unloggedRefusals[submissionID].SizeVT()
	delete(t.unloggedRefusals, submissionID)
}

// listRefusals returns the unlogged refusals of waiters, which their submissions must not overtake.
func (t *Tracker) listRefusals(waiters []*waiter) (refusals []*pb.DerivedRefusal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.unloggedRefusals) == 0 {
		return nil
	}
	for _, pending := range waiters {
		if refusal := t.unloggedRefusals[pending.id]; refusal != nil {
			refusals = append(refusals, refusal)
		}
	}
	return refusals
}

// logRefusals sends the unlogged refusals to the shard, and forgets those that it confirms.
func (t *Tracker) logRefusals() {
	t.mutex.Lock()
	var refusals []*pb.DerivedRefusal
	for _, id := range slices.Sorted(maps.Keys(t.unloggedRefusals)) {
		refusals = append(refusals, t.unloggedRefusals[id])
	}
	t.mutex.Unlock()
	for chunk := range slices.Chunk(refusals, maxRefusalsPerRequest) {
		request := &pb.CoordinatorRequest{Refusals: chunk}
		t.environment.SubmitToShard(t.config.Shard, request, func(response *pb.CoordinatorResponse, _ bool) {
			if response.Error != nil {
				return
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, id := range response.WrongShardRefusalIds {
				t.forwardRefusalLocked(id)
			}
			for _, refusal := range chunk {
				id := refusal.Submission.SubmissionId
				if t.unloggedRefusals[id] == refusal && !slices.Contains(response.DeferredRefusalIds, id) {
					t.removeRefusalLocked(id)
				}
			}
		})
	}
}
