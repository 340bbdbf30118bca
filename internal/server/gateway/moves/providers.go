package moves

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/moves"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A move offers its destination up to maxCandidateCount providers, at most maxHoldAttempts times.
const maxCandidateCount, maxHoldAttempts = 256, 8

// selectProvider returns "" if no provider covers request. isHeld is true if the destination holds the amount.
func (s *Service) selectProvider(ctx context.Context, submissionID string, request *pb.MoveFundsRequest) (provider string, isHeld bool, _ *pb.Error) {
	from, to := s.groups.Ledgers[request.FromLedger-1], s.groups.Ledgers[request.ToLedger-1]
	isFunded, err := hasFunds(ctx, from, request)
	if err != nil {
		return "", false, err
	}
	hasHolds := to.CheckVersion(machine.VersionProviderHolds) == nil
	for range maxHoldAttempts {
		book, errs := readSummaries(ctx, []*groupclient.Ledger{from, to})
		if err := apierror.GetFirst(errs...); err != nil {
			return "", false, err
		}
		if !isFunded {
			// Such a request costs nothing, so the reason of its refusal must tell no more than GetLiquidity.
			for _, offer := range book[to.Number].Providers {
				offer.Available = advice.ConcealFunds(offer.Available)
			}
		}
		candidates := moves.ListProviders(book, request, maxCandidateCount)
		if !isFunded || !hasHolds {
			return append(candidates, "")[0], false, nil
		}
		// Without candidates, the command still finds the hold of an earlier attempt of this request.
		result := s.holdProvider(ctx, to.Number, &pb.HoldProviderCommand{SubmissionId: submissionID, Amount: request.Amount, Candidates: candidates})
		if result.Error != nil || result.Provider != "" || len(candidates) == 0 {
			return result.Provider, result.Provider != "", result.Error
		}
	}
	return "", false, pb.NewError(apierror.Unavailable, "other moves have taken the providers of ledger=%d first; repeat the request", to.Number)
}

func (s *Service) holdProvider(ctx context.Context, ledger uint32, command *pb.HoldProviderCommand) *pb.LedgerResult {
	return s.groups.Ledgers[ledger-1].ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldProvider{HoldProvider: command}})
}

// hasFunds reports whether the source ledger could grant the requester's leg, now or after its other legs.
func hasFunds(ctx context.Context, source *groupclient.Ledger, request *pb.MoveFundsRequest) (bool, *pb.Error) {
	result, err := source.ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: request.Participant}))
	if len(result.GetAccounts()) == 0 {
		return false, err
	}
	account := result.Accounts[0]
	return !account.Suspended && account.Balance >= request.Amount && (account.EscrowCap == 0 || account.EscrowCap >= request.Amount), nil
}
