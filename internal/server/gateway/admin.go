package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PauseLedger implements ClearingService.
func (g *Gateway) PauseLedger(ctx context.Context, request *pb.PauseLedgerRequest) (*pb.PauseLedgerResponse, error) {
	ledger, err := g.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(err, swap.ValidateNewID("request_id", request.RequestId)); err != nil {
		return nil, err
	}
	command := &pb.SetPausedCommand{
		RequestId: request.RequestId, Paused: request.Paused,
		LeaseMs: request.LeaseMs, ResumePayments: request.ResumePayments, ForBackup: request.ForBackup,
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{SetPaused: command}})
	if result.Error != nil {
		return nil, result.Error
	}
	g.logAction(ctx, "ledger pause changed", "request", request.String())
	return &pb.PauseLedgerResponse{Duplicate: result.Duplicate, Resent: result.Resent}, nil
}

// InjectFault implements ClearingService.
func (g *Gateway) InjectFault(ctx context.Context, request *pb.InjectFaultRequest) (*pb.InjectFaultResponse, error) {
	if g.config.FaultInjector == nil {
		return nil, pb.NewError(apierror.PermissionDenied, "the cluster was not started with --enable-faults")
	}
	if err := apierror.ValidateOptionalID("request_id", request.RequestId); err != nil {
		return nil, err
	}
	injected := &pb.StartFaultRequest{
		Action: request.Action, Target: request.Target, ValueMs: request.ValueMs, Percent: request.Percent,
		RequestId: request.RequestId,
	}
	if request.DurationMs != 0 {
		injected.DurationMs = &request.DurationMs
	}
	description := request.Action + " " + request.Target
	switch _, err := g.config.FaultInjector.StartFault(ctx, injected); {
	case status.Code(err) == codes.InvalidArgument:
		return nil, pb.NewError(apierror.InvalidArgument, "%s", status.Convert(err).Message())
	case err != nil:
		return nil, pb.NewError(apierror.Unavailable, "start fault %s: %v", description, err)
	}
	g.logAction(ctx, "fault injected", "fault", description)
	return &pb.InjectFaultResponse{}, nil
}

// logAction records who changed the cluster's settings or credentials.
func (g *Gateway) logAction(ctx context.Context, message string, attributes ...any) {
	claims := access.GetCaller(ctx).Claims
	g.config.Logger.With("caller", claims.Subject, "caller_token_id", claims.TokenID).Info(message, attributes...)
}
