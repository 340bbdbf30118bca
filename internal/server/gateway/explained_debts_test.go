package gateway_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExplanationCountsDebtsBeyondThoseOfOneLeg(t *testing.T) {
	f := startFixture(t, "replica_count=1")
	for index := range swap.MaxAllocations {
		f.applyWrites(t, newPost(1, "alice", fmt.Sprint("old", index), "bob", 1))
	}
	f.applyWrites(t, newPost(1, "alice", "new", "bob", 5_000), newPost(1, "alice", "other", "bo", 7),
		newDeposit(2, "bob", "b", 9_000), newPost(2, "bob", "debt", "alice", 9_000))
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "new"}
	waitForExplanation(t, f.newParticipantClient("alice"), request, "Your account lacks funds. The shortfall is "+
		"0.64 USD on ledger 1. A cycle pays the debtor's oldest debts to this creditor first.")
	response, err := f.operator.ExplainObligation(t.Context(), request)
	requireNoError(t, err)
	if cycle := response.Explanation.Cycle; cycle[0].Remainder != 5_064 || cycle[1].Remainder != 9_000 {
		t.Errorf("cycle=%v, expected remainders of 5064 and 9000", cycle)
	}
}
