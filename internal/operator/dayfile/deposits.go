package dayfile

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// LoadDeposits reads and checks a file of deposits, with the rules of a file of obligations. Each deposit is returned as a
// debt of swap.Issuer to its participant, so its ID is unique for the ledger.
func (r *Reader) LoadDeposits(path string) (*Book, error) {
	layout := schema{
		columns:         []string{"id", "participant", "ledger", "amount", "currency"},
		requiredColumns: []string{"id", "participant", "amount"},
		headerNames:     r.options.HeaderNames, numberColumn: "amount",
	}
	if r.options.Ledger == 0 && len(r.options.CurrencyLedgers) == 0 {
		layout.requiredColumns = slices.Insert(layout.requiredColumns, 2, "ledger")
	}
	return r.loadBook(path, layout, parseDeposit)
}

func parseDeposit(r *row) Obligation {
	r.rejectNonDebt()
	deposit := Obligation{Row: r.number, Debtor: swap.Issuer, ID: r.getID()}
	deposit.Creditor, deposit.Ledger = r.getParticipant("participant"), r.getLedger()
	deposit.Amount = r.getMoney(deposit.Ledger, 1, swap.MaxAmount)
	return deposit
}
