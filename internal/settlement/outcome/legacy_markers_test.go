package outcome_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// versionedEnvironment replaces ledger 1 with one whose entries have version.
type versionedEnvironment struct {
	*gateway
	ledger                        *ledger.Ledger
	history                       *memory.History
	version                       uint8
	entryIndex                    uint64
	lostRequestCount, searchCount int
}

func (e *versionedEnvironment) applyRequest(caller machine.Role, payload []byte) []byte {
	e.entryIndex++
	return e.history.Apply(e.ledger, &machine.Entry{
		Index: e.entryIndex, TimeMS: e.cluster.GetNowMS(), Version: e.version, NeedsResponses: true,
		Requests: []machine.Request{{Caller: caller, Payload: payload}},
	})[0]
}

func (e *versionedEnvironment) ExecuteOnLedger(_ context.Context, _ uint32, commands []*pb.LedgerCommand, _ time.Duration) {
	if e.lostRequestCount > 0 {
		e.lostRequestCount--
		return
	}
	e.applyRequest(machine.RoleGateway, pb.Encode(&pb.LedgerRequest{Commands: commands}))
}

func (e *versionedEnvironment) QueryLedger(
	_ context.Context, ledgerID uint32, query *pb.LedgerQuery, _ time.Duration,
) *pb.LedgerQueryResult {
	if ledgerID != 1 {
		return nil
	}
	if _, isSearch := query.Kind.(*pb.LedgerQuery_LegacyMarkers); isSearch {
		e.searchCount++
	}
	result := &pb.LedgerQueryResult{}
	request := machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)}
	if encoded, err := e.ledger.Query(request)(e.history.GetReader()); err != nil || result.UnmarshalVT(encoded) != nil {
		e.t.Fatalf("query={%v} has no readable result: error=%v", query, err)
	}
	return result
}

// requireRefusedReservation sends the first command of a repetition of submissionID.
func (e *versionedEnvironment) requireRefusedReservation(submissionID string) {
	timeoutMS := e.cluster.GetNowMS() + 10_000
	command := &wire.Command{Kind: wire.CommandReserve, Payer: "alice", Payee: "bob", Terms: wire.Terms{
		Hashlock: wire.Hash{1}, SubmissionID: submissionID, Amount: 100, FirstTimeoutMS: timeoutMS, StaggerMS: 30_000,
		LeaseUntilMS: timeoutMS, Ledgers: [swap.MaxHops]uint8{1, 2}, HopCount: 2,
	}}
	var reader wire.ResultReader
	reader.Reset(e.applyRequest(machine.RoleCoordinator, wire.AppendCommand(nil, command)))
	if result, legs, _ := reader.ReadResult(); len(legs) != 1 || legs[0].Reason != swap.ReasonAbandoned {
		e.t.Errorf("the reservation has result=%+v and legs=%+v, expected the marker's reason", result, legs)
	}
}

func TestMarkersOfVersion3OutliveHistory(t *testing.T) {
	cluster := sim.NewCluster(t)
	e := &versionedEnvironment{
		gateway: newIsolatedGateway(t, cluster), ledger: ledger.New(ledger.Config{ID: 1, LedgerCount: 4}),
		history: memory.NewHistory(), version: 3,
	}
	e.useEnvironment(e)
	var markers []*pb.LedgerCommand
	query := &pb.SubmissionsQuery{}
	// These fill more than one page.
	for index := range 2_100 {
		abandon := &pb.AbandonCommand{SubmissionId: fmt.Sprint("cycle-", index)}
		markers = append(markers, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}})
		query.SubmissionIds = append(query.SubmissionIds, abandon.SubmissionId)
	}
	e.ExecuteOnLedger(t.Context(), 1, markers, 0)
	e.runFor(2 * time.Second)
	e.version = machine.NewestVersion
	e.applyRequest(machine.RoleGateway, nil)
	e.lostRequestCount = 1
	e.runFor(3 * time.Second)

	e.history.BeginEntry(e.entryIndex, cluster.GetNowMS(), cluster.GetNowMS())
	result := e.QueryLedger(t.Context(), 1, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}, 0)
	for index, id := range query.SubmissionIds {
		if record := result.Submissions[index]; record.Refusal != swap.ReasonAbandoned {
			t.Fatalf("submission_id=%q has record={%v} after history has expired, expected its marker", id, record)
		}
	}
	e.requireRefusedReservation(query.SubmissionIds[0])

	e.searchCount = 0
	e.useEnvironment(e)
	if e.runFor(2 * time.Second); e.searchCount != 1 {
		t.Errorf("a restarted gateway has search_count=%d, expected 1", e.searchCount)
	}
}
