package gateway

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListPositions implements ClearingService.
func (g *Gateway) ListPositions(
	ctx context.Context, request *pb.ListPositionsRequest,
) (*pb.ListPositionsResponse, error) {
	position, tokenError := g.openPageToken(request)
	ledgers, err := g.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveOwner("participant", &request.Participant)); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.Limit)
	sources := newLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{
			Participant: request.Participant, ByCounterparty: request.ByCounterparty,
			Limit: uint32(pageSize), PageToken: token,
		}}}
	}, func(result *pb.LedgerQueryResult) []*pb.Position {
		total := result.GetPosition()
		if request.ByCounterparty ||
			total.GetPayable().GetObligationCount()+total.GetReceivable().GetObligationCount() == 0 {
			return result.GetCounterpartyPositions()
		}
		return []*pb.Position{total}
	})
	listed, err := readPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListPositionsResponse{
		Positions: listed.items, NextPageToken: g.sealPageToken(request, listed.next),
		UnreachableLedgers: listed.unreachableGroups,
	}, nil
}
