package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cyclePollInterval is how often WatchCycle reads a cycle. A cycle's states are
// spread over a shard and up to 8 ledgers, and most cycles end within a second.
const cyclePollInterval = 100 * time.Millisecond

// GetCycle implements ClearingService.
func (g *Gateway) GetCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.Cycle, error) {
	cycle, err := g.getVisibleCycle(ctx, request)
	if err != nil {
		return nil, err
	}
	return cycle, nil
}

// WatchCycle implements ClearingService.
func (g *Gateway) WatchCycle(ctx context.Context, request *pb.GetCycleRequest, stream *connect.ServerStream[pb.Cycle]) error {
	var lastSent *pb.Cycle
	for {
		cycle, err := g.getVisibleCycle(ctx, request)
		if err != nil && (lastSent == nil || !err.Retryable) {
			return err
		}
		if err == nil && !proto.Equal(cycle, lastSent) {
			if err := stream.Send(cycle); err != nil || cycle.GetStatus().IsFinal() {
				return err
			}
			lastSent = cycle
		}
		if !wait.SleepUnlessDone(ctx, cyclePollInterval) {
			return ctx.Err()
		}
	}
}

// getVisibleCycle reports another party's cycle exactly as it does an unknown one.
func (g *Gateway) getVisibleCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.Cycle, *pb.Error) {
	if (request.SubmissionId == "") == (request.CycleId == "") {
		return nil, pb.NewError(codeInvalidArgument, "expected exactly one of submission_id and cycle_id")
	}
	findCycle, field, id := g.findBySubmissionID, "submission_id", request.SubmissionId
	if id == "" {
		findCycle, field, id = g.findByCycleID, "cycle_id", request.CycleId
	}
	cycle, isConclusive, err := findCycle(ctx, id)
	switch {
	case err != nil:
		return nil, err
	case cycle != nil && getCaller(ctx).redactCycle(cycle):
		return cycle, nil
	case isConclusive:
		return nil, pb.NewError(codeNotFound, "no cycle has %s=%q", field, id)
	}
	return nil, pb.NewError(codeUnavailable, "a coordinator shard did not answer, and no reachable ledger has a cycle with %s=%q", field, id)
}

// findBySubmissionID returns nil for an unknown cycle; isConclusive tells whether its shard said so.
func (g *Gateway) findBySubmissionID(ctx context.Context, submissionID string) (cycle *pb.Cycle, isConclusive bool, err *pb.Error) {
	if err := swap.ValidateID("submission_id", submissionID); err != nil {
		return nil, false, err
	}
	shard := g.shards[swap.GetShard(submissionID, len(g.shards))-1]
	cycle, isConclusive = findInShards(ctx, []*shardGroup{shard}, &pb.CyclesQuery{SubmissionIds: []string{submissionID}})
	if cycle != nil {
		return g.addLegStatuses(ctx, cycle), true, nil
	}
	// A shard that answers may never have received a submission that a gateway abandoned.
	return g.deriveCycle(ctx, submissionID, isConclusive), isConclusive, nil
}

func (g *Gateway) findByCycleID(ctx context.Context, cycleID string) (cycle *pb.Cycle, isConclusive bool, err *pb.Error) {
	hashlock, err := swap.ParseCycleID(cycleID)
	if err != nil {
		return nil, false, err
	}
	cycle, isConclusive = findInShards(ctx, g.shards, &pb.CyclesQuery{CycleId: swap.FormatCycleID(hashlock)})
	if cycle != nil {
		return g.addLegStatuses(ctx, cycle), isConclusive, nil
	}
	if !isConclusive {
		for _, view := range readSubmissions(ctx, g.ledgers, &pb.SubmissionsQuery{Hashlock: hashlock})[0] {
			if submissionID := view.Record.GetSubmissionId(); submissionID != "" {
				return g.deriveCycle(ctx, submissionID, false), false, nil
			}
		}
	}
	return nil, isConclusive, nil
}

// deriveCycle returns nil if the reachable ledgers cannot tell what the ID stands for.
func (g *Gateway) deriveCycle(ctx context.Context, submissionID string, isUnknownToShard bool) *pb.Cycle {
	views := readSubmissions(ctx, g.ledgers, &pb.SubmissionsQuery{SubmissionIds: []string{submissionID}})[0]
	cycle := swap.DeriveCycle(submissionID, views)
	if isKnownByMarkerOnly(cycle) && !isUnknownToShard && len(views) < len(g.ledgers) {
		// An earlier cycle with this ID may have settled on the unreachable ledgers.
		return nil
	}
	return cycle
}

// findInShards returns the one cycle that query names, or nil.
func findInShards(ctx context.Context, shards []*shardGroup, query *pb.CyclesQuery) (cycle *pb.Cycle, haveAllAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	haveAllAnswered = true
	for _, cycles := range mapConcurrently(shards, func(shard *shardGroup) []*pb.Cycle {
		// The result of a shard that does not answer has no cycles.
		result, _ := shard.executeQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}})
		return result.Cycles
	}) {
		if len(cycles) == 0 {
			haveAllAnswered = false
		} else if cycles[0].Status != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
			cycle = cycles[0]
		}
	}
	return cycle, haveAllAnswered
}

// addLegStatuses completes a shard's view of a cycle with that of its ledgers.
// They may already prove the outcome, which some gateway may have reported.
func (g *Gateway) addLegStatuses(ctx context.Context, cycle *pb.Cycle) *pb.Cycle {
	ledgers, err := g.selectLedgers(listLedgers(cycle))
	if err != nil || cycle.CycleId == "" {
		return cycle
	}
	views := readSubmissions(ctx, ledgers, &pb.SubmissionsQuery{SubmissionIds: []string{cycle.SubmissionId}})[0]
	derived := swap.DeriveCycle(cycle.SubmissionId, views)
	if derived.GetCycleId() == cycle.CycleId {
		cycle.LegStatuses = derived.LegStatuses
	} else if derived.GetStatus().IsFinal() && derived.CycleId != "" && !cycle.GetStatus().IsFinal() {
		// A later attempt has ended since the shard answered.
		cycle.CycleId, cycle.SupersededCycleIds, cycle.LegStatuses = derived.CycleId, derived.SupersededCycleIds, derived.LegStatuses
	}
	switch {
	case cycle.GetStatus().IsFinal():
	case derived.GetStatus().IsFinal():
		cycle.Status, cycle.Reason, cycle.FinishedAtMs, cycle.AwaitedLedgers = derived.Status, derived.Reason, derived.FinishedAtMs, nil
	default:
		awaited := slices.Concat(cycle.AwaitedLedgers, derived.GetAwaitedLedgers(), listSilentLedgers(listLedgers(cycle), views))
		if slices.Sort(awaited); len(awaited) > 0 {
			cycle.Status, cycle.AwaitedLedgers = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT, slices.Compact(awaited)
		}
	}
	return cycle
}
