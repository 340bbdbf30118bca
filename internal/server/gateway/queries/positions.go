package queries

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListPositions implements ClearingService.
func (s *Service) ListPositions(
	ctx context.Context, request *pb.ListPositionsRequest,
) (*pb.ListPositionsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveOwner("participant", &request.Participant)); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.Limit)
	sources := paging.NewLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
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
	listed, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListPositionsResponse{
		Positions: listed.Items, NextPageToken: s.pageTokens.SealToken(request, listed.Next),
		UnreachableLedgers: listed.UnreachableGroups,
	}, nil
}
