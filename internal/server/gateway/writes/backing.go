package writes

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/gateway/itemstream"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// BindVault implements ClearingService.
func (s *Service) BindVault(ctx context.Context, request *pb.BindVaultRequest) (*pb.WriteResult, error) {
	if err := lookalike.ValidateNewID("request_id", request.RequestId); err != nil {
		return nil, err
	}
	if err := s.checkVaultUnused(ctx, request); err != nil {
		return nil, err
	}
	command := &pb.BindVaultRequest{Vault: request.Vault, RequestId: request.RequestId}
	return s.newWritePlan(ctx).executeVaultCommand(ctx, request.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_BindVault{BindVault: command}})
}

// checkVaultUnused refuses a vault that backs another ledger, because both would credit its deposits.
func (s *Service) checkVaultUnused(ctx context.Context, request *pb.BindVaultRequest) *pb.Error {
	for index, ledger := range s.groups.Ledgers {
		if uint32(index+1) == request.Ledger || ledger.CheckVersion(machine.VersionVaults) != nil {
			continue
		}
		result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{}}})
		switch {
		case err.GetCode() == apierror.NotFound:
		case err != nil:
			return err
		case result.Backing.Vault.Id == request.Vault.GetId():
			return pb.NewError(apierror.InvalidArgument, "vault=%q already backs ledger=%d", request.Vault.GetId(), index+1)
		}
	}
	return nil
}

// AttestEvents implements ClearingService.
func (s *Service) AttestEvents(ctx context.Context, request *pb.AttestEventsRequest) (*pb.AttestEventsResponse, error) {
	if err := swap.ValidateChainEvents(request.Events); err != nil {
		return nil, err
	}
	// The plan precedes the look-ups, so that the ledger notices a removal that follows them.
	plan, command := s.newWritePlan(ctx), &pb.AttestCommand{Events: request.Events}
	var references []members.Reference
	for _, event := range request.Events {
		if swap.ValidateParticipant("participant", event.Participant) == nil {
			references = append(references, members.Reference{Field: "participant", Name: event.Participant})
		}
	}
	checkMember := s.members.ResolveMembers(ctx, references)
	for _, reference := range references {
		if err := checkMember(reference); err.GetRetryable() {
			return nil, err
		} else if err != nil {
			command.UnknownNames = append(command.UnknownNames, reference.Name)
		}
	}
	if _, err := plan.executeVaultCommand(ctx, request.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Attest{Attest: command}}); err != nil {
		return nil, err
	}
	return &pb.AttestEventsResponse{}, nil
}

func (p *writePlan) executeVaultCommand(ctx context.Context, ledger uint32, command *pb.LedgerCommand) (*pb.WriteResult, error) {
	groups := p.service.groups
	if err := groups.CheckWritable(ledger); err != nil {
		return nil, err
	}
	if err := apierror.GetFirst(groups.Ledgers[ledger-1].CheckVersion(machine.VersionVaults), groups.RequireLogArchive()); err != nil {
		return nil, err
	}
	p.addCommand(0, &routedCommand{ledger: ledger, command: command})
	return itemstream.GetOnlyResult(p.executeWrites(ctx, 1))
}
