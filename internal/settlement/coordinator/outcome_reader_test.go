package coordinator

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An offset above 4 GiB wraps to any position of its record.
func TestWrappedOffsetYieldsTheRequestedOutcome(t *testing.T) {
	var record []byte
	for _, id := range []string{"first", "second"} {
		legs := []*pb.Leg{{Ledger: 1, Payer: "alice"}, {Ledger: 1, Payer: "bob"}}
		record = wire.AppendOutcome(record, new(wire.ConvertCycle(&pb.Cycle{SubmissionId: id, Amount: 1, Legs: legs})))
	}
	for offset := range uint32(len(record)) {
		var outcome wire.Outcome
		if isFound, err := readOutcomeAt(record, offset, "second", &outcome); !isFound || outcome.ID != "second" {
			t.Errorf("offset=%d gave id=%q and error=%v, expected the second outcome", offset, outcome.ID, err)
		}
	}
}
