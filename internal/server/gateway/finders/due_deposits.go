package finders

import (
	"context"
	"math"

	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listDueDeposits returns pb.FundingAdvice.due_deposits, and the ledgers that do not answer.
func (s *Service) listDueDeposits(ctx context.Context, participant string) (paging.Page[*pb.DueDeposit], *pb.Error) {
	var sources []paging.Source[*pb.DueDeposit]
	for _, ledger := range s.groups.ListLedgers() {
		sources = append(sources, paging.Source[*pb.DueDeposit]{
			Group: ledger.Number, Read: func(ctx context.Context, _ []byte) ([]*pb.DueDeposit, []byte, *pb.Error) {
				deposits, err := readDueDeposit(ctx, ledger, participant)
				return deposits, nil, err
			},
		})
	}
	return paging.ReadAllSources(ctx, sources, true)
}

// readDueDeposit returns at most one element. It reads the debts before the funds, so that a payment between the two
// reads can only raise the result.
func readDueDeposit(ctx context.Context, ledger *groupclient.Ledger, participant string) ([]*pb.DueDeposit, *pb.Error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{Participant: participant}}}
	result, err := ledger.ExecuteQuery(ctx, query)
	payable := result.GetPosition().GetPayable()
	due := payable.GetDue() - payable.GetHeldDue() - payable.GetPending()
	if err != nil || due <= 0 {
		return nil, err
	}
	if result, err = ledger.ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: participant})); err != nil {
		return nil, err
	}
	account := result.Accounts[0]
	deposit := due - (account.Balance - account.Reserved)
	if account.Settings.GetIntradayPayments() {
		reserve := account.Settings.GetCashReserve()
		deposit = min(deposit, math.MaxInt64-reserve) + reserve
	}
	if deposit <= 0 {
		return nil, nil
	}
	return []*pb.DueDeposit{{Ledger: ledger.Number, Due: due, Deposit: deposit}}, nil
}
