package gateway

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListOperatorActions implements ClearingService.
func (g *Gateway) ListOperatorActions(
	ctx context.Context, request *pb.ListOperatorActionsRequest,
) (*pb.ListOperatorActionsResponse, error) {
	position, tokenError := g.openPageToken(request)
	ledgers, err := g.groups.SelectLedger(request.Ledger)
	err = apierror.GetFirst(tokenError, err, access.GetCaller(ctx).ResolveFilter("participant", &request.Participant),
		apierror.ValidateOptionalID("operator", request.Operator), apierror.ValidateEnum("kind", request.Kind))
	if err != nil {
		return nil, err
	}
	if request.FromMs < 0 || request.UntilMs != 0 && request.UntilMs < request.FromMs {
		return nil, pb.NewError(apierror.InvalidArgument,
			"from_ms=%d and until_ms=%d, expected 0 <= from_ms <= until_ms", request.FromMs, request.UntilMs)
	}
	sources := newLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		query := &pb.OperatorActionsQuery{Filter: request, PageToken: token}
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}}
	}, (*pb.LedgerQueryResult).GetOperatorActions)
	if request.Ledger == 0 {
		sources = append(sources, g.newRegistryActionSource(request))
	}
	// A page token names the registry by an index that no added ledger can take.
	position.sourceIndex = min(position.sourceIndex, len(ledgers))
	listed, err := readPage(ctx, sources, position, pb.GetPageSize(request.Limit), request.AllowPartial)
	if err != nil {
		return nil, err
	}
	if listed.next != nil && listed.next.sourceIndex == len(ledgers) {
		listed.next.sourceIndex = wire.MaxLedgers
	}
	response := &pb.ListOperatorActionsResponse{
		Actions: listed.items, NextPageToken: g.sealPageToken(request, listed.next),
	}
	for _, group := range listed.unreachableGroups {
		if group == 0 {
			response.UnreachableShards = []uint32{registry.HostShard}
		} else {
			response.UnreachableLedgers = append(response.UnreachableLedgers, group)
		}
	}
	return response, nil
}
