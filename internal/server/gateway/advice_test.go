package gateway_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func waitForAdvice(t *testing.T, c *client.Client, participant string, expected ...*pb.FundingOption) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		actual, err := c.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{Participant: participant})
		if err != nil || !proto.Equal(actual, &pb.FundingAdvice{Options: expected, AgeMs: actual.AgeMs}) {
			return fmt.Errorf("GetFundingAdvice returned {%v}, %w, expected %v", actual, err, expected)
		}
		return nil
	})
}

func waitForExplanation(t *testing.T, c *client.Client, request *pb.GetObligationRequest, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := c.ExplainObligation(t.Context(), request)
		if response.GetExplanation().GetMessage() != expected {
			return fmt.Errorf("ExplainObligation returned {%v}, %w, expected message=%q", response, err, expected)
		}
		return nil
	})
}

func TestDepositClearsWhatFundingAdviceQuotes(t *testing.T) {
	f := startFixture(t, "replica_count=1")
	ctx, alice := newTestContext(t), f.newParticipantClient("alice")
	f.applyWrites(t, newDeposit(2, "bob", "b", 90_000), newDeposit(1, "carol", "c", 90_000),
		newPost(1, "alice", "to-bob", "bob", 80_000), newPost(2, "bob", "to-alice", "alice", 50_000),
		newPost(3, "alice", "to-carol", "carol", 7_000), newPost(1, "carol", "to-alice", "alice", 9_000),
		newPost(2, "alice", "acyclic", "dora", 99_000))
	// The receipt from carol on ledger 1 pays as much again to bob.
	small := &pb.FundingOption{Ledger: 3, Deposit: 7_000, Cleared: 7_000, EstimatedCleared: 14_000}
	large := &pb.FundingOption{Ledger: 1, Deposit: 50_000, Cleared: 50_000, EstimatedCleared: 50_000}
	waitForAdvice(t, alice, "", large, small)
	waitForAdvice(t, f.operator, "alice", large, small)
	waitForAdvice(t, f.operator, "bob")
	waitForAdvice(t, f.operator, "unknown")
	expectError(t, getError(f.operator.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{})), InvalidArgument)

	waitForPayable := func(expected int64) {
		clustertest.WaitUntil(t, func() error {
			var actual int64
			for position, err := range alice.IteratePositions(ctx, &pb.ListPositionsRequest{}) {
				requireNoError(t, err)
				actual += position.Payable.Due
			}
			if actual != expected {
				return fmt.Errorf("payable=%d, expected %d", actual, expected)
			}
			return nil
		})
	}
	f.applyWrites(t, newDeposit(small.Ledger, "alice", "small", small.Deposit))
	waitForPayable(186_000 - small.EstimatedCleared)
	rest := &pb.FundingOption{Ledger: 1, Deposit: 43_000, Cleared: 43_000, EstimatedCleared: 43_000}
	waitForAdvice(t, alice, "", rest)
	f.applyWrites(t, newDeposit(rest.Ledger, "alice", "rest", rest.Deposit))
	waitForPayable(186_000 - small.EstimatedCleared - rest.Cleared)
	waitForAdvice(t, alice, "")
}

func TestExplanationGivesOnlyTheCallersOwnShortfall(t *testing.T) {
	f := startFixture(t, "replica_count=1")
	alice, bob := f.newParticipantClient("alice"), f.newParticipantClient("bob")
	f.applyWrites(t, newDeposit(3, "carol", "c", 90_000), newPost(1, "alice", "debt", "bob", 80_000),
		newPost(2, "bob", "debt", "carol", 12_345), newPost(3, "carol", "debt", "alice", 90_000))
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"}
	// The debt of bob to carol is rounded for alice, and exact for bob.
	const both = "Another party lacks funds, and so does your account."
	waitForExplanation(t, alice, request, both+" The shortfall is 130.00 USD on ledger 1.")
	waitForExplanation(t, bob, request, both+" The shortfall is 123.45 USD on ledger 2.")

	f.applyWrites(t, newDeposit(1, "alice", "a", 13_000))
	waitForExplanation(t, alice, request, "Another party lacks funds.")
	// The funds of alice count as rounded down for bob, to less than his debt.
	waitForExplanation(t, bob, request, "Your account lacks funds, and another party's funds may cover only a part "+
		"of the cycle. The shortfall is 123.45 USD on ledger 2.")
	f.applyWrites(t, newDeposit(1, "alice", "more", 2_000))
	waitForExplanation(t, bob, request, "Your account lacks funds. The shortfall is 123.45 USD on ledger 2.")
	for c, expected := range map[*client.Client]int64{alice: 0, bob: 12_345, f.operator: 12_345} {
		response, err := c.ExplainObligation(t.Context(), request)
		if err != nil || response.Explanation.Shortfall != expected {
			t.Errorf("ExplainObligation returned {%v}, %v, expected shortfall=%d", response, err, expected)
		}
	}
}
