package outcome_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
	"github.com/cervane/cervane/test/longtest"
)

func invertNoWait(original *pb.CycleSubmission) *pb.CycleSubmission {
	reuse := proto.CloneOf(original)
	reuse.NoWait = !original.NoWait
	return reuse
}

// reuseBuilders return other content with the ID of a result of preparePair on ledgers 1 and 2.
var reuseBuilders = map[string]func(cluster *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission{
	"amount":  func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission { return halveAmount(original) },
	"no_wait": func(_ *sim.Cluster, original *pb.CycleSubmission) *pb.CycleSubmission { return invertNoWait(original) },
	"one ledger": func(cluster *sim.Cluster, _ *pb.CycleSubmission) *pb.CycleSubmission {
		reuse := preparePair(cluster, "reuse", 2, 3)
		reuse.SubmissionId = "cycle"
		return reuse
	},
	"both ledgers": func(cluster *sim.Cluster, _ *pb.CycleSubmission) *pb.CycleSubmission {
		return preparePair(cluster, "cycle", 3, 4)
	},
}

func TestReuseOfASettledIDIsAConflict(t *testing.T) {
	t.Parallel()
	for name, buildReuse := range reuseBuilders {
		t.Run(name, func(t *testing.T) {
			runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
				original := preparePair(cluster, "cycle", 1, 2)
				reuse, g := buildReuse(cluster, original), newGateway(t, cluster)
				g.requireAnswer(original, answerSettled)
				g.requireAnswer(reuse, answerConflict)
				newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
				newIsolatedGateway(t, cluster).requireAnswer(original, answerSettled)
				// The shard alone cannot exclude that a gateway has refused the reuse.
				g.unreachableLedgers = []uint32{1, 2, 3, 4}
				received := g.startSubmissions(reuse)
				if g.runFor(10 * time.Second); len(received.results) > 0 {
					t.Fatalf("result={%v} without any ledger, expected none", received.results[0])
				}
				g.unreachableLedgers = nil
				require.NoError(t, compareAnswers(answerConflict, describeResult(g.waitForAnswer(received))))
			})
		})
	}
}

func TestConflictIsRepeatedWithoutAnyGroupOfTheFirstUse(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	original, reuse, g := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4), newGateway(t, cluster)
	g.requireAnswer(original, answerSettled)
	g.requireAnswer(reuse, answerConflict)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(reuse, answerConflict)
	newIsolatedGateway(t, cluster, 1, 2, 3).requireAnswer(reuse, answerConflict)
	g.requireAnswer(reuse, answerConflict)
	g.requireAnswer(original, answerSettled)
}

func TestConflictWithAGatewaysRefusalIsRepeatedWithoutTheShard(t *testing.T) {
	t.Parallel()
	for name, buildReuse := range reuseBuilders {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			original := preparePair(cluster, "cycle", 1, 2)
			reuse, g := buildReuse(cluster, original), newIsolatedGateway(t, cluster)
			g.requireAnswer(original, answerDerivedRefusal)
			g.isShardUnreachable = false
			g.runFor(10 * time.Second)
			g.requireAnswer(reuse, answerConflict)
			newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
			g.requireAnswer(reuse, answerConflict)
			newIsolatedGateway(t, cluster).requireAnswer(original, answerDerivedRefusal)
		})
	}
}

func TestConflictRecordAndConcurrentMarkerGiveOneAnswer(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	original, reuse := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4)
	newGateway(t, cluster).requireAnswer(original, answerSettled)
	isolated := newIsolatedGateway(t, cluster, 1, 2)
	isolated.runBeforeMarkers(func() { newGateway(t, cluster).requireAnswer(reuse, answerConflict) })
	isolated.requireAnswer(reuse, answerConflict)

	original, reuse = preparePair(cluster, "other", 1, 2), preparePair(cluster, "other", 3, 4)
	connected := newGateway(t, cluster)
	connected.requireAnswer(original, answerSettled)
	connected.runBeforeMarkers(func() { newIsolatedGateway(t, cluster, 1, 2).requireAnswer(reuse, answerDerivedRefusal) })
	connected.requireAnswer(reuse, answerDerivedRefusal)
}

func TestRefusedReuseGetsNoConflictWithoutItsLedgers(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		original, reuse := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4)
		newGateway(t, cluster).requireAnswer(original, answerSettled)
		newIsolatedGateway(t, cluster, 1, 2).requireAnswer(reuse, answerDerivedRefusal)
		for _, g := range []*gateway{newGateway(t, cluster), newIsolatedGateway(t, cluster)} {
			g.unreachableLedgers = []uint32{3, 4}
			received := g.startSubmissions(reuse)
			g.runFor(10 * time.Second)
			g.unreachableLedgers = nil
			require.NoError(t, compareAnswers(answerDerivedRefusal, describeResult(g.waitForAnswer(received))))
		}
		g := newGateway(t, cluster)
		g.unreachableLedgers = []uint32{3, 4}
		g.requireAnswer(reuse, answerUnavailable)
	})
}

// The gateway's first writes fail, although the ledgers answer its queries.
func TestConflictAwaitsItsRecord(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	original, reuse, g := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4), newGateway(t, cluster)
	g.requireAnswer(original, answerSettled)
	received := g.startSubmissions(reuse)
	g.areLedgerCommandsLost = true
	g.runFor(5 * time.Second)
	g.areLedgerCommandsLost = false
	require.NoError(t, compareAnswers(answerConflict, describeResult(g.waitForAnswer(received))))
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(reuse, answerConflict)
}

func TestConflictNamesTheDifferingField(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	original, g := preparePair(cluster, "cycle", 1, 2), newGateway(t, cluster)
	g.requireAnswer(original, answerSettled)
	result := g.waitForAnswer(g.startSubmissions(halveAmount(original)))
	if !strings.Contains(result.Error.GetMessage(), "amount=100") || result.Duplicate {
		t.Errorf("result={%v}, expected an error with amount=100", result)
	}
}

func TestReuseOfACycleInFlightIsAConflict(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		original := preparePair(cluster, "cycle", 1, 2)
		release := cluster.HoldMessages(func(message *sim.Message) bool {
			return message.Ledger == 2 && message.HasCommand(wire.CommandReserve)
		})
		cluster.Submit(original)
		newGateway(t, cluster).requireAnswer(invertNoWait(original), answerConflict)
		release()
		cluster.RequireOutcome("cycle", time.Second, settled)
	})
}

func TestReuseOfAnIDWithoutReservedLegsIsAConflictWithoutTheShard(t *testing.T) {
	cluster := sim.NewCluster(t)
	original := prepareLatePair(cluster)
	reuse := preparePair(cluster, "other", 1, 2)
	reuse.SubmissionId = original.SubmissionId
	newGateway(t, cluster).requireAnswer(original, answerDeadline)
	for _, unreachable := range []uint32{1, 2} {
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(reuse, answerConflict)
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(original, answerDerivedRefusal)
	}
}

// refundReservedCycle returns a refunded submission, of which the ledgers have had no command but the reservations.
func refundReservedCycle(t *testing.T, cluster *sim.Cluster) *pb.CycleSubmission {
	original := preparePair(cluster, "cycle", 1, 2)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger != 0 && !message.HasCommand(wire.CommandReserve)
	}
	cluster.Submit(original)
	cluster.RunFor(500 * time.Millisecond)
	cluster.Shard.Kill()
	cluster.Intercept = nil
	cluster.RunFor(time.Minute)
	requireStatus(t, newIsolatedGateway(t, cluster).lookUpCycle("cycle"), refunded)
	return original
}

func TestEachLedgerOfARefundedCycleDetectsAReuse(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	original := refundReservedCycle(t, cluster)
	newIsolatedGateway(t, cluster).requireAnswer(original, answerRefunded)
	for _, unreachable := range []uint32{1, 2} {
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(invertNoWait(original), answerConflict)
	}
}

// The rules of version 6 are frozen, and take a digest only in a command of its own.
func TestReuseOfACycleOfVersion6GetsNoOutcomeAfterALostDigest(t *testing.T) {
	t.Parallel()
	cluster := sim.NewClusterInVersion(t, machine.VersionContentKeys-1)
	original := refundReservedCycle(t, cluster)
	newIsolatedGateway(t, cluster).requireAnswer(invertNoWait(original), answerUnavailable)
	newIsolatedGateway(t, cluster).requireAnswer(halveAmount(original), answerConflict)
	cluster.Shard.Restart()
	newGateway(t, cluster).requireAnswer(invertNoWait(original), answerConflict)
	newGateway(t, cluster).requireAnswer(original, answerRefunded)
}

func TestKnownIssueRepetitionOfACycleOfVersion6IsAnsweredAfterALostDigest(t *testing.T) {
	cluster := sim.NewClusterInVersion(t, machine.VersionContentKeys-1)
	original := refundReservedCycle(t, cluster)
	knownissue.ExpectFailure(t, "has answer="+answerUnavailable, compareAnswers(answerRefunded, newIsolatedGateway(t, cluster).submitCycle(original)))
}

// The second gateway reaches every group. The reuse follows the refusal's answer at once.
func TestReuseOnUnmarkedLedgersAfterARefusalIsAConflict(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		isolated, connected := newIsolatedGateway(t, cluster, 3, 4), newGateway(t, cluster)
		original, reuse := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4)
		received := isolated.startSubmissions(original)
		for range answerTimeout / (2 * outcome.CheckInterval) {
			connected.runFor(outcome.CheckInterval)
			if isolated.runFor(outcome.CheckInterval); len(received.results) > 0 {
				break
			}
		}
		require.NoError(t, compareAnswers(answerDerivedRefusal, describeResult(isolated.waitForAnswer(received))))
		connected.requireAnswer(reuse, answerConflict)
	})
}

// No gateway can know of the conflict here, so a refusal passes too. See journal/bugs/outcomes/reuse-overtakes-refusal.md.
func TestKnownIssueReuseOnUnmarkedLedgersDoesNotSettle(t *testing.T) {
	cluster, _ := prepareRefusal(t, 3, 4)
	g := newGateway(t, cluster)
	g.unreachableLedgers = []uint32{1, 2}
	knownissue.ExpectFailure(t, "has answer="+answerSettled, checkRejected(g.submitCycle(preparePair(cluster, "cycle", 3, 4))))
}

// checkRejected accepts a refusal with any reason, and a conflict.
func checkRejected(answer string) error {
	if strings.Contains(answer, "REFUSED") {
		return nil
	}
	return compareAnswers(answerConflict, answer)
}

// See journal/bugs/outcomes/refusal-after-conflict.md.
func TestKnownIssueReuseWithoutItsLedgersIsAnsweredByItsBound(t *testing.T) {
	cluster := sim.NewCluster(t)
	original, reuse, g := preparePair(cluster, "cycle", 1, 2), preparePair(cluster, "cycle", 3, 4), newGateway(t, cluster)
	g.requireAnswer(original, answerSettled)
	g.unreachableLedgers = []uint32{3, 4}
	knownissue.ExpectFailure(t, "has answer="+answerUnavailable, checkRejected(g.submitCycle(reuse)))
}

func TestKnownIssueReuseOfAnUnloggedRefusalIsAConflict(t *testing.T) {
	cluster, original := prepareRefusal(t)
	answer := newIsolatedGateway(t, cluster).submitCycle(halveAmount(original))
	knownissue.ExpectFailure(t, "has answer="+answerDerivedRefusal, compareAnswers(answerConflict, answer))
}

// See journal/bugs/outcomes/one-id-two-verdicts.md for the proof that this test cannot pass.
func TestKnownIssueReuseIsDetectedWithoutAnyGroupOfTheFirstUse(t *testing.T) {
	cluster := sim.NewCluster(t)
	newGateway(t, cluster).requireAnswer(preparePair(cluster, "cycle", 1, 2), answerSettled)
	answer := newIsolatedGateway(t, cluster, 1, 2).submitCycle(preparePair(cluster, "cycle", 3, 4))
	knownissue.ExpectFailure(t, "has answer="+answerDerivedRefusal, compareAnswers(answerConflict, answer))
}

// prepareRefusal has a gateway refuse a submission on ledgers 1 and 2. The shard runs, and has yet to hear of it.
func prepareRefusal(t *testing.T, unreachableLedgers ...uint32) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	original := preparePair(cluster, "cycle", 1, 2)
	newIsolatedGateway(t, cluster, unreachableLedgers...).requireAnswer(original, answerDerivedRefusal)
	return cluster, original
}

func TestReuseOfALoggedRefusalIsAConflict(t *testing.T) {
	t.Parallel()
	for name, buildReuse := range reuseBuilders {
		t.Run(name, func(t *testing.T) {
			cluster, original := prepareRefusal(t)
			g := newGateway(t, cluster)
			g.runFor(2 * time.Second)
			g.requireAnswer(buildReuse(cluster, original), answerConflict)
			g.requireAnswer(original, answerAbandoned)
		})
	}
}

func TestConflictStaysAConflictOnEachLedgerWithItsMarker(t *testing.T) {
	t.Parallel()
	cluster, _ := prepareRefusal(t)
	g, reuse := newGateway(t, cluster), preparePair(cluster, "cycle", 3, 4)
	g.runFor(2 * time.Second)
	// Only ledger 3 gets the record of the conflict. The repetition without the shard then marks every ledger.
	g.unreachableLedgers = []uint32{4}
	g.requireAnswer(reuse, answerConflict)
	newIsolatedGateway(t, cluster).requireAnswer(reuse, answerConflict)
	for _, unreachable := range [][]uint32{{3, 4}, {1, 2, 3}} {
		g.unreachableLedgers = unreachable
		g.requireAnswer(reuse, answerConflict)
		newIsolatedGateway(t, cluster, unreachable...).requireAnswer(reuse, answerConflict)
	}
}

// The shard binds the ID to the reuse, and a marker of the original refuses that.
func TestReuseThatOvertakesARefusalIsRefusedToo(t *testing.T) {
	t.Parallel()
	for name, buildReuse := range reuseBuilders {
		for _, hasStream := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/has_stream=%t", name, hasStream), func(t *testing.T) {
				cluster, original := prepareRefusal(t, 4)
				g, reuse := newGateway(t, cluster), buildReuse(cluster, original)
				if hasStream {
					g.followOutcomes()
				}
				g.requireAnswer(reuse, answerAbandoned)
				g.runFor(5 * time.Second)
				g.requireAnswer(original, answerDerivedRefusal)
				for _, submission := range []*pb.CycleSubmission{original, reuse} {
					newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
				}
				if status := cluster.Shard.GetStatus(); status.InFlightCount+status.CancellingCount != 0 || cluster.CountOpenLegs() != 0 {
					t.Errorf("the shard has status={%v}, expected no cycle and no open leg", status)
				}
			})
		}
	}
}

func TestRefusalStaysARefusalAfterAReuseOnUnmarkedLedgers(t *testing.T) {
	t.Parallel()
	cluster, original := prepareRefusal(t, 3, 4)
	reuse := preparePair(cluster, "cycle", 3, 4)
	cluster.Submit(reuse)
	cluster.RunFor(5 * time.Second)
	for _, g := range []*gateway{newGateway(t, cluster), newIsolatedGateway(t, cluster)} {
		g.requireAnswer(original, answerDerivedRefusal)
		g.requireAnswer(reuse, answerSettled)
	}
}

func TestOriginalKeepsItsRefusalWhileTheReuseIsInFlight(t *testing.T) {
	t.Parallel()
	cluster, original := prepareRefusal(t)
	release := holdReservations(cluster)
	cluster.Submit(halveAmount(original))
	newGateway(t, cluster).requireAnswer(original, answerDerivedRefusal)
	release()
	cluster.RequireOutcome("cycle", time.Second, refused)
}

// The shard logs one of the contents. Each of the others has its own marker.
func TestEveryContentThatIsRefusedWithoutTheShardStaysRefused(t *testing.T) {
	t.Parallel()
	cluster, original := prepareRefusal(t)
	contents, g := []*pb.CycleSubmission{halveAmount(original), invertNoWait(original)}, newGateway(t, cluster)
	for _, reuse := range contents {
		newIsolatedGateway(t, cluster).requireAnswer(reuse, answerDerivedRefusal)
	}
	g.runFor(2 * time.Second)
	expireLedgerHistory(cluster)
	g.requireAnswer(original, answerAbandoned)
	for _, reuse := range contents {
		g.requireAnswer(reuse, answerDerivedRefusal)
	}
	g.requireAnswer(invertNoWait(halveAmount(original)), answerConflict)
}

// The first use settles between the gateway's read and its markers.
func TestReuseThatWroteMarkersStaysRefused(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	first, reuse := preparePair(cluster, "cycle", 3, 4), preparePair(cluster, "cycle", 1, 2)
	g := newIsolatedGateway(t, cluster)
	g.runBeforeMarkers(func() { newGateway(t, cluster).requireAnswer(first, answerSettled) })
	g.requireAnswer(reuse, answerDerivedRefusal)
	newGateway(t, cluster).requireAnswer(reuse, answerDerivedRefusal)
	newIsolatedGateway(t, cluster).requireAnswer(first, answerSettled)
	if cycle := newIsolatedGateway(t, cluster).lookUpCycle("cycle"); cycle.GetStatus() != settled {
		t.Errorf("cycle={%v}, expected the first use", cycle)
	}
}

// The shard has refused the original without its only ledger, which returns while the shard is down.
func TestReuseOnALedgerWithoutTheMarkerKeepsTheRefusal(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		original := refuseWithoutLedger2(t, cluster)
		cluster.Shard.Kill()
		cluster.GetLedger(2).IsDown = false
		cluster.RunFor(10 * time.Second)
		for _, submission := range []*pb.CycleSubmission{halveAmount(original), original} {
			newIsolatedGateway(t, cluster, 1, 3, 4).requireAnswer(submission, answerDerivedRefusal)
		}
		cluster.Shard.Restart()
		newGateway(t, cluster).requireAnswer(original, answerLedgerUnavailable)
	})
}

// Gateways with random links submit two contents of one ID, while the shard stops and starts.
func TestAnswersToTwoContentsAgreeWithTheLedgers(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	names := slices.Sorted(maps.Keys(reuseBuilders))
	for seed := range uint64(40) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), sim.NewCluster(t)
		original := preparePair(cluster, "cycle", 1, 2)
		contents := []*pb.CycleSubmission{original, reuseBuilders[names[random.IntN(len(names))]](cluster, original)}
		answersByContent := submitAtRandom(t, cluster, contents, random)
		cluster.Shard.Restart()
		cluster.RunFor(answerTimeout)
		executedCount := 0
		for index, content := range contents {
			last := newGateway(t, cluster).submitCycle(content)
			isExecuted := func(answer string) bool { return answer == answerSettled || answer == answerRefunded }
			for _, answer := range answersByContent[index] {
				// A gateway without any record of the first use refuses a reuse, so a conflict may precede a refusal.
				if answer != last && (isExecuted(answer) || isExecuted(last) || last == answerConflict) {
					t.Errorf("seed=%d: content=%d has answer=%s after answer=%s", seed, index, last, answer)
				}
			}
			if isExecuted(last) {
				executedCount++
			}
			if last == answerSettled && cluster.CountLegs("cycle", pb.LegClaimed) != 2 {
				t.Errorf("seed=%d: content=%d is SETTLED, expected 2 claimed legs", seed, index)
			}
		}
		if executedCount > 1 || executedCount == 0 && cluster.CountLegs("cycle", pb.LegClaimed) > 0 {
			t.Errorf("seed=%d has executed_count=%d, expected one content for any claim", seed, executedCount)
		}
	}
}

// submitAtRandom returns the final answers for each of contents.
func submitAtRandom(t *testing.T, cluster *sim.Cluster, contents []*pb.CycleSubmission, random *rand.Rand) [][]string {
	var gateways []*gateway
	received := make([][]*answers, len(contents))
	for range 6 {
		g, index := newGateway(t, cluster), random.IntN(len(contents))
		g.isShardUnreachable = random.IntN(2) == 0
		for _, ledger := range cluster.GetLedgers() {
			if random.IntN(3) == 0 {
				g.unreachableLedgers = append(g.unreachableLedgers, ledger.ID)
			}
		}
		cluster.Shard.Restart()
		gateways, received[index] = append(gateways, g), append(received[index], g.startSubmissions(contents[index]))
		cluster.RunFor(time.Duration(random.IntN(30)) * sim.StepMS * time.Millisecond)
		if random.IntN(2) == 0 {
			cluster.Shard.Kill()
			for _, cutOff := range gateways {
				cutOff.isShardUnreachable = true
			}
		}
		for range []int{0, 12, 80}[random.IntN(3)] {
			cluster.RunFor(outcome.CheckInterval)
			for _, running := range gateways {
				running.tracker.CheckWaiters(t.Context())
			}
		}
	}
	answersByContent := make([][]string, len(contents))
	for index := range contents {
		for _, list := range received[index] {
			for _, result := range list.results {
				if answer := describeResult(result); answer == answerConflict || result.Cycle.GetStatus().IsFinal() {
					answersByContent[index] = append(answersByContent[index], answer)
				}
			}
		}
	}
	return answersByContent
}
