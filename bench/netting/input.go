package main

import (
	"flag"
	"iter"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

type inputOptions struct {
	file       string
	parameters workload.Parameters
}

// day is the input of one run. The first backlogCount debts precede the day.
type day struct {
	debts        []dayfile.Obligation
	backlogCount int
	accounts     []dayfile.Account
}

func (o *inputOptions) bindFlags() {
	o.parameters = workload.NewDefaultParameters()
	p := &o.parameters
	flag.StringVar(&o.file, "file", "", "obligations CSV `file`, instead of a generated day; a stream of it lasts -duration")
	flag.Uint64Var(&p.Seed, "seed", p.Seed, "seed of the generated day")
	flag.IntVar(&p.ParticipantCount, "participants", p.ParticipantCount, "participant count")
	flag.DurationVar(&p.Duration, "duration", p.Duration, "length of the day")
	flag.Float64Var(&p.Rate, "rate", p.Rate, "planted chains a second")
	flag.DurationVar(&p.Spread, "spread", p.Spread, "period over which a chain is posted")
	flag.Float64Var(&p.UnequalShare, "unequal", p.UnequalShare, "share of the chains with unequal amounts")
	flag.Float64Var(&p.UnmatchedShare, "unmatched", p.UnmatchedShare, "share of the debts that belong to no chain")
	flag.Float64Var(&p.BusyShare, "busy", p.BusyShare, "share of the participants that are busy")
	flag.Float64Var(&p.HubCycleShare, "hub", p.HubCycleShare, "share of the chains through one participant")
	flag.Float64Var(&p.Liquidity, "liquidity", p.Liquidity, "each account's balance as a multiple of its debts")
	flag.IntVar(&p.BacklogCount, "backlog", p.BacklogCount, "acyclic debts that precede the day")
	flag.BoolVar(&p.MixBacklog, "mix-backlog", p.MixBacklog, "put the backlog between the day's participants")
}

func (o *inputOptions) loadDay() (*day, error) {
	if o.file != "" {
		return o.loadFile()
	}
	// Amendments, cancellations and transfers would change the bound during the day.
	o.parameters.ChangesPerSecond = 0
	generator, err := workload.New(o.parameters)
	if err != nil {
		return nil, err
	}
	loaded := &day{backlogCount: o.parameters.BacklogCount, accounts: slices.Collect(generator.GenerateAccounts())}
	for _, events := range []iter.Seq[dayfile.Event]{generator.GenerateBacklog(), generator.GenerateEvents()} {
		for event := range events {
			// Copies lie in posting order in memory, as the strings of decoded events do.
			loaded.debts = append(loaded.debts, dayfile.Obligation{
				ID: event.ID, Debtor: strings.Clone(event.Participant), Creditor: strings.Clone(event.Counterparty),
				Ledger: event.Ledger, Amount: event.Amount, AtMS: event.AtMS,
			})
		}
	}
	return loaded, nil
}

func (o *inputOptions) loadFile() (*day, error) {
	book, err := dayfile.NewStandardFormat().NewReader(dayfile.ReadOptions{}).LoadObligations(o.file)
	if err != nil {
		return nil, err
	}
	loaded := &day{}
	for index, obligation := range book.Obligations {
		obligation.AtMS = int64(index) * o.parameters.Duration.Milliseconds() / int64(len(book.Obligations))
		loaded.debts = append(loaded.debts, obligation)
	}
	loaded.accounts, err = dayfile.FundGrossDebts(book.Obligations)
	for index := range loaded.accounts {
		loaded.accounts[index].Balance = int64(o.parameters.Liquidity * float64(loaded.accounts[index].Balance))
	}
	return loaded, err
}
