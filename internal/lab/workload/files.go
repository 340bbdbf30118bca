package workload

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

// Summary counts the rows that WriteFiles wrote.
type Summary struct {
	ObligationCount int `json:"obligation_count"`
	ChangeCount     int `json:"change_count"`
	AccountCount    int `json:"account_count"`
}

// WriteFiles writes the day to directory as the input of a replay, with two decimal places.
func (g *Generator) WriteFiles(ctx context.Context, directory string) (summary Summary, err error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return summary, err
	}
	format := dayfile.Format{DecimalPlaces: slices.Repeat([]int{2}, g.parameters.LedgerCount)}
	accounts, err := format.CreateAccountFile(directory)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, accounts.Close()) }()
	obligations, err := format.CreateObligationFile(directory)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, obligations.Close()) }()
	changes, err := format.CreateChangeFile(directory)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, changes.Close()) }()

	for account := range g.GenerateAccounts() {
		accounts.Write(account)
		summary.AccountCount++
	}
	for post := range g.GenerateBacklog() {
		obligations.Write(post)
		summary.ObligationCount++
	}
	for event := range g.GenerateEvents() {
		if ctx.Err() != nil {
			return summary, context.Cause(ctx)
		}
		if event.Action == dayfile.ActionPost {
			obligations.Write(event)
			summary.ObligationCount++
		} else {
			changes.Write(event)
			summary.ChangeCount++
		}
	}
	return summary, nil
}
