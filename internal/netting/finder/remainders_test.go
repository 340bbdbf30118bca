package finder_test

import (
	"math/bits"
	"testing"
)

func TestRemainderFollowsOnlyALockedCycleAndIsRounded(t *testing.T) {
	f := newFixture(t, newConfig())
	f.depositFunds(1, "victim", victimBalance)
	f.postObligation(1, "victim", "member", largeDebt)
	f.postFunded(2, "member", "victim", largeDebt)
	for range 10 {
		f.runStep()
	}
	if len(f.queued) != 1 || f.queued[0].Amount >= victimBalance {
		t.Fatalf("planned %v before any lock, expected one cycle of less than %d", f.queued, victimBalance)
	}
	first := f.lockLegs(f.queued[0], 0)
	f.queued = nil
	for range 10 {
		f.runStep()
	}
	// The member can still retract the second cycle, so the two must not add up to the balance.
	if len(f.queued) != 1 || first.submission.Amount+f.queued[0].Amount >= victimBalance {
		t.Fatalf("planned %v after the lock of %d, expected one cycle of less than the rest of %d",
			f.queued, first.submission.Amount, victimBalance)
	}
	f.claimLegs(first)
	f.expectCleared(2 * victimBalance)
	// Each cycle takes six binary digits of the balance.
	if maxCount := (bits.Len64(victimBalance) + 5) / 6; len(f.settled) > maxCount {
		t.Errorf("%d cycles settled, expected at most %d", len(f.settled), maxCount)
	}
}

func TestNoRemainderFollowsACycleWithARetractedLeg(t *testing.T) {
	for _, lockedLedger := range []uint32{1, 2} {
		f := newFixture(t, newConfig())
		f.depositFunds(lockedLedger, "victim", victimBalance)
		f.postObligation(lockedLedger, "victim", "member", largeDebt)
		id := f.postFunded(3-lockedLedger, "member", "victim", largeDebt)
		f.runStep()
		f.runStep()
		f.setHold(3-lockedLedger, "member", "member", id, true)
		f.settleQueued()
		f.setHold(3-lockedLedger, "member", "member", id, false)
		for range 40 {
			f.runStep()
		}
		if f.refusedCount != 1 || len(f.queued) != 1 || f.queued[0].Amount < victimBalance/2 {
			t.Errorf("planned %v after %d refusals, expected one rounded cycle after 1", f.queued, f.refusedCount)
		}
	}
}
