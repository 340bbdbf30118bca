package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
