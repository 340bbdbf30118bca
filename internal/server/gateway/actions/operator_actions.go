package actions

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListOperatorActions implements ClearingService.
func (s *Service) ListOperatorActions(
	ctx context.Context, request *pb.ListOperatorActionsRequest,
) (*pb.ListOperatorActionsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	err = apierror.GetFirst(tokenError, err, access.GetCaller(ctx).ResolveFilter("participant", &request.Participant),
		apierror.ValidateOptionalID("operator", request.Operator), apierror.ValidateEnum("kind", request.Kind))
	if err != nil {
		return nil, err
	}
	if request.FromMs < 0 || request.UntilMs != 0 && request.UntilMs < request.FromMs {
		return nil, pb.NewError(apierror.InvalidArgument,
			"from_ms=%d and until_ms=%d, expected 0 <= from_ms <= until_ms", request.FromMs, request.UntilMs)
	}
	sources := paging.NewLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		query := &pb.OperatorActionsQuery{Filter: request, PageToken: token, IncludesApprovals: access.GetCaller(ctx).Claims.Scope != auth.ScopeParticipant}
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}}
	}, (*pb.LedgerQueryResult).GetOperatorActions)
	if request.Ledger == 0 {
		sources = append(sources, s.newRegistryActionSource(request))
	}
	// A page token names the registry by an index that no added ledger can take.
	position.SourceIndex = min(position.SourceIndex, len(ledgers))
	listed, err := paging.ReadPage(ctx, sources, position, pb.GetPageSize(request.Limit), request.AllowPartial)
	if err != nil {
		return nil, err
	}
	if listed.Next != nil && listed.Next.SourceIndex == len(ledgers) {
		listed.Next.SourceIndex = wire.MaxLedgers
	}
	response := &pb.ListOperatorActionsResponse{
		Actions: listed.Items, NextPageToken: s.pageTokens.SealToken(request, listed.Next),
	}
	for _, group := range listed.UnreachableGroups {
		if group == 0 {
			response.UnreachableShards = []uint32{registry.HostShard}
		} else {
			response.UnreachableLedgers = append(response.UnreachableLedgers, group)
		}
	}
	return response, nil
}
