package finder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newRejectingFixture has an agent of "member" that locks only on ledger 2, and probes if locksProbes is true.
// It returns the member's debt on ledger 1.
func newRejectingFixture(t *testing.T, locksProbes bool) (f *fixture, rejectedID string) {
	f = newSelfLockingFixture(t)
	f.approveLock = func(submission *pb.CycleSubmission) bool {
		return locksProbes && submission.Amount == 1 || submission.Legs[0].Ledger == 2
	}
	f.postObligation(1, "rejected", "member", largeDebt)
	return f, f.postObligation(1, "member", "rejected", largeDebt)
}

// reportPresence does what a gateway does for a connected agent of "member".
func (f *fixture) reportPresence(ledgerID uint32) {
	if slices.ContainsFunc(f.getOpenState(ledgerID).Accounts, func(account *pb.Account) bool {
		return account.Participant == "member" && account.GetLockRecord().GetUnresponsive()
	}) {
		f.configureAccount(ledgerID, &pb.ConfigureAccountCommand{Participant: "member"})
	}
}

// postApprovedCycle posts mutual debts of "member" on ledger 2, and returns one of them.
func (f *fixture) postApprovedCycle() (id string) {
	f.postObligation(2, "member", "approved", 10)
	return f.postObligation(2, "approved", "member", 10)
}

func (f *fixture) expectSettledWithin(timeout time.Duration, ledgerID uint32, id string) {
	f.t.Helper()
	f.runFor(timeout)
	if amount := f.getOpenAmount(ledgerID, id); amount > 0 {
		f.t.Fatalf("open amount=%d of id=%s after %s, expected 0", amount, id, timeout)
	}
}

func TestRejectionOfOneCycleBlocksNoOtherCycle(t *testing.T) {
	for _, locksProbes := range []bool{true, false} {
		t.Run(fmt.Sprint("locks_probes=", locksProbes), func(t *testing.T) {
			f, _ := newRejectingFixture(t, locksProbes)
			for range 8 {
				f.runFor(90 * time.Second)
				f.reportPresence(1)
				f.runFor(90 * time.Second)
				f.expectSettledWithin(time.Second, 2, f.postApprovedCycle())
			}
			if large := slices.DeleteFunc(f.listAbandonedAmounts(), func(amount int64) bool {
				return amount == 1
			}); len(large) != 3 {
				t.Errorf("abandoned amounts=%v, expected 3", large)
			}
		})
	}
}

func TestRejectedDebtStaysWithheldAfterARestart(t *testing.T) {
	f, _ := newRejectingFixture(t, true)
	f.runFor(3 * time.Minute)
	f.restartWithCheckpoint()
	f.runFor(2 * time.Minute)
	f.expectSettledWithin(time.Second, 2, f.postApprovedCycle())
}

func TestRejectedDebtIsExplainedAndOfferedAgain(t *testing.T) {
	releases := map[string]func(f *fixture){
		"after two hours": func(f *fixture) { f.nowMS += (2 * time.Hour).Milliseconds() },
		"with a mandate":  func(f *fixture) { f.setSelfLocking("member", false) },
		"by an operator": func(f *fixture) {
			f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "member", Suspended: new(false)})
		},
	}
	for name, releaseDebt := range releases {
		t.Run(name, func(t *testing.T) {
			f, id := newRejectingFixture(t, true)
			f.runFor(3 * time.Minute)
			f.approveLock = func(*pb.CycleSubmission) bool { return true }
			f.expectSettledWithin(time.Second, 2, f.postApprovedCycle())
			for _, explainedID := range []string{id, f.postObligation(1, "rejected", "member", 5)} {
				f.expectCause(1, explainedID, pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, "member")
			}
			if actual := f.finder.GetStatus().BackedOffParticipants; !slices.Equal(actual, []string{"member"}) {
				t.Errorf("backed_off_participants=%v, expected [member]", actual)
			}
			releaseDebt(f)
			f.expectSettledWithin(3*time.Second, 1, id)
		})
	}
}

func TestOutagesOfAnAgentRejectNoDebtThatItPaysInBetween(t *testing.T) {
	f := newSelfLockingFixture(t)
	for _, backOff := range []time.Duration{5 * time.Second, 20 * time.Second, 80 * time.Second} {
		f.approveLock = nil
		id := f.postApprovedCycle()
		f.runFor(time.Second)
		f.approveLock = func(*pb.CycleSubmission) bool { return true }
		f.expectSettledWithin(backOff+time.Second, 2, id)
	}
}

// A ledger that is down, or whose leg has expired before the shard's cancellation, records no miss.
func TestProbesContinueAfterAMissThatNoLedgerRecords(t *testing.T) {
	f := newSelfLockingFixture(t)
	id := f.postApprovedCycle()
	f.runFor(3 * time.Minute)
	f.reportPresence(2)
	for len(f.queued) == 0 {
		f.runStep()
	}
	probe := f.startAttempt(f.queued[0], 0)
	index := slices.IndexFunc(probe.submission.Legs, func(leg *pb.Leg) bool { return leg.Payer == "member" })
	f.queued = nil
	f.refuseAttempt(probe, index, pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	f.reportPresence(2)
	f.expectSettledWithin(17*time.Second, 2, id)
}

func TestProbesContinueWhileTheLedgerOfTheMissIsDown(t *testing.T) {
	f, _ := newRejectingFixture(t, false)
	f.runFor(3 * time.Minute)
	f.finder.SetLedgerReachable(1, false)
	f.expectSettledWithin(17*time.Second, 2, f.postApprovedCycle())
}
