package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// discardedHistory measures the shard without its disk.
type discardedHistory struct{}

func (discardedHistory) Get([]byte) []byte                                { return nil }
func (discardedHistory) Put(_, _ []byte)                                  {}
func (discardedHistory) Append(machine.Stream, []byte)                    {}
func (discardedHistory) GetID(machine.IDKey) (_ machine.IDRecord, _ bool) { return }
func (discardedHistory) PrefetchIDs([]machine.IDKey)                      {}
func (discardedHistory) GetRecord(machine.Stream, uint64) []byte          { return nil }
func (discardedHistory) PutID(machine.IDKey, machine.IDRecord)            {}

// benchmarkHopCount legs are on distinct ledgers, so every leg costs two commands.
const benchmarkHopCount = 4

func encodeSubmissions(batchIndex, count int) []byte {
	request := &pb.CoordinatorRequest{}
	for index := range count {
		submission := &pb.CycleSubmission{SubmissionId: fmt.Sprintf("finder/0123456789/%08d%04d", batchIndex, index), Amount: 100_000}
		for leg := range benchmarkHopCount {
			submission.Legs = append(submission.Legs, &pb.Leg{
				Ledger:      uint32((index+leg)%14 + 1),
				Payer:       fmt.Sprintf("participant-%05d", index+leg),
				Payee:       fmt.Sprintf("participant-%05d", index+(leg+1)%benchmarkHopCount),
				Allocations: []*pb.Allocation{{ObligationId: fmt.Sprint("obligation-", batchIndex), Amount: 100_000}},
			})
		}
		request.Submissions = append(request.Submissions, submission)
	}
	return pb.Encode(request)
}

// grantCall answers as a ledger that grants everything. legIndexes remembers its leg of each submission.
func grantCall(b *testing.B, call *coordinator.Call, timeMS int64, legIndexes map[string]uint32) []byte {
	if call.Kind == coordinator.CallQuery {
		return pb.Encode(&pb.LedgerQueryResult{TimeMs: timeMS})
	}
	request, response := &pb.LedgerRequest{}, &pb.LedgerResponse{TimeMs: timeMS}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		b.Fatal(err)
	}
	for _, command := range request.Commands {
		status := &pb.LegStatus{LegIndex: legIndexes[command.GetClaim().GetSubmissionId()], State: claimed}
		if reserve := command.GetReserve(); reserve != nil {
			status = &pb.LegStatus{LegIndex: reserve.LegIndex, State: locked}
			legIndexes[reserve.Terms.SubmissionId] = reserve.LegIndex
		}
		delete(legIndexes, command.GetClaim().GetSubmissionId())
		response.Results = append(response.Results, &pb.LedgerResult{Legs: []*pb.LegStatus{status}})
	}
	return pb.Encode(response)
}

// BenchmarkLeader measures the Machine and the Driver together, on one goroutine.
func BenchmarkLeader(b *testing.B) {
	const batchSize = 1000
	settings, err := config.NewSettings("reservation=optimistic")
	if err != nil {
		b.Fatal(err)
	}
	driverConfig := settings.BuildCoordinatorConfig()
	shard, entry := coordinator.NewMachine(1, 1), &machine.Entry{TimeMS: 1, NeedsResponses: true}
	driver := coordinator.NewDriver(driverConfig, shard.BeginChanges(nil), 0)
	legIndexes := map[uint32]map[string]uint32{}
	for ledger := range uint32(settings.LedgerCount) {
		legIndexes[ledger+1] = map[string]uint32{}
	}
	for b.Loop() {
		entry.Index, entry.TimeMS = entry.Index+1, entry.TimeMS+10
		b.StopTimer()
		entry.Requests = append(entry.Requests, machine.Request{Caller: machine.RoleFinder, Payload: encodeSubmissions(int(entry.Index), batchSize)})
		b.StartTimer()
		shard.Apply(entry, discardedHistory{})
		driver.HandleChanges(shard.TakeChanges(), entry.TimeMS)
		output := driver.Advance(entry.TimeMS)
		entry.Requests = []machine.Request{{Caller: machine.RoleSelf, Payload: output.Proposal}}
		b.StopTimer()
		responses := make([][]byte, len(output.Calls))
		for index, call := range output.Calls {
			responses[index] = grantCall(b, call, entry.TimeMS, legIndexes[call.Ledger])
		}
		b.StartTimer()
		for index, call := range output.Calls {
			if err := driver.HandleResponse(call, responses[index], entry.TimeMS); err != nil {
				b.Fatal(err)
			}
		}
	}
	for _, outcome := range shard.GetStatus().Outcomes {
		b.ReportMetric(float64(outcome.Count)/b.Elapsed().Seconds(), outcome.Status.String()+"/s")
	}
}
