package gateway_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The stored day: each cycle discharges one obligation on each of its hops.
const (
	benchmarkLedgerCount      = 14
	benchmarkParticipantCount = 40_000
	benchmarkHopCount         = 4
	benchmarkCycleCount       = 750_000
	// The other cycles' obligations stay open.
	benchmarkSettledCount = 500_000
	// Participant 0 is in one of this many cycles.
	busyParticipantPeriod = 10
)

type benchmarkCluster struct {
	*cluster.Local
	operator *client.Client
}

// startStoredDay returns the standard profile with the stored day.
func startStoredDay(b *testing.B) *benchmarkCluster {
	c := startBenchmarkCluster(b)
	c.storeDay(b)
	return c
}

func startBenchmarkCluster(b *testing.B) *benchmarkCluster {
	local, err := cluster.Start(b.Context(), cluster.Options{
		Directory: b.TempDir(), EnablePprof: true,
		Overrides: []string{"finder_count=0", "operator_posts_add_members=true"},
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(local.Kill)
	clientConfig, err := local.NewClientConfig()
	if err != nil {
		b.Fatal(err)
	}
	c := &benchmarkCluster{Local: local}
	c.operator, err = client.New(clientConfig)
	if err != nil {
		b.Fatal(err)
	}
	return c
}

// BenchmarkStoredDay stores 3 million obligations on the standard profile, settles
// two thirds of them, and times each look-up. Run it with -benchtime 20x.
func BenchmarkStoredDay(b *testing.B) {
	c := startStoredDay(b)
	c.measureLookups(b, c.listLookups(b.Context()))
}

// measureLookups also reports the CPU time of the whole cluster, less what it uses while idle.
func (c *benchmarkCluster) measureLookups(b *testing.B, lookups []lookup) {
	meter := usage.StartMeter(b.Context(), c.Access)
	defer meter.Stop()
	time.Sleep(10 * time.Second)
	settled := meter.GetUsage(b.Context())
	time.Sleep(3 * time.Second)
	idle := meter.GetUsage(b.Context())
	idleCores := (idle.CPUSeconds - settled.CPUSeconds) / (idle.Elapsed - settled.Elapsed).Seconds()
	for _, lookup := range lookups {
		b.Run(lookup.name, func(b *testing.B) {
			var slowest time.Duration
			before := meter.GetUsage(b.Context())
			for b.Loop() {
				start := time.Now()
				if err := lookup.call(); err != nil {
					b.Fatal(err)
				}
				slowest = max(slowest, time.Since(start))
			}
			after := meter.GetUsage(b.Context())
			cpuSeconds := after.CPUSeconds - before.CPUSeconds - idleCores*(after.Elapsed-before.Elapsed).Seconds()
			b.ReportMetric(cpuSeconds*1000/float64(b.N), "cpu-ms/op")
			b.ReportMetric(slowest.Seconds()*1000, "max-ms")
		})
	}
}

func formatParticipant(number int) string { return fmt.Sprintf("participant-%05d", number) }

func formatInvoiceID(leg *pb.Leg) string { return "invoice-" + leg.Allocations[0].ObligationId }

func newBenchmarkCycle(number int) *pb.CycleSubmission {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	var members []int
	if number%busyParticipantPeriod == 0 {
		members = append(members, 0)
	}
	for len(members) < benchmarkHopCount {
		if member := 1 + random.IntN(benchmarkParticipantCount-1); !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	submission := &pb.CycleSubmission{SubmissionId: fmt.Sprintf("cycle-%07d", number), Amount: 1}
	for index, member := range members {
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger:      1 + random.Uint32N(benchmarkLedgerCount),
			Payer:       formatParticipant(member),
			Payee:       formatParticipant(members[(index+1)%benchmarkHopCount]),
			Allocations: []*pb.Allocation{{ObligationId: fmt.Sprintf("debt-%07d-%d", number, index), Amount: 1}},
		})
	}
	return submission
}

func (c *benchmarkCluster) storeDay(b *testing.B) {
	ctx := b.Context()
	writer := c.operator.NewWriter(client.PipelineOptions{})
	submitter := c.operator.NewSubmitter(client.PipelineOptions{MaxInFlight: 40_000})
	defer writer.Close()
	defer submitter.Close()
	var failureCount atomic.Int64
	countFailure := func(hasFailed bool) {
		if hasFailed {
			failureCount.Add(1)
		}
	}
	handleWrite := func(result *pb.WriteResult) { countFailure(result.Error != nil) }
	c.measurePhase(b, "deposits", benchmarkParticipantCount*benchmarkLedgerCount, writer.Flush, func(number int) error {
		participant := formatParticipant(number / benchmarkLedgerCount)
		deposit := apitest.NewDeposit(uint32(number%benchmarkLedgerCount+1), participant, participant, benchmarkCycleCount)
		return writer.Send(ctx, deposit, handleWrite)
	})
	var cycle *pb.CycleSubmission
	c.measurePhase(b, "posts", benchmarkCycleCount*benchmarkHopCount, writer.Flush, func(number int) error {
		if number%benchmarkHopCount == 0 {
			cycle = newBenchmarkCycle(number / benchmarkHopCount)
		}
		leg := cycle.Legs[number%benchmarkHopCount]
		post := apitest.NewPost(leg.Ledger, leg.Payer, leg.Allocations[0].ObligationId, leg.Payee, 1)
		post.GetPost().CounterpartyId = formatInvoiceID(leg)
		return writer.Send(ctx, post, handleWrite)
	})
	c.measurePhase(b, "cycles", benchmarkSettledCount, submitter.Flush, func(number int) error {
		return submitter.Send(ctx, newBenchmarkCycle(number), func(result *pb.SubmitResult) {
			countFailure(result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED)
		})
	})
	if failureCount.Load() > 0 {
		b.Fatalf("%d writes and cycles failed", failureCount.Load())
	}
}

// measurePhase prints the rate of itemCount calls of send, and the gateway's CPU time for each.
func (c *benchmarkCluster) measurePhase(
	b *testing.B, name string, itemCount int, flush func(context.Context) error, send func(number int) error,
) {
	meter := usage.StartMeter(b.Context(), c.Access)
	defer meter.Stop()
	for number := range itemCount {
		if err := send(number); err != nil {
			b.Fatal(err)
		}
	}
	if err := flush(b.Context()); err != nil {
		b.Fatal(err)
	}
	report := meter.GetUsage(b.Context())
	usage := report.ByRole[config.RoleGateway]
	fmt.Printf("%s: %.0f/s; gateway: %.1f µs of CPU each, %d MiB\n",
		name, float64(itemCount)/report.Elapsed.Seconds(), usage.CPUSeconds*1e6/float64(itemCount),
		usage.PeakMemoryBytes>>20)
}

type lookup struct {
	name string
	call func() error
}

func newLookup[Request, Response any](
	ctx context.Context, name string, method func(context.Context, *Request) (*Response, error), request *Request,
) lookup {
	return lookup{name: name, call: func() error { return apitest.GetError(method(ctx, request)) }}
}

func (c *benchmarkCluster) listLookups(ctx context.Context) []lookup {
	api, busy, quiet := c.operator, formatParticipant(0), formatParticipant(123)
	settled, open := newBenchmarkCycle(benchmarkSettledCount/2), newBenchmarkCycle(benchmarkCycleCount-1)
	newObligationRequest := func(leg *pb.Leg) *pb.GetObligationRequest {
		return &pb.GetObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: leg.Allocations[0].ObligationId}
	}
	const stateSettled = pb.ObligationState_OBLIGATION_STATE_SETTLED
	// The last leg of these cycles pays the busy participant.
	paidLeg := settled.Legs[benchmarkHopCount-1]
	openLeg := newBenchmarkCycle(benchmarkSettledCount).Legs[benchmarkHopCount-1]
	newSearch := func(name string, request *pb.ListObligationsRequest) lookup {
		request.Participant = busy
		return lookup{name: "IterateObligations/" + name, call: func() error {
			err := fmt.Errorf("request={%v} matches no obligation", request)
			for _, err = range api.IterateObligations(ctx, request) {
			}
			return err
		}}
	}
	return []lookup{
		newSearch("settled-invoice", &pb.ListObligationsRequest{CounterpartyId: formatInvoiceID(paidLeg)}),
		newSearch("open-invoice", &pb.ListObligationsRequest{CounterpartyId: formatInvoiceID(openLeg)}),
		newSearch("counterparty", &pb.ListObligationsRequest{Counterparty: paidLeg.Payer}),
		newLookup(ctx, "ListPositions/busy", api.ListPositions, &pb.ListPositionsRequest{Participant: busy}),
		newLookup(ctx, "ListOperatorActions/quiet", api.ListOperatorActions,
			&pb.ListOperatorActionsRequest{Participant: quiet}),
		newLookup(ctx, "GetAccount", api.GetAccount, &pb.GetAccountRequest{Ledger: 14, Participant: quiet}),
		newLookup(ctx, "ListAccounts/participant", api.ListAccounts, &pb.ListAccountsRequest{Participant: quiet}),
		newLookup(ctx, "GetObligation/open", api.GetObligation, newObligationRequest(open.Legs[0])),
		newLookup(ctx, "GetObligation/settled", api.GetObligation, newObligationRequest(settled.Legs[0])),
		newLookup(ctx, "ListObligations/all", api.ListObligations, &pb.ListObligationsRequest{}),
		newLookup(ctx, "ListObligations/id", api.ListObligations,
			&pb.ListObligationsRequest{Id: settled.Legs[0].Allocations[0].ObligationId}),
		newLookup(ctx, "ListObligations/quiet", api.ListObligations, &pb.ListObligationsRequest{Participant: quiet}),
		newLookup(ctx, "ListObligations/quiet-open", api.ListObligations,
			&pb.ListObligationsRequest{Participant: quiet, State: pb.ObligationState_OBLIGATION_STATE_OPEN}),
		newLookup(ctx, "ListObligations/busy-settled", api.ListObligations,
			&pb.ListObligationsRequest{Participant: busy, State: stateSettled}),
		newLookup(ctx, "GetCycle", api.GetCycle, &pb.GetCycleRequest{SubmissionId: settled.SubmissionId}),
		newLookup(ctx, "ListCycles/all", api.ListCycles, &pb.ListCyclesRequest{}),
		newLookup(ctx, "ListCycles/recent", api.ListCycles,
			&pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_RECENT}),
		newLookup(ctx, "ListCycles/quiet", api.ListCycles, &pb.ListCyclesRequest{Participant: quiet}),
		newLookup(ctx, "GetStatement/quiet", api.GetStatement, &pb.GetStatementRequest{Ledger: 7, Participant: quiet}),
		newLookup(ctx, "GetStatement/busy", api.GetStatement, &pb.GetStatementRequest{Ledger: 7, Participant: busy}),
		newLookup(ctx, "ListOpenLegs/overdue", api.ListOpenLegs, &pb.ListOpenLegsRequest{OverdueOnly: true}),
		newLookup(ctx, "GetClusterStatus", api.GetClusterStatus, &pb.GetClusterStatusRequest{}),
	}
}

// BenchmarkCloseDay closes the stored day, reads and verifies it, and then closes another that pays
// the million open debts. Run it with -benchtime 1x.
func BenchmarkCloseDay(b *testing.B) {
	c, ctx := startStoredDay(b), b.Context()
	measure := func(name string, run func() error) {
		meter := usage.StartMeter(ctx, c.Access)
		defer meter.Stop()
		if err := run(); err != nil {
			b.Fatal(err)
		}
		report, cpuSeconds := meter.GetUsage(ctx), 0.0
		for _, usage := range report.ByRole {
			cpuSeconds += usage.CPUSeconds
		}
		gateway := report.ByRole[config.RoleGateway]
		fmt.Printf("%s: %s; CPU: %.1f s in all, %.1f s in the gateway, which has %d MiB\n",
			name, report.Elapsed.Round(time.Millisecond), cpuSeconds, gateway.CPUSeconds, gateway.PeakMemoryBytes>>20)
	}
	measure("idle", func() error { time.Sleep(5 * time.Second); return nil })
	dates := []string{"2026-03-02", "2026-03-03"}
	for index, date := range dates {
		request := &pb.CloseDayRequest{Date: date, PayDue: index == 1}
		measure("close of "+request.String(), func() error {
			return apitest.GetError(c.operator.CloseDayAndWait(ctx, request))
		})
		indexes, err := archive.Source(c.operator.ReadArchive).ReadIndexes(ctx, date)
		if err != nil {
			b.Fatal(err)
		}
		var byteCount, entryCount, paidCount, unpaidCount uint64
		for _, index := range indexes {
			entryCount, paidCount = entryCount+index.Totals.EntryCount, paidCount+index.Totals.PaidCount
			unpaidCount += index.Totals.UnpaidCount
			for _, block := range index.Blocks {
				byteCount += uint64(block.Location.Size)
			}
		}
		fmt.Printf("%d entries, %d payments, %d unpaid debts, %d MB\n", entryCount, paidCount, unpaidCount,
			byteCount/1e6)
	}
	for _, number := range []int{7, 20_000, 0} {
		request := &pb.GetDayStatementRequest{
			Participant: formatParticipant(number), FromDate: dates[0],
			Format: pb.StatementFormat_STATEMENT_FORMAT_CAMT053,
		}
		measure("camt.053 of "+request.Participant, func() error {
			return c.operator.WriteDayStatement(ctx, request, io.Discard)
		})
	}
	measure("verification of both days", func() error {
		return apitest.GetError(days.VerifyDays(ctx, c.operator.ReadArchive, dates))
	})
}

// BenchmarkBusiestFirm stores 4 million open debts of a tiered market of 400,000 firms, and times the positions and
// searches of its busiest dealer. It then cancels half of them, and times those again. Run it with -benchtime 20x.
func BenchmarkBusiestFirm(b *testing.B) {
	parameters := workload.NewShapeParameters(workload.ShapeTiered)
	parameters.Seed, parameters.LedgerCount, parameters.Rate = 1, benchmarkLedgerCount, 100_000
	parameters.ParticipantCount, parameters.Duration = 400_000, 40*time.Second
	generator, err := workload.New(parameters)
	if err != nil {
		b.Fatal(err)
	}
	c, busiest := startBenchmarkCluster(b), generator.GetParticipant(0)
	var cancellations []*pb.Write
	debtCounts, debtCount := map[string]int{}, 0
	c.storeWrites(b, func(send func(*pb.Write)) {
		for event := range generator.GenerateEvents() {
			send(apitest.NewPost(event.Ledger, event.Participant, event.ID, event.Counterparty, event.Amount))
			if event.Participant == busiest || event.Counterparty == busiest {
				debtCounts[event.Participant]++
				debtCounts[event.Counterparty]++
			}
			debtCount++
			if debtCount%2 == 0 {
				request := &pb.CancelObligationRequest{
					Ledger: event.Ledger, Debtor: event.Participant, Id: event.ID, RequestId: event.ID,
				}
				cancellations = append(cancellations, &pb.Write{Kind: &pb.Write_Cancel{Cancel: request}})
			}
		}
	})
	dealer, rarest := generator.GetParticipant(1), busiest
	for _, name := range generator.GetNames() {
		if count := debtCounts[name]; count > 0 && count < debtCounts[rarest] {
			rarest = name
		}
	}
	fmt.Printf("%d debts; the busiest firm has %d with %d counterparties, %d of them with the second\n",
		debtCount, debtCounts[busiest], len(debtCounts)-1, debtCounts[dealer])
	lookups := c.listTreasuryLookups(b, busiest, dealer, rarest)
	b.Run("open", func(b *testing.B) { c.measureLookups(b, lookups) })
	c.storeWrites(b, func(send func(*pb.Write)) {
		for _, cancellation := range cancellations {
			send(cancellation)
		}
	})
	b.Run("half-closed", func(b *testing.B) { c.measureLookups(b, lookups) })
}

func (c *benchmarkCluster) storeWrites(b *testing.B, generate func(send func(*pb.Write))) {
	writer := c.operator.NewWriter(client.PipelineOptions{})
	defer writer.Close()
	var failureCount atomic.Int64
	generate(func(write *pb.Write) {
		err := writer.Send(b.Context(), write, func(result *pb.WriteResult) {
			if result.Error != nil {
				failureCount.Add(1)
			}
		})
		if err != nil {
			b.Fatal(err)
		}
	})
	if err := writer.Flush(b.Context()); err != nil || failureCount.Load() > 0 {
		b.Fatalf("Flush returned %v, and %d writes failed", err, failureCount.Load())
	}
}

func (c *benchmarkCluster) listTreasuryLookups(b *testing.B, busiest, dealer, rarest string) []lookup {
	ctx, api := b.Context(), c.operator
	newSearch := func(name string, request *pb.ListObligationsRequest) lookup {
		request.Participant = busiest
		return lookup{name: name, call: func() (err error) {
			for _, err = range api.IterateObligations(ctx, request) {
			}
			return err
		}}
	}
	const stateCancelled = pb.ObligationState_OBLIGATION_STATE_CANCELLED
	return []lookup{
		newLookup(ctx, "position", api.ListPositions, &pb.ListPositionsRequest{Participant: busiest}),
		newLookup(ctx, "position-by-counterparty/first-page", api.ListPositions,
			&pb.ListPositionsRequest{Participant: busiest, ByCounterparty: true}),
		{name: "position-by-counterparty/all-concurrently", call: func() error {
			return apitest.GetError(api.ListCounterpartyPositions(ctx, busiest))
		}},
		{name: "position-by-counterparty/all", call: func() (err error) {
			request := &pb.ListPositionsRequest{Participant: busiest, ByCounterparty: true, Limit: client.MaxBatchItems}
			for _, err = range api.IteratePositions(ctx, request) {
			}
			return err
		}},
		newSearch("search/rare-counterparty", &pb.ListObligationsRequest{Counterparty: rarest}),
		newLookup(ctx, "search/dealer/first-page", api.ListObligations,
			&pb.ListObligationsRequest{Participant: busiest, Counterparty: dealer}),
		newLookup(ctx, "search/dealer/first-closed-page", api.ListObligations,
			&pb.ListObligationsRequest{Participant: busiest, Counterparty: dealer, State: stateCancelled}),
		newSearch("search/dealer/all", &pb.ListObligationsRequest{Counterparty: dealer, Limit: client.MaxBatchItems}),
	}
}
