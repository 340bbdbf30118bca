package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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

// refuseFoundCycle suspends the parties of a ring after the finder has planned it, and before a leg is reserved.
func (c *consoleTest) refuseFoundCycle(t *testing.T, participants ...string) *pb.Cycle {
	for index, participant := range participants {
		requireSuccess(t)(c.api.Deposit(t.Context(), &pb.FundsRequest{
			Ledger: uint32(index + 1), Participant: participant, Amount: 123_456, RequestId: participant,
		}))
	}
	_, resume := c.cluster.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator"})
	postRing(t, c.api, "refused", false, participants, 1, 2, 3)
	clustertest.WaitUntil(t, func() error {
		status, err := c.api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if err == nil && status.Finders[0].Status.GetInFlightCycleCount() == 0 {
			return fmt.Errorf("finder={%v}, expected a cycle in flight", status.Finders[0])
		}
		return err
	})
	for _, participant := range participants {
		requireSuccess(t)(c.api.ConfigureParticipant(t.Context(),
			&pb.ConfigureParticipantRequest{RequestId: "suspend", Participant: participant, Suspended: new(true)}))
	}
	resume()
	return waitForCycle(t, c.api, participants[0], pb.CycleStatus_CYCLE_STATUS_REFUSED)
}

func TestRefusedFoundCycleNamesItsDebts(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	cycle := c.refuseFoundCycle(t, "ann", "ben", "cat")
	requireSuccess(t)(c.api.CancelObligation(t.Context(),
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "ann", Id: "refused-0", RequestId: "cancel"}))

	var output strings.Builder
	cli.Run(cli.Extension{}, []string{"cycle", "get", cycle.SubmissionId, "--cluster", c.cluster.ClusterFile},
		nil, &output, &output)
	if count := strings.Count(output.String(), " refused-"); count != 3 {
		t.Errorf("cycle get names %d debts, expected 3:\n%s", count, &output)
	}
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsParticipant(t, "ann")
	c.openRoute(t, "/cycle?id="+cycle.SubmissionId)
	c.waitForText(t, `Debts of the legs that reserved nothing`, `refused-0\s+1\s+ann\s+ben\s+CANCELLED`, `refused-2`)
	c.requireNoText(t, `refused-1`)
	c.saveScreenshot(t, "refused-found-cycle")
}
