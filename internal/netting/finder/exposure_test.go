package finder_test

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// takeOverOpenCycle replaces the finder while a cycle of 5,120 of the victim's 5,663 awaits the member's lock.
func takeOverOpenCycle(t *testing.T, isReservedFirst bool) (*fixture, *attempt) {
	f := newFixture(t, newConfig())
	f.setSelfLocking("member", true)
	f.depositFunds(1, "victim", 5663)
	f.postObligation(1, "victim", "member", 20_000)
	f.postFunded(2, "member", "victim", 20_000)
	f.runStepsFor(time.Second)
	if len(f.queued) != 1 || f.queued[0].Amount != 5120 {
		t.Fatalf("queued=%v, expected one cycle with amount=5120", f.queued)
	}
	open := f.startAttempt(f.queued[0], 0)
	f.queued = nil
	reserveLegs := func() {
		for index := range open.submission.Legs {
			f.reserveLeg(open, index)
		}
	}
	if isReservedFirst {
		reserveLegs()
	}
	f.setPaused(1, true)
	f.restartFinder()
	f.setPaused(1, false)
	if !isReservedFirst {
		reserveLegs()
	}
	f.runStepsFor(time.Second)
	if len(f.queued) > 0 {
		t.Fatalf("queued=%v, expected no cycle beside the predecessor's", f.queued)
	}
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	return f, open
}

// runStepsFor leaves the planned cycles in f.queued.
func (f *fixture) runStepsFor(duration time.Duration) {
	for endMS := f.nowMS + duration.Milliseconds(); f.nowMS < endMS; {
		f.runStep()
	}
}

func TestTakeoverDoesNotRevealTheRemainderOfABalance(t *testing.T) {
	for _, isReservedFirst := range []bool{true, false} {
		f, open := takeOverOpenCycle(t, isReservedFirst)
		f.cancelLegs(open, false)
		f.expectCleared(2 * 5663)
	}
}

func TestInheritedExposureExpiresAfterCycleTimeout(t *testing.T) {
	f, open := takeOverOpenCycle(t, true)
	for index, leg := range open.submission.Legs {
		if leg.Payer == "member" {
			f.lockAsPayer(open, index)
		}
	}
	f.runStepsFor(f.config.CycleTimeout)
	if len(f.queued) != 1 || f.queued[0].Amount != 512 {
		t.Errorf("queued=%v, expected one cycle with amount=512", f.queued)
	}
}

func TestReactivatedFinderInheritsNoExposureFromItself(t *testing.T) {
	f := newVictimFixture(t, victimBalance)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	f.postFunded(2, "member", "victim", largeDebt)
	f.runStepsFor(time.Second)
	for _, isActive := range []bool{false, true} {
		f.finder.SetActive(isActive)
		f.runStep()
	}
	f.expectCleared(2 * victimBalance)
}
