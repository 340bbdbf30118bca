package dayfile

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
)

var accountSchema = schema{
	columns:         []string{"participant", "ledger", "balance", "currency"},
	requiredColumns: []string{"participant", "ledger", "balance"},
	numberColumn:    "balance",
}

type accountKey struct {
	participant string
	ledger      uint32
}

// LoadAccounts reads and checks the accounts file at path. It refuses an
// account that is listed twice, and balances that a ledger's issuer cannot fund.
func (r *Reader) LoadAccounts(path string) ([]Account, error) {
	layout := accountSchema
	if r.options.IsOffline {
		layout.requiredColumns = []string{"participant", "balance"}
	}
	rowNumbers := map[accountKey]int{}
	totals := make([]int64, len(r.format.DecimalPlaces))
	parse := func(r *row) (account Account) {
		// A spreadsheet also sums the ledger column, so a totals row can be complete. A firm of that name has debts.
		if name := r.getCell("participant"); r.source.names[name] == "" && wholeTotalsLabel.MatchString(name) {
			r.failCheck(CheckTotals, "", errUnskippedTotalsRow)
		}
		account.Participant = r.getParticipant("participant")
		account.Ledger = r.getLedger()
		decimalPlaces := r.source.format.GetDecimalPlaces(account.Ledger)
		account.Balance = r.getMoney(account.Ledger, 0, swap.Supply)
		key := accountKey{account.Participant, account.Ledger}
		if firstRow, found := rowNumbers[key]; found {
			r.rejectColumn("participant", fmt.Errorf("row %d already lists this account on ledger %d",
				firstRow, account.Ledger))
		}
		rowNumbers[key] = r.number
		if account.Balance > swap.Supply-totals[account.Ledger-1] {
			r.rejectColumn("balance", fmt.Errorf("the balances on ledger %d exceed its supply of %s",
				account.Ledger, money.Format(swap.Supply, decimalPlaces)))
		}
		totals[account.Ledger-1] += account.Balance
		return account
	}
	return loadRows(r, path, layout, parse)
}

// FundGrossDebts returns the accounts of a day without an accounts file: each
// debtor holds the sum of its debts on each ledger.
func FundGrossDebts(obligations []Obligation) ([]Account, error) {
	var accounts []Account
	indexes := map[accountKey]int{}
	totals := map[uint32]int64{}
	for _, obligation := range obligations {
		if obligation.Amount > swap.Supply-totals[obligation.Ledger] {
			return nil, fmt.Errorf("row %d, column amount: the debts on ledger %d "+
				"exceed its supply of %d minor units; list the balances in %s",
				obligation.Row, obligation.Ledger, swap.Supply, AccountsFile)
		}
		totals[obligation.Ledger] += obligation.Amount
		key := accountKey{obligation.Debtor, obligation.Ledger}
		index, found := indexes[key]
		if !found {
			index = len(accounts)
			indexes[key] = index
			accounts = append(accounts, Account{Participant: key.participant, Ledger: key.ledger})
		}
		accounts[index].Balance += obligation.Amount
	}
	return accounts, nil
}
