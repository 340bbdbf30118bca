package queries

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListPayments implements ClearingService.
func (s *Service) ListPayments(ctx context.Context, request *pb.ListPaymentsRequest) (*pb.ListPaymentsResponse, error) {
	position, err := s.pageTokens.OpenToken(request)
	if err != nil {
		return nil, err
	}
	// This read also refuses a third party.
	obligation, _, err := s.ReadObligation(ctx,
		&pb.GetObligationRequest{Ledger: request.Ledger, Debtor: request.Debtor, Id: request.Id})
	if err != nil {
		return nil, err
	}
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	query := &pb.PaymentsQuery{
		Debtor: obligation.Debtor, Id: obligation.Id, Limit: uint32(pb.GetPageSize(request.Limit)),
		PageToken: position.Token,
	}
	result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: query}})
	if err != nil {
		return nil, err
	}
	if len(result.Obligations) == 0 {
		return nil, pb.NewError(apierror.NotFound, "id=%q has expired from the history of %s", query.Id, ledger.Name)
	}
	response := &pb.ListPaymentsResponse{Payments: result.Payments, ExpiredAmount: result.ExpiredPaymentAmount}
	if len(result.NextPageToken) > 0 {
		response.NextPageToken = s.pageTokens.SealToken(request, &paging.Position{Token: result.NextPageToken})
	}
	return response, nil
}
