package gateway

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetObligation implements ClearingService.
func (g *Gateway) GetObligation(ctx context.Context, request *pb.GetObligationRequest) (*pb.Obligation, error) {
	obligation, _, err := g.readObligation(ctx, request)
	if err != nil {
		return nil, err
	}
	return obligation, nil
}

// WatchObligation implements ClearingService.
func (g *Gateway) WatchObligation(
	ctx context.Context, request *pb.GetObligationRequest, stream *connect.ServerStream[pb.Obligation],
) error {
	return watchValue(ctx, g, stream, func() (watchedValue[*pb.Obligation], *pb.Error) {
		obligation, cursor, err := g.readObligation(ctx, request)
		return watchedValue[*pb.Obligation]{
			value: obligation, ledger: request.Ledger, participant: request.Debtor, cursor: cursor,
			isFinal: obligation.GetState() != pb.ObligationState_OBLIGATION_STATE_OPEN,
		}, err
	})
}

// readObligation reports another party's obligation exactly as it does an unknown one.
func (g *Gateway) readObligation(
	ctx context.Context, request *pb.GetObligationRequest,
) (*pb.Obligation, uint64, *pb.Error) {
	query := &pb.ObligationsQuery{Id: request.Id}
	scopeError := access.GetCaller(ctx).ResolveFilter("participant", &query.Participant)
	request.Debtor = cmp.Or(request.Debtor, query.Participant)
	query.Debtor = request.Debtor
	ledger, err := g.groups.GetLedger(request.Ledger)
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
func (g *Gateway) ListObligations(
	ctx context.Context, request *pb.ListObligationsRequest,
) (*pb.ListObligationsResponse, error) {
	position, tokenError := g.openPageToken(request)
	ledgers, err := g.groups.SelectLedger(request.Ledger)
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
	sources := newLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{
			Id: request.Id, Debtor: request.Debtor, Participant: request.Participant, State: request.State,
			Counterparty: request.Counterparty, CounterpartyId: request.CounterpartyId,
			Eligibility: request.Eligibility,
			Limit:       uint32(pageSize), PageToken: token,
		}}}
	}, (*pb.LedgerQueryResult).GetObligations)
	// Two busy firms share most batches of the history, and their debts on one ledger fill the page.
	if request.Counterparty != "" && position.sourceIndex < len(sources) {
		sources[position.sourceIndex].isCostly = true
	}
	listed, err := readPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListObligationsResponse{
		Obligations:        listed.items,
		NextPageToken:      g.sealPageToken(request, listed.next),
		UnreachableLedgers: listed.unreachableGroups,
	}, nil
}

// ExplainObligation implements ClearingService.
func (g *Gateway) ExplainObligation(
	ctx context.Context, request *pb.GetObligationRequest,
) (*pb.ExplainObligationResponse, error) {
	obligation, _, err := g.readObligation(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &pb.ExplainObligationResponse{Obligation: obligation}
	if obligation.State != pb.ObligationState_OBLIGATION_STATE_OPEN {
		return response, nil
	}
	response.Explanation = explainIneligibility(obligation)
	if response.Explanation != nil {
		return response, nil
	}
	explanation, err := g.requestExplanation(ctx, &pb.FinderExplainRequest{
		Ledger: obligation.Ledger, Debtor: obligation.Debtor, Id: obligation.Id, Creditor: obligation.Creditor,
		Remainder: obligation.Amount - obligation.Pending - obligation.Settled,
	})
	if err != nil {
		return nil, err
	}
	response.Explanation = redactExplanation(access.GetCaller(ctx), explanation)
	g.describeShortfall(response.Explanation)
	if access.GetCaller(ctx).SeesEverything() {
		g.completeRemainders(ctx, explanation.Cycle)
	} else if response.Explanation.Shortfall > 0 {
		g.completeRemainders(ctx, explanation.Cycle[:1])
	}
	if response.Explanation.Shortfall > 0 && explanation.Cycle[0].Remainder > explanation.Remainder {
		response.Explanation.Message += " A cycle pays the debtor's oldest debts to this creditor first."
	}
	return response, nil
}
