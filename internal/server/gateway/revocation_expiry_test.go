package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevocationOutlastsAGatewayClockThatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens, claims := newTokenRegistry(nil), auth.Claims{TokenID: "leaked"}
		tokens.markAllMissing(2)
		// The gateway's clock is 35 days past the expiry.
		expiresAtMS := time.Now().Add(-35 * 24 * time.Hour).UnixMilli()
		tokens.addRevocations(1, &pb.RevokedToken{TokenId: claims.TokenID, ExpiresAtMs: expiresAtMS})
		time.Sleep(auth.MaxTokenLifetime)
		tokens.finishRefresh()
		if !tokens.isRevoked(claims) {
			t.Error("the token is valid after MaxTokenLifetime, expected revoked")
		}
		if commands := tokens.buildCopyCommands(2); len(commands) > 0 {
			t.Errorf("copy_commands=%v, expected none for an expired revocation", commands)
		}
		time.Sleep(2 * revocationSlack)
		tokens.finishRefresh()
		if count := len(tokens.revoked) + len(tokens.missing[2]); count > 0 {
			t.Errorf("entry_count=%d after MaxTokenLifetime and revocationSlack, expected 0", count)
		}
	})
}
