package gateway

import (
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	selectAll         = pb.CycleSelection_CYCLE_SELECTION_UNSPECIFIED
	selectInFlight    = pb.CycleSelection_CYCLE_SELECTION_IN_FLIGHT
	selectFinished    = pb.CycleSelection_CYCLE_SELECTION_FINISHED
	selectRecent      = pb.CycleSelection_CYCLE_SELECTION_RECENT
	selectNewestFirst = pb.CycleSelection_CYCLE_SELECTION_NEWEST_FIRST
	selectUnconfirmed = pb.CycleSelection_CYCLE_SELECTION_UNCONFIRMED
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
	listed, err := g.readCyclePage(ctx, request, position)
	if err != nil {
		return nil, err
	}
	return &pb.ListCyclesResponse{
		Cycles: slices.DeleteFunc(listed.items, func(cycle *pb.Cycle) bool {
			return !client.redactCycle(cycle)
		}),
		NextPageToken:     g.sealPageToken(request, listed.next),
		UnreachableShards: listed.unreachableGroups,
	}, nil
}

func (g *Gateway) readCyclePage(
	ctx context.Context, request *pb.ListCyclesRequest, position pagePosition,
) (page[*pb.Cycle], *pb.Error) {
	if request.Selection == selectRecent || request.Selection == selectNewestFirst ||
		request.Selection == selectFinished && len(g.shards) > 1 {
		merged, scans, err := mergeCycles(ctx, g.shards, request, position.token)
		if err == nil && request.Selection != selectRecent {
			merged.next, err = getNextScanPosition(ctx, scans, request)
		}
		return merged, err
	}
	var sources []pageSource[*pb.Cycle]
	for _, shard := range g.shards {
		sources = append(sources, g.newCycleSource(shard, resolveSelection(request), request))
	}
	return readPage(ctx, sources, position, pb.GetPageSize(request.GetLimit()), request.AllowPartial)
}

// resolveSelection narrows the request's selection to the one that its status implies.
func resolveSelection(request *pb.ListCyclesRequest) pb.CycleSelection {
	switch {
	case request.Selection != selectAll || request.Status == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED:
		return request.Selection
	case request.Status.IsFinal():
		return selectFinished
	}
	return selectInFlight
}

func (g *Gateway) newCycleSource(
	shard *shardGroup, selection pb.CycleSelection, request *pb.ListCyclesRequest,
) pageSource[*pb.Cycle] {
	participant, status, limit := request.Participant, request.Status, uint32(pb.GetPageSize(request.GetLimit()))
	return pageSource[*pb.Cycle]{group: shard.number, read: func(
		ctx context.Context, token []byte,
	) ([]*pb.Cycle, []byte, *pb.Error) {
		query := &pb.CoordinatorQuery{}
		switch selection {
		case selectAll:
			query.Kind = &pb.CoordinatorQuery_All{
				All: &pb.AllCyclesQuery{Participant: participant, Limit: limit, PageToken: token},
			}
		case selectInFlight:
			query.Kind = &pb.CoordinatorQuery_InFlight{
				InFlight: &pb.InFlightCyclesQuery{
					Participant: participant, Status: status, Limit: limit, PageToken: token,
				},
			}
		case selectUnconfirmed:
			return readUnconfirmedCycles(ctx, shard, status,
				&pb.InFlightCyclesQuery{Participant: participant, Limit: limit, PageToken: token, Unconfirmed: true})
		default:
			query.Kind = &pb.CoordinatorQuery_Finished{
				Finished: &pb.FinishedCyclesQuery{
					Participant: participant, Status: status, Limit: limit, PageToken: token,
				},
			}
		}
		result, err := shard.executeQuery(ctx, query)
		cycles := g.newResolver(g.ledgers).CompleteList(ctx, int(shard.number), result.Cycles)
		return slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool {
			return selection == selectInFlight && cycle.Status.IsFinal()
		}), result.NextPageToken, err
	}}
}

// readUnconfirmedCycles reads a page of unconfirmed cycles, and then their outcomes, which it filters by status.
// A cycle whose outcome has expired from history has no status.
func readUnconfirmedCycles(
	ctx context.Context, shard *shardGroup, status pb.CycleStatus, query *pb.InFlightCyclesQuery,
) (cycles []*pb.Cycle, nextToken []byte, err *pb.Error) {
	listed, err := shard.executeQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}})
	if err != nil || len(listed.Cycles) == 0 {
		return nil, nil, err
	}
	lookup := &pb.CyclesQuery{}
	for _, cycle := range listed.Cycles {
		lookup.SubmissionIds = append(lookup.SubmissionIds, cycle.SubmissionId)
	}
	outcomes, err := shard.executeQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: lookup}})
	if err != nil {
		return nil, nil, err
	}
	for index, outcome := range outcomes.Cycles {
		cycle := listed.Cycles[index]
		cycle.Status, cycle.Reason, cycle.FinishedAtMs = outcome.Status, outcome.Reason, outcome.FinishedAtMs
		if status == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED || status == cycle.Status {
			cycles = append(cycles, cycle)
		}
	}
	return cycles, listed.NextPageToken, nil
}
