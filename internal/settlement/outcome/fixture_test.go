package outcome_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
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
	if !slices.Contains(g.unreachableLedgers, ledger) {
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

func (a *answers) AddResult(result *pb.SubmitResult) { a.results = append(a.results, result) }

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
	return received.results[0]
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
	answerSettled     = "CYCLE_STATUS_SETTLED REFUSAL_REASON_UNSPECIFIED"
	answerAbandoned   = "CYCLE_STATUS_REFUSED REFUSAL_REASON_COORDINATOR_UNAVAILABLE"
	answerConflict    = "ERROR_CODE_ID_CONFLICT"
	answerUnavailable = "ERROR_CODE_UNAVAILABLE"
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
