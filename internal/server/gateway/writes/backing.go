package writes

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/gateway/itemstream"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// BindVault implements ClearingService.
func (s *Service) BindVault(ctx context.Context, request *pb.BindVaultRequest) (*pb.WriteResult, error) {
	if err := lookalike.ValidateNewID("request_id", request.RequestId); err != nil {
		return nil, err
	}
	checkedCursor, err := s.fenceOtherBindings(ctx, request)
	if err != nil {
		return nil, err
	}
	// An approval between the two checks turns a pending binding into one that the second check finds.
	if err := s.checkNoPendingBinding(ctx, request); err != nil {
		return nil, err
	}
	if err := s.checkVaultUnbound(ctx, request.Ledger, func(vaultID string) bool { return vaultID == request.Vault.GetId() }); err != nil {
		return nil, err
	}
	command := &pb.BindVaultRequest{Vault: request.Vault, RequestId: request.RequestId}
	// Before that version, every binding is a takeover.
	command.IsTakeover = request.IsTakeover && checkedCursor != nil
	return s.newWritePlan(ctx).executeVaultCommand(ctx, request.Ledger,
		&pb.LedgerCommand{Kind: &pb.LedgerCommand_BindVault{BindVault: command}, VaultCheckedCursor: checkedCursor})
}

// fenceOtherBindings precedes the checks of a binding, and returns its pb.LedgerCommand.vault_checked_cursor. Each call
// reads its own ledger before it fences the others, so of two concurrent calls, one is fenced or finds the other's binding.
func (s *Service) fenceOtherBindings(ctx context.Context, request *pb.BindVaultRequest) (checkedCursor *uint64, _ *pb.Error) {
	own, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(err, swap.ValidateID("vault.id", request.Vault.GetId())); err != nil {
		return nil, err
	}
	state, err := own.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
	if err != nil {
		return nil, err
	}
	fence := &pb.LedgerCommand{Kind: &pb.LedgerCommand_FenceVault{FenceVault: request.Vault.Id}}
	if err := apierror.GetFirst(concurrent.MapItems(s.listOtherVaultLedgers(request.Ledger), func(other *groupclient.Ledger) *pb.Error {
		if other.CheckVersion(machine.VersionVaultFences).GetCode() == apierror.InvalidArgument {
			return nil
		}
		return other.ExecuteCommand(ctx, fence).Error
	})...); err != nil || own.CheckVersion(machine.VersionVaultFences) != nil {
		return nil, err
	}
	return &state.Cursor, nil
}

// listOtherVaultLedgers returns the ledgers that can have a vault, except for the one with number.
func (s *Service) listOtherVaultLedgers(number uint32) []*groupclient.Ledger {
	return slices.DeleteFunc(slices.Clone(s.groups.Ledgers), func(ledger *groupclient.Ledger) bool {
		return ledger.Number == number || ledger.CheckVersion(machine.VersionVaults).GetCode() == apierror.InvalidArgument
	})
}

// checkVaultUnbound refuses a vault that backs another ledger than that with number, because both would credit its deposits.
func (s *Service) checkVaultUnbound(ctx context.Context, number uint32, isVault func(vaultID string) bool) *pb.Error {
	for _, ledger := range s.listOtherVaultLedgers(number) {
		result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{}}})
		switch {
		case err.GetCode() == apierror.NotFound:
		case err != nil:
			return err
		case isVault(result.Backing.Vault.Id):
			return pb.NewError(apierror.InvalidArgument, "vault=%q already backs ledger=%d", result.Backing.Vault.Id, ledger.Number)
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
		// Events apply in order, so one name must not make all later ones wait for the registry.
		if err := checkMember(reference); err.GetRetryable() && !s.members.IsUnknownToLedgers(ctx, reference.Name) {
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
