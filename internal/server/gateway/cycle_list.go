package gateway

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	selectInFlight = pb.CycleSelection_CYCLE_SELECTION_IN_FLIGHT
	selectFinished = pb.CycleSelection_CYCLE_SELECTION_FINISHED
	selectRecent   = pb.CycleSelection_CYCLE_SELECTION_RECENT
)

// ListCycles implements ClearingService.
func (g *Gateway) ListCycles(ctx context.Context, request *pb.ListCyclesRequest) (*pb.ListCyclesResponse, error) {
	client := getCaller(ctx)
	position, err := g.openPageToken(request)
	if err := getFirstError(err,
		client.resolveFilter("participant", &request.Participant),
		validateEnum("status", request.Status),
		validateEnum("selection", request.Selection),
	); err != nil {
		return nil, err
	}
	var sources []pageSource[pb.Cycle]
	for _, selection := range listSelections(request) {
		for _, shard := range g.shards {
			sources = append(sources, newCycleSource(shard, selection, request))
		}
	}
	var listed page[pb.Cycle]
	if request.Selection == selectRecent {
		listed, err = readAllSources(ctx, sources, request.AllowPartial)
		slices.SortStableFunc(listed.items, func(left, right *pb.Cycle) int { return cmp.Compare(right.FinishedAtMs, left.FinishedAtMs) })
		listed.items = listed.items[:min(len(listed.items), pb.GetPageSize(request.GetLimit()))]
	} else {
		listed, err = readPage(ctx, sources, position, pb.GetPageSize(request.GetLimit()), request.AllowPartial)
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(listed.unreachableGroups)
	return &pb.ListCyclesResponse{
		Cycles:            slices.DeleteFunc(listed.items, func(cycle *pb.Cycle) bool { return !client.redactCycle(cycle) }),
		NextPageToken:     g.sealPageToken(request, listed.next),
		UnreachableShards: slices.Compact(listed.unreachableGroups),
	}, nil
}

// listSelections puts cycles in flight first, so that one that finishes between
// two pages is listed twice instead of not at all.
func listSelections(request *pb.ListCyclesRequest) []pb.CycleSelection {
	switch {
	case request.Selection != pb.CycleSelection_CYCLE_SELECTION_UNSPECIFIED:
		return []pb.CycleSelection{request.Selection}
	case request.Status == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED:
		return []pb.CycleSelection{selectInFlight, selectFinished}
	case request.Status.IsFinal():
		return []pb.CycleSelection{selectFinished}
	}
	return []pb.CycleSelection{selectInFlight}
}

func newCycleSource(shard *shardGroup, selection pb.CycleSelection, request *pb.ListCyclesRequest) pageSource[pb.Cycle] {
	participant, status, limit := request.Participant, request.Status, uint32(pb.GetPageSize(request.GetLimit()))
	return pageSource[pb.Cycle]{group: shard.number, read: func(ctx context.Context, token []byte) ([]*pb.Cycle, []byte, *pb.Error) {
		query := &pb.CoordinatorQuery{}
		switch selection {
		case selectInFlight:
			query.Kind = &pb.CoordinatorQuery_InFlight{
				InFlight: &pb.InFlightCyclesQuery{Participant: participant, Status: status, Limit: limit, PageToken: token},
			}
		case selectFinished:
			query.Kind = &pb.CoordinatorQuery_Finished{
				Finished: &pb.FinishedCyclesQuery{Participant: participant, Status: status, Limit: limit, PageToken: token},
			}
		default:
			query.Kind = &pb.CoordinatorQuery_Recent{Recent: &pb.RecentCyclesQuery{Participant: participant, Status: status, Limit: limit}}
		}
		result, err := shard.executeQuery(ctx, query)
		return result.Cycles, result.NextPageToken, err
	}}
}
