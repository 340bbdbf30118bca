package finder_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExplainClaimsNoCoverForADebtBehindOlderOnes(t *testing.T) {
	f := newFixture(t, newConfig())
	var lastID string
	for range 3 * swap.MaxPairAllocations {
		lastID = f.postFunded(1, "a", "b", 10)
		f.postFunded(2, "b", "a", 10)
	}
	for f.runStep(); len(f.queued) > 0; f.runStep() {
		for _, submission := range f.queued {
			actual := f.explainObligation(1, lastID)
			if actual.GetCause() != pb.OpenCause_OPEN_CAUSE_SCHEDULED || actual.Remainder != 10 {
				t.Fatalf("Explain = %v after %d cycles, expected SCHEDULED and remainder=10", actual, len(f.settled))
			}
			f.claimLegs(f.lockLegs(submission, 0))
		}
		f.queued = nil
	}
	f.expectCleared(2 * 3 * swap.MaxPairAllocations * 10)
}

func TestExplainNamesAHoldOrAValueDateElsewhereInTheCycle(t *testing.T) {
	const onHold, notDue = pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD, pb.OpenCause_OPEN_CAUSE_CHAIN_NOT_DUE
	testCases := []struct {
		// The debt of the payer at hopIndex is held by holder or, without one, not yet due.
		hopIndex                    int
		holder, expectedParticipant string
		expectedCause               pb.OpenCause
	}{
		{hopIndex: 3, holder: "a", expectedCause: onHold, expectedParticipant: "a"},
		{hopIndex: 1, holder: "b", expectedCause: onHold, expectedParticipant: "b"},
		{hopIndex: 2, holder: "d", expectedCause: onHold, expectedParticipant: "d"},
		{hopIndex: 2, expectedCause: notDue, expectedParticipant: "c"},
	}
	for _, testCase := range testCases {
		t.Run(fmt.Sprint(testCase.hopIndex, testCase.holder), func(t *testing.T) {
			f, names := newFixture(t, newConfig()), []string{"a", "b", "c", "d", "a"}
			explainedID, debtor := f.postFunded(2, "a", "b", 10), names[testCase.hopIndex]
			for hopIndex := 1; hopIndex < 4; hopIndex++ {
				post := &pb.PostCommand{Debtor: names[hopIndex], Id: "debt", Creditor: names[hopIndex+1], Amount: 10}
				if hopIndex == testCase.hopIndex && testCase.holder == "" {
					post.ValueDate = 50_000
				}
				f.executeWrite(2, post.Debtor, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
			}
			if testCase.holder != "" {
				f.setHold(2, testCase.holder, debtor, "debt", true)
			}
			for range 2 {
				f.expectCleared(0)
				actual := f.explainObligation(2, explainedID)
				if actual.Cause != testCase.expectedCause ||
					actual.BlockingParticipant != testCase.expectedParticipant ||
					actual.BlockingLedger != 2 || actual.HopCount != 4 {
					t.Fatalf("Explain = %v, expected %+v on ledger 2 with 4 hops", actual, testCase)
				}
				f.restartFinder()
			}
			f.executeWrite(2, "admin", &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{
				CancelObligation: &pb.CancelObligationCommand{
					RequestId: "c", Debtor: debtor, Id: "debt", Operator: "admin",
				}}})
			f.expectCleared(0)
			if actual := f.explainObligation(2, explainedID); actual.Cause != pb.OpenCause_OPEN_CAUSE_NO_CYCLE {
				t.Errorf("Explain = %v after the cancellation, expected NO_CYCLE", actual)
			}
		})
	}
}

func (f *fixture) postNotDue(ledgerID uint32, debtor, creditor string) {
	post := &pb.PostCommand{Debtor: debtor, Id: f.newID(), Creditor: creditor, Amount: 10, ValueDate: 50_000}
	f.executeWrite(ledgerID, debtor, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
}

func TestExplainReadsAChainOfDebtsThatAreNotDueFromTheLedgers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	id := f.postFunded(1, "p0", "p1", 10)
	for hopIndex := 1; hopIndex < swap.MaxHops; hopIndex++ {
		f.postNotDue(uint32(1+hopIndex%2), fmt.Sprint("p", hopIndex), fmt.Sprint("p", (hopIndex+1)%swap.MaxHops))
	}
	for range 2 {
		f.expectCleared(0)
		actual := f.explainObligation(1, id)
		if actual.Cause != pb.OpenCause_OPEN_CAUSE_CHAIN_NOT_DUE || actual.HopCount != swap.MaxHops {
			t.Fatalf("Explain = %v, expected CHAIN_NOT_DUE with %d hops", actual, swap.MaxHops)
		}
		if count := f.finder.GetHeldObligationCount(); count != 0 {
			t.Fatalf("the finder keeps %d obligations, expected none", count)
		}
		f.restartFinder()
	}
}
