package finder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// awaitProbe makes participant miss a lock and return, so that its next cycle is a probe. It then locks every leg.
func (f *fixture) awaitProbe(participant string) {
	partner := f.newID()
	f.approveLock = nil
	f.postFunded(1, partner, participant, 1_000)
	id := f.postFunded(1, participant, partner, 1_000)
	f.runUntilIdle()
	f.cancelObligation(1, participant, id)
	f.transferFunds(1, participant, partner, 1_000)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	f.runFor(10 * time.Second)
}

// newAgentFixture has no set-off, and the participant "agent" locks each of its legs itself.
func newAgentFixture(t *testing.T) *fixture {
	config := newConfig()
	config.SetOff = false
	f := newFixture(t, config)
	f.setSelfLocking("agent", true)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	return f
}

// expectQuoteCleared deposits the first option of "member", whose quote must be at least minQuote.
// The first cycles of "agent" settle one step after the others.
func (f *fixture) expectQuoteCleared(minQuote int64) {
	f.t.Helper()
	f.runUntilIdle()
	option := f.computeOptions(f.copyBook(), "member")[0]
	f.settled = nil
	f.depositFunds(uint32(option.Ledger)+1, "member", option.Deposit)
	f.runStep()
	isAwaited := func(submission *pb.CycleSubmission) bool { return hasPayer(submission, "agent") }
	awaited := slices.DeleteFunc(slices.Clone(f.queued),
		func(submission *pb.CycleSubmission) bool { return !isAwaited(submission) })
	f.queued = slices.DeleteFunc(f.queued, isAwaited)
	f.settleQueued()
	f.runStep()
	f.queued = append(f.queued, awaited...)
	f.runUntilIdle()
	if actual := f.sumSettled("member"); actual < option.Cleared || option.Cleared < minQuote {
		f.t.Errorf("cleared=%d after option=%+v, expected at least its quote, and a quote of at least %d",
			actual, option, minQuote)
	}
}

// The mutual debt leaves 960 of the deposit, of which the cycle through "agent" gets 896. The receipt of "b" then
// pays the remaining debt of "agent" in another cycle.
func TestQuoteAllowsForTheRoundingOfRemainingFunds(t *testing.T) {
	for _, hasMandateAgain := range []bool{false, true} {
		f := newAgentFixture(t)
		f.setSelfLocking("agent", !hasMandateAgain)
		f.postObligation(1, "member", "mutual", 64)
		f.postFunded(2, "mutual", "member", 64)
		f.postObligation(1, "member", "agent", 960)
		f.postObligation(2, "agent", "b", 960)
		f.depositFunds(2, "agent", 1_024)
		f.postFunded(3, "b", "member", 1_024)
		f.postObligation(2, "b", "c", 1_024)
		f.postFunded(3, "c", "agent", 1_024)
		f.expectQuoteCleared(64)
	}
}

// While "agent" locks its probe, the receipt of "large" funds a cycle that takes its cash.
func TestQuoteLeavesOutAPartyThatAwaitsAProbe(t *testing.T) {
	f := newAgentFixture(t)
	f.awaitProbe("agent")
	f.postObligation(1, "member", "large", 3_072)
	f.postFunded(2, "large", "member", 3_072)
	f.postObligation(1, "member", "agent", 1_024)
	f.postFunded(2, "agent", "member", 1_024)
	f.postObligation(1, "large", "agent", 3_072)
	f.postObligation(2, "agent", "broker", 3_072)
	f.postFunded(3, "broker", "large", 3_072)
	f.expectQuoteCleared(2_400)
}

// A dry run can take the one wide cycle where the finder fills the lock window with narrow ones. The receipt of
// "large" then funds a cycle that takes the cash of "last".
func TestQuoteHoldsIfAnotherOrderFillsALockWindow(t *testing.T) {
	const partnerCount, narrowAmount, wideAmount = 128, 64, 8_192
	for _, wideIndex := range []int{0, partnerCount - 1} {
		f := newAgentFixture(t)
		f.postObligation(1, "member", "large", wideAmount)
		f.postFunded(2, "large", "member", wideAmount)
		f.postObligation(1, "large", "last", wideAmount)
		f.postObligation(2, "last", "broker", wideAmount)
		f.postFunded(3, "broker", "large", wideAmount)
		f.postObligation(1, "member", "agent", wideAmount)
		f.postFunded(2, "last", "member", wideAmount)
		for index := range partnerCount {
			partner, amount := fmt.Sprint("p", index), int64(narrowAmount)
			if index == wideIndex {
				amount = wideAmount
			}
			f.postFunded(2, "agent", partner, amount)
			f.postFunded(3, partner, "last", amount)
		}
		f.expectQuoteCleared(6_000)
	}
}
