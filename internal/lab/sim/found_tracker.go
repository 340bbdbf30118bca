package sim

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// foundLookUpDelay, after the first timeout, leaves a finder time to write its markers.
const foundLookUpDelay = 14 * time.Second

// startFoundTracker runs the tracker of one incarnation of a finder, in an environment like a gateway's.
func (w *world) startFoundTracker(finder caller) *outcome.FoundTracker {
	g := &gateway{caller: finder, liveTasks: map[*task]struct{}{}}
	w.finderEnvironments = append(w.finderEnvironments, g)
	tracker := outcome.NewResolver(g, len(w.ledgers), swap.Shards{Count: len(w.shards)}).
		NewFoundTracker(w.settings.BuildOutcomeSettings)
	g.startTask(func() {
		for {
			tracker.ReadClocks(context.Background())
			g.Sleep(context.Background(), outcome.ClockInterval)
		}
	})
	for index := range w.shards {
		g.startTask(func() {
			for {
				g.Sleep(context.Background(), outcome.CheckInterval)
				tracker.CheckShard(context.Background(), index+1)
			}
		})
	}
	return tracker
}

// submitCycle gives done the shard's result. A cycle that no shard finishes is looked up later.
func (r *finderRole) submitCycle(submission *pb.CycleSubmission, done func(*pb.SubmissionResult)) {
	w, id := r.world, submission.GetSubmissionId()
	w.scheduleEvent(w.settings.FirstTimeout+foundLookUpDelay, func() {
		if w.rules.outcomes[id] == nil {
			w.gateways[0].lookUpCycle(id, func(cycle *pb.Cycle) {
				if cycle.GetStatus().IsFinal() && cycle.GetCycleId() == "" {
					w.statistics["found cycles refused by a marker"]++
				}
			})
		}
	})
	shard := swap.GetShard(id, len(w.shards))
	r.tracker.SubmitBatch(shard, wire.EncodeSubmissions(submission), func(response *pb.CoordinatorResponse) {
		if response.GetError() != nil {
			done(&pb.SubmissionResult{Error: response.GetError()})
		} else {
			done(expandResults(response, 1)[0])
		}
	})
}
