package netplan

import (
	"math/big"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/offline"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
)

// Report is the content of report.json. Amounts are decimal strings.
type Report struct {
	ObligationCount           int     `json:"obligation_count"`
	RepeatedRowCount          int     `json:"repeated_row_count"`
	DischargedObligationCount int     `json:"discharged_obligation_count"`
	CycleCount                int     `json:"cycle_count"`
	LegCount                  int     `json:"leg_count"`
	PlanningSeconds           float64 `json:"planning_seconds"`
	// UnusedColumns names the columns of the input files that had no effect.
	UnusedColumns []string             `json:"unused_columns"`
	SkippedRows   []dayfile.SkippedRow `json:"skipped_rows"`
	// The figures at the top level are in the currency of ledger 1.
	CurrencyReport
	OtherCurrencies []CurrencyReport `json:"other_currencies,omitempty"`
}

// CurrencyReport holds the figures of one currency.
type CurrencyReport struct {
	Currency     string `json:"currency"`
	ValuePosted  string `json:"value_posted"`
	ValueCleared string `json:"value_cleared"`
	// UpperBound is the maximum circulation: what cycles of any length could clear with unlimited cash.
	UpperBound string `json:"upper_bound"`
	// FundedUpperBound also respects the accounts' balances.
	FundedUpperBound string `json:"funded_upper_bound"`
	// HopLimitedUpperBound also respects the hop limit. Unlike the other bounds, it need not be tight.
	HopLimitedUpperBound string `json:"hop_limited_upper_bound"`
	// IsBoundExact is false if the bounds are merely the sum of the debts that lie on a cycle.
	IsBoundExact bool `json:"upper_bound_is_exact"`
	// ClearedShare is ValueCleared / FundedUpperBound, or 1 if nothing can be cleared.
	ClearedShare float64 `json:"cleared_share_of_bound"`
	// HopLimitedShare is ValueCleared / HopLimitedUpperBound, or 1 if nothing can be cleared.
	HopLimitedShare float64 `json:"cleared_share_of_hop_limited_bound"`
	// CashUsed sums each account's greatest fall below its opening balance, with
	// the cycles settled in order: the least funding with which this plan runs.
	CashUsed  string     `json:"cash_used"`
	Positions []Position `json:"residual_positions,omitempty"`
}

// Position is what a participant still owes and is owed after the plan.
type Position struct {
	Participant string `json:"participant"`
	Payable     string `json:"payable"`
	Receivable  string `json:"receivable"`
	// Net is Receivable - Payable. Netting never changes it.
	Net string `json:"net"`
}

type positionTally struct {
	payable, receivable money.Total
	isUsed              bool
}

type accountTally struct {
	outflow, peakOutflow int64
}

type currencyTally struct {
	// ledger is the currency's first ledger.
	ledger                              config.Ledger
	posted, cleared, cash               money.Total
	bound, fundedBound, hopLimitedBound money.Total
	isBoundExact                        bool
	positions                           compact.Table[positionTally]
}

// tally accumulates a Report.
type tally struct {
	currencies []*currencyTally
	// byLedger and accounts hold ledger N at index N-1.
	byLedger []*currencyTally
	accounts []compact.Table[accountTally]

	obligationCount, repeatedRowCount, dischargedCount, cycleCount, legCount int
}

func newTally(ledgers []config.Ledger) *tally {
	t := &tally{accounts: make([]compact.Table[accountTally], len(ledgers))}
	for _, ledger := range ledgers {
		index := slices.IndexFunc(
			t.currencies,
			func(known *currencyTally) bool { return known.ledger.Currency == ledger.Currency },
		)
		if index < 0 {
			index, t.currencies = len(t.currencies), append(t.currencies, &currencyTally{ledger: ledger})
		}
		t.byLedger = append(t.byLedger, t.currencies[index])
	}
	return t
}

func (c *currencyTally) addDebt(debtor, creditor int32, amount int64) {
	owing, owed := c.positions.Extend(debtor), c.positions.Extend(creditor)
	owing.payable.Add(amount)
	owed.receivable.Add(amount)
	owing.isUsed, owed.isUsed = true, true
}

func (t *tally) addObligation(ledger uint32, debtor, creditor int32, amount int64) {
	t.obligationCount++
	t.byLedger[ledger-1].posted.Add(amount)
	t.byLedger[ledger-1].addDebt(debtor, creditor, amount)
}

func (t *tally) addCycle(cycle *offline.SettledCycle) {
	t.cycleCount++
	t.legCount += cycle.Payments[len(cycle.Payments)-1].LegIndex + 1
	for _, payment := range cycle.Payments {
		currency, accounts := t.byLedger[payment.Ledger-1], &t.accounts[payment.Ledger-1]
		currency.cleared.Add(payment.Amount)
		currency.addDebt(payment.Payer, payment.Payee, -payment.Amount)
		if payment.IsDischarged {
			t.dischargedCount++
		}
		if !payment.IsSetOff {
			payer := accounts.Extend(payment.Payer)
			payer.outflow += payment.Amount
			currency.cash.Add(max(payer.outflow-payer.peakOutflow, 0))
			payer.peakOutflow = max(payer.peakOutflow, payer.outflow)
		}
	}
	// Receipts arrive after every leg is locked, so they fund only later cycles.
	for _, payment := range cycle.Payments {
		if payment.IsCredited {
			t.accounts[payment.Ledger-1].Extend(payment.Payee).outflow -= payment.Amount
		}
	}
}

// startBounds must run before any cycle. It copies the debts, and solves them
// on another goroutine, which closes the returned channel.
func (t *tally) startBounds(book *offline.Book, hasBalances bool) <-chan struct{} {
	var problems []*graph.Problem
	for _, currency := range t.currencies {
		problems = append(problems, book.BuildProblem(currency.ledger.ID))
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for index, currency := range t.currencies {
			currency.computeBounds(problems[index], hasBalances)
		}
	}()
	return done
}

// computeBounds solves once if balances are not limited, because the two bounds are then equal.
func (c *currencyTally) computeBounds(problem *graph.Problem, hasBalances bool) {
	c.fundedBound, c.isBoundExact = graph.ComputeBound(problem)
	c.bound = c.fundedBound
	if hasBalances {
		var isExact bool
		problem.Cash = nil
		c.bound, isExact = graph.ComputeBound(problem)
		c.isBoundExact = c.isBoundExact && isExact
	}
}

// selectHopLimitedBounds must run after the plan and the other bounds.
func (t *tally) selectHopLimitedBounds(book *offline.Book) {
	for _, currency := range t.currencies {
		currency.hopLimitedBound = currency.fundedBound
		bound, isKnown := book.GetHopLimitedBound(currency.ledger.Currency)
		if isKnown && bound.ToBigInt().Cmp(currency.fundedBound.ToBigInt()) < 0 {
			currency.hopLimitedBound = bound
		}
	}
}

func (c *currencyTally) computeClearedShare(bound money.Total) float64 {
	if bound.ToFloat() == 0 {
		return 1
	}
	return c.cleared.ToFloat() / bound.ToFloat()
}

func (t *tally) buildReport(participants []string) *Report {
	report := &Report{
		ObligationCount:           t.obligationCount,
		RepeatedRowCount:          t.repeatedRowCount,
		DischargedObligationCount: t.dischargedCount,
		CycleCount:                t.cycleCount,
		LegCount:                  t.legCount,
		CurrencyReport:            t.currencies[0].buildReport(participants),
	}
	for _, currency := range t.currencies[1:] {
		report.OtherCurrencies = append(report.OtherCurrencies, currency.buildReport(participants))
	}
	return report
}

func (c *currencyTally) buildReport(participants []string) CurrencyReport {
	decimals := c.ledger.Decimals
	report := CurrencyReport{
		Currency:             c.ledger.Currency,
		ValuePosted:          c.posted.Format(decimals),
		ValueCleared:         c.cleared.Format(decimals),
		UpperBound:           c.bound.Format(decimals),
		FundedUpperBound:     c.fundedBound.Format(decimals),
		IsBoundExact:         c.isBoundExact,
		ClearedShare:         c.computeClearedShare(c.fundedBound),
		CashUsed:             c.cash.Format(decimals),
		HopLimitedUpperBound: c.hopLimitedBound.Format(decimals),
		HopLimitedShare:      c.computeClearedShare(c.hopLimitedBound),
	}
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil)
	for index, name := range participants {
		if position := c.positions.Extend(int32(index)); position.isUsed {
			net := new(big.Int).Sub(position.receivable.ToBigInt(), position.payable.ToBigInt())
			report.Positions = append(report.Positions, Position{
				Participant: name,
				Payable:     position.payable.Format(decimals),
				Receivable:  position.receivable.Format(decimals),
				Net:         new(big.Rat).SetFrac(net, unit).FloatString(decimals),
			})
		}
	}
	slices.SortFunc(
		report.Positions,
		func(left, right Position) int { return strings.Compare(left.Participant, right.Participant) },
	)
	return report
}
