package main

import (
	"iter"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

// ConvertAccounts returns a file's accounts as the finder's input.
func ConvertAccounts(rows []dayfile.Account) []finder.Account {
	accounts := make([]finder.Account, len(rows))
	for index, row := range rows {
		accounts[index] = finder.Account{Participant: row.Participant, Ledger: row.Ledger, Balance: row.Balance}
	}
	return accounts
}

// ConvertObligations yields a file's obligations as the finder's input, without a second copy of the backlog.
func ConvertObligations(rows []dayfile.Obligation) iter.Seq[finder.Obligation] {
	return func(yield func(finder.Obligation) bool) {
		for _, row := range rows {
			obligation := finder.Obligation{
				ID: row.ID, Debtor: row.Debtor, Creditor: row.Creditor, Ledger: row.Ledger, Amount: row.Amount,
			}
			if !yield(obligation) {
				return
			}
		}
	}
}
