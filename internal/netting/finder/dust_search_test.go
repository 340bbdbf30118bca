package finder_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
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

func TestKnownIssueCashBelowTheDustRatioIsNetted(t *testing.T) {
	f, _ := newDustFixture(t)
	id := f.postFunded(3, "b", "a", largeDebt)
	f.runUntilIdle()
	var err error
	if f.getOpenAmount(3, id) == largeDebt {
		err = fmt.Errorf("nothing of amount=%d is settled, although the payer has 96 free minor units", largeDebt)
	}
	knownissue.ExpectFailure(t, "nothing of amount", err)
}
