package dayfile

import (
	"slices"
	"strings"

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
	// A spreadsheet drops leading zeros, and a file that it has saved must not deposit again.
	if strings.Trim(deposit.ID, "0123456789") == "" && deposit.ID != "" {
		deposit.ID = strings.TrimLeft(deposit.ID[:len(deposit.ID)-1], "0") + deposit.ID[len(deposit.ID)-1:]
	}
	deposit.Creditor, deposit.Ledger = r.getParticipant("participant"), r.getLedger()
	deposit.Amount = r.getMoney(deposit.Ledger, 1, swap.MaxAmount)
	return deposit
}
