package main

import (
	"iter"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

type posting struct {
	amount                 int64
	debtor, creditor, atMS int32
	ledger                 graph.Ledger
}

// day is the input of one run. The first backlogCount postings precede it.
type day struct {
	names        compact.StringSet
	postings     []posting
	backlogCount int
	// isReleased makes the other postings debts that have fallen due.
	isReleased bool
	// balances is indexed like graph.Problem.Cash.
	balances []int64
}

func (d *day) addPosting(event dayfile.Event) {
	debtor, _ := d.names.AddString(event.Participant)
	creditor, _ := d.names.AddString(event.Counterparty)
	d.postings = append(d.postings, posting{
		amount: event.Amount, debtor: debtor, creditor: creditor, atMS: int32(event.AtMS),
		ledger: graph.Ledger(event.Ledger - 1),
	})
}

// loadDay reads file or, if that is empty, generates a day. parameters also give a file's liquidity.
func loadDay(file string, parameters workload.Parameters) (*day, error) {
	loaded := &day{}
	var accounts []dayfile.Account
	if file == "" {
		// Amendments, cancellations and transfers would change the baseline's input.
		parameters.ChangesPerSecond = 0
		generator, err := workload.New(parameters)
		if err != nil {
			return nil, err
		}
		loaded.backlogCount, accounts = parameters.BacklogCount, slices.Collect(generator.GenerateAccounts())
		for _, events := range []iter.Seq[dayfile.Event]{generator.GenerateBacklog(), generator.GenerateEvents()} {
			for event := range events {
				loaded.addPosting(event)
			}
		}
	} else if err := loaded.loadFile(file, parameters, &accounts); err != nil {
		return nil, err
	}
	loaded.balances = make([]int64, loaded.names.GetCount()*parameters.LedgerCount)
	for _, account := range accounts {
		if owner := loaded.names.FindString(account.Participant); owner != compact.None {
			loaded.balances[int(owner)*parameters.LedgerCount+int(account.Ledger-1)] = account.Balance
		}
	}
	return loaded, nil
}

// loadFile spreads the rows of a file without times over the day's duration.
func (d *day) loadFile(file string, parameters workload.Parameters, accounts *[]dayfile.Account) error {
	book, err := dayfile.NewStandardFormat().NewReader(dayfile.ReadOptions{}).LoadObligations(file)
	if err != nil {
		return err
	}
	hasTimes := slices.ContainsFunc(book.Obligations, func(row dayfile.Obligation) bool { return row.AtMS > 0 })
	for index, row := range book.Obligations {
		if !hasTimes {
			row.AtMS = int64(index) * parameters.Duration.Milliseconds() / int64(len(book.Obligations))
		}
		d.addPosting(row.ToEvent())
	}
	slices.SortStableFunc(d.postings, func(left, right posting) int { return int(left.atMS - right.atMS) })
	*accounts, err = dayfile.FundGrossDebts(book.Obligations)
	for index := 0; index < len(*accounts) && parameters.Liquidity != 1; index++ {
		(*accounts)[index].Balance = int64(parameters.Liquidity * float64((*accounts)[index].Balance))
	}
	return err
}
