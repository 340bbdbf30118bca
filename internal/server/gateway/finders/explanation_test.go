package finders_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExplanationStatesWhatLimitsADeposit(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	ctx, alice := apitest.NewTestContext(t), f.NewParticipantClient("alice")
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "new"}
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "old", "bob", 50_000), apitest.NewPost(1, "alice", "new", "bob", 30_000))
	waitForExplanation(t, alice, request, "No chain of due debts in its currency leads back to the debtor.")

	const shortfall = " The shortfall is 300.00 USD on ledger 1. " +
		"A cycle pays the debtor's oldest debts to this creditor first."
	f.ApplyWrites(t, apitest.NewDeposit(2, "bob", "first", 12_000), apitest.NewPost(2, "bob", "debt", "alice", 30_000))
	waitForExplanation(t, alice, request,
		"Your account lacks funds, and another party's funds may cover only a part of the cycle."+shortfall)
	f.ApplyWrites(t, apitest.NewDeposit(2, "bob", "second", 18_000))
	waitForExplanation(t, alice, request, "Your account lacks funds."+shortfall)

	for _, party := range []string{"alice", "bob"} {
		require.NoError(t, apitest.GetError(f.Operator.HoldObligation(ctx,
			&pb.HoldObligationRequest{Ledger: 1, Debtor: "alice", Id: "new", Party: party, RequestId: party})))
	}
	waitForExplanation(t, alice, request, "alice and bob have put the debt on hold.")
}

func TestExplanationNamesTheLedgerThatARestartedFinderLacks(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "finder_count=1")
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "debt", "bob", 500), apitest.NewPost(2, "bob", "debt", "alice", 500))
	_, restartFinder := f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-1"})
	f.KillNodes("ledger/2")
	restartFinder()
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"}
	for _, c := range []*client.Client{f.Operator, f.NewParticipantClient("alice")} {
		waitForExplanation(t, c, request, "Ledger 2 is unreachable, so it is unknown whether a cycle leads through it.")
	}
}

func waitForAdvice(t *testing.T, c *client.Client, participant string, expected ...*pb.FundingOption) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		actual, err := c.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{Participant: participant})
		if err != nil || !proto.Equal(actual, &pb.FundingAdvice{Options: expected, AgeMs: actual.AgeMs, DueDeposits: actual.DueDeposits}) {
			return fmt.Errorf("GetFundingAdvice returned {%v}, %w, expected %v", actual, err, expected)
		}
		return nil
	})
}

func TestDueDepositsPayEverythingDue(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	ctx, alice := apitest.NewTestContext(t), f.NewParticipantClient("alice")
	later := apitest.NewPost(1, "alice", "later", "bob", 1000)
	later.GetPost().ValueDate = "2099-01-01"
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 30), apitest.NewDeposit(3, "alice", "a", 30), later,
		apitest.NewPost(1, "alice", "x", "bob", 100), apitest.NewPost(2, "alice", "x", "bob", 200), apitest.NewPost(3, "alice", "x", "bob", 30),
		apitest.NewPost(2, "alice", "held", "bob", 1000),
		&pb.Write{Kind: &pb.Write_Hold{Hold: &pb.HoldObligationRequest{Ledger: 2, Debtor: "alice", Id: "held", Party: "bob", RequestId: "r"}}})
	require.NoError(t, apitest.GetError(alice.UpdateAccountSettings(ctx, &pb.UpdateAccountSettingsRequest{
		Ledger: 2, RequestId: "r", Settings: &pb.AccountSettings{IntradayPayments: new(true), CashReserve: new(int64(5))},
	})))
	expected := &pb.FundingAdvice{DueDeposits: []*pb.DueDeposit{{Ledger: 1, Due: 100, Deposit: 70}, {Ledger: 2, Due: 200, Deposit: 205}}}
	clustertest.WaitUntil(t, func() error {
		actual, err := alice.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{})
		if !proto.Equal(&pb.FundingAdvice{DueDeposits: actual.GetDueDeposits()}, expected) {
			return fmt.Errorf("GetFundingAdvice returned {%v}, %w, expected {%v}", actual, err, expected)
		}
		return nil
	})
	f.ApplyWrites(t, apitest.NewDeposit(2, "alice", "advised", 205))
	debt, err := alice.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 2, Id: "x"})
	if debt.GetSettled() != 200 {
		t.Errorf("debt={%v} and err=%v after the advised deposit, expected settled=200", debt, err)
	}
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
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	ctx, alice := apitest.NewTestContext(t), f.NewParticipantClient("alice")
	f.ApplyWrites(t, apitest.NewDeposit(2, "bob", "b", 90_000), apitest.NewDeposit(1, "carol", "c", 90_000),
		apitest.NewPost(1, "alice", "to-bob", "bob", 80_000), apitest.NewPost(2, "bob", "to-alice", "alice", 50_000),
		apitest.NewPost(3, "alice", "to-carol", "carol", 7_000), apitest.NewPost(1, "carol", "to-alice", "alice", 9_000),
		apitest.NewPost(2, "alice", "acyclic", "dora", 99_000))
	// The receipt from carol on ledger 1 pays as much again to bob.
	small := &pb.FundingOption{Ledger: 3, Deposit: 7_000, Cleared: 7_000, EstimatedCleared: 14_000}
	large := &pb.FundingOption{Ledger: 1, Deposit: 50_000, Cleared: 50_000, EstimatedCleared: 50_000}
	waitForAdvice(t, alice, "", large, small)
	waitForAdvice(t, f.Operator, "alice", large, small)
	waitForAdvice(t, f.Operator, "bob")
	waitForAdvice(t, f.Operator, "unknown")
	apitest.ExpectError(t, apitest.GetError(f.Operator.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{})), apierror.InvalidArgument)

	waitForPayable := func(expected int64) {
		clustertest.WaitUntil(t, func() error {
			var actual int64
			for position, err := range alice.IteratePositions(ctx, &pb.ListPositionsRequest{}) {
				require.NoError(t, err)
				actual += position.Payable.Due
			}
			if actual != expected {
				return fmt.Errorf("payable=%d, expected %d", actual, expected)
			}
			return nil
		})
	}
	f.ApplyWrites(t, apitest.NewDeposit(small.Ledger, "alice", "small", small.Deposit))
	waitForPayable(186_000 - small.EstimatedCleared)
	rest := &pb.FundingOption{Ledger: 1, Deposit: 43_000, Cleared: 43_000, EstimatedCleared: 43_000}
	waitForAdvice(t, alice, "", rest)
	f.ApplyWrites(t, apitest.NewDeposit(rest.Ledger, "alice", "rest", rest.Deposit))
	waitForPayable(186_000 - small.EstimatedCleared - rest.Cleared)
	waitForAdvice(t, alice, "")
}

func TestExplanationGivesOnlyTheCallersOwnShortfall(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	alice, bob := f.NewParticipantClient("alice"), f.NewParticipantClient("bob")
	f.ApplyWrites(t, apitest.NewDeposit(3, "carol", "c", 90_000), apitest.NewPost(1, "alice", "debt", "bob", 80_000),
		apitest.NewPost(2, "bob", "debt", "carol", 12_345), apitest.NewPost(3, "carol", "debt", "alice", 90_000))
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"}
	// The debt of bob to carol is rounded for alice, and exact for bob.
	const both = "Another party lacks funds, and so does your account."
	waitForExplanation(t, alice, request, both+" The shortfall is 130.00 USD on ledger 1.")
	waitForExplanation(t, bob, request, both+" The shortfall is 123.45 USD on ledger 2.")

	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 13_000))
	waitForExplanation(t, alice, request, "Another party lacks funds.")
	// The funds of alice count as rounded down for bob, to less than his debt.
	waitForExplanation(t, bob, request, "Your account lacks funds, and another party's funds may cover only a part "+
		"of the cycle. The shortfall is 123.45 USD on ledger 2.")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "more", 2_000))
	waitForExplanation(t, bob, request, "Your account lacks funds. The shortfall is 123.45 USD on ledger 2.")
	for c, expected := range map[*client.Client]int64{alice: 0, bob: 12_345, f.Operator: 12_345} {
		response, err := c.ExplainObligation(t.Context(), request)
		if err != nil || response.Explanation.Shortfall != expected {
			t.Errorf("ExplainObligation returned {%v}, %v, expected shortfall=%d", response, err, expected)
		}
	}
}

func TestExplanationCountsDebtsBeyondThoseOfOneLeg(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	for index := range swap.MaxPairAllocations {
		f.ApplyWrites(t, apitest.NewPost(1, "alice", fmt.Sprint("old", index), "bob", 1))
	}
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "new", "bob", 5_000), apitest.NewPost(1, "alice", "other", "bo", 7),
		apitest.NewDeposit(2, "bob", "b", 9_000), apitest.NewPost(2, "bob", "debt", "alice", 9_000))
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "new"}
	waitForExplanation(t, f.NewParticipantClient("alice"), request, "Your account lacks funds. The shortfall is "+
		"2.50 USD on ledger 1. A cycle pays the debtor's oldest debts to this creditor first.")
	response, err := f.Operator.ExplainObligation(t.Context(), request)
	require.NoError(t, err)
	if cycle := response.Explanation.Cycle; cycle[0].Remainder != 5_250 || cycle[1].Remainder != 9_000 {
		t.Errorf("cycle=%v, expected remainders of 5250 and 9000", cycle)
	}
}
