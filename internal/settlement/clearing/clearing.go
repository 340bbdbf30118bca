// Package clearing computes the payments that settle the debts of one ledger from their debtors' funds. It performs
// no I/O and modifies no debt or account: it reads a Book, and returns payments for the caller to apply.
//
// Each debtor points to its oldest debt. A cycle of those debts is set off, which needs no funds, and funds move
// along the remaining pointers. Repeated rounds reach the greatest amounts that can be paid with each debtor paying
// oldest first and no account overdrawn. That result does not depend on the order or the size of the rounds.
// See journal/decisions/close-payments.md.
package clearing

// Debt is the payable part of an obligation.
type Debt struct {
	Debtor, Creditor int32
	// Sequence is positive, and orders the debts of one debtor from the first to be paid, here called oldest, to the last.
	Sequence uint64
	// Amount is positive.
	Amount int64
	// KeptFunds is what the debtor must have left after a cash payment of the debt. It is not negative, and no lower than
	// for an older debt of that debtor.
	KeptFunds int64
	// Index identifies the obligation to the Book. This package only copies it.
	Index int32
}

// Book is the state that a round reads. It must not change during the round.
type Book interface {
	// GetFreeFunds returns the amount that account can spend.
	GetFreeFunds(account int32) int64
	// FindNextDebt returns the oldest payable debt of debtor with a sequence above afterSequence. The round pays every
	// debt of debtor up to afterSequence in full, so an index may discard those.
	FindNextDebt(debtor int32, afterSequence uint64) (debt Debt, isFound bool)
}

// Payment settles Amount of Debt.
type Payment struct {
	Debt   Debt
	Amount int64
	// IsSetOff is true if no funds move. In the set-offs of one round, each account receives as much as it pays.
	IsSetOff bool
}

// ComputeRound returns the next payments, which the caller applies atomically and in order. No prefix of them
// overdraws an account, and a debt has at most one set-off and one payment in cash.
//
// pending must contain each account whose funds or debts have changed since the previous round, other than by that
// round's payments. Before the first round, that is every debtor. ComputeRound leaves in it the accounts that need a
// further round, so nothing more can be paid if it is empty.
//
// The round pays at most maxDebtCount debts, and its reads are proportional to that. It exceeds these limits only to
// complete one path or cycle, so that every round makes progress.
func ComputeRound(book Book, pending *AccountSet, maxDebtCount int) []Payment {
	r := &round{
		book: book, pending: pending, parties: map[int32]*party{},
		debtBudget: maxDebtCount, stepBudget: maxDebtCount * stepsPerDebt,
	}
	for r.hasBudget() {
		sources := r.takeSources()
		if len(sources) == 0 {
			break
		}
		r.runPass(sources)
	}
	return r.listPayments()
}
