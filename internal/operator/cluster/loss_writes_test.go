package cluster

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func parseCommand(t *testing.T, text string) *pb.LedgerCommand {
	t.Helper()
	command := &pb.LedgerCommand{}
	require.NoError(t, prototext.Unmarshal([]byte(text), command))
	return command
}

// runCommands applies commands to a new ledger in one entry, and returns its journal's batch and its open state.
func runCommands(t *testing.T, version uint8, commands []*pb.LedgerCommand) ([]byte, *pb.LedgerQueryResult) {
	t.Helper()
	state, history := ledger.New(ledger.Config{ID: 1, LedgerCount: 1}), memory.NewHistory()
	responses := history.Apply(state, &machine.Entry{
		Index: 1, Version: version, TimeMS: 1000, NeedsResponses: true,
		Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: encodeWrites(commands...)}},
	})
	results, err := decodeResults(responses[0], len(commands))
	require.NoError(t, err)
	for index, result := range results {
		if result.Error != nil {
			t.Fatalf("command {%v} is rejected: %v", commands[index], result.Error)
		}
	}
	query := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}})
	answer, err := state.Query(machine.Request{Caller: machine.RoleAdmin, Payload: query})(history.GetReader())
	require.NoError(t, err)
	openState := &pb.LedgerQueryResult{}
	require.NoError(t, openState.UnmarshalVT(answer))
	return history.GetRecord(machine.StreamEvents, 1), openState
}

func TestLostWritesRebuildTheStateOfEitherVersion(t *testing.T) {
	var commands []*pb.LedgerCommand
	for _, text := range []string{
		`transfer {request_id: "d" payer: "$issuer" payee: "a" amount: 1000}`,
		`post {debtor: "a" id: "1" creditor: "b" amount: 1000 value_date: 30000 reference: "r"}`,
		`post {debtor: "a" id: "2" creditor: "b" amount: 50}`,
		`pay_obligation {request_id: "-p" debtor: "a" id: "1" amount: 400}`,
		`amend {request_id: "a" debtor: "a" id: "1" amount: 900}`,
		`cancel_obligation {request_id: "c" debtor: "a" id: "2"}`,
		`hold_obligation {request_id: "h" debtor: "a" id: "1" party: "a" held: true}`,
		`hold_obligation {request_id: "h" debtor: "a" id: "1" party: "b" held: true}`,
		`hold_obligation {request_id: "r" debtor: "a" id: "1" party: "a"}`,
		`transfer {request_id: "w" payer: "b" payee: "$issuer" amount: 7}`,
		`configure_account {request_id: "s" participant: "a" suspended: true escrow_cap: 9}`,
	} {
		commands = append(commands, parseCommand(t, text))
	}
	for version := uint8(machine.OldestVersion); version <= machine.NewestVersion; version++ {
		batch, expected := runCommands(t, version, commands)
		var lost []*pb.LedgerCommand
		collector := newWriteCollector(0, func(event LostEvent) { lost = append(lost, event.Write.Command) })
		require.NoError(t, journal.NewNameCache(1, nil).PrepareRenderer(t.Context(), &collector.renderer, batch))
		require.NoError(t, collector.collectBatch(1, batch))
		if _, actual := runCommands(t, machine.NewestVersion, lost); len(expected.Obligations) != 1 ||
			!proto.Equal(actual, expected) {
			t.Errorf("version=%d: state = {%v}, expected {%v}", version, actual, expected)
		}
	}
}

func TestCancellationWaitsForTheEndOfItsOpenLeg(t *testing.T) {
	const cancellation = `cancel_obligation {request_id: "c" debtor: "a" id: "1"}`
	testCases := []struct {
		state    pb.LegState
		settled  int64
		expected string
	}{
		{state: pb.LegClaimed, settled: 300, expected: `amend {request_id: "c" debtor: "a" id: "1" amount: 300}
			reapplication {original {` + cancellation + `}}`},
		{state: pb.LegState_LEG_STATE_REFUNDED, expected: cancellation},
	}
	for _, testCase := range testCases {
		var lost []*LostWrite
		collector := newWriteCollector(0, func(event LostEvent) {
			if event.Write != nil {
				lost = append(lost, event.Write)
			}
		})
		collector.lastChange = &pb.ObligationEvent{Obligation: &pb.Obligation{Debtor: "a", Id: "1", Amount: 300,
			Pending: 300}}
		collector.addWrite(&LostWrite{Command: parseCommand(t, cancellation)})
		collector.addWrite(&LostWrite{Command: parseCommand(t, `configure_account {participant: "a" suspended: true}`)})
		collector.flushWrites()
		collector.collectLeg(&pb.LegEvent{
			Leg:         &pb.Leg{Payer: "a", Allocations: []*pb.Allocation{{ObligationId: "1", Amount: 300}}},
			Status:      &pb.LegStatus{State: testCase.state},
			Obligations: []*pb.ObligationProgress{{Amount: testCase.settled, Settled: testCase.settled}},
		})
		collector.flushWrites()
		if len(lost) != 2 || !proto.Equal(lost[0].Command, parseCommand(t, testCase.expected)) {
			t.Errorf("after a leg with state=%s, writes = %v; expected {%s} first of 2", testCase.state, lost,
				testCase.expected)
		}
	}
}

func TestFormat1ChangeOfSuspendedDebtorIsReapplied(t *testing.T) {
	for _, action := range []pb.ObligationAction{
		pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, pb.ObligationAction_OBLIGATION_ACTION_AMENDED,
	} {
		t.Run(action.String(), func(t *testing.T) {
			// The migration from format 1 writes a record without an actor or an operator.
			writer := journal.NewWriter(1)
			writer.BeginEntry(memory.NewHistory(), 1, 1000)
			writer.AddAccountOpened("a")
			writer.AddAccountOpened("b")
			writer.AddObligation(&journal.ObligationChange{
				Debtor: 1, Creditor: 2, Action: action,
				Obligation: journal.Obligation{ID: "1", Amount: 40, PostedAmount: 100},
			})
			batch := writer.FinishBatch(0, 0)
			commands := []*pb.LedgerCommand{
				parseCommand(t, `post {debtor: "a" id: "1" creditor: "b" amount: 100}`),
				parseCommand(t, `configure_account {request_id: "s" participant: "a" suspended: true}`),
			}
			collector := newWriteCollector(0, func(event LostEvent) { commands = append(commands, event.Write.Command) })
			require.NoError(t, journal.NewNameCache(1, nil).PrepareRenderer(t.Context(), &collector.renderer, batch))
			require.NoError(t, collector.collectBatch(1, batch))
			if len(commands) != 3 {
				t.Fatalf("commands = %v, expected 3", commands)
			}
			runCommands(t, machine.NewestVersion, commands)
		})
	}
}
