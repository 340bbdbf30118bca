package finder_test

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// saveCheckpoint returns a function that starts a successor with the present checkpoint and the ledgers of ledgerIDs.
func (f *fixture) saveCheckpoint() (startSuccessor func(ledgerIDs ...uint32)) {
	checkpoint, savedAtMS := f.finder.ExportMisses(), f.nowMS
	return func(ledgerIDs ...uint32) {
		f.replaceFinder()
		f.finder.SetTime(f.nowMS)
		for _, ledgerID := range ledgerIDs {
			// A ledger's time advances only with its entries.
			f.depositFunds(ledgerID, "other", 1)
			f.loadOpenState(ledgerID)
		}
		f.planCycles()
		f.finder.ImportMisses(checkpoint, f.nowMS-savedAtMS)
		f.finder.SetActive(true)
		f.planCycles()
	}
}

func (f *fixture) restartWithCheckpoint() { f.saveCheckpoint()(1, 2, 3) }

func (f *fixture) resumeMember() {
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "member", Suspended: new(false)})
}

func TestCheckpointUndoesNoReleaseOfARejectedDebt(t *testing.T) {
	for name, releaseDebt := range map[string]func(f *fixture){
		"after two hours": func(f *fixture) { f.nowMS += (2 * time.Hour).Milliseconds() },
		"with a mandate":  func(f *fixture) { f.setSelfLocking("member", false) },
		"by an operator":  (*fixture).resumeMember,
	} {
		t.Run(name, func(t *testing.T) {
			for _, isReleasedFirst := range []bool{true, false} {
				f, id := newRejectingFixture(t, true)
				f.runFor(3 * time.Minute)
				f.approveLock = func(*pb.CycleSubmission) bool { return true }
				startSuccessor := f.saveCheckpoint()
				if isReleasedFirst {
					releaseDebt(f)
				}
				if startSuccessor(1, 2, 3); !isReleasedFirst {
					releaseDebt(f)
				}
				f.expectSettledWithin(3*time.Second, 1, id)
			}
		})
	}
}

// The miss overwrites the time of the resumption in the lock record.
func TestCheckpointUndoesNoResumptionThatAMissFollows(t *testing.T) {
	f := newSelfLockingFixture(t)
	for range 3 {
		f.missLocks(true, 1)
	}
	startSuccessor := f.saveCheckpoint()
	f.resumeMember()
	f.missLocks(true, 1)
	startSuccessor(1, 2, 3)
	if err := f.checkBackOff(5 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestMissesBeforeAndAfterACheckpointCountOnce(t *testing.T) {
	for hasLaterMiss, expected := range map[bool]time.Duration{false: 80 * time.Second, true: 320 * time.Second} {
		f := newSelfLockingFixture(t)
		for _, ledgerID := range []uint32{1, 2, 3} {
			f.missLocks(true, ledgerID)
		}
		for range 5 {
			f.nowMS += time.Hour.Milliseconds()
			f.missLocks(true, 1)
		}
		startSuccessor := f.saveCheckpoint()
		if hasLaterMiss {
			f.missLocks(true, 1)
		}
		startSuccessor(1, 2, 3)
		if err := f.checkBackOff(expected); err != nil {
			t.Errorf("has_later_miss=%t: %v", hasLaterMiss, err)
		}
	}
}

func TestCheckpointKeepsTheDebtsOfALedgerThatIsNotLoaded(t *testing.T) {
	f, _ := newRejectingFixture(t, true)
	f.runFor(3 * time.Minute)
	expectedCount := len(f.abandoned)
	for range 2 {
		f.saveCheckpoint()(2, 3)
	}
	f.depositFunds(1, "other", 1)
	f.loadOpenState(1)
	if f.runFor(time.Minute); len(f.abandoned) != expectedCount {
		t.Errorf("%d cycles were abandoned, expected %d", len(f.abandoned), expectedCount)
	}
}

func (f *fixture) runMandateChecks() {
	for _, check := range f.finder.ListMandateChecks() {
		isFound, err := check.FindMandate(func(query []byte) ([]byte, error) { return f.queryLedger(check.LedgerID, query), nil })
		if err != nil {
			f.t.Fatal(err)
		}
		f.finder.FinishMandateCheck(check, isFound)
	}
	if checks := f.finder.ListMandateChecks(); len(checks) > 0 {
		f.t.Fatalf("checks=%v, expected none", checks)
	}
}

func TestCheckpointKeepsARejectionUnlessAWithdrawnMandateFollowsIt(t *testing.T) {
	for _, hasMandate := range []bool{true, false} {
		f, id := newRejectingFixture(t, true)
		f.runFor(3 * time.Minute)
		f.approveLock = func(*pb.CycleSubmission) bool { return true }
		startSuccessor := f.saveCheckpoint()
		// The mandate is on the second page of events.
		for range pb.GetPageSize(0) {
			f.depositFunds(1, "member", 1)
		}
		f.setSelfLocking("member", !hasMandate)
		f.setSelfLocking("member", true)
		startSuccessor(1, 2, 3)
		// The first successor stops before its checks.
		f.restartWithCheckpoint()
		f.runMandateChecks()
		f.runFor(3 * time.Second)
		if isSettled := f.getOpenAmount(1, id) == 0; isSettled != hasMandate {
			t.Errorf("is_settled=%t, expected %t", isSettled, hasMandate)
		}
	}
}
