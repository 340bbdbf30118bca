// Package advice tells how much of a participant's debts a deposit would clear. For an estimate, it repeats the
// finder's searches on a copy of the debt graph, and undoes their payments afterwards. It performs no I/O.
package advice

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// maxHalvingCount bounds the smaller deposits that are tried on one ledger.
	maxHalvingCount = 3
	// A deposit replaces a larger one if it clears at least minClearedShare of what that clears.
	minClearedShare = 0.95
	// It is listed beside the larger one if it clears minYieldRatio times as much for each unit.
	minYieldRatio = 1.25
)

// Request describes the participant that asks. Its slices have one element for each ledger.
type Request struct {
	Participant int32
	// Funds holds its exact free funds, and EscrowCaps has 0 where it has no cap.
	Funds, EscrowCaps []int64
	// UnfilledReserves, which may be nil, holds what a deposit adds to the cash reserve before cycles can take any of it.
	UnfilledReserves map[graph.Ledger]int64
	// CycleLedgers holds the ledgers that may share a cycle with each ledger.
	CycleLedgers []graph.LedgerSet
}

// Option is a deposit, with the amount of the participant's debts that it clears at least, and that of a dry run.
type Option struct {
	Ledger                      graph.Ledger
	Deposit, Cleared, Estimated int64
}

// Result lists alternatives. Within each currency, the one that clears the most is first.
type Result struct {
	Options []Option
	// IsTruncated is true if a dry run reached its scan limit.
	IsTruncated bool
}

// ComputeAdvice returns the deposits that clear debts of the participant. It leaves the book unchanged.
func (b *Book) ComputeAdvice(request *Request) (result Result) {
	if int(request.Participant) >= b.problem.ParticipantCount {
		return result
	}
	defer b.undoChanges(0)
	if start, end := b.getEdgeRange(request.Participant); end-start >= minHubEdgeCount {
		b.hubSearch = b.newHubSearch(request)
		defer func() { b.hubSearch = nil }()
	}
	// What the present funds clear is not the effect of a deposit.
	baseline := b.newDryRun(request)
	for ledger, funds := range request.Funds {
		account := graph.Account{Participant: request.Participant, Ledger: graph.Ledger(ledger)}
		b.setAccount(account, accountState{dust: b.getAccount(account).dust})
		baseline.creditAccount(account, funds)
	}
	baseline.settleCycles()
	for ledger := range graph.Ledger(len(request.Funds)) {
		baseline.payRestrictedCycles(graph.Account{Participant: request.Participant, Ledger: ledger})
	}
	for ledger := range graph.Ledger(len(request.Funds)) {
		b.addOptions(&result, request, graph.Account{Participant: request.Participant, Ledger: ledger})
	}
	slices.SortStableFunc(result.Options, func(left, right Option) int {
		return cmp.Or(
			cmp.Compare(request.CycleLedgers[left.Ledger].GetFirst(), request.CycleLedgers[right.Ledger].GetFirst()),
			cmp.Compare(right.Estimated, left.Estimated), cmp.Compare(left.Deposit, right.Deposit))
	})
	return result
}

// addOptions adds the least deposit into account that clears about the most, and smaller ones with a higher yield.
func (b *Book) addOptions(result *Result, request *Request, account graph.Account) {
	shortfall := b.sumDebts(account) - b.getAccount(account).funds
	if shortfall <= 0 || request.EscrowCaps[account.Ledger] == swap.LeastEscrowCap {
		return
	}
	full := b.tryDeposit(request, account, shortfall, nil)
	result.IsTruncated = result.IsTruncated || full.isTruncated()
	deposit := min(RoundUp(shortfall-full.minFunds), shortfall)
	if full.cleared == 0 || deposit <= 0 {
		return
	}
	options := []Option{{Ledger: account.Ledger, Deposit: deposit, Estimated: full.cleared}}
	referenceEstimate := full.cleared
	// Whether a smaller deposit returns to its account can depend on which of two equally short cycles takes it.
	// It is therefore also tried with those in reverse order, and estimated with the lower result.
	reversed := full.paidEdges
	slices.Reverse(reversed)
	slices.SortStableFunc(reversed, func(left, right paidEdge) int {
		return cmp.Compare(left.hopCount, right.hopCount)
	})
	for halvingCount := 0; halvingCount < maxHalvingCount && deposit > 1 && !full.isTruncated(); halvingCount++ {
		deposit = RoundUp(deposit / 2)
		tried := Option{Ledger: account.Ledger, Deposit: deposit}
		tried.Estimated = b.tryDeposit(request, account, deposit, nil).cleared
		last := len(options) - 1
		if tried.Estimated > deposit {
			tried.Estimated = min(tried.Estimated, b.tryDeposit(request, account, deposit, reversed).cleared)
		}
		if float64(tried.Estimated) >= minClearedShare*float64(referenceEstimate) {
			options[last] = tried
		} else if tried.getYield() >= minYieldRatio*options[last].getYield() {
			options, referenceEstimate = append(options, tried), tried.Estimated
		} else {
			break
		}
	}
	quotes := b.newQuoter(full, options[0].Deposit)
	for _, option := range options {
		option.Cleared = option.roundAmount(quotes.getQuote(option.Deposit))
		option.Estimated = max(option.roundAmount(option.Estimated), option.Cleared)
		option.Deposit += min(request.UnfilledReserves[account.Ledger], maxSum)
		result.Options = append(result.Options, option)
	}
}

// roundAmount rounds down, but not past the deposit, which is the participant's own figure.
func (o Option) roundAmount(amount int64) int64 {
	if amount >= o.Deposit {
		return max(RoundDown(amount), o.Deposit)
	}
	return RoundDown(amount)
}

func (o Option) getYield() float64 {
	return float64(o.Estimated) / float64(o.Deposit)
}

// tryDeposit returns a finished dry run, whose changes are undone. It searches through firstEdges before any other.
func (b *Book) tryDeposit(request *Request, account graph.Account, deposit int64, firstEdges []paidEdge) *dryRun {
	defer b.undoChanges(len(b.changes))
	run := b.newDryRun(request)
	// A transfer resets the account's dust record.
	b.setAccount(account, accountState{funds: b.getAccount(account).funds + deposit})
	run.funded, run.minFunds, run.queue = account, b.getAccount(account).funds, []graph.Account{account}
	for _, first := range firstEdges {
		run.payCycles(account, first.edge, runScanLimit)
	}
	run.settleCycles()
	run.payRestrictedCycles(account)
	return run
}
