package preview

import (
	"context"

	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/moves"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxRemainderAccounts and maxRemainderDebts keep a pb.PreviewRemainder within one message between nodes, and bound a gateway's memory (S10).
const MaxRemainderAccounts, maxRemainderDebts = 200_000, 500_000

// BuildRemainder follows PayDebts, and replaces FinishSummary unless it returns nil for a book that is too large.
// It adds the funds and the blocked debts to accounts, which is indexed by account number.
func (b *Book) BuildRemainder(accounts []*pb.PreviewAccount) *pb.PreviewRemainder {
	debtCount := 0
	for _, owed := range b.Debts {
		debtCount += len(owed)
	}
	if b.summary.OmitsMoves = len(b.Debts) > MaxRemainderAccounts || debtCount > maxRemainderDebts; b.summary.OmitsMoves {
		return nil
	}
	remainder := &pb.PreviewRemainder{Accounts: accounts}
	for number, owed := range b.Debts {
		account := accounts[number]
		b.shortfalls[number].Participant = account.Shortfall.Participant
		account.Shortfall, account.FreeFunds = &b.shortfalls[number], b.Funds[number]
		for _, debt := range owed {
			remainder.Debtors, remainder.Creditors = append(remainder.Debtors, debt.Debtor), append(remainder.Creditors, debt.Creditor)
			remainder.Amounts = append(remainder.Amounts, debt.Amount)
		}
	}
	return remainder
}

// movingBook is a Book that continues from a pb.PreviewRemainder.
type movingBook struct {
	*Book
	accounts []*pb.PreviewAccount
	numbers  map[string]int
}

func loadRemainder(summary *pb.ClosePreview, remainder *pb.PreviewRemainder) *movingBook {
	b := &movingBook{NewBook(summary, len(remainder.Accounts)), remainder.Accounts, map[string]int{}}
	for number, account := range b.accounts {
		source, target := account.Shortfall, &b.shortfalls[number]
		target.UnpaidAmount, target.UnpaidCount = source.UnpaidAmount, source.UnpaidCount
		target.BlockedAmount, target.UnpaidReceivable = source.BlockedAmount, source.UnpaidReceivable
		b.Funds[number], b.numbers[source.Participant] = account.FreeFunds, number
	}
	for index, amount := range remainder.Amounts {
		b.AddDebt(clearing.Debt{Debtor: remainder.Debtors[index], Creditor: remainder.Creditors[index], Sequence: uint64(index + 1), Amount: amount})
	}
	return b
}

func (b *movingBook) getName(number int32) string { return b.accounts[number].Shortfall.Participant }

// describeLiquidity returns what the ledger would answer to the pb.LiquidityQuery of a close.
func (b *movingBook) describeLiquidity() *pb.LiquidityResult {
	payables, receivables := make([]int64, len(b.accounts)), make([]int64, len(b.accounts))
	for debtor, owed := range b.Debts {
		for _, debt := range owed {
			payables[debtor] = moves.AddAmount(payables[debtor], debt.Amount)
			receivables[debt.Creditor] = moves.AddAmount(receivables[debt.Creditor], debt.Amount)
		}
	}
	liquidity := &pb.LiquidityResult{}
	for number, account := range b.accounts {
		name, funds := account.Shortfall.Participant, max(min(b.Funds[number]-account.CashReserve, account.MaxLegAmount), 0)
		if due := moves.AddAmount(payables[number], account.SelfPaidAmount); account.MovesAutomatically && max(b.Funds[number], due) > 0 {
			liquidity.Positions = append(liquidity.Positions, moves.Account{
				FreeFunds: b.Funds[number], CashReserve: account.CashReserve, MaxLegAmount: account.MaxLegAmount,
				Due: due, Payable: payables[number], Receivable: receivables[number], SpendsReserve: true,
			}.BuildPosition(name))
		}
		if account.UnusedProviderLimit != nil {
			liquidity.Providers = append(liquidity.Providers, &pb.Provider{Participant: name, Available: max(min(funds, *account.UnusedProviderLimit), 0)})
		}
	}
	return liquidity
}

func (b *movingBook) applyLeg(leg *pb.Leg, amount int64) {
	changeFunds := func(name string, role pb.MoveRole, change int64) {
		number := b.numbers[name]
		if b.Funds[number] += change; role == pb.MoveRole_MOVE_ROLE_PROVIDER {
			*b.accounts[number].UnusedProviderLimit += change
		}
	}
	changeFunds(leg.Payer, leg.GetPurpose().PayerRole, -amount)
	changeFunds(leg.Payee, leg.GetPurpose().PayeeRole, amount)
	addCapped(&b.summary.MovedAmount, amount)
}

// RunMoves alternates moves and payments as a close does, and finishes the ClosePreview of each of results with up to limit
// shortfalls. results are those with a PreviewRemainder among the ledgers of one currency. It fails only if ctx ends.
func RunMoves(ctx context.Context, results []*pb.LedgerQueryResult, limit int) error {
	books := map[uint32]*movingBook{}
	for _, result := range results {
		books[result.ClosePreview.Ledger] = loadRemainder(result.ClosePreview, result.PreviewRemainder)
	}
	for roundCount := range moves.MaxCloseRounds {
		liquidity := moves.Book{}
		for ledger, book := range books {
			liquidity[ledger] = book.describeLiquidity()
		}
		swaps := moves.PlanCloseMoves(liquidity, roundCount)
		if len(swaps) == 0 {
			break
		}
		for _, planned := range swaps {
			for _, leg := range planned.Legs {
				books[leg.Ledger].applyLeg(leg, planned.Amount)
			}
		}
		for _, book := range books {
			if err := book.PayDebts(ctx.Err); err != nil {
				return err
			}
		}
	}
	for _, book := range books {
		book.FinishSummary(book.getName, limit)
	}
	return nil
}
