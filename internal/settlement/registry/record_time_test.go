package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRecordTimeIsSetFromVersion5AndSurvivesARenewal(t *testing.T) {
	host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
	for index, step := range []struct {
		entry                machine.Entry
		tokenID              string
		expectedRecordedAtMS int64
	}{
		{machine.Entry{Version: 4, TimeMS: 100}, "first", 0},
		{machine.Entry{Version: 5, TimeMS: 200}, "second", 200},
		{machine.Entry{Version: 5, TimeMS: 300}, "first", 200},
		{machine.Entry{Version: 5, TimeMS: 400}, "third", 400},
	} {
		tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{{TokenId: step.tokenID, ExpiresAtMs: step.entry.TimeMS + 1000}}}
		command := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}
		step.entry.Index, step.entry.Requests = uint64(index+1), []machine.Request{newRequest(command)}
		history.Apply(host, &step.entry)
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_Tokens{Tokens: &pb.TokensQuery{TokenId: step.tokenID}}}
		reply, err := host.Query(newRequest(query))(nil)
		if record := decodeResult(t, reply).Tokens[0]; err != nil || record.RecordedAtMs != step.expectedRecordedAtMS {
			t.Errorf("index=%d has record={%v} and error=%v, expected recorded_at_ms=%d",
				index, record, err, step.expectedRecordedAtMS)
		}
	}
}
