package ledger_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevocationOutlastsALedgerClockThatIsAhead(t *testing.T) {
	const dayMS = 86_400_000
	f := newFixture(t)
	f.requireAccepted(&pb.RevokedToken{TokenId: "expired", ExpiresAtMs: startMS})
	f.requireAccepted(&pb.RevokedToken{TokenId: "valid", ExpiresAtMs: startMS + 2*dayMS})
	f.advanceTo(startMS + 401*dayMS)
	f.requireAccepted(&pb.RevokedToken{TokenId: "new", ExpiresAtMs: startMS + 2*dayMS, SentAtMs: startMS + dayMS})
	if tokens := f.ledger.GetStatus().RevokedTokens; len(tokens) != 2 || tokens[0].TokenId != "valid" {
		t.Errorf("revoked_tokens=%v, expected valid and new", tokens)
	}
}
