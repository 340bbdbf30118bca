package finder_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// releaseValueDate is the day after that of the fixture's clock.
const (
	dayMS            = 24 * 60 * 60 * 1000
	releaseValueDate = ledgerOffsetMS/dayMS + 1
)

func (f *fixture) postForRelease(debtor, creditor string, amount int64) (id string) {
	post := &pb.PostCommand{
		Debtor: debtor, Id: f.newID(), Creditor: creditor, Amount: amount, ValueDate: releaseValueDate,
	}
	f.executeWrite(1, debtor, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	return post.Id
}

// releaseDebts moves the clock to releaseValueDate, and delivers entries until the finder has pendingCount debts.
func (f *fixture) releaseDebts(pendingCount uint64) {
	f.t.Helper()
	f.runUntilIdle()
	f.nowMS = releaseValueDate*dayMS - ledgerOffsetMS
	for range 100 {
		f.nowMS += stepMS
		f.finder.SetTime(f.nowMS)
		f.depositFunds(1, "clock", 1)
		if f.deliverEvents(1); f.finder.GetStatus().PendingSearchCount >= pendingCount {
			return
		}
	}
	f.t.Fatalf("status=%v, expected pending_search_count=%d", f.finder.GetStatus(), pendingCount)
}

func TestLargeReleaseLeavesCapacityForNewPostings(t *testing.T) {
	t.Parallel()
	const cycleCount = 600
	config := newConfig()
	config.MaxInFlight = 200
	f := newFixture(t, config)
	f.finder.PaceEveryRelease()
	for index := range cycleCount {
		debtor, creditor := fmt.Sprint("a", index), fmt.Sprint("b", index)
		f.postForRelease(debtor, creditor, int64(1000+2*index))
		f.postForRelease(creditor, debtor, int64(1001+2*index))
	}
	f.releaseDebts(2 * cycleCount)
	// Nothing settles, so the release takes all the capacity that it may have.
	for range 20 {
		f.runStep()
	}
	releasedCount := len(f.queued)
	f.postObligation(1, "x", "y", 1)
	f.postObligation(1, "y", "x", 2)
	for range 20 {
		f.runStep()
	}
	if releasedCount == 0 || len(f.queued) != releasedCount+1 || f.queued[releasedCount].Amount != 1 {
		t.Fatalf("%d cycles started before the new postings and %d with them, expected one more of amount=1",
			releasedCount, len(f.queued))
	}
	if f.runUntilIdle(); len(f.settled) != cycleCount+1 {
		t.Errorf("%d cycles settled, expected %d", len(f.settled), cycleCount+1)
	}
}

func TestLargeReleaseSurvivesATakeoverAndIsExplained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	f.finder.PaceEveryRelease()
	id := f.postObligation(1, "a", "b", 10)
	f.postForRelease("b", "c", 11)
	f.postForRelease("c", "a", 12)
	f.releaseDebts(2)
	f.finder.SetActive(false)
	for range 20 {
		f.runStep()
	}
	if actual := f.explainObligation(1, id); actual.Cause != pb.OpenCause_OPEN_CAUSE_SCHEDULED || f.finder.GetPairCount() != 1 {
		t.Errorf("Explain = %v with pair_count=%d, expected SCHEDULED and 1", actual, f.finder.GetPairCount())
	}
	f.finder.SetActive(true)
	f.expectCleared(3 * 10)
}

func TestSmallReleaseIsPlannedTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	// The shortest cycle first would clear 2 x 90 + 4 x 10.
	f.postForRelease("a", "b", 100)
	f.postForRelease("b", "a", 90)
	f.postForRelease("b", "c", 110)
	f.postForRelease("c", "d", 120)
	f.postForRelease("d", "a", 130)
	f.releaseDebts(5)
	f.expectCleared(4 * 100)
}
