package ledger_test

import (
	"math"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevocationOutlastsAJumpOfTheLedgerAndGatewayClocks(t *testing.T) {
	const hourMS, dayMS = 3_600_000, 86_400_000
	f := newFixture(t)
	revokeAt := func(id string, gatewayTimeMS int64) {
		f.requireAccepted(&pb.RevokedToken{TokenId: id, ExpiresAtMs: gatewayTimeMS + dayMS, SentAtMs: gatewayTimeMS})
	}
	expectRevocations := func(expectedIDs ...string) {
		t.Helper()
		var actualIDs []string
		for _, token := range f.ledger.GetStatus().RevokedTokens {
			actualIDs = append(actualIDs, token.TokenId)
		}
		if !slices.Equal(actualIDs, expectedIDs) {
			t.Errorf("token_ids=%v, expected %v", actualIDs, expectedIDs)
		}
	}
	f.requireAccepted(&pb.RevokedToken{TokenId: "removal", ExpiresAtMs: math.MaxInt64})
	revokeAt("before", startMS)
	f.advanceTo(startMS + 401*dayMS)
	// The ledger's time stays ahead while the gateway's clock is repaired, and is then wrong again.
	revokeAt("repaired", startMS)
	revokeAt("ahead", f.timeMS)
	f.advanceTo(startMS + 802*dayMS)
	revokeAt("further", f.timeMS)
	expectRevocations("removal", "before", "repaired", "ahead", "further")

	for range 52 {
		f.advanceTo(f.timeMS + hourMS/2)
	}
	revokeAt("last", f.timeMS)
	expectRevocations("removal", "last")
}
