package driver_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// discardedHistory measures the shard without its disk.
type discardedHistory struct{ machine.History }

func (discardedHistory) Get([]byte) []byte             { return nil }
func (discardedHistory) Put(_, _ []byte)               {}
func (discardedHistory) Append(machine.Stream, []byte) {}

const (
	// benchmarkHopCount legs are on distinct ledgers, so every leg costs two commands.
	benchmarkHopCount    = 4
	benchmarkLedgerCount = 14
	benchmarkBatchSize   = 1000
	// responseDelayEntries keeps about 70,000 cycles in flight, as the commit delays do.
	responseDelayEntries = 22
)

// encodeFoundCycles puts leg i of a cycle on a ledger that is i modulo 4, which tells grantCall the leg of a claim.
func encodeFoundCycles(batchIndex uint64) []byte {
	var batch []byte
	for index := range benchmarkBatchSize {
		submission := wire.Submission{
			ID: fmt.Sprintf("finder/0123456789/%d%03d", batchIndex, index), Amount: 100_000,
			HopCount: benchmarkHopCount,
		}
		for leg := range benchmarkHopCount {
			ledger := 1 + (leg+1)%benchmarkHopCount
			if ledger > 1 {
				ledger += benchmarkHopCount * rand.IntN(3)
			}
			submission.Legs[leg] = wire.Leg{Ledger: uint8(ledger), Payer: fmt.Sprint("firm-", rand.IntN(400_000))}
		}
		batch = wire.AppendSubmission(batch, &submission)
	}
	return pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: batch})
}

// grantCall answers as a ledger that grants everything.
func grantCall(call *driver.Call, timeMS int64) []byte {
	if !wire.IsCommandBatch(call.Payload) {
		status := &pb.LedgerStatus{WatermarksMs: map[uint32]int64{}}
		for source := range uint32(benchmarkLedgerCount) {
			status.WatermarksMs[source+1] = timeMS
		}
		return pb.Encode(&pb.LedgerQueryResult{TimeMs: timeMS, Status: status})
	}
	var command wire.Command
	allocations, response := wire.AppendAllocation(nil, "invoice-1234567", 100_000), wire.StartResults(nil, timeMS)
	for reader := wire.NewCommandReader(call.Payload); reader.ReadCommand(&command); {
		status := wire.LegStatus{LegIndex: uint8((call.Ledger + 2) % benchmarkHopCount), State: claimed}
		if command.Kind == wire.CommandReserve {
			status.State, status.Allocations = locked, allocations
		}
		response = wire.AppendLegStatus(wire.AppendResult(response, wire.Result{LegCount: 1}), &status)
	}
	return response
}

// BenchmarkLeader measures the Machine and the Driver for found cycles, on one goroutine.
func BenchmarkLeader(b *testing.B) {
	settings, err := config.NewSettings(fmt.Sprint("ledger_count=", benchmarkLedgerCount),
		"min_commit_delay=220ms", "max_commit_delay=220ms")
	if err != nil {
		b.Fatal(err)
	}
	shard, entry := coordinator.NewMachine(1), &machine.Entry{
		Version: machine.NewestVersion, TimeMS: 1, NeedsResponses: true,
	}
	leader := driver.New(settings.BuildCoordinatorConfig(), shard.BeginChanges(nil), driver.Standby{}, 0)
	var unanswered [responseDelayEntries][]*driver.Call
	var machineTime, driverTime time.Duration
	for b.Loop() {
		entry.Index, entry.TimeMS = entry.Index+1, entry.TimeMS+10
		request := machine.Request{Caller: machine.RoleFinder, Payload: encodeFoundCycles(entry.Index)}
		entry.Requests = append(entry.Requests, request)
		calls := &unanswered[entry.Index%responseDelayEntries]
		var responses [][]byte
		for _, call := range *calls {
			responses = append(responses, grantCall(call, entry.TimeMS))
		}
		startTime := time.Now()
		shard.Apply(entry, discardedHistory{})
		appliedTime := time.Now()
		for index, call := range *calls {
			if err := leader.HandleResponse(call, responses[index], entry.TimeMS); err != nil {
				b.Fatal(err)
			}
		}
		leader.HandleChanges(shard.TakeChanges(), entry.TimeMS)
		output := leader.Advance(entry.TimeMS)
		machineTime, driverTime = machineTime+appliedTime.Sub(startTime), driverTime+time.Since(appliedTime)
		*calls, entry.Requests = output.Calls, nil
		for _, proposal := range output.Proposals {
			entry.Requests = append(entry.Requests, machine.Request{Caller: machine.RoleSelf, Payload: proposal})
		}
	}
	for _, outcome := range shard.GetStatus().Outcomes {
		b.ReportMetric(float64(machineTime)/float64(outcome.Count), "machine-ns/"+outcome.Status.String())
		b.ReportMetric(float64(driverTime)/float64(outcome.Count), "driver-ns/"+outcome.Status.String())
	}
}
