package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// agent locks the legs of one payer as soon as they are reserved, until it vanishes.
type agent struct {
	ledger  *sim.Ledger
	payer   string
	pending []*pb.LedgerCommand
}

func startAgent(cluster *sim.Cluster, hop sim.Hop) *agent {
	cluster.WithdrawMandate(hop)
	a := &agent{ledger: cluster.GetLedger(hop.Ledger), payer: hop.Payer}
	a.ledger.OnLegEvent = func(event *pb.LegEvent) {
		if event.Status.State == legReserved && event.Leg.Payer == a.payer {
			a.pending = append(a.pending, buildLock(event.Terms.Hashlock, event.Status.LegIndex, a.payer))
		}
	}
	return a
}

// runWithAgent advances time by stepCount steps in which the agent acts.
func runWithAgent(cluster *sim.Cluster, a *agent, stepCount int) {
	for range stepCount {
		if locks := a.pending; len(locks) > 0 {
			a.pending = nil
			a.ledger.Execute(machine.RoleGateway, locks...)
		}
		cluster.Step()
	}
}

// runAtEveryStep runs the triangle, in which bob runs an agent, up to each step
// at which its record or a leg changes, and calls test there.
func runAtEveryStep(t *testing.T, test func(t *testing.T, cluster *sim.Cluster, bob *agent)) {
	for _, strategy := range []string{"ordered", "optimistic"} {
		for _, guard := range []bool{true, false} {
			start := func(t *testing.T) (*sim.Cluster, *agent) {
				cluster := sim.NewCluster(t, "reservation="+strategy, fmt.Sprint("refund_guard=", guard))
				bob := startAgent(cluster, sim.NewTriangle()[1])
				startTriangle(cluster)
				return cluster, bob
			}
			for _, stepCount := range listTransitionSteps(start(t)) {
				t.Run(fmt.Sprintf("%s/guard=%t/step=%d", strategy, guard, stepCount), func(t *testing.T) {
					cluster, bob := start(t)
					runWithAgent(cluster, bob, stepCount)
					test(t, cluster, bob)
				})
			}
		}
	}
}

// listTransitionSteps returns the steps of an undisturbed run just before and just after each change.
func listTransitionSteps(cluster *sim.Cluster, bob *agent) []int {
	describeProgress := func() string {
		return fmt.Sprint(cluster.Shard.GetRecord(triangleID).GetPhase(), cluster.Auditor.GetCounts().Events)
	}
	steps := []int{0}
	for step := 1; !sim.IsFinal(cluster.Shard.GetCycle(triangleID)); step++ {
		previous := describeProgress()
		runWithAgent(cluster, bob, 1)
		if describeProgress() != previous {
			if steps[len(steps)-1] != step-1 {
				steps = append(steps, step-1)
			}
			steps = append(steps, step)
		}
	}
	return steps
}

func TestParticipantVanishesAtEveryStep(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	outcomeCounts := map[pb.CycleStatus]int{}
	runAtEveryStep(t, func(t *testing.T, cluster *sim.Cluster, _ *agent) {
		cluster.RunUntil("an outcome", 5*time.Second, func() bool {
			return sim.IsFinal(cluster.Shard.GetCycle(triangleID))
		})
		cycle := cluster.Shard.GetCycle(triangleID)
		outcomeCounts[cycle.Status]++
		if cycle.Status != settled &&
			(cycle.Reason != pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT ||
				cycle.Legs[cycle.GetBlockingLegIndex()].Payer != "bob") {
			t.Errorf("cycle=%v, expected SETTLED or a PARTICIPANT_TIMEOUT of bob", cycle)
		}
		cluster.RunFor(time.Second)
		requireTriangleResult(t, cluster, cycle.Status)
	})
	if outcomeCounts[settled] == 0 || outcomeCounts[refused] == 0 {
		t.Errorf("outcome_counts=%v, expected both SETTLED and REFUSED", outcomeCounts)
	}
}

func TestCoordinatorLeaderVanishesAtEveryStep(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	runAtEveryStep(t, func(t *testing.T, cluster *sim.Cluster, bob *agent) {
		cluster.Shard.Kill()
		runWithAgent(cluster, bob, 1_000/sim.StepMS)
		cluster.Shard.Restart()
		runWithAgent(cluster, bob, 2_000/sim.StepMS)
		cluster.RequireOutcome(triangleID, 0, settled)
		requireTriangleResult(t, cluster, settled)
	})
}

func TestEveryCoordinatorAndParticipantVanishesAtEveryStep(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	outcomeCounts := map[pb.CycleStatus]int{}
	runAtEveryStep(t, func(t *testing.T, cluster *sim.Cluster, _ *agent) {
		cluster.Shard.Kill()
		cluster.RunFor(115 * time.Second)
		if count := cluster.CountOpenLegs(); count != 0 {
			t.Fatalf("%d legs are open after the final timeout, expected 0", count)
		}
		// A gateway does this for a submission that it accepted and that no ledger has seen.
		if cluster.DeriveCycle(triangleID) == nil {
			abandon := &pb.LedgerCommand{
				Kind: &pb.LedgerCommand_Abandon{Abandon: &pb.AbandonCommand{SubmissionId: triangleID}},
			}
			cluster.GetLedger(1).Execute(machine.RoleGateway, abandon)
		}
		status := cluster.DeriveCycle(triangleID).GetStatus()
		outcomeCounts[status]++
		// An outcome never changes, even if the shard returns after all.
		cluster.Shard.Restart()
		cluster.RequireOutcome(triangleID, 3*time.Second, status)
		requireTriangleResult(t, cluster, status)
	})
	if len(outcomeCounts) != 3 || outcomeCounts[settled] == 0 || outcomeCounts[refused] == 0 ||
		outcomeCounts[refunded] == 0 {
		t.Errorf("outcome_counts=%v, expected SETTLED, REFUSED and REFUNDED", outcomeCounts)
	}
}
