package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	benchmarkParticipantCount = 400_000
	benchmarkRoundCount       = 40
	benchmarkCyclesPerRound   = 5000
	// benchmarkLagRounds separates a cycle's posts from its locks, and those from its claims.
	benchmarkLagRounds = 10
)

// benchmarkRound holds one batch of each ledger, and the outcomes that follow them.
type benchmarkRound struct {
	headers  []*pb.LedgerEventBatch
	events   [][][]byte
	outcomes [][]byte
}

// prepareRandomCycle is prepareCycle among many participants, without set-off.
func (h *testHistory) prepareRandomCycle(random *rand.Rand, number int) *testCycle {
	ledgers, first := []uint32{1, 2, 3, 1, 2, 3}, random.IntN(benchmarkParticipantCount)
	cycle := &testCycle{terms: &pb.SwapTerms{Ledgers: ledgers}}
	getName := func(index int) string {
		return fmt.Sprintf("p%06d", (first+index%len(ledgers)*7919)%benchmarkParticipantCount)
	}
	for index, ledger := range ledgers {
		id := fmt.Sprintf("t123456n%d", number*len(ledgers)+index)
		leg := &pb.Leg{
			Ledger: ledger, Payer: getName(index), Payee: getName(index + 1),
			Allocations: []*pb.Allocation{{ObligationId: id, Amount: testAmount}},
		}
		cycle.legs = append(cycle.legs, leg)
		if h.ledgers[ledger].getAccount(leg.Payer).Balance < 1<<30 {
			h.addTransfer(ledger, id, issuer, leg.Payer, 1<<40)
		}
		h.addPost(ledger, leg.Payer, id, leg.Payee, 1<<30)
	}
	return h.createAttempt(cycle, fmt.Sprintf("finder/1800000000000/%d", number), 0)
}

func createBenchmarkRounds() []benchmarkRound {
	h, random := newTestHistory(), rand.New(rand.NewPCG(1, 1))
	rounds, cycles := make([]benchmarkRound, benchmarkRoundCount), make([][]*testCycle, benchmarkRoundCount)
	for index := range rounds {
		round := &rounds[index]
		for number := range benchmarkCyclesPerRound {
			cycles[index] = append(cycles[index], h.prepareRandomCycle(random, index*benchmarkCyclesPerRound+number))
			if index >= benchmarkLagRounds {
				h.moveAllLegs(cycles[index-benchmarkLagRounds][number], locked)
			}
			if index >= 2*benchmarkLagRounds {
				h.moveAllLegs(cycles[index-2*benchmarkLagRounds][number], claimed)
				outcome := h.addOutcome(cycles[index-2*benchmarkLagRounds][number], statusSettled)
				round.outcomes = append(round.outcomes, pb.Encode(outcome))
			}
		}
		for _, ledger := range h.ledgers[1:] {
			merged := ledger.batches[len(ledger.batches)-1]
			var encoded []byte
			for _, batch := range ledger.batches {
				encoded = append(encoded, pb.Encode(&pb.LedgerEventBatch{Events: batch.Events})...)
			}
			var events [][]byte
			_ = pb.VisitFields(encoded, func(_ protowire.Number, event []byte) error {
				events = append(events, event)
				return nil
			})
			merged.Events = nil
			merged.Cursor = uint64(index + 1)
			merged.PreviousCursor = uint64(index)
			ledger.batches = nil
			round.headers, round.events = append(round.headers, merged), append(round.events, slices.Clip(events))
		}
		h.clientRecords = nil
	}
	return rounds
}

// BenchmarkAuditor decodes and checks, on one goroutine, a history whose state does not fit in a cache.
func BenchmarkAuditor(b *testing.B) {
	rounds := createBenchmarkRounds()
	var eventCount int64
	for b.Loop() {
		auditor, cycle := New(Config{LedgerCount: testLedgerCount, Detached: true}), &pb.Cycle{}
		for _, round := range rounds {
			for index, header := range round.headers {
				auditor.ObserveEncodedBatch(header, round.events[index])
			}
			for _, encoded := range round.outcomes {
				cycle.ResetVT()
				_ = cycle.UnmarshalVTUnsafe(encoded)
				auditor.ObserveOutcome(cycle, testStartMS)
			}
		}
		eventCount += auditor.GetCounts().Events
		if auditor.GetViolationCount() > 0 {
			b.Fatal(auditor.Finish(testStartMS).GetError())
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(eventCount), "ns/event")
}
