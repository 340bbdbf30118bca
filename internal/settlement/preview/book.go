// Package preview computes what a close would pay, on a copy of the due debts. A ledger runs its own payments, and a
// gateway the automatic moves between ledgers, with the algorithms of the close. It performs no I/O.
package preview

import (
	"cmp"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/settlement/clearing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// roundDebtCount debts are paid between two checks for the cancellation of a preview. Larger rounds are faster.
const roundDebtCount = 200_000

// Book is the copy of one ledger. Its MemoryBook has the free funds, and the debts that funds could pay.
type Book struct {
	*clearing.MemoryBook
	summary *pb.ClosePreview
	// shortfalls is indexed by account number.
	shortfalls []pb.Shortfall
}

// NewBook returns a book without funds and debts, which writes its results to summary.
func NewBook(summary *pb.ClosePreview, accountCount int) *Book {
	return &Book{clearing.NewMemoryBook(accountCount), summary, make([]pb.Shortfall, accountCount)}
}

// AddBlockedDebt takes a due debt that no funds would pay.
func (b *Book) AddBlockedDebt(debt clearing.Debt) {
	b.addUnpaid(debt)
	addCapped(&b.shortfalls[debt.Debtor].BlockedAmount, debt.Amount)
}

// PayDebts pays all that the funds allow. It calls checkCancellation after each round, and returns its error.
func (b *Book) PayDebts(checkCancellation func() error) error {
	err := b.RunRounds(roundDebtCount, func(payments []clearing.Payment) error {
		for _, payment := range payments {
			if payment.IsSetOff {
				addCapped(&b.summary.SetOffAmount, payment.Amount)
			} else {
				addCapped(&b.summary.CashAmount, payment.Amount)
			}
		}
		return checkCancellation()
	})
	for debtor, owed := range b.Debts {
		b.Debts[debtor] = slices.DeleteFunc(owed, func(debt clearing.Debt) bool { return debt.Amount == 0 })
	}
	return err
}

func (b *Book) addUnpaid(debt clearing.Debt) {
	b.summary.UnpaidCount++
	b.shortfalls[debt.Debtor].UnpaidCount++
	addCapped(&b.summary.UnpaidAmount, debt.Amount)
	addCapped(&b.shortfalls[debt.Debtor].UnpaidAmount, debt.Amount)
	addCapped(&b.shortfalls[debt.Creditor].UnpaidReceivable, debt.Amount)
}

// FinishSummary counts the debts that PayDebts has left as unpaid, and lists up to limit shortfalls.
func (b *Book) FinishSummary(getName func(number int32) string, limit int) {
	for _, owed := range b.Debts {
		for _, debt := range owed {
			b.addUnpaid(debt)
		}
	}
	var listed []*pb.Shortfall
	for number := range b.shortfalls {
		if shortfall := &b.shortfalls[number]; shortfall.UnpaidCount > 0 {
			shortfall.Participant, listed = getName(int32(number)), append(listed, shortfall)
		}
	}
	slices.SortStableFunc(listed, func(left, right *pb.Shortfall) int { return cmp.Compare(right.UnpaidAmount, left.UnpaidAmount) })
	b.summary.UnpaidDebtorCount, b.summary.Shortfalls = uint64(len(listed)), listed[:min(len(listed), limit)]
}

// addCapped takes an amount that is not negative.
func addCapped(sum *int64, amount int64) { *sum += min(amount, math.MaxInt64-*sum) }
