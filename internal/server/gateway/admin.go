package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ConfigureParticipant implements ClearingService.
func (g *Gateway) ConfigureParticipant(
	ctx context.Context, request *pb.ConfigureParticipantRequest,
) (*pb.ConfigureParticipantResponse, error) {
	ledgers, err := g.selectLedgers(request.Ledgers)
	if err := getFirstError(validateConfiguration(getCaller(ctx), request), err); err != nil {
		return nil, err
	}
	for _, ledger := range ledgers {
		if err := g.checkCurrency(ledger.number, request.Currency); err != nil {
			return nil, err
		}
	}
	if err := g.members.registerMember(ctx, "participant", request.Participant); err != nil {
		return nil, err
	}
	change := &pb.ConfigureAccountCommand{
		RequestId: request.RequestId, Participant: request.Participant,
		SelfLocking: request.SelfLocking, Suspended: request.Suspended, EscrowCap: request.EscrowCap,
	}
	if len(request.Ledgers) == 0 {
		change.LedgerCount = uint32(len(ledgers))
	}
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}
	response := &pb.ConfigureParticipantResponse{}
	execute := func(ledger *ledgerGroup) *pb.LedgerResult { return ledger.executeCommand(ctx, command) }
	for _, result := range mapConcurrently(ledgers, execute) {
		if result.Error != nil {
			return nil, result.Error
		}
		response.Accounts = append(response.Accounts, result.Account)
		if result.Duplicate {
			response.DuplicateLedgers = append(response.DuplicateLedgers, result.Account.GetLedger())
		}
	}
	g.logAction(ctx, "participant configured", "request", request.String())
	return response, nil
}

func validateConfiguration(client *caller, request *pb.ConfigureParticipantRequest) *pb.Error {
	if err := client.resolveOwner("participant", &request.Participant); err != nil {
		return err
	}
	if !client.isOperator() && (request.Suspended != nil || request.EscrowCap != nil) {
		return pb.NewError(codePermissionDenied, "suspended and escrow_cap need an operator's token")
	}
	if escrowCap := request.GetEscrowCap(); escrowCap != 0 {
		if err := swap.ValidateAmount("escrow_cap", escrowCap); err != nil {
			return err
		}
	}
	return getFirstError(swap.ValidateParticipant("participant", request.Participant),
		swap.ValidateID("request_id", request.RequestId))
}

// PauseLedger implements ClearingService.
func (g *Gateway) PauseLedger(ctx context.Context, request *pb.PauseLedgerRequest) (*pb.PauseLedgerResponse, error) {
	ledger, err := g.getLedger(request.Ledger)
	if err := getFirstError(err, swap.ValidateID("request_id", request.RequestId)); err != nil {
		return nil, err
	}
	command := &pb.SetPausedCommand{
		RequestId: request.RequestId, Paused: request.Paused,
		LeaseMs: request.LeaseMs, ResumePayments: request.ResumePayments, ForBackup: request.ForBackup,
	}
	result := ledger.executeCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{SetPaused: command}})
	if result.Error != nil {
		return nil, result.Error
	}
	g.logAction(ctx, "ledger pause changed", "request", request.String())
	return &pb.PauseLedgerResponse{Duplicate: result.Duplicate}, nil
}

// InjectFault implements ClearingService.
func (g *Gateway) InjectFault(ctx context.Context, request *pb.InjectFaultRequest) (*pb.InjectFaultResponse, error) {
	if g.config.FaultInjector == nil {
		return nil, pb.NewError(codePermissionDenied, "the cluster was not started with --enable-faults")
	}
	injected := &pb.StartFaultRequest{
		Action: request.Action, Target: request.Target, ValueMs: request.ValueMs, Percent: request.Percent,
	}
	if request.DurationMs != 0 {
		injected.DurationMs = &request.DurationMs
	}
	description := request.Action + " " + request.Target
	switch _, err := g.config.FaultInjector.StartFault(ctx, injected); {
	case status.Code(err) == codes.InvalidArgument:
		return nil, pb.NewError(codeInvalidArgument, "%s", status.Convert(err).Message())
	case err != nil:
		return nil, pb.NewError(codeUnavailable, "start fault %s: %v", description, err)
	}
	g.logAction(ctx, "fault injected", "fault", description)
	return &pb.InjectFaultResponse{}, nil
}

// logAction records who changed the cluster's settings or credentials.
func (g *Gateway) logAction(ctx context.Context, message string, attributes ...any) {
	claims := getCaller(ctx).claims
	g.config.Logger.With("caller", claims.Subject, "caller_token_id", claims.TokenID).Info(message, attributes...)
}
