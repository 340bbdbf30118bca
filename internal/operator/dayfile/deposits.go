package dayfile

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var errUnskippedDebit = fmt.Errorf("%w or a debit, which is no deposit; delete it from the file, or pass --skip credit-notes", ErrCreditNote)

// LoadDeposits reads and checks a file of deposits, with the rules of a file of obligations. Each deposit is returned as a
// debt of swap.Issuer to its participant, so its ID is unique for the ledger.
func (r *Reader) LoadDeposits(path string) (*Book, error) {
	layout := schema{
		columns:         []string{"id", "participant", "ledger", "amount", "currency"},
		requiredColumns: []string{"id", "participant", "amount"},
		headerNames:     r.options.HeaderNames, numberColumn: "amount", hasDirections: true, hasControlTotal: true,
	}
	if r.options.Ledger == 0 && len(r.options.CurrencyLedgers) == 0 {
		layout.requiredColumns = slices.Insert(layout.requiredColumns, 2, "ledger")
	}
	return r.loadBook(path, layout, parseDeposit)
}

func parseDeposit(r *row) Obligation {
	r.rejectTotal()
	r.rejectDebit()
	deposit := Obligation{Row: r.number, Debtor: swap.Issuer, ID: r.getID()}
	deposit.Creditor, deposit.Ledger = r.getParticipant("participant"), r.getLedger()
	deposit.Amount = r.getMoney(deposit.Ledger, 1, swap.MaxAmount)
	return deposit
}

// rejectDebit rejects an outgoing payment of a bank statement, in which "CR" and "Gutschrift" mark an incoming one.
func (r *row) rejectDebit() {
	if isDebitAmount(r.getCell("amount")) {
		r.rejectColumn("amount", errUnskippedDebit)
	}
	// Many banks export unsigned amounts, with a column for the direction.
	indexes := slices.DeleteFunc(r.table.listUnusedIndexes(), func(index int) bool { return index >= len(r.cells) })
	if len(indexes) == 0 {
		return
	}
	statistics := r.table.getStatistics()
	getKind := func(index int) columnKind { return statistics.directionLabels[index].getColumnKind() }
	isBalance := func(index int) bool { return statistics.directionLabels[index].hasBalanceHeader }
	creditIndex := -1
	for _, index := range indexes {
		if creditLabel.MatchString(r.cells[index]) && getKind(index) == columnDirections && !isBalance(index) {
			creditIndex = index
		}
	}
	if creditIndex >= 0 {
		indexes = slices.DeleteFunc(indexes, func(index int) bool {
			return getKind(index) == columnFreeText && !isExactDebitWord(r.cells[index]) || isBalance(index)
		})
	}
	// A definite debit precedes the doubts of all columns, and disabling CheckDebits does not deposit it.
	for _, index := range indexes {
		if !statistics.directionLabels[index].isDefiniteDebit(r.cells[index], statistics.hasDebitAmount) {
			continue
		}
		if creditIndex >= 0 {
			r.rejectColumn("", fmt.Errorf("has %q in column %q and %q in column %q, which disagree about its direction; delete the column that means something else",
				r.cells[creditIndex], r.table.getHeaderName(creditIndex), r.cells[index], r.table.getHeaderName(index)))
		}
		r.rejectColumn("", r.newDebitError(index))
		return
	}
	for _, index := range indexes {
		cell, labels := r.cells[index], &statistics.directionLabels[index]
		// Beside signed amounts, a label contradicts a positive one. It may be a booking text, such as a collected direct debit.
		switch isDebit := labels.isDebit(cell); {
		case isDebit && !statistics.hasDebitAmount:
			r.failCheck(CheckDebits, "", r.newDebitError(index))
		case isDebit || labels.mayBeDebit(cell, statistics.hasDebitAmount, creditIndex >= 0):
			r.failCheck(CheckDebits, "",
				fmt.Errorf("has %q in column %q, which may mark a debit; delete the row if it is one", cell, r.table.getHeaderName(index)))
		}
	}
}

func (r *row) newDebitError(cellIndex int) error {
	return fmt.Errorf("has %q in column %q, so it %w", r.cells[cellIndex], r.table.getHeaderName(cellIndex), errUnskippedDebit)
}
