package outcome_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueShownFoundCycleStaysVisible(t *testing.T) {
	cluster := sim.NewCluster(t)
	holdReservations(cluster)
	newFinder(t, cluster).submitFoundCycle()
	g := newGateway(t, cluster)
	g.unreachableLedgers = []uint32{1}
	if g.lookUpCycle(foundID) == nil {
		t.Fatal("the look-up has no cycle while ledger 1 is silent, expected the cycle in flight")
	}
	g.unreachableLedgers = nil
	var err error
	if g.lookUpCycle(foundID) == nil {
		err = fmt.Errorf("submission_id=%s is not found after it was shown", foundID)
	}
	knownissue.ExpectFailure(t, "is not found after it was shown", err)
}

// See journal/bugs/outcomes/found-cycle-without-outcome.md for the proof that no reader can pass this test.
func TestKnownIssueFoundCycleHasAnOutcomeWithoutItsShardAndFinder(t *testing.T) {
	cluster := sim.NewCluster(t)
	holdReservations(cluster)
	f := newFinder(t, cluster)
	f.submitFoundCycle()
	f.killShard()
	g := newIsolatedGateway(t, cluster)
	g.runFor(answerTimeout)
	var err error
	if cycle := g.lookUpCycle(foundID); !cycle.GetStatus().IsFinal() {
		err = fmt.Errorf("cycle={%v} has no outcome after its bound", cycle)
	}
	knownissue.ExpectFailure(t, "has no outcome after its bound", err)
}
