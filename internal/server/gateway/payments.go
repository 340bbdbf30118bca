package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PayObligation implements ClearingService.
func (g *Gateway) PayObligation(ctx context.Context, request *pb.PayObligationRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Pay{Pay: request}})
}

// HoldObligation implements ClearingService.
func (g *Gateway) HoldObligation(ctx context.Context, request *pb.HoldObligationRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Hold{Hold: request}})
}

func routePayment(client *access.Caller, request *pb.PayObligationRequest) (routedCommand, *pb.Error) {
	command := &pb.PayObligationCommand{
		RequestId: request.RequestId, Debtor: request.Debtor, Id: request.Id, Amount: request.Amount,
		Operator: access.GetOperatorName(client),
	}
	// A forgotten amount must not pay the whole debt.
	var amountError *pb.Error
	if !request.InFull {
		amountError = swap.ValidateAmount("amount", request.Amount)
	} else if request.Amount != 0 {
		amountError = pb.NewError(apierror.InvalidArgument, "amount=%d and in_full=true, expected only one", request.Amount)
	}
	err := apierror.GetFirst(client.ResolveOwner("debtor", &command.Debtor), swap.ValidateID("id", command.Id),
		amountError, swap.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_PayObligation{PayObligation: command}
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, command: &pb.LedgerCommand{Kind: kind},
	}, err
}

func routeHold(client *access.Caller, request *pb.HoldObligationRequest) (routedCommand, *pb.Error) {
	command := &pb.HoldObligationCommand{
		RequestId: request.RequestId, Id: request.Id, Party: request.Party, Held: !request.Release,
		Operator: access.GetOperatorName(client),
	}
	err := client.ResolveOwner("party", &command.Party)
	command.Debtor = cmp.Or(request.Debtor, command.Party)
	err = apierror.GetFirst(err, swap.ValidateID("debtor", command.Debtor), swap.ValidateID("id", command.Id),
		swap.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_HoldObligation{HoldObligation: command}
	return routedCommand{ledger: request.Ledger, command: &pb.LedgerCommand{Kind: kind}}, err
}

// ListPayments implements ClearingService.
func (g *Gateway) ListPayments(ctx context.Context, request *pb.ListPaymentsRequest) (*pb.ListPaymentsResponse, error) {
	position, err := g.openPageToken(request)
	if err != nil {
		return nil, err
	}
	// This read also refuses a third party.
	obligation, _, err := g.readObligation(ctx,
		&pb.GetObligationRequest{Ledger: request.Ledger, Debtor: request.Debtor, Id: request.Id})
	if err != nil {
		return nil, err
	}
	ledger, err := g.groups.GetLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	query := &pb.PaymentsQuery{
		Debtor: obligation.Debtor, Id: obligation.Id, Limit: uint32(pb.GetPageSize(request.Limit)),
		PageToken: position.token,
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
		response.NextPageToken = g.sealPageToken(request, &pagePosition{token: result.NextPageToken})
	}
	return response, nil
}

// explainIneligibility returns nil unless an open obligation is held or not due.
func explainIneligibility(obligation *pb.Obligation) *pb.ObligationExplanation {
	explanation := &pb.ObligationExplanation{
		Creditor: obligation.Creditor, Remainder: obligation.Amount - obligation.Pending - obligation.Settled,
	}
	switch {
	case obligation.HeldByDebtor || obligation.HeldByCreditor:
		explanation.Cause, explanation.BlockingParticipant = pb.OpenCause_OPEN_CAUSE_ON_HOLD, obligation.Creditor
		if obligation.HeldByDebtor {
			explanation.BlockingParticipant = obligation.Debtor
		}
		explanation.Message = explanation.BlockingParticipant + " has put the debt on hold."
		if obligation.HeldByDebtor && obligation.HeldByCreditor {
			explanation.Message = obligation.Debtor + " and " + obligation.Creditor + " have put the debt on hold."
		}
	case obligation.DueAtMs > time.Now().UnixMilli():
		explanation.Cause = pb.OpenCause_OPEN_CAUSE_NOT_DUE
		explanation.Message = "The value date is " + obligation.ValueDate + "."
	default:
		return nil
	}
	return explanation
}
