package queries

import (
	"cmp"
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetObligation implements ClearingService.
func (s *Service) GetObligation(ctx context.Context, request *pb.GetObligationRequest) (*pb.Obligation, error) {
	obligation, _, err := s.ReadObligation(ctx, request)
	if err != nil {
		return nil, err
	}
	return obligation, nil
}

// ReadObligation reports another party's obligation exactly as it does an unknown one.
func (s *Service) ReadObligation(
	ctx context.Context, request *pb.GetObligationRequest,
) (*pb.Obligation, uint64, *pb.Error) {
	query := &pb.ObligationsQuery{Id: request.Id}
	scopeError := access.GetCaller(ctx).ResolveFilter("participant", &query.Participant)
	request.Debtor = cmp.Or(request.Debtor, query.Participant)
	query.Debtor = request.Debtor
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(scopeError, err, swap.ValidateID("debtor", query.Debtor),
		swap.ValidateID("id", query.Id)); err != nil {
		return nil, 0, err
	}
	result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
	if err != nil {
		return nil, 0, err
	}
	if len(result.Obligations) == 0 {
		return nil, 0, pb.NewError(apierror.NotFound, "%s has no obligation with debtor=%q and id=%q",
			ledger.Name, query.Debtor, query.Id)
	}
	return result.Obligations[0], result.Cursor, nil
}

// ListObligations implements ClearingService.
func (s *Service) ListObligations(
	ctx context.Context, request *pb.ListObligationsRequest,
) (*pb.ListObligationsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveFilter("participant", &request.Participant),
		apierror.ValidateOptionalID("debtor", request.Debtor),
		apierror.ValidateOptionalID("id", request.Id),
		apierror.ValidateOptionalID("counterparty", request.Counterparty),
		apierror.ValidateOptionalID("counterparty_id", request.CounterpartyId),
		apierror.ValidateEnum("state", request.State),
		apierror.ValidateEnum("eligibility", request.Eligibility),
	); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.GetLimit())
	sources := paging.NewLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{
			Id: request.Id, Debtor: request.Debtor, Participant: request.Participant, State: request.State,
			Counterparty: request.Counterparty, CounterpartyId: request.CounterpartyId,
			Eligibility: request.Eligibility,
			Limit:       uint32(pageSize), PageToken: token,
		}}}
	}, (*pb.LedgerQueryResult).GetObligations)
	// Two busy firms share most batches of the history, and their debts on one ledger fill the page.
	if request.Counterparty != "" && position.SourceIndex < len(sources) {
		sources[position.SourceIndex].IsCostly = true
	}
	listed, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListObligationsResponse{
		Obligations:        listed.Items,
		NextPageToken:      s.pageTokens.SealToken(request, listed.Next),
		UnreachableLedgers: listed.UnreachableGroups,
	}, nil
}
