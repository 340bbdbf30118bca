package finder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newSelfLockingFixture(t *testing.T) *fixture {
	f := newFixture(t, newConfig())
	f.setSelfLocking("member", true)
	return f
}

// missLocks lets "member" miss one lock on each of ledgerIDs in one episode. It locks probes if locksProbes is true.
func (f *fixture) missLocks(locksProbes bool, ledgerIDs ...uint32) {
	f.approveLock = func(submission *pb.CycleSubmission) bool { return locksProbes && submission.Amount == 1 }
	expectedCount, ids := len(f.abandoned)+len(ledgerIDs), map[uint32]string{}
	for _, ledgerID := range ledgerIDs {
		partner := f.newID()
		f.postObligation(ledgerID, partner, "member", 1_000)
		ids[ledgerID] = f.postObligation(ledgerID, "member", partner, 1_000)
	}
	for endMS := f.nowMS + time.Hour.Milliseconds(); len(f.abandoned) < expectedCount; {
		if f.runFor(stepMS * time.Millisecond); f.nowMS > endMS {
			f.t.Fatalf("%d cycles were abandoned, expected %d", len(f.abandoned), expectedCount)
		}
	}
	for _, ledgerID := range ledgerIDs {
		f.cancelObligation(ledgerID, "member", ids[ledgerID])
	}
	f.runFor(time.Second)
	// A ledger's time advances only with its entries.
	for index := range f.ledgers {
		f.depositFunds(uint32(index+1), "other", 1)
	}
}

// checkBackOff restores the mandate of "member", whose last miss was a second ago, and measures its back-off.
func (f *fixture) checkBackOff(expected time.Duration) error {
	f.setSelfLocking("member", false)
	actual := time.Second
	for f.runStep(); slices.Contains(f.finder.GetStatus().BackedOffParticipants, "member"); f.runStep() {
		actual += stepMS * time.Millisecond
	}
	if (actual - expected).Abs() > time.Second {
		return fmt.Errorf("back-off=%s, expected %s", actual, expected)
	}
	return nil
}

func TestConfigurationAfterAMissedProbeEndsNoBackOff(t *testing.T) {
	f := newSelfLockingFixture(t)
	f.missLocks(false, 1)
	f.missLocks(false, 2)
	f.missLocks(true, 1)
	if err := f.checkBackOff(20 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestRestartKeepsABackOffFromSeveralLedgers(t *testing.T) {
	testCases := []struct {
		episodes [][]uint32
		expected time.Duration
	}{
		{episodes: [][]uint32{{1}, {2}}, expected: 20 * time.Second},
		{episodes: [][]uint32{{3}, {1}, {2}}, expected: 80 * time.Second},
		{episodes: [][]uint32{{2}, {1}, {2}}, expected: 80 * time.Second},
		{episodes: [][]uint32{{1, 2, 3}}, expected: 5 * time.Second},
		{episodes: [][]uint32{{1, 2, 3}, {1, 2, 3}}, expected: 20 * time.Second},
		{episodes: [][]uint32{{1}, {2}, {1, 2}}, expected: 80 * time.Second},
		{episodes: [][]uint32{{1, 2}, {1}}, expected: 20 * time.Second},
		{episodes: [][]uint32{{1, 2}, {2, 3}, {3}, {1, 3}}, expected: 320 * time.Second},
	}
	for _, testCase := range testCases {
		t.Run(fmt.Sprint(testCase.episodes), func(t *testing.T) {
			f := newSelfLockingFixture(t)
			for _, ledgerIDs := range testCase.episodes {
				f.missLocks(true, ledgerIDs...)
			}
			f.restartFinder()
			if err := f.checkBackOff(testCase.expected); err != nil {
				t.Error(err)
			}
		})
	}
}

// The first miss on ledger 1 is not among its last five, and those are too far apart to raise the count.
func TestRestartKeepsABackOffFromMissesOfManyHours(t *testing.T) {
	f := newSelfLockingFixture(t)
	f.missLocks(true, 1)
	f.missLocks(true, 2)
	for range 5 {
		f.nowMS += time.Hour.Milliseconds()
		f.missLocks(true, 1)
	}
	f.restartWithCheckpoint()
	if err := f.checkBackOff(20 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestFinderThatDoesNotHearALedgerIsNotIdle(t *testing.T) {
	f := newFixture(t, newConfig())
	for _, isReachable := range []bool{false, true} {
		f.finder.SetLedgerReachable(2, isReachable)
		f.runFor(time.Second)
		if isIdle := f.finder.GetStatus().Idle; isIdle != isReachable {
			t.Errorf("idle=%t with reachable=%t, expected %t", isIdle, isReachable, isReachable)
		}
	}
}
