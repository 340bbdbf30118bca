package watcher_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRelayOfOneMillisecondAboveTheCommandLimitIsAppliedInParts(t *testing.T) {
	const sourceID, revealCount, revealMS = 2, 250_000, 1000
	expected := make([]wire.Reveal, revealCount)
	for index := range expected {
		expected[index].TimeMS = revealMS
		binary.LittleEndian.PutUint32(expected[index].Secret[:], uint32(index))
	}
	relay, err := watcher.New(1, 2).BuildRelay(sourceID, pb.Encode(&pb.LedgerQueryResult{Relay: &pb.RelayCommand{
		SourceLedger: sourceID, ToMs: revealMS + 1, Reveals: wire.EncodeReveals(expected...),
	}}), 0)
	require.NoError(t, err)

	destination, history := ledger.New(ledger.Config{ID: 1, LedgerCount: 2}), memory.NewHistory()
	var applied []wire.Reveal
	entry := &machine.Entry{Version: machine.NewestVersion, TimeMS: 2000, NeedsResponses: true}
	execute := func(part []byte) []byte {
		if watermarkMS := destination.GetWatermarkMS(sourceID); len(part) > replica.MaxPayloadBytes || watermarkMS != 0 {
			t.Fatalf("a part with size=%d follows watermark_ms=%d, expected a valid size and 0", len(part), watermarkMS)
		}
		var request pb.LedgerRequest
		require.NoError(t, request.UnmarshalVT(part))
		applied, err = wire.DecodeReveals(applied, request.Commands[0].GetRelay().Reveals)
		require.NoError(t, err)
		entry.Index, entry.Requests = entry.Index+1, []machine.Request{{Caller: machine.RoleSelf, Payload: part}}
		return history.Apply(destination, entry)[0]
	}

	lastPart, err := watcher.ApplyLeadingParts(relay, func([]byte) []byte { return nil })
	if lastPart != nil || err != nil {
		t.Fatalf("a lost part gave a last part with size=%d and error=%v, expected neither", len(lastPart), err)
	}
	lastPart, err = watcher.ApplyLeadingParts(relay, execute)
	require.NoError(t, err)
	execute(lastPart)
	if watermarkMS := destination.GetWatermarkMS(sourceID); watermarkMS != revealMS+1 || !slices.Equal(applied, expected) {
		t.Errorf("watermark_ms=%d after reveal_count=%d, expected %d after %d equal ones",
			watermarkMS, len(applied), revealMS+1, revealCount)
	}
}

func TestQueryTimeoutGrowsUntilTheAnswerArrives(t *testing.T) {
	const sourceID, transferDuration = 2, time.Minute
	router, route := watcher.NewRouter(1), watcher.NewDirectRoute(sourceID)
	initialTimeout := router.GetQueryTimeout(route)
	for failureCount := 0; router.GetQueryTimeout(route) < transferDuration; failureCount++ {
		if failureCount == 5 {
			t.Fatalf("timeout=%s after 5 timeouts, expected %s", router.GetQueryTimeout(route), transferDuration)
		}
		router.ObserveAnswer(route, nil, 0, router.GetQueryTimeout(route))
	}
	router.ObserveAnswer(route, nil, 0, time.Millisecond)
	if actual := router.GetQueryTimeout(route); actual != initialTimeout {
		t.Errorf("timeout=%s after a quick answer, expected %s", actual, initialTimeout)
	}
}
