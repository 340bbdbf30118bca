package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// removalPropagationDelay lets the other gateways poll the registry, and their earlier writes commit.
const removalPropagationDelay = 3 * memberPollInterval

// RemoveMember implements ClearingService. The member's empty accounts and its history stay.
func (g *Gateway) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	name := request.Participant
	if err := swap.ValidateParticipant("participant", name); err != nil {
		return nil, err
	}
	if err := g.checkUnused(ctx, name); err != nil {
		return nil, err
	}
	matches, err := g.members.matchNames(ctx, []string{name}, nil)
	if err != nil {
		return nil, err
	}
	if match := matches[name]; match.isRemoved {
		return &pb.RemoveMemberResponse{}, nil
	} else if match.member != name {
		return nil, g.members.explainNonMember(memberReference{field: "participant", name: name}, match.member)
	}
	// A post with one of its tokens would add the member again.
	if _, err := g.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: name}); err != nil {
		return nil, err
	}
	// The second check must run even if the client leaves.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	removal := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: name}}
	if _, err := g.members.executeCommand(ctx, removal); err != nil {
		return nil, err
	}
	g.members.cache.removeName(name)
	time.Sleep(removalPropagationDelay)
	if err := g.checkUnused(ctx, name); err != nil {
		_, registryError := g.members.matchNames(ctx, []string{name}, map[string]bool{name: true})
		return nil, cmp.Or(registryError, err)
	}
	g.recordActions(ctx, &pb.OperatorAction{Kind: pb.ActionKind_ACTION_KIND_REMOVE_MEMBER, Participant: name})
	g.logAction(ctx, "member removed", "participant", name)
	return &pb.RemoveMemberResponse{}, nil
}

// checkUnused fails if participant has funds or an open debt, in either direction, on any ledger.
// An open leg towards it pays such a debt.
func (g *Gateway) checkUnused(ctx context.Context, participant string) *pb.Error {
	return getFirstError(mapConcurrently(g.listLedgers(), func(ledger *ledgerGroup) *pb.Error {
		// Debts are read first, because one that is settled between the reads leaves funds.
		query := &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{Participant: participant}}
		result, err := ledger.executeQuery(ctx, &pb.LedgerQuery{Kind: query})
		if err != nil {
			return err
		}
		payable, receivable := result.GetPosition().GetPayable(), result.GetPosition().GetReceivable()
		if count := payable.GetObligationCount() + receivable.GetObligationCount(); count > 0 {
			return pb.NewError(codeInvalidArgument,
				"participant=%q has open_obligation_count=%d on %s, expected 0", participant, count, ledger.name)
		}
		result, err = ledger.executeQuery(ctx, newAccountsQuery(&pb.AccountsQuery{Participant: participant}))
		for _, account := range result.GetAccounts() {
			if account.Balance != 0 || account.Escrowed != 0 {
				return pb.NewError(codeInvalidArgument,
					"participant=%q has balance=%d and escrowed=%d on %s, expected 0",
					participant, account.Balance, account.Escrowed, ledger.name)
			}
		}
		return err
	})...)
}
