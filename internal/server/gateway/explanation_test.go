package gateway_test

import (
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExplanationStatesWhatLimitsADeposit(t *testing.T) {
	f := startFixture(t, "replica_count=1")
	ctx, alice := newTestContext(t), f.newParticipantClient("alice")
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "new"}
	f.applyWrites(t, newPost(1, "alice", "old", "bob", 50_000), newPost(1, "alice", "new", "bob", 30_000))
	waitForExplanation(t, alice, request, "No chain of debts in its currency leads back to the debtor.")

	const shortfall = " The shortfall is 300.00 USD on ledger 1. " +
		"A cycle pays the debtor's oldest debts to this creditor first."
	f.applyWrites(t, newDeposit(2, "bob", "first", 12_000), newPost(2, "bob", "debt", "alice", 30_000))
	waitForExplanation(t, alice, request,
		"Your account lacks funds, and another party's funds may cover only a part of the cycle."+shortfall)
	f.applyWrites(t, newDeposit(2, "bob", "second", 18_000))
	waitForExplanation(t, alice, request, "Your account lacks funds."+shortfall)

	for _, party := range []string{"alice", "bob"} {
		requireNoError(t, getError(f.operator.HoldObligation(ctx,
			&pb.HoldObligationRequest{Ledger: 1, Debtor: "alice", Id: "new", Party: party, RequestId: party})))
	}
	waitForExplanation(t, alice, request, "alice and bob have put the debt on hold.")
}

func TestExplanationNamesTheLedgerThatARestartedFinderLacks(t *testing.T) {
	f := startFixture(t, "replica_count=1", "finder_count=1")
	f.applyWrites(t, newPost(1, "alice", "debt", "bob", 500), newPost(2, "bob", "debt", "alice", 500))
	_, restartFinder := f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-1"})
	f.killNodes("ledger/2")
	restartFinder()
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"}
	for _, c := range []*client.Client{f.operator, f.newParticipantClient("alice")} {
		waitForExplanation(t, c, request, "Ledger 2 is unreachable, so it is unknown whether a cycle leads through it.")
	}
}
