package finder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getOpenAmount returns the part of an obligation that is not settled.
func (f *fixture) getOpenAmount(ledgerID uint32, id string) int64 {
	for _, obligation := range f.getOpenState(ledgerID).Obligations {
		if obligation.Id == id {
			return obligation.Amount - obligation.Settled
		}
	}
	return 0
}

// newDustFixture returns an idle finder that has restricted the 96 minor units of "a", which are on ledgerID.
func newDustFixture(t *testing.T) (f *fixture, ledgerID uint32) {
	f = newFixture(t, newConfig())
	for ledgerID := uint32(1); ledgerID <= 2; ledgerID++ {
		partner := fmt.Sprint("partner", ledgerID)
		f.postObligation(ledgerID, "a", partner, largeDebt)
		f.postFunded(3-ledgerID, partner, "a", largeDebt)
		f.postObligation(ledgerID, "a", "b", largeDebt)
	}
	f.depositFunds(1, "a", 96)
	f.runUntilIdle()
	return f, 1 + uint32(len(f.settled))%2
}

func TestDustRuleBlocksNoCycleThatCashCovers(t *testing.T) {
	// The cycle leads from a through b and c. Its last debt is posted last, and one debt is small.
	testCases := map[string][2]int64{"last debt is small": {largeDebt, 50}, "last debt is large": {50, largeDebt}}
	for name, amounts := range testCases {
		t.Run(name, func(t *testing.T) {
			f, _ := newDustFixture(t)
			firstID := f.postObligation(3, "b", "c", amounts[0])
			f.depositFunds(3, "b", largeDebt)
			f.runUntilIdle()
			f.postObligation(3, "c", "a", amounts[1])
			f.runUntilIdle()
			if actual := f.getOpenAmount(3, firstID); actual != amounts[0]-50 {
				t.Errorf("open amount=%d, expected %d", actual, amounts[0]-50)
			}
		})
	}
}

func TestDustRuleBlocksNoCycleThatADepositOfAnotherPayerFunds(t *testing.T) {
	f, _ := newDustFixture(t)
	f.setSelfLocking("b", true)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	id := f.postObligation(3, "b", "a", 90)
	f.runUntilIdle()
	f.depositFunds(3, "b", 90)
	f.runUntilIdle()
	if actual := f.getOpenAmount(3, id); actual != 0 {
		t.Errorf("open amount=%d, expected 0", actual)
	}
}

// No ledger event accompanies the end of a rejection, and only a dust pass uses the funds of "a".
func TestReleaseOfAWithheldDebtStartsADustPass(t *testing.T) {
	f, _ := newDustFixture(t)
	f.setSelfLocking("b", true)
	f.approveLock = func(submission *pb.CycleSubmission) bool { return submission.Amount == 1 }
	id := f.postFunded(3, "b", "a", 50)
	f.runFor(3 * time.Minute)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	if f.runFor(time.Minute); f.getOpenAmount(3, id) == 0 {
		t.Fatal("open amount=0 during the rejection, expected a withheld debt")
	}
	f.nowMS += (2 * time.Hour).Milliseconds()
	f.expectSettledWithin(10*time.Second, 3, id)
}

func TestSmallEscrowCapOnlySlowsAFundedCycle(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "a", EscrowCap: new(int64(1_000))})
	f.postFunded(1, "a", "b", 200_000)
	f.postFunded(2, "b", "a", 200_000)
	f.expectCleared(400_000)
}

func TestCirculatingDustStopsUnderAnEscrowCap(t *testing.T) {
	f, ledgerID := newDustFixture(t)
	for id := uint32(1); id <= 2; id++ {
		f.configureAccount(id, &pb.ConfigureAccountCommand{Participant: "a", EscrowCap: new(int64(8))})
	}
	f.depositFunds(ledgerID, "a", 100)
	f.runUntilIdle()
	if len(f.settled) > 100 {
		t.Errorf("%d cycles settled, expected at most 100", len(f.settled))
	}
}

func TestCashBelowTheDustRatioTakesANewCycle(t *testing.T) {
	for _, isRefusedOnce := range []bool{false, true} {
		f, _ := newDustFixture(t)
		id := f.postFunded(3, "b", "a", largeDebt)
		if isRefusedOnce {
			for step := 0; len(f.queued) == 0 && step < 100; step++ {
				f.runStep()
			}
			for _, submission := range f.queued {
				f.refuseAttempt(f.startAttempt(submission, 0), 0, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
			}
			f.queued = nil
		}
		f.runUntilIdle()
		if actual := f.getOpenAmount(3, id); actual != largeDebt-96 {
			t.Errorf("open amount=%d with is_refused_once=%t, expected %d", actual, isRefusedOnce, largeDebt-96)
		}
	}
}

// newCirculationFixture returns an idle finder whose 96 minor units of "a" have paid a part of four debts of amount.
func newCirculationFixture(t *testing.T, amount int64) (f *fixture, lastID string) {
	f = newFixture(t, newConfig())
	for ledgerID := uint32(1); ledgerID <= 2; ledgerID++ {
		partner := fmt.Sprint("partner", ledgerID)
		lastID = f.postObligation(ledgerID, "a", partner, amount)
		f.postFunded(3-ledgerID, partner, "a", amount)
	}
	f.depositFunds(1, "a", 96)
	f.runUntilIdle()
	return f, lastID
}

func TestCirculatingCashClearsItsDebts(t *testing.T) {
	t.Parallel()
	for amount, timeout := range map[int64]time.Duration{9_600: 10 * time.Minute, 96_000: 2 * time.Hour} {
		f, id := newCirculationFixture(t, amount)
		settledCount := len(f.settled)
		if f.runFor(55 * time.Second); len(f.settled) != settledCount {
			t.Errorf("%d cycles settled within a minute of the idle state, expected 0", len(f.settled)-settledCount)
		}
		f.expectSettledWithin(timeout, 2, id)
	}
}

func TestCashThatCannotClearItsDebtsStopsCirculating(t *testing.T) {
	t.Parallel()
	f, _ := newCirculationFixture(t, largeDebt)
	settledCount := len(f.settled)
	if f.runFor(10 * time.Minute); len(f.settled) != settledCount {
		t.Errorf("%d more cycles settled, expected 0", len(f.settled)-settledCount)
	}
}

// The search from "a" reads the 120,000 arcs of the hubs before it reaches "b".
func TestDustSearchFindsACycleBeyondItsFirstScanLimit(t *testing.T) {
	const a, b, c, d, firstHub, hubCount, spokeCount = 0, 1, 2, 3, 4, 300, 400
	config := newConfig()
	config.Ledgers, config.SetOff = config.Ledgers[:1], false
	f := finder.NewWithAccounts(config, firstHub+hubCount+spokeCount)
	for hub := int32(firstHub); hub < firstHub+hubCount; hub++ {
		f.AddSearchedDebt(hub, a, largeDebt, largeDebt)
		for spoke := range int32(spokeCount) {
			f.AddSearchedDebt(firstHub+hubCount+spoke, hub, largeDebt, 0)
		}
	}
	f.AddSearchedDebt(a, b, largeDebt, 96)
	f.AddSearchedDebt(b, c, 50, 50)
	f.AddSearchedDebt(c, d, 50, 50)
	f.AddSearchedDebt(d, a, 50, 50)
	f.RestrictFunds(a, largeDebt)
	if cycles := planUntilIdle(t, f); len(cycles) != 1 || cycles[0].Amount != 50 {
		t.Errorf("cycles=%+v, expected one with amount=50", cycles)
	}
}

// Every walk from "a" through a new debt visits the hub twice, and about 60^5 such walks exist.
func TestDustSearchDoesNotEnumerateWalksThatRepeatAHub(t *testing.T) {
	const a, hub, participantCount = 0, 1, 62
	config := newConfig()
	config.Ledgers, config.SetOff = config.Ledgers[:1], false
	f := finder.NewWithAccounts(config, participantCount)
	for debtor := int32(hub); debtor < participantCount; debtor++ {
		for creditor := int32(hub); creditor < participantCount; creditor++ {
			if debtor != creditor {
				f.AddSearchedDebt(debtor, creditor, largeDebt, largeDebt)
			}
		}
	}
	f.AddSearchedDebt(a, hub, largeDebt, 96)
	f.AddSearchedDebt(hub, a, largeDebt, largeDebt)
	f.RestrictFunds(a, largeDebt, hub)
	if cycles := planUntilIdle(t, f); len(cycles) > 0 {
		t.Errorf("cycles=%+v, expected none", cycles)
	}
}

// planUntilIdle returns the first cycles that f plans, or nil once it is idle.
func planUntilIdle(t *testing.T, f *finder.Finder) []finder.Cycle {
	t.Helper()
	const maxStepCount int64 = 100
	for step := range maxStepCount {
		if cycles := f.Plan(step * stepMS); len(cycles) > 0 || f.GetStatus().Idle {
			return cycles
		}
	}
	t.Fatalf("status={%v} after %d steps, expected idle", f.GetStatus(), maxStepCount)
	return nil
}

func TestAdviceListsADepositForACycleWithRestrictedFunds(t *testing.T) {
	f, _ := newDustFixture(t)
	f.postObligation(3, "b", "a", 90)
	f.runUntilIdle()
	options, expected := f.computeOptions(f.copyBook(), "b"), advice.Option{Ledger: 2, Deposit: 90, Estimated: 90}
	if actual := f.followOption("b", expected); actual != 90 {
		t.Fatalf("cleared=%d, expected 90", actual)
	}
	if !slices.Equal(options, []advice.Option{expected}) {
		t.Errorf("options=%+v, expected %+v", options, expected)
	}
}

func TestAdviceListsNoDepositForACycleThatTheDustRuleHasStopped(t *testing.T) {
	f, _ := newDustFixture(t)
	for ledgerID := uint32(1); ledgerID <= 2; ledgerID++ {
		partner := fmt.Sprint("partner", ledgerID)
		f.transferFunds(3-ledgerID, partner, "b", largeDebt-f.sumSettled(partner))
	}
	f.expectOptions("partner1")
	f.expectOptions("partner2")
}

func TestAdviceFindsALongerCycleBesideOneThatTheDustRuleHasStopped(t *testing.T) {
	f, ledgerID := newDustFixture(t)
	partner := fmt.Sprint("partner", ledgerID)
	f.transferFunds(3-ledgerID, partner, "b", largeDebt-f.sumSettled(partner))
	f.postObligation(3-ledgerID, partner, "c", 50)
	f.postFunded(3, "c", "a", 50)
	// After that cycle, the 46 minor units of "a" have a new bit length, and so take the stopped cycle.
	expected := advice.Option{Ledger: graph.Ledger(2 - ledgerID), Deposit: 96, Estimated: 96}
	f.expectOptions(partner, expected)
	if actual := f.followOption(partner, expected); actual != 96 {
		t.Errorf("cleared=%d, expected 96", actual)
	}
}

// Each creditor of the dealer has an exhaustive search of 120,000 arcs, and only the last one is on a cycle.
func TestExhaustiveDustPassIsSuspendedForANewlyFundedCycle(t *testing.T) {
	const a, b, dealer, firstCreditor, creditorCount, hubCount, spokeCount = 0, 1, 2, 3, 4, 300, 400
	const firstHub = firstCreditor + creditorCount
	const firstPayer, payerCount = firstHub + hubCount + spokeCount, 4
	config := newConfig()
	config.Ledgers, config.SetOff = config.Ledgers[:1], false
	f := finder.NewWithAccounts(config, firstPayer+payerCount)
	for hub := int32(firstHub); hub < firstHub+hubCount; hub++ {
		f.AddSearchedDebt(hub, dealer, largeDebt, largeDebt)
		for spoke := range int32(spokeCount) {
			f.AddSearchedDebt(firstHub+hubCount+spoke, hub, largeDebt, 0)
		}
	}
	for creditor := int32(firstCreditor); creditor < firstHub; creditor++ {
		f.AddSearchedDebt(dealer, creditor, largeDebt, largeDebt)
		f.AddSearchedDebt(creditor, firstPayer, largeDebt, 96)
		f.RestrictFunds(creditor, largeDebt)
	}
	for payer := int32(firstPayer); payer < firstPayer+payerCount-1; payer++ {
		f.AddSearchedDebt(payer, payer+1, 40, 40)
	}
	f.AddSearchedDebt(firstPayer+payerCount-1, firstHub-1, 40, 40)
	f.AddSearchedDebt(a, b, largeDebt, 96)
	f.AddSearchedDebt(b, a, 50, 0)
	f.RestrictFunds(a, largeDebt)
	var amounts []int64
	hasDeposit := false
	for step := int64(0); step < 100 && len(amounts) < 2; step++ {
		if !hasDeposit && f.IsDustPassExhaustive() {
			f.AddSearchedDebt(b, a, 0, 50)
			hasDeposit = true
		}
		// The view changes before every step after the deposit, which must not starve the exhaustive pass.
		for _, cycle := range f.RunDustStep(step*1_000, hasDeposit) {
			amounts = append(amounts, cycle.Amount)
		}
	}
	if expected := []int64{50, 40}; !slices.Equal(amounts, expected) {
		t.Errorf("amounts=%v, expected %v", amounts, expected)
	}
}
