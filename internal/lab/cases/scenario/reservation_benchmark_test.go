package scenario_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases/scenario"
	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	benchmarkSeed  = flag.Uint64("seed", 1, "seed of BenchmarkReservation's traffic")
	benchmarkScale = flag.Float64("scale", 1,
		"factor on the 2,000 participants of BenchmarkReservation; less gives more contention")
	benchmarkOverrides = flag.String("set", "reservation=optimistic",
		"comma-separated KEY=VALUE settings of BenchmarkReservation")
)

// BenchmarkReservation keeps a fixed number of cycles in flight on the standard
// profile, in virtual time. Its rates therefore show what the protocol allows
// with unlimited CPU, and commands/cycle what that would cost.
func BenchmarkReservation(b *testing.B) {
	for _, funding := range []scenario.Funding{scenario.FundingAmple, scenario.FundingScarce, scenario.FundingCapped} {
		for _, concurrency := range []int{100, 500, 2_000, 10_000, 50_000} {
			b.Run(fmt.Sprintf("balances=%s/concurrency=%d", funding, concurrency), func(b *testing.B) {
				for b.Loop() {
					loop := newClosedLoop(b, funding)
					loop.runCycles(concurrency)
					loop.reportMetrics(b)
				}
			})
		}
	}
}

// closedLoop submits a cycle whenever one finishes, and measures from warmUp to length.
type closedLoop struct {
	cluster                       *sim.Cluster
	pool                          *workload.CyclePool
	startMS                       int64
	warmUp, length                time.Duration
	submittedCount, inFlightCount int
	commandCount, refusedCount    int
	settledCount, measuredCount   int
	// latenciesMS covers every outcome, refusals included.
	latenciesMS []int64
}

func newClosedLoop(b *testing.B, funding scenario.Funding) *closedLoop {
	cluster := sim.NewCluster(b, append([]string{"ledger_count=14"}, strings.Split(*benchmarkOverrides, ",")...)...)
	parameters := workload.NewDefaultParameters()
	parameters.Seed = *benchmarkSeed
	load, err := scenario.NewContendedLoad(parameters, *benchmarkScale, funding)
	if err != nil {
		b.Fatal(err)
	}
	commands := map[uint32][]*pb.LedgerCommand{}
	for account := range load.Pool.GenerateAccounts() {
		commands[account.Ledger] = append(commands[account.Ledger],
			cluster.BuildTransfer(swap.Issuer, account.Participant, account.Balance))
		configure := &pb.ConfigureAccountCommand{
			RequestId: "cap", Participant: account.Participant, EscrowCap: new(load.EscrowCaps[account.Participant]),
		}
		commands[account.Ledger] = append(commands[account.Ledger],
			&pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure}})
	}
	for event := range load.Pool.GenerateBacklog() {
		post := &pb.PostCommand{
			Debtor: event.Participant, Id: event.ID, Creditor: event.Counterparty, Amount: event.Amount,
		}
		commands[event.Ledger] = append(commands[event.Ledger],
			&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	}
	for _, ledger := range cluster.GetLedgers() {
		ledger.Execute(machine.RoleGateway, commands[ledger.ID]...)
	}
	loop := &closedLoop{
		cluster: cluster, pool: load.Pool, startMS: cluster.GetNowMS(), warmUp: 2 * time.Second,
		length: 5 * time.Second,
	}
	if funding == scenario.FundingCapped {
		// Queues and deadlocks take longer to build up, and to time out.
		loop.warmUp, loop.length = 10*time.Second, 30*time.Second
	}
	cluster.Shard.OnOutcome = loop.addOutcome
	cluster.Intercept = func(message *sim.Message) {
		if message.Caller == machine.RoleCoordinator {
			loop.commandCount += len(message.GetCommands())
		}
	}
	return loop
}

func (l *closedLoop) getElapsed() time.Duration {
	return time.Duration(l.cluster.GetNowMS()-l.startMS) * time.Millisecond
}

func (l *closedLoop) addOutcome(cycle *pb.Cycle) {
	l.inFlightCount--
	l.latenciesMS = append(l.latenciesMS, cycle.FinishedAtMs-cycle.SubmittedAtMs)
	if cycle.Status != settled {
		l.refusedCount++
		return
	}
	l.settledCount++
	if elapsed := l.getElapsed(); elapsed >= l.warmUp && elapsed < l.length {
		l.measuredCount++
	}
}

func (l *closedLoop) runCycles(concurrency int) {
	// The ramp spreads the cycles over the phases of the protocol.
	maxBatchSize := max(concurrency/25, 1)
	for l.getElapsed() < l.length {
		var submissions []*pb.CycleSubmission
		for ; l.inFlightCount < concurrency && len(submissions) < maxBatchSize; l.inFlightCount++ {
			submissions = append(submissions, l.pool.CreateSubmission(l.submittedCount, 0))
			l.submittedCount++
		}
		l.cluster.Submit(submissions...)
		l.cluster.Step()
	}
	l.cluster.RunUntil("every outcome", time.Minute, func() bool { return l.inFlightCount == 0 })
	l.cluster.RequireCleanAudit()
}

func (l *closedLoop) reportMetrics(b *testing.B) {
	slices.Sort(l.latenciesMS)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(l.measuredCount)/(l.length-l.warmUp).Seconds(), "settled/s")
	b.ReportMetric(float64(l.latenciesMS[len(l.latenciesMS)/2]), "p50-ms")
	b.ReportMetric(float64(l.latenciesMS[len(l.latenciesMS)*99/100]), "p99-ms")
	b.ReportMetric(100*float64(l.refusedCount)/float64(l.submittedCount), "refused-%")
	b.ReportMetric(float64(l.commandCount)/float64(l.settledCount), "commands/cycle")
}
