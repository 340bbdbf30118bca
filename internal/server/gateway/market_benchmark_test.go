package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/workload"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
			send(newPost(event.Ledger, event.Participant, event.ID, event.Counterparty, event.Amount))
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
			return getError(api.ListCounterpartyPositions(ctx, busiest))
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
