package finder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bugs/netting/exact-balance-leak.md.
func TestKnownIssueAmountsOfCyclesRevealNoExactBalance(t *testing.T) {
	f := newFixture(t, newConfig())
	f.depositFunds(1, "victim", victimBalance)
	f.postObligation(1, "victim", "member", largeDebt)
	f.postFunded(2, "member", "victim", largeDebt)
	f.runUntilIdle()
	var observedSum int64
	for _, submission := range f.settled {
		observedSum += submission.Amount
	}
	var err error
	if observedSum == victimBalance {
		err = fmt.Errorf("the amounts of %d cycles sum to the payer's exact balance=%d", len(f.settled), observedSum)
	}
	knownissue.ExpectFailure(t, "exact balance", err)
}

// See journal/bugs/netting/busy-pair-falls-behind.md.
func TestKnownIssuePairWithOver8000DebtsInEachRoundTripKeepsUp(t *testing.T) {
	t.Parallel()
	const roundCount, debtsPerRound = 5, 12_000
	f := newFixture(t, newConfig())
	for range roundCount {
		f.runBusyPairRound(debtsPerRound)
	}
	var err error
	if openCount := len(f.getOpenState(1).Obligations); openCount > 2*debtsPerRound {
		err = fmt.Errorf("open_count=%d exceeds the posts of one round trip", openCount)
	}
	knownissue.ExpectFailure(t, "exceeds the posts of one round trip", err)
}

// See journal/bugs/netting/dust-waits.md.
func TestKnownIssueCycleThatLittleCashFundsIsNetted(t *testing.T) {
	t.Parallel()
	f, id := newCirculationFixture(t, largeDebt)
	openAmount := f.getOpenAmount(2, id)
	f.runFor(10 * time.Minute)
	var err error
	if openAmount > 0 && f.getOpenAmount(2, id) == openAmount {
		err = fmt.Errorf("a debt in a fundable cycle stays at open_amount=%d", openAmount)
	}
	knownissue.ExpectFailure(t, "stays at open_amount", err)
}
