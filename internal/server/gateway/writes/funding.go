package writes

import (
	"cmp"
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RequestWithdrawal implements ClearingService.
func (s *Service) RequestWithdrawal(ctx context.Context, request *pb.WithdrawalRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_RequestWithdrawal{RequestWithdrawal: request}})
}

// DecideWithdrawal implements ClearingService.
func (s *Service) DecideWithdrawal(ctx context.Context, request *pb.DecideWithdrawalRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_DecideWithdrawal{DecideWithdrawal: request}})
}

// DecideApproval implements ClearingService.
func (s *Service) DecideApproval(ctx context.Context, request *pb.DecideApprovalRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_DecideApproval{DecideApproval: request}})
}

// SetApprovalThreshold implements ClearingService.
func (s *Service) SetApprovalThreshold(ctx context.Context, request *pb.SetApprovalThresholdRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_SetApprovalThreshold{SetApprovalThreshold: request}})
}

func routeWithdrawalRequest(client *access.Caller, request *pb.WithdrawalRequest) (routedCommand, *pb.Error) {
	routed, err := routeFunds(client, &pb.FundsRequest{
		Ledger: request.Ledger, Participant: request.Participant, Amount: request.Amount, RequestId: request.RequestId,
		Currency: request.Currency,
	}, false)
	transfer := routed.command.GetTransfer()
	transfer.Beneficiary, transfer.Reference = request.Beneficiary, request.Reference
	routed.minVersion = machine.VersionPendingWithdrawals
	if transfer.IsAlreadyPaid = request.IsAlreadyPaid; request.IsAlreadyPaid {
		routed.minVersion = machine.VersionStatedPayouts
		if !client.IsOperator() {
			return routed, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "only an operator may set is_already_paid")
		}
	}
	return routed, apierror.GetFirst(err, lookalike.ValidateNewID("beneficiary", request.Beneficiary),
		wire.ValidateText("reference", request.Reference))
}

func routeWithdrawalDecision(request *pb.DecideWithdrawalRequest) (routedCommand, *pb.Error) {
	command := &pb.DecideWithdrawalRequest{
		Participant: request.Participant, Id: request.Id, State: request.State, Note: request.Note, RequestId: request.RequestId,
	}
	err := apierror.GetFirst(swap.ValidateParticipant("participant", command.Participant), swap.ValidateID("id", command.Id),
		wire.ValidateText("note", command.Note), lookalike.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_DecideWithdrawal{DecideWithdrawal: command}
	return routedCommand{
		ledger: request.Ledger, minVersion: machine.VersionPendingWithdrawals, command: &pb.LedgerCommand{Kind: kind},
	}, err
}

func routeApprovalDecision(request *pb.DecideApprovalRequest) (routedCommand, *pb.Error) {
	command := &pb.DecideApprovalRequest{Id: request.Id, State: request.State, RequestId: request.RequestId}
	kind := &pb.LedgerCommand_DecideApproval{DecideApproval: command}
	return routedCommand{ledger: request.Ledger, minVersion: machine.VersionApprovals, command: &pb.LedgerCommand{Kind: kind}},
		apierror.GetFirst(swap.ValidateID("id", command.Id), lookalike.ValidateNewID("request_id", command.RequestId))
}

func routeThreshold(request *pb.SetApprovalThresholdRequest) (routedCommand, *pb.Error) {
	command := &pb.SetApprovalThresholdRequest{Amount: request.Amount, RequestId: request.RequestId}
	err := apierror.GetFirst(swap.ValidateAmount("amount", cmp.Or(command.Amount, 1)),
		lookalike.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_SetApprovalThreshold{SetApprovalThreshold: command}
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, minVersion: machine.VersionApprovals,
		command: &pb.LedgerCommand{Kind: kind},
	}, err
}
