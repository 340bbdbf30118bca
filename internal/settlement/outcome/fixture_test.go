package outcome_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	settled = pb.CycleStatus_CYCLE_STATUS_SETTLED
	refused = pb.CycleStatus_CYCLE_STATUS_REFUSED

	// answerTimeout exceeds the time within which a submission of 2 hops is answered.
	answerTimeout = 110 * time.Second
)

// gateway is an outcome.Environment whose calls take no time. It has no stream of outcomes, so it polls.
type gateway struct {
	t        *testing.T
	cluster  *sim.Cluster
	resolver *outcome.Resolver
	tracker  *outcome.Tracker

	// role is that of the commands.
	role               machine.Role
	isShardUnreachable bool
	unreachableLedgers []uint32
	// areLedgerCommandsLost leaves the queries unaffected.
	areLedgerCommandsLost bool
	// beforeCall, if set, receives each query and each list of ledger commands.
	beforeCall func(message any)
	// unanswered holds the callbacks of the requests that an unreachable shard has not received.
	unanswered []func(*pb.CoordinatorResponse, bool)
}

func newGateway(t *testing.T, cluster *sim.Cluster) *gateway {
	g := &gateway{t: t, cluster: cluster, role: machine.RoleGateway, beforeCall: func(any) {}}
	g.useEnvironment(g)
	return g
}

// useEnvironment replaces the resolver and the tracker with ones that call environment.
func (g *gateway) useEnvironment(environment outcome.Environment) {
	cluster := g.cluster
	g.resolver = outcome.NewResolver(environment, cluster.Settings.LedgerCount, cluster.Settings.GetShards())
	g.tracker = g.resolver.NewTracker(outcome.TrackerConfig{
		Shard: 1, GetSettings: cluster.Settings.BuildOutcomeSettings,
		GetTracker:   func(int) *outcome.Tracker { return g.tracker },
		OnRegistered: func(int) {}, OnAnswered: func(time.Duration) {}, OnDerived: func() {},
	})
}

// newIsolatedGateway returns a gateway that reaches neither the shard nor unreachableLedgers.
func newIsolatedGateway(t *testing.T, cluster *sim.Cluster, unreachableLedgers ...uint32) *gateway {
	g := newGateway(t, cluster)
	g.isShardUnreachable, g.unreachableLedgers = true, unreachableLedgers
	return g
}

func (g *gateway) GetTime() time.Time { return time.UnixMilli(g.cluster.GetNowMS()) }

func (g *gateway) Sleep(_ context.Context, duration time.Duration) { g.cluster.RunFor(duration) }

func (g *gateway) RunConcurrently(taskCount, _ int, run func(index int)) {
	for index := range taskCount {
		run(index)
	}
}

func (g *gateway) QueryLedger(
	_ context.Context, ledger uint32, query *pb.LedgerQuery, _ time.Duration,
) *pb.LedgerQueryResult {
	g.beforeCall(query)
	if slices.Contains(g.unreachableLedgers, ledger) {
		return nil
	}
	return g.cluster.GetLedger(ledger).Query(query)
}

func (g *gateway) QueryShard(
	_ context.Context, _ int, query *pb.CoordinatorQuery, _ time.Duration,
) *pb.CoordinatorQueryResult {
	g.beforeCall(query)
	if g.isShardUnreachable {
		return nil
	}
	return g.cluster.Shard.Query(query)
}

func (g *gateway) ExecuteOnLedger(_ context.Context, ledger uint32, commands []*pb.LedgerCommand, _ time.Duration) {
	g.beforeCall(commands)
	if !slices.Contains(g.unreachableLedgers, ledger) && !g.areLedgerCommandsLost {
		g.cluster.GetLedger(ledger).Execute(g.role, commands...)
	}
}

func (g *gateway) SubmitToShard(_ int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool)) {
	if g.isShardUnreachable {
		g.unanswered = append(g.unanswered, done)
		return
	}
	done(g.cluster.Shard.Execute(g.role, request), false)
}

// answers implements outcome.Receiver.
type answers struct{ results []*pb.SubmitResult }

// AddResult decodes result, because a cycle from the shard's stream is passed on in its encoded form.
func (a *answers) AddResult(result *pb.SubmitResult) {
	decoded := &pb.SubmitResult{}
	if err := decoded.UnmarshalVT(pb.Encode(result)); err != nil {
		panic(err)
	}
	a.results = append(a.results, decoded)
}

func (g *gateway) startSubmissions(submissions ...*pb.CycleSubmission) *answers {
	received := &answers{}
	batch := &outcome.Batch{Receiver: received}
	for index, submission := range submissions {
		batch.AddSubmission(submission, uint64(index))
	}
	g.tracker.TrackBatch(batch)
	return received
}

func (g *gateway) runFor(duration time.Duration) {
	for range duration / outcome.CheckInterval {
		g.cluster.RunFor(outcome.CheckInterval)
		g.tracker.CollectRefusals(context.Background())
		g.tracker.CheckWaiters(context.Background())
	}
}

func (g *gateway) waitForAnswer(received *answers) *pb.SubmitResult {
	g.t.Helper()
	for deadline := g.GetTime().Add(answerTimeout); len(received.results) == 0; g.runFor(outcome.CheckInterval) {
		if g.GetTime().After(deadline) {
			g.t.Fatalf("the submission has no answer within timeout=%s", answerTimeout)
		}
	}
	g.checkRefusal(received.results[0].Cycle)
	return received.results[0]
}

// checkRefusal requires that a refusal has either a reason, or is_derived and no cycle ID. cycle may be nil.
func (g *gateway) checkRefusal(cycle *pb.Cycle) {
	g.t.Helper()
	if cycle.GetStatus() == refused && (cycle.IsDerived == (cycle.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED) ||
		cycle.IsDerived && (cycle.CycleId != "" || len(cycle.SupersededCycleIds) > 0 || cycle.BlockingLegIndex != nil)) {
		g.t.Fatalf("cycle={%v}, expected either a reason, or is_derived without a cycle ID", cycle)
	}
}

// submitCycle returns the error code, or else the status and the reason.
func (g *gateway) submitCycle(submission *pb.CycleSubmission) string {
	g.t.Helper()
	return describeResult(g.waitForAnswer(g.startSubmissions(submission)))
}

func (g *gateway) requireAnswer(submission *pb.CycleSubmission, expected string) {
	g.t.Helper()
	if actual := g.submitCycle(submission); actual != expected {
		g.t.Fatalf("submission={%v} has answer=%s, expected %s", submission, actual, expected)
	}
}

// These are results of describeResult.
const (
	answerSettled           = "CYCLE_STATUS_SETTLED REFUSAL_REASON_UNSPECIFIED"
	answerRefunded          = "CYCLE_STATUS_REFUNDED REFUSAL_REASON_UNSPECIFIED"
	answerDerivedRefusal    = "CYCLE_STATUS_REFUSED REFUSAL_REASON_UNSPECIFIED"
	answerDeadline          = "CYCLE_STATUS_REFUSED REFUSAL_REASON_DEADLINE_EXCEEDED"
	answerLedgerUnavailable = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	answerAbandoned         = "CYCLE_STATUS_REFUSED REFUSAL_REASON_COORDINATOR_UNAVAILABLE"
	answerConflict          = "ERROR_CODE_ID_CONFLICT"
	answerUnavailable       = "ERROR_CODE_UNAVAILABLE"
)

func describeResult(result *pb.SubmitResult) string {
	if result.Error != nil {
		return result.Error.Code.String()
	}
	return result.Cycle.Status.String() + " " + result.Cycle.Reason.String()
}

// preparePair funds a cycle of 2 hops, whose payers are named after their ledgers.
func preparePair(cluster *sim.Cluster, id string, firstLedger, secondLedger uint32) *pb.CycleSubmission {
	names := []string{"alice", "bob", "carol", "dave"}
	hops := []sim.Hop{
		{Payer: names[firstLedger-1], Ledger: firstLedger}, {Payer: names[secondLedger-1], Ledger: secondLedger},
	}
	cluster.Deposit(100, hops...)
	return cluster.PostCycle(id, 100, hops...)
}

// followOutcomes gives the gateway the shard's event stream.
func (g *gateway) followOutcomes() {
	g.cluster.Shard.OnOutcome = func(cycle *pb.Cycle) {
		logged := wire.ConvertCycle(cycle)
		logged.NoWait = g.cluster.Shard.GetRecord(cycle.SubmissionId).GetNoWait()
		if err := g.tracker.HandleRecord(g.cluster.GetNowMS(), wire.AppendOutcome(nil, &logged)); err != nil {
			g.t.Fatal(err)
		}
	}
}

// runBeforeMarkers calls action once, between the gateway's read of the ledgers and its first marker or conflict record.
func (g *gateway) runBeforeMarkers(action func()) {
	g.beforeCall = func(message any) {
		commands, isWrite := message.([]*pb.LedgerCommand)
		if isWrite && (commands[0].GetAbandon() != nil || len(commands[0].GetRecordAnswers().GetConflicts()) > 0) {
			g.beforeCall = func(any) {}
			action()
		}
	}
}

func compareAnswers(first, second string) error {
	if first != second {
		return fmt.Errorf("the ID has answer=%s after answer=%s", second, first)
	}
	return nil
}

func prepareLatePair(cluster *sim.Cluster) *pb.CycleSubmission {
	submission := preparePair(cluster, "cycle", 1, 2)
	submission.DeadlineMs = 1
	return submission
}

func postCycleOnLedger2(cluster *sim.Cluster) *pb.CycleSubmission {
	return cluster.PostCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
}

// runInVersions runs a test in the newest version, and in the one that groups log until an upgrade is finished.
func runInVersions(t *testing.T, run func(t *testing.T, cluster *sim.Cluster)) {
	for _, version := range []uint8{machine.VersionContentKeys - 1, machine.NewestVersion} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			run(t, sim.NewClusterInVersion(t, version))
		})
	}
}
