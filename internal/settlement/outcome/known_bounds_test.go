package outcome_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/test/knownissue"
)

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
