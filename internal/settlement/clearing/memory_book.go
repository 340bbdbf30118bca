package clearing

import (
	"cmp"
	"slices"
	"sort"
)

// MemoryBook is a Book with its own copy of the funds and debts, on which payments can be tried.
type MemoryBook struct {
	// Funds and Debts are indexed by account. A debt that is paid in full has Amount 0.
	Funds []int64
	Debts [][]Debt
}

// NewMemoryBook returns a book without funds and debts.
func NewMemoryBook(accountCount int) *MemoryBook {
	return &MemoryBook{Funds: make([]int64, accountCount), Debts: make([][]Debt, accountCount)}
}

// AddDebt takes the debts in any order. RunRounds sets their Index.
func (b *MemoryBook) AddDebt(debt Debt) { b.Debts[debt.Debtor] = append(b.Debts[debt.Debtor], debt) }

// GetFreeFunds implements Book.
func (b *MemoryBook) GetFreeFunds(account int32) int64 { return b.Funds[account] }

// FindNextDebt implements Book.
func (b *MemoryBook) FindNextDebt(debtor int32, afterSequence uint64) (Debt, bool) {
	debts := b.Debts[debtor]
	index := sort.Search(len(debts), func(index int) bool {
		return debts[index].Amount > 0 && debts[index].Sequence > afterSequence
	})
	if index == len(debts) {
		return Debt{}, false
	}
	return debts[index], true
}

// RunRounds pays all that can be paid. It calls observeRound after it has applied each round, and returns its error.
func (b *MemoryBook) RunRounds(maxDebtCount int, observeRound func(payments []Payment) error) error {
	var pending AccountSet
	for debtor, debts := range b.Debts {
		pending.AddAccount(int32(debtor))
		slices.SortFunc(debts, func(left, right Debt) int { return cmp.Compare(left.Sequence, right.Sequence) })
		for index := range debts {
			debts[index].Index = int32(index)
		}
	}
	for !pending.IsEmpty() {
		payments := ComputeRound(b, &pending, maxDebtCount)
		for _, payment := range payments {
			b.Debts[payment.Debt.Debtor][payment.Debt.Index].Amount -= payment.Amount
			if !payment.IsSetOff {
				b.Funds[payment.Debt.Debtor] -= payment.Amount
				b.Funds[payment.Debt.Creditor] += payment.Amount
			}
		}
		if err := observeRound(payments); err != nil {
			return err
		}
	}
	return nil
}
