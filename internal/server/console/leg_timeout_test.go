package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Leg 0 funds the set-off legs 1 and 2. The payer of leg 2 sees neither it nor its ledger.
func TestConsoleShowsTheTimeoutOfASetOffLeg(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	postRing(t, c.api, "ring", true, []string{"alice", "bob", "carol", "dave"}, 2, 2, 2, 1)
	cycle := waitForCycle(t, c.api, "carol", pb.CycleStatus_CYCLE_STATUS_SETTLED)
	if !cycle.Legs[2].SetOff || cycle.Legs[2].Payer != "carol" {
		t.Fatalf("cycle={%v}, expected carol to pay the set-off leg_index=2", cycle)
	}
	finalTimeout := time.UnixMilli(cycle.FirstTimeoutMs + 3*cycle.StaggerMs).UTC().Format("15:04:05.000")
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsParticipant(t, "carol")
	c.openRoute(t, "/cycle?id="+cycle.SubmissionId)
	c.waitForText(t, `SETTLED`, `set-off\s+CLAIMED`)
	c.requireText(t, `(?s)(`+finalTimeout+` UTC.*){3}`)
	requireMatches(t, c.runCommand(t, "cycle", "get", cycle.SubmissionId), `(?s)(set-off\s+\S+`+finalTimeout+`Z.*){2}`)
}
