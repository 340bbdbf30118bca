package cycles

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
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
func (s *Service) ListCycles(ctx context.Context, request *pb.ListCyclesRequest) (*pb.ListCyclesResponse, error) {
	client := access.GetCaller(ctx)
	position, err := s.pageTokens.OpenToken(request)
	if err := apierror.GetFirst(err,
		client.ResolveFilter("participant", &request.Participant),
		apierror.ValidateEnum("status", request.Status),
		apierror.ValidateEnum("selection", request.Selection),
	); err != nil {
		return nil, err
	}
	listed, err := s.readCyclePage(ctx, request, position)
	if err != nil {
		return nil, err
	}
	return &pb.ListCyclesResponse{
		Cycles: slices.DeleteFunc(listed.Items, func(cycle *pb.Cycle) bool {
			return !redactCycle(client, cycle)
		}),
		NextPageToken:     s.pageTokens.SealToken(request, listed.Next),
		UnreachableShards: listed.UnreachableGroups,
	}, nil
}

func (s *Service) readCyclePage(
	ctx context.Context, request *pb.ListCyclesRequest, position paging.Position,
) (paging.Page[*pb.Cycle], *pb.Error) {
	if request.Selection == selectRecent || request.Selection == selectNewestFirst ||
		request.Selection == selectFinished && len(s.groups.Shards) > 1 {
		merged, scans, err := mergeCycles(ctx, s.groups.Shards, request, position.Token)
		if err == nil && request.Selection != selectRecent {
			merged.Next, err = getNextScanPosition(ctx, scans, request)
		}
		return merged, err
	}
	var sources []paging.Source[*pb.Cycle]
	for _, shard := range s.groups.Shards {
		sources = append(sources, s.newCycleSource(shard, resolveSelection(request), request))
	}
	if request.Selection == selectUnconfirmed || request.Selection == selectAll && request.Status.IsFinal() {
		return s.readPageWithUnloggedOutcomes(ctx, sources, request, position)
	}
	return paging.ReadPage(ctx, sources, position, pb.GetPageSize(request.GetLimit()), request.AllowPartial)
}

// readPageWithUnloggedOutcomes reads sources, which have the logged outcomes, and then each shard's unlogged ones.
func (s *Service) readPageWithUnloggedOutcomes(
	ctx context.Context, sources []paging.Source[*pb.Cycle], request *pb.ListCyclesRequest, position paging.Position,
) (paging.Page[*pb.Cycle], *pb.Error) {
	for _, shard := range s.groups.Shards {
		sources = append(sources, s.newUnloggedOutcomeSource(shard, request))
	}
	listed, err := paging.ReadPage(ctx, sources, position, pb.GetPageSize(request.GetLimit()), request.AllowPartial)
	slices.Sort(listed.UnreachableGroups)
	listed.UnreachableGroups = slices.Compact(listed.UnreachableGroups)
	// The sources of one page are read concurrently, so a shard may log an outcome between its two reads.
	isListed := map[string]bool{}
	listed.Items = slices.DeleteFunc(listed.Items, func(cycle *pb.Cycle) bool {
		isDuplicate := isListed[cycle.SubmissionId]
		isListed[cycle.SubmissionId] = true
		return isDuplicate
	})
	return listed, err
}

// newUnloggedOutcomeSource lists the cycles that match request, that shard has IN_DOUBT, and whose outcome a ledger has.
// The shard cannot log them until an awaited ledger returns.
func (s *Service) newUnloggedOutcomeSource(shard *groupclient.Shard, request *pb.ListCyclesRequest) paging.Source[*pb.Cycle] {
	return paging.Source[*pb.Cycle]{Group: shard.Number, Read: func(
		ctx context.Context, token []byte,
	) ([]*pb.Cycle, []byte, *pb.Error) {
		query := &pb.InFlightCyclesQuery{
			Participant: request.Participant, Status: pb.CycleStatus_CYCLE_STATUS_IN_DOUBT,
			Limit: uint32(pb.GetPageSize(request.GetLimit())), PageToken: token,
		}
		result, err := shard.ExecuteQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}})
		cycles := s.completeCycleList(ctx, shard, result.Cycles)
		return slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool {
			return request.Status != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED && cycle.Status != request.Status ||
				request.Selection == selectUnconfirmed && len(cycle.UnconfirmedLedgers) == 0
		}), result.NextPageToken, err
	}}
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

func (s *Service) newCycleSource(
	shard *groupclient.Shard, selection pb.CycleSelection, request *pb.ListCyclesRequest,
) paging.Source[*pb.Cycle] {
	participant, status, limit := request.Participant, request.Status, uint32(pb.GetPageSize(request.GetLimit()))
	return paging.Source[*pb.Cycle]{Group: shard.Number, Read: func(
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
		result, err := shard.ExecuteQuery(ctx, query)
		cycles := s.completeCycleList(ctx, shard, result.Cycles)
		return slices.DeleteFunc(cycles, func(cycle *pb.Cycle) bool {
			return selection == selectInFlight && cycle.Status.IsFinal()
		}), result.NextPageToken, err
	}}
}

// completeCycleList ignores the deadline of ctx, which one unreachable ledger would exhaust with allow_partial.
// Each call of CompleteList to a group has its own timeout.
func (s *Service) completeCycleList(ctx context.Context, shard *groupclient.Shard, cycles []*pb.Cycle) []*pb.Cycle {
	return s.newResolver(s.groups.Ledgers).CompleteList(context.WithoutCancel(ctx), int(shard.Number), cycles)
}

// readUnconfirmedCycles reads a page of unconfirmed cycles, and then their outcomes, which it filters by status.
// A cycle whose outcome has expired from history has no status.
func readUnconfirmedCycles(
	ctx context.Context, shard *groupclient.Shard, status pb.CycleStatus, query *pb.InFlightCyclesQuery,
) (cycles []*pb.Cycle, nextToken []byte, err *pb.Error) {
	listed, err := shard.ExecuteQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}})
	if err != nil || len(listed.Cycles) == 0 {
		return nil, nil, err
	}
	lookup := &pb.CyclesQuery{}
	for _, cycle := range listed.Cycles {
		lookup.SubmissionIds = append(lookup.SubmissionIds, cycle.SubmissionId)
	}
	outcomes, err := shard.ExecuteQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: lookup}})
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
