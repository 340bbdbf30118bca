package admin

import (
	"context"
	"fmt"
	"math/rand/v2"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PauseLedger implements ClearingService.
func (s *Service) PauseLedger(ctx context.Context, request *pb.PauseLedgerRequest) (*pb.PauseLedgerResponse, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(err, lookalike.ValidateNewID("request_id", request.RequestId)); err != nil {
		return nil, err
	}
	command := &pb.SetPausedCommand{
		RequestId: request.RequestId, Paused: request.Paused,
		LeaseMs: request.LeaseMs, ResumePayments: request.ResumePayments,
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{SetPaused: command}})
	if result.Error != nil {
		return nil, result.Error
	}
	access.LogAction(ctx, s.config.Logger, "ledger pause changed", "request", request.String())
	return &pb.PauseLedgerResponse{Duplicate: result.Duplicate, Resent: result.Resent}, nil
}

// InjectFault implements ClearingService.
func (s *Service) InjectFault(ctx context.Context, request *pb.InjectFaultRequest) (*pb.InjectFaultResponse, error) {
	if s.config.FaultInjector == nil {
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
	switch _, err := s.config.FaultInjector.StartFault(ctx, injected); {
	case status.Code(err) == codes.InvalidArgument:
		return nil, pb.NewError(apierror.InvalidArgument, "%s", status.Convert(err).Message())
	case err != nil:
		return nil, pb.NewError(apierror.Unavailable, "start fault %s: %v", description, err)
	}
	access.LogAction(ctx, s.config.Logger, "fault injected", "fault", description)
	action := access.NewActionTemplate(ctx)
	action.Kind = pb.ActionKind_ACTION_KIND_INJECT_FAULT
	action.Details = fmt.Sprintf("action=%s target=%s duration_ms=%d", request.Action, request.Target, request.DurationMs)
	s.config.QueueActions(&pb.ActionBatch{BatchId: rand.Uint64(), Actions: []*pb.OperatorAction{action}})
	return &pb.InjectFaultResponse{}, nil
}
