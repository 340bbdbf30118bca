package ledger_test

import (
	"math"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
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

// putRecorder collects the values that a member's digest covers.
type putRecorder struct {
	machine.History
	values string
}

func (r *putRecorder) Put(key, value []byte) {
	r.values += string(value)
	r.History.Put(key, value)
}

func TestMissingRevocationChangesTheDigestFromVersion5(t *testing.T) {
	for version, isDifferenceExpected := range map[uint8]bool{4: false, 5: true} {
		var digested []string
		for _, earlierIDs := range [][]string{{"first"}, nil} {
			f := newFixture(t)
			recorder := &putRecorder{History: f.history}
			for index, id := range append(earlierIDs, "second") {
				recorder.values = ""
				f.history.BeginEntry(uint64(index+1), f.timeMS, 0)
				revocation := &pb.RevokedToken{TokenId: id, ExpiresAtMs: 2 * startMS}
				f.ledger.Apply(&machine.Entry{
					Version: version, Index: uint64(index + 1), TimeMS: f.timeMS,
					Requests: []machine.Request{buildRequestAs(machine.RoleGateway, []any{revocation})},
				}, recorder)
			}
			digested = append(digested, recorder.values)
		}
		if differs := digested[0] != digested[1]; differs != isDifferenceExpected {
			t.Errorf("version=%d: differs=%t, expected %t", version, differs, isDifferenceExpected)
		}
	}
}
