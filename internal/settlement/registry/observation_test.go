package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFirstObservationIsKeptFromVersion5(t *testing.T) {
	host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
	for index, step := range []struct {
		entry        machine.Entry
		expiresAtMS  int64
		observation  *pb.TokenObservation
		expectedMask uint64
	}{
		{machine.Entry{Version: 4}, 100, &pb.TokenObservation{LedgerMask: 1}, 1},
		{machine.Entry{Version: 4}, 200, nil, 0},
		{machine.Entry{Version: 4}, 200, &pb.TokenObservation{LedgerMask: 2}, 0},
		{machine.Entry{Version: 5}, 200, &pb.TokenObservation{LedgerMask: 3}, 3},
		{machine.Entry{Version: 5}, 300, &pb.TokenObservation{LedgerMask: 4}, 3},
	} {
		record := &pb.TokenRecord{TokenId: "token", ExpiresAtMs: step.expiresAtMS, Observation: step.observation}
		tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{record}}
		command := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}
		step.entry.Index, step.entry.Requests = uint64(index+1), []machine.Request{newRequest(command)}
		history.Apply(host, &step.entry)
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_Tokens{Tokens: &pb.TokensQuery{TokenId: "token"}}}
		reply, err := host.Query(newRequest(query))(nil)
		if record := decodeResult(t, reply).Tokens[0]; err != nil || record.Observation.GetLedgerMask() != step.expectedMask {
			t.Errorf("index=%d has record={%v} and error=%v, expected ledger_mask=%d",
				index, record, err, step.expectedMask)
		}
	}
}
