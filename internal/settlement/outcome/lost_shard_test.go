package outcome_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// loseClaimedCycle runs a cycle that pays half of each debt until claimedCount legs are
// claimed, and then replaces the shard with one that has no record of it.
func loseClaimedCycle(t *testing.T, claimedCount int, outage time.Duration) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	cluster.Deposit(100, sim.NewTriangle()...)
	submission := cluster.PostCycle("cycle", 100, sim.NewTriangle()...)
	setAmount(submission, 50)
	rollBack := cluster.Shard.SaveState()
	cluster.GetLedger(3).IsWatcherPaused = claimedCount < 3
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = claimedCount < 3 && message.Ledger == 3 && message.HasCommand(wire.CommandClaim)
	}
	cluster.Submit(submission)
	cluster.RunUntilLegs("cycle", claimedCount, pb.LegClaimed, 5*time.Second)
	rollBack()
	cluster.RunFor(outage)
	cluster.Shard.Restart()
	cluster.RunFor(3 * time.Second)
	return cluster, submission
}

func setAmount(submission *pb.CycleSubmission, amount int64) {
	submission.Amount = amount
	for _, leg := range submission.Legs {
		leg.Allocations[0].Amount = amount
	}
}

func requireOneClaimOnEachLedger(t *testing.T, cluster *sim.Cluster) {
	t.Helper()
	cluster.RunFor(3 * time.Second)
	for _, ledger := range cluster.GetLedgers()[:3] {
		if status := ledger.GetStatus(); status.ClaimedLegCount != 1 || status.LockedLegCount != 0 {
			t.Errorf("status={%v}, expected claimed_leg_count=1 and locked_leg_count=0", status)
		}
	}
	if status := cluster.Shard.GetStatus(); status.InFlightCount != 0 {
		t.Errorf("status={%v}, expected no cycle in flight", status)
	}
}

func TestRepetitionAfterAShardsLossGetsTheFirstOutcome(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			cluster, submission := loseClaimedCycle(t, 3, outage)
			newGateway(t, cluster).requireAnswer(submission, answerSettled)
			requireOneClaimOnEachLedger(t, cluster)
		})
	}
}

func TestRepetitionAfterAShardsLossAwaitsTheLastClaim(t *testing.T) {
	cluster, submission := loseClaimedCycle(t, 2, 40*time.Second)
	g := newGateway(t, cluster)
	received := g.startSubmissions(submission)
	g.runFor(10 * time.Second)
	if len(received.results) > 0 {
		t.Fatalf("results=%v, expected none before the claim on ledger=3", received.results)
	}
	cluster.GetLedger(3).IsWatcherPaused = false
	if answer := describeResult(g.waitForAnswer(received)); answer != answerSettled {
		t.Errorf("answer=%s, expected %s", answer, answerSettled)
	}
	requireOneClaimOnEachLedger(t, cluster)
}

func TestReuseAfterAShardsLossConflicts(t *testing.T) {
	for name, isExpired := range map[string]bool{"other amount": false, "expired": true} {
		t.Run(name, func(t *testing.T) {
			cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
			reuse := proto.CloneOf(submission)
			setAmount(reuse, 20)
			if isExpired {
				for _, ledger := range cluster.GetLedgers() {
					ledger.ExpireHistory()
				}
			}
			newGateway(t, cluster).requireAnswer(reuse, answerConflict)
			requireOneClaimOnEachLedger(t, cluster)
		})
	}
}

func TestRepetitionAfterAShardsLossHasTheFirstCycleID(t *testing.T) {
	cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
	expected, g := newIsolatedGateway(t, cluster).lookUpCycle("cycle"), newGateway(t, cluster)
	for _, cycle := range []*pb.Cycle{g.waitForAnswer(g.startSubmissions(submission)).Cycle, g.lookUpCycle("cycle")} {
		if cycle.GetStatus() != settled || cycle.CycleId != expected.CycleId || cycle.FirstTimeoutMs != expected.FirstTimeoutMs {
			t.Errorf("cycle={%v}, expected {%v}", cycle, expected)
		}
	}
}

func TestReuseAfterAShardsLossDoesNotTakeTheID(t *testing.T) {
	for name, changeContent := range map[string]func(*pb.CycleSubmission){
		"same ledgers": func(reuse *pb.CycleSubmission) { setAmount(reuse, 20) },
		"other ledger": func(reuse *pb.CycleSubmission) { setAmount(reuse, 20); reuse.Legs[2].Ledger = 4 },
		"no_wait":      func(reuse *pb.CycleSubmission) { reuse.NoWait = true },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
			reuse, g, cycleID := proto.CloneOf(submission), newGateway(t, cluster), cluster.DeriveCycle("cycle").CycleId
			changeContent(reuse)
			g.requireAnswer(reuse, answerConflict)
			newIsolatedGateway(t, cluster).requireAnswer(submission, answerSettled)
			result := g.waitForAnswer(g.startSubmissions(submission))
			if describeResult(result) != answerSettled || result.Cycle.CycleId != cycleID || !result.Duplicate {
				t.Fatalf("result={%v}, expected a settled duplicate with cycle_id=%s", result, cycleID)
			}
			elsewhere := cluster.PostCycle("cycle", 1, sim.Hop{Payer: "erin", Ledger: 4}, sim.Hop{Payer: "frank", Ledger: 4})
			for _, other := range []*pb.CycleSubmission{reuse, halveAmount(submission), elsewhere} {
				g.requireAnswer(other, answerConflict)
			}
			requireOneClaimOnEachLedger(t, cluster)
		})
	}
}

func TestRepetitionAfterAWithdrawnReuseAwaitsItsLedgers(t *testing.T) {
	cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
	g := newGateway(t, cluster)
	g.requireAnswer(halveAmount(submission), answerConflict)
	g.unreachableLedgers = []uint32{1, 2, 3}
	received := g.startSubmissions(submission)
	g.runFor(20 * time.Second)
	g.unreachableLedgers = nil
	if answer := describeResult(g.waitForAnswer(received)); answer != answerSettled {
		t.Errorf("answer=%s, expected %s", answer, answerSettled)
	}
}

// The ledgers get the commands of the repetition only after its lease.
func TestExpiredRefusalGetsNoOtherReasonAfterAShardsLoss(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := postCycleOnLedger2(cluster)
	submission.Legs[0].Allocations[0].ObligationId = "unknown"
	loseUnsettledCycle(cluster, submission, 0, time.Second)
	cluster.GetLedger(2).ExpireHistory()
	g := newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	received := g.startSubmissions(submission)
	g.runFor(40 * time.Second)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = false, nil
	if answer := describeResult(g.waitForAnswer(received)); answer != answerDerivedRefusal {
		t.Errorf("answer=%s, expected %s as without the outage", answer, answerDerivedRefusal)
	}
}

func TestRefusalIsReadWithoutItsShardAfterALossAndAReuse(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission := postCycleOnLedger2(cluster)
	submission.Legs[0].Allocations[0].ObligationId = "unknown"
	loseUnsettledCycle(cluster, submission, 0, time.Second)
	newGateway(t, cluster).requireAnswer(halveAmount(submission), answerConflict)
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
}

func TestRefusalAtAdmissionGetsNoSecondCycleIDAfterAShardsLoss(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission, rollBack := preparePair(cluster, "cycle", 1, 2), cluster.Shard.SaveState()
	cluster.GetLedger(2).IsDown = true
	cluster.RunFor(10 * time.Second)
	newGateway(t, cluster).requireAnswer(submission, answerLedgerUnavailable)
	cluster.GetLedger(2).IsDown = false
	cluster.RunFor(20 * time.Second)
	rollBack()
	cluster.Shard.Restart()
	cluster.RunFor(3 * time.Second)
	newGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
}

// loseUnsettledCycle runs a cycle without its claims, and without downLedger unless that is 0. After shardUptime,
// it replaces the shard with one that has no record of the cycle. It returns the outcome that the ledgers then give.
func loseUnsettledCycle(
	cluster *sim.Cluster, submission *pb.CycleSubmission, downLedger uint32, shardUptime time.Duration,
) string {
	setFaults := func(isActive bool) {
		cluster.Intercept = func(message *sim.Message) {
			message.IsLost = isActive &&
				(message.HasCommand(wire.CommandClaim) || message.Ledger == downLedger && message.HasCommand(wire.CommandReserve))
		}
		if downLedger != 0 {
			cluster.GetLedger(downLedger).IsDown = isActive
		}
	}
	rollBack := cluster.Shard.SaveState()
	setFaults(true)
	cluster.Submit(submission)
	cluster.RunFor(shardUptime)
	rollBack()
	setFaults(false)
	cluster.RunFor(70 * time.Second)
	cluster.Shard.Restart()
	cluster.RunFor(3 * time.Second)
	derived := cluster.DeriveCycle(submission.SubmissionId)
	outcome.MarkDerived(derived)
	return describeResult(&pb.SubmitResult{Cycle: derived})
}

func TestRepetitionAfterAShardsLossKeepsAnUnsettledOutcome(t *testing.T) {
	for name, testCase := range map[string]struct {
		downLedger  uint32
		shardUptime time.Duration
		expected    string
	}{
		"refunded":           {0, time.Second, answerRefunded},
		"lock on ledger 1":   {2, 500 * time.Millisecond, answerDerivedRefusal},
		"marker on ledger 1": {2, 10 * time.Second, answerDerivedRefusal},
		"marker on ledger 2": {1, 10 * time.Second, answerDerivedRefusal},
	} {
		for _, variant := range []string{"admitted", "past its deadline", "expired", "after a reuse"} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				cluster := sim.NewCluster(t)
				submission, expected := preparePair(cluster, "cycle", 1, 2), testCase.expected
				if variant == "past its deadline" {
					submission.DeadlineMs = cluster.GetNowMS() + 50_000
				}
				if first := loseUnsettledCycle(cluster, submission, testCase.downLedger, testCase.shardUptime); first != expected {
					t.Fatalf("the first cycle has outcome=%s, expected %s", first, expected)
				}
				if variant == "expired" {
					cluster.GetLedger(1).ExpireHistory()
					cluster.GetLedger(2).ExpireHistory()
				}
				if variant == "after a reuse" {
					newGateway(t, cluster).requireAnswer(halveAmount(submission), answerConflict)
				}
				newGateway(t, cluster).requireAnswer(submission, expected)
				newIsolatedGateway(t, cluster).requireAnswer(submission, expected)
			})
		}
	}
}

// The shard must not log the repetition with its own, later time.
func TestTimelyOutcomeStaysTimelyAfterAShardsLossAndARepetition(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission, rollBack := preparePair(cluster, "cycle", 1, 2), cluster.Shard.SaveState()
	newGateway(t, cluster).requireAnswer(submission, answerSettled)
	rollBack()
	cluster.RunFor(2 * pairBound)
	cluster.Shard.Restart()
	cluster.RunFor(3 * time.Second)
	g := newGateway(t, cluster)
	g.requireAnswer(submission, answerSettled)
	cycle := g.lookUpCycle("cycle")
	boundMS := cycle.FirstTimeoutMs + cycle.StaggerMs + swap.ReleaseBoundMS
	if !cycle.IsDerived || cycle.FinishedAtMs > boundMS {
		t.Errorf("cycle={%v}, expected a derived outcome with finished_at_ms by bound_ms=%d", cycle, boundMS)
	}
}

func TestExpiredSettlementIsRepeatedAfterAShardsLoss(t *testing.T) {
	for _, variant := range []string{"repetition first", "reuse first", "expired on one ledger"} {
		t.Run(variant, func(t *testing.T) {
			cluster, submission := loseClaimedCycle(t, 3, 40*time.Second)
			g := newGateway(t, cluster)
			if cluster.GetLedger(2).ExpireHistory(); variant != "expired on one ledger" {
				expireLedgerHistory(cluster)
			}
			if variant == "reuse first" {
				g.requireAnswer(halveAmount(submission), answerConflict)
			}
			if result := g.waitForAnswer(g.startSubmissions(submission)); describeResult(result) != answerSettled || !result.Duplicate {
				t.Fatalf("result={%v}, expected a settled duplicate", result)
			}
			g.requireAnswer(halveAmount(submission), answerConflict)
			requireOneClaimOnEachLedger(t, cluster)

			g.unreachableLedgers = []uint32{3}
			received := g.startSubmissions(submission)
			if g.runFor(5 * time.Second); len(received.results) > 0 {
				t.Fatalf("results=%v, expected none without ledger=3", received.results)
			}
			g.unreachableLedgers = nil
			requireStatus(t, g.waitForAnswer(received).Cycle, settled)
		})
	}
}
