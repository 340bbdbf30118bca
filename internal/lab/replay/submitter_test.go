package replay

import (
	"slices"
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

func TestConcurrencyIsDividedWithoutLossOrEmptyShare(t *testing.T) {
	testCases := []struct {
		total    int
		expected []int
	}{
		{total: 1, expected: []int{1}},
		{total: 3, expected: []int{1, 1, 1}},
		{total: 8, expected: []int{2, 2, 2, 2}},
		{total: 11, expected: []int{2, 3, 3, 3}},
	}
	for _, testCase := range testCases {
		if shares := divideConcurrency(testCase.total, 4); !slices.Equal(shares, testCase.expected) {
			t.Errorf("total=%d: shares are %v, expected %v", testCase.total, shares, testCase.expected)
		}
	}
}
