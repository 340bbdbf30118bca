package outcome_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestUnansweredSubmissionsAreLimitedInBytes(t *testing.T) {
	const limitBytes, submissionCount = 128 << 20, 2_200
	var legs []*pb.Leg
	for payer := range 8 {
		leg := &pb.Leg{Ledger: 1, Payer: fmt.Sprint("payer-", payer), Payee: fmt.Sprint("payer-", (payer+1)%8)}
		for index := range 64 {
			id := fmt.Sprint(strings.Repeat("x", 120), index)
			leg.Allocations = append(leg.Allocations, &pb.Allocation{ObligationId: id, Amount: 1})
		}
		legs = append(legs, leg)
	}
	submissions := make([]*pb.CycleSubmission, submissionCount)
	for index := range submissions {
		submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprintf("%04d", index), Amount: 64, Legs: legs}
	}
	g := newIsolatedGateway(t, sim.NewCluster(t))
	expectedCount := submissionCount - limitBytes/(len(wire.EncodeSubmissions(submissions[0]))-1)
	// The answers to the first round free its bytes.
	for range 2 {
		received := g.startSubmissions(submissions...)
		if len(received.results) != expectedCount || describeResult(received.results[0]) != "ERROR_CODE_OVERLOADED" {
			t.Fatalf("result_count=%d, expected %d with OVERLOADED", len(received.results), expectedCount)
		}
		for _, done := range g.unanswered {
			done(buildFailure(pb.ErrorCode_ERROR_CODE_OVERLOADED), false)
		}
	}
}
