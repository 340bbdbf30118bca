package registry_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestTokenRecordOutlastsAClockJumpFromVersion5(t *testing.T) {
	const day = 24 * time.Hour
	for version, expectedCount := range map[uint8]int{4: 0, 5: 1} {
		host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
		entry := machine.Entry{Version: version, TimeMS: (20_000 * day).Milliseconds()}
		recordTokens := func(step time.Duration, records ...*pb.TokenRecord) {
			entry.Index, entry.TimeMS = entry.Index+1, entry.TimeMS+step.Milliseconds()
			kind := &pb.RegistryCommand_RecordTokens{RecordTokens: &pb.TokenRecords{Tokens: records, SentAtMs: entry.TimeMS}}
			entry.Requests = []machine.Request{newRequest(&pb.RegistryCommand{Kind: kind})}
			history.Apply(host, &entry)
		}
		restartHost := func() {
			var snapshot bytes.Buffer
			if err := host.Snapshot()(&snapshot); err != nil {
				t.Fatal(err)
			}
			host = registry.NewHost(&echoMachine{})
			if err := host.Restore(&snapshot); err != nil {
				t.Fatal(err)
			}
		}
		expectRecordCount := func(step string, expected int) {
			query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_Tokens{Tokens: &pb.TokensQuery{}}}
			if actual := len(executeQuery(t, host, query).Tokens); actual != expected {
				t.Errorf("version=%d: record_count=%d after %s, expected %d", version, actual, step, expected)
			}
		}
		recordTokens(0, &pb.TokenRecord{TokenId: "first", ExpiresAtMs: entry.TimeMS + day.Milliseconds()})
		for range 2 {
			restartHost()
			recordTokens(401 * day)
		}
		expectRecordCount("two jumps", expectedCount)
		recordTokens(0, &pb.TokenRecord{TokenId: "second", ExpiresAtMs: entry.TimeMS + day.Milliseconds()})
		restartHost()
		for range 52 {
			recordTokens(30 * time.Minute)
		}
		expectRecordCount("26 hours without a gap", 0)
	}
}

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
