package watcher_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
)

func TestWatermarkRecoversFromLostRelay(t *testing.T) {
	const sourceID = 2
	source, sourceHistory := ledger.New(ledger.Config{ID: sourceID, LedgerCount: 2}), memory.NewHistory()
	destination, destinationHistory := ledger.New(ledger.Config{ID: 1, LedgerCount: 2}), memory.NewHistory()
	relayer := watcher.New(1, 2)
	steps := []struct {
		name                string
		lag                 time.Duration
		isLost              bool
		expectedWatermarkMS int64
	}{
		{name: "first relay", expectedWatermarkMS: 1000},
		{name: "lost relay", isLost: true, expectedWatermarkMS: 1000},
		{name: "relay after the gap", expectedWatermarkMS: 1000},
		{name: "relay from the watermark", expectedWatermarkMS: 4000},
		{name: "lagging relay", lag: 600 * time.Millisecond, expectedWatermarkMS: 4400},
	}
	for index, step := range steps {
		entry := &machine.Entry{
			Version: machine.NewestVersion, Index: uint64(index + 1),
			TimeMS: int64(index+1) * 1000, NeedsResponses: true,
		}
		sourceHistory.Apply(source, entry)
		query := relayer.BuildQuery(sourceID, destination.GetWatermarkMS(sourceID), step.lag)
		continuation := source.Query(machine.Request{Caller: machine.RoleLedger, Payload: query})
		answer, err := continuation(sourceHistory.GetReader())
		if err != nil {
			t.Fatal(err)
		}
		relay, err := relayer.BuildRelay(sourceID, answer, 0)
		if err != nil {
			t.Fatal(err)
		}
		if !step.isLost {
			entry.Requests = []machine.Request{{Caller: machine.RoleSelf, Payload: relay}}
			relayer.HandleResponse(sourceID, destinationHistory.Apply(destination, entry)[0])
		}
		if actual := destination.GetWatermarkMS(sourceID); actual != step.expectedWatermarkMS {
			t.Fatalf("%s: watermark_ms=%d, expected %d", step.name, actual, step.expectedWatermarkMS)
		}
	}
}
