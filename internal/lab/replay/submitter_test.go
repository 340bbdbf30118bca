package replay

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDecodeCycleSkipsOnlyTheLegs(t *testing.T) {
	expected := &pb.Cycle{
		SubmissionId: "s", Amount: 5, Legs: []*pb.Leg{{Payer: "a"}, {Payer: "b"}}, SubmittedAtMs: 7,
		SupersededCycleIds: []string{"c"},
	}
	var s submitter
	encoded := pb.Encode(expected)
	for _, includesLegs := range []bool{true, false} {
		require.NoError(t, s.decodeCycle(encoded, includesLegs))
		if !proto.Equal(&s.cycle, expected) {
			t.Errorf("includes_legs=%t gave cycle={%v}, expected {%v}", includesLegs, &s.cycle, expected)
		}
		expected.Legs = nil
	}
	if s.decodeCycle(encoded[:len(encoded)-1], false) == nil {
		t.Error("a truncated cycle has no error")
	}
}
