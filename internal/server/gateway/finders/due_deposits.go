package finders

import (
	"context"
	"math"

	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const tradePageSize = 5000

// ledgerNeed is a participant's position on one ledger. Its deposit may be 0 or less.
type ledgerNeed struct {
	*pb.DueDeposit
	currency string
	// trades has, by ledger, what the participant owes for the matched and due trades that this ledger keeps.
	trades map[uint32]int64
	// liquidity has the providers and the participant's position, or is nil if the account takes part in no automatic move.
	liquidity *pb.LiquidityResult
}

// listDueDeposits returns pb.FundingAdvice.due_deposits, and the ledgers that do not answer.
func (s *Service) listDueDeposits(ctx context.Context, participant string) (deposits []*pb.DueDeposit, unreachable []uint32, _ *pb.Error) {
	var sources []paging.Source[ledgerNeed]
	for _, ledger := range s.groups.ListLedgers() {
		sources = append(sources, paging.Source[ledgerNeed]{
			Group: ledger.Number, Read: func(ctx context.Context, _ []byte) ([]ledgerNeed, []byte, *pb.Error) {
				needs, err := readLedgerNeed(ctx, ledger, participant)
				return needs, nil, err
			},
		})
	}
	page, err := paging.ReadAllSources(ctx, sources, true)
	receipts := sumMoveReceipts(page.Items, participant)
	for _, need := range page.Items {
		for _, keeper := range page.Items {
			need.Trades = moves.AddAmount(need.Trades, keeper.trades[need.Ledger])
		}
		if need.Deposit = min(need.Deposit, math.MaxInt64-need.Trades) + need.Trades; need.Due > 0 && need.Deposit > 0 {
			need.Movable, deposits = min(receipts[need.Ledger], need.Deposit), append(deposits, need.DueDeposit)
		}
	}
	return deposits, page.UnreachableGroups, err
}

// sumMoveReceipts returns, by ledger, what automatic moves with the providers alone would bring participant.
func sumMoveReceipts(needs []ledgerNeed, participant string) map[uint32]int64 {
	books, receipts := map[string]moves.Book{}, map[uint32]int64{}
	for _, need := range needs {
		if books[need.currency] == nil {
			books[need.currency] = moves.Book{}
		}
		if need.liquidity.GetAcceptsLegs() {
			books[need.currency][need.Ledger] = need.liquidity
		}
	}
	for _, book := range books {
		for _, planned := range moves.PlanDayMoves(book) {
			for _, leg := range planned.Legs {
				if leg.Payee == participant {
					receipts[leg.Ledger] += planned.Amount
				}
			}
		}
	}
	return receipts
}

// readLedgerNeed returns at most one element. It reads the debts and trades before the funds, so that a payment between the two
// reads can only raise the deposit.
func readLedgerNeed(ctx context.Context, ledger *groupclient.Ledger, participant string) ([]ledgerNeed, *pb.Error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{Participant: participant}}}
	result, err := ledger.ExecuteQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	trades, err := sumDueTrades(ctx, ledger, participant)
	if err != nil {
		return nil, err
	}
	payable := result.GetPosition().GetPayable()
	due := max(payable.GetDue()-payable.GetHeldDue()-payable.GetPending(), 0)
	result, err = ledger.ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: participant}))
	if len(result.GetAccounts()) == 0 {
		return nil, err
	}
	account := result.Accounts[0]
	freeFunds, reserve := account.Balance-account.Reserved, account.Settings.GetCashReserve()
	need := ledgerNeed{DueDeposit: &pb.DueDeposit{Ledger: ledger.Number, Due: due, Deposit: due - freeFunds}, currency: ledger.Currency, trades: trades}
	if account.Settings.GetIntradayPayments() {
		need.Deposit = min(need.Deposit, math.MaxInt64-reserve) + reserve
	}
	if !account.Suspended && account.Settings.GetAutomaticMoves() != pb.AutomaticMoves_AUTOMATIC_MOVES_UNSPECIFIED {
		if result, err = ledger.ReadLiquidity(ctx, &pb.LiquidityQuery{}); err != nil {
			return nil, err
		}
		need.liquidity = result.Liquidity
		cash := moves.Account{
			FreeFunds: freeFunds, CashReserve: reserve, MaxLegAmount: math.MaxInt64, Due: min(due, swap.Supply),
			SpendsReserve: account.Settings.GetAutomaticMoves() == pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE,
		}
		// A close moves no cash to an account without a mandate, because it pays none of its debts.
		if !cash.SpendsReserve || !account.SelfLocking {
			cash.Payable = cash.Due
		}
		need.liquidity.Positions = []*pb.CashPosition{cash.BuildPosition(participant)}
	}
	return []ledgerNeed{need}, nil
}

// sumDueTrades returns ledgerNeed.trades.
func sumDueTrades(ctx context.Context, ledger *groupclient.Ledger, participant string) (map[uint32]int64, *pb.Error) {
	sums, query := map[uint32]int64{}, &pb.TradesQuery{Participant: participant, State: pb.TradeMatched, Limit: tradePageSize}
	for hasMore := true; hasMore; hasMore = len(query.PageToken) > 0 {
		page, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}})
		if err != nil {
			return nil, err
		}
		for _, trade := range page.Trades {
			if own, _ := trade.GetSides(participant); trade.DueAtMs <= page.TimeMs && !trade.IsCancelling() {
				sums[own.Ledger] = moves.AddAmount(sums[own.Ledger], own.Amount-swap.GetPaidAmount(trade, own, swap.CountClaimedSlices(trade)))
			}
		}
		query.PageToken = page.NextPageToken
	}
	return sums, nil
}
