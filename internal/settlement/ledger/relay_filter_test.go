package ledger_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFilteredRelayKeepsOpenSwapsAndLockReports(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("ended", "x", 10)))
	f.requireAccepted(buildClaim("ended"))
	f.requireAccepted(withLock(buildLastLeg("open", "x", 10)))
	reveals, err := wire.DecodeReveals(nil, encodeReveal("ended", startMS))
	require.NoError(t, err)
	reveals, err = wire.DecodeReveals(reveals, encodeReveal("open", startMS+1))
	require.NoError(t, err)
	reveals = append(reveals, wire.Reveal{TimeMS: startMS + 2, IsLockReport: true})
	relay, err := watcher.New(1, 2).BuildRelay(2, pb.Encode(&pb.LedgerQueryResult{Relay: &pb.RelayCommand{
		SourceLedger: 2, ToMs: firstTimeoutMS, Reveals: wire.EncodeReveals(reveals...),
	}}), 0)
	require.NoError(t, err)

	filter, err := watcher.NewRelayFilter(relay)
	require.NoError(t, err)
	filter.RemoveEndedSwaps(f.ledger.MayHaveSwap)
	var request pb.LedgerRequest
	require.NoError(t, request.UnmarshalVT(filter.EncodeRequest()))
	filtered := request.Commands[0].GetRelay()
	if kept, err := wire.DecodeReveals(nil, filtered.Reveals); err != nil || !slices.Equal(kept, reveals[1:]) {
		t.Errorf("reveals=%v with error=%v, expected %v", kept, err, reveals[1:])
	}
	f.requireAccepted(filtered)
	f.expectLeg("open", claimed)
	if watermarkMS := f.ledger.GetWatermarkMS(2); watermarkMS != firstTimeoutMS {
		t.Errorf("watermark_ms=%d, expected %d", watermarkMS, firstTimeoutMS)
	}
}
