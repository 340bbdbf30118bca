package node_test

import (
	"context"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	victimBalance = 73_451_289
	largeDebt     = 1_000_000_000
)

var holdDuration = flag.Duration("hold-duration", 0, "how long TestHeldShare measures; 0 skips it")

// memberFixture has a member without a mandate, in a cycle with a victim whose funds limit it.
type memberFixture struct {
	*clustertest.Cluster
	t                *testing.T
	operator, member *client.Client
}

func startMemberFixture(t *testing.T, overrides ...string) *memberFixture {
	started := clustertest.Start(t, append(overrides, "ledger_count=2", "replica_count=1")...)
	operator := started.NewOperatorClient()
	f := &memberFixture{Cluster: started, t: t, operator: operator}
	f.member = operator.WithToken(started.IssueParticipantToken("member"))
	_, err := f.member.ConfigureParticipant(t.Context(),
		&pb.ConfigureParticipantRequest{RequestId: "own", SelfLocking: new(true)})
	if err := errors.Join(err,
		f.depositFunds(1, "victim", victimBalance), f.depositFunds(2, "member", largeDebt),
		f.postDebt(1, "victim", "member", "large", largeDebt), f.postDebt(2, "member", "victim", "large", largeDebt),
	); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *memberFixture) depositFunds(ledger uint32, participant string, amount int64) error {
	request := &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: participant}
	_, err := f.operator.Deposit(f.t.Context(), request)
	return err
}

func (f *memberFixture) postDebt(ledger uint32, debtor, creditor, id string, amount int64) error {
	request := &pb.PostObligationRequest{Ledger: ledger, Debtor: debtor, Creditor: creditor, Id: id, Amount: amount}
	_, err := f.operator.PostObligation(f.t.Context(), request)
	return err
}

// runInBackground runs action until the test ends.
func (f *memberFixture) runInBackground(action func(ctx context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { action(f.t.Context()) })
	f.t.Cleanup(group.Wait)
}

func (f *memberFixture) waitForAccount(ledger uint32, participant string, isExpected func(*pb.Account) bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		account, err := f.operator.GetAccount(f.t.Context(),
			&pb.GetAccountRequest{Ledger: ledger, Participant: participant})
		if err == nil && !isExpected(account) {
			err = fmt.Errorf("account={%v} is not as expected", account)
		}
		return err
	})
}

func (f *memberFixture) listRefusedAmounts() (amounts []int64) {
	f.t.Helper()
	for cycle, err := range f.operator.IterateCycles(f.t.Context(), &pb.ListCyclesRequest{}) {
		if err != nil {
			f.t.Fatal(err)
		}
		if cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED {
			amounts = append(amounts, cycle.Amount)
		}
	}
	return amounts
}

func TestSilentMemberHoldsRoundedFundsOnceAndIsNettedOnItsReturn(t *testing.T) {
	f := startMemberFixture(t, "lock_timeout=1s")
	f.waitForAccount(2, "member", func(account *pb.Account) bool { return account.GetLockRecord().GetUnresponsive() })
	// Both forget what they held in memory.
	for _, target := range []string{"finder-1", "ledger-2-1"} {
		_, restart := f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: target})
		restart()
	}
	f.RequireReady()
	clustertest.WaitUntil(t, func() error {
		if amounts := f.listRefusedAmounts(); !slices.Contains(amounts, 1) {
			return fmt.Errorf("refused amounts=%v, expected a probe", amounts)
		}
		return nil
	})
	large := slices.DeleteFunc(f.listRefusedAmounts(), func(amount int64) bool { return amount == 1 })
	if len(large) != 1 || large[0] >= victimBalance {
		t.Errorf("refused amounts=%v besides probes, expected one below %d", large, victimBalance)
	}

	agent := client.NewAgent(f.member, client.AgentConfig{Participant: "member"})
	f.runInBackground(func(ctx context.Context) { _ = agent.Run(ctx) })
	f.waitForAccount(2, "victim", func(account *pb.Account) bool { return account.Balance == victimBalance })
}

func TestCallsOfAnAgentAskForAProbe(t *testing.T) {
	calls := map[string]func(f *memberFixture){
		"ListOpenLegs": func(f *memberFixture) {
			if _, err := f.member.ListOpenLegs(f.t.Context(), &pb.ListOpenLegsRequest{}); err != nil {
				f.t.Fatal(err)
			}
		},
		"StreamParticipantEvents": func(f *memberFixture) {
			member := f.member
			f.runInBackground(func(ctx context.Context) {
				request := &pb.StreamParticipantEventsRequest{FromTip: true}
				_ = member.FollowParticipant(ctx, request, func(*pb.LedgerEventBatch) error { return nil })
			})
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			f := startMemberFixture(t, "lock_timeout=200ms")
			f.waitForAccount(2, "member", func(account *pb.Account) bool {
				return account.GetLockRecord().GetUnresponsive()
			})
			// No later miss sets the flag again.
			f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-1"})
			f.waitForAccount(2, "member", func(account *pb.Account) bool { return account.Reserved == 0 })
			reader, err := f.member.IssueToken(t.Context(), &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Permissions: []string{"read"}})
			if err != nil {
				t.Fatal(err)
			}
			agent := f.member
			f.member = agent.WithToken(reader.Token)
			call(f)
			time.Sleep(time.Second)
			account, err := agent.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 2})
			if !account.GetLockRecord().GetUnresponsive() {
				t.Fatalf("account={%v} and error=%v after a call with a read-only token, expected it unresponsive", account, err)
			}
			f.member = agent
			call(f)
			f.waitForAccount(2, "member", func(account *pb.Account) bool {
				return !account.GetLockRecord().GetUnresponsive()
			})
		})
	}
}

// lockSmallLegsLate locks probes and the legs to the partner. The delay places
// some of those locks just after each miss.
func (f *memberFixture) lockSmallLegsLate(ctx context.Context) {
	_ = f.member.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{}, func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			leg := event.GetLeg()
			if leg.GetStatus().GetAwaitsPayer() && (leg.Terms.Amount == 1 || leg.Leg.Payee == "partner") {
				request := &pb.LockLegRequest{
					Ledger: batch.Ledger, CycleId: hex.EncodeToString(leg.Terms.Hashlock),
					LegIndex: leg.Status.LegIndex,
				}
				time.AfterFunc(time.Second, func() { _, _ = f.member.LockLeg(ctx, request) })
			}
		}
		return nil
	})
}

// TestHeldShare measures the share of time for which a member holds the victim's
// funds, if it locks only probes and a stream of small cycles with a partner.
func TestHeldShare(t *testing.T) {
	if *holdDuration == 0 {
		t.Skip("a measurement, which needs -hold-duration")
	}
	f := startMemberFixture(t)
	f.runInBackground(f.lockSmallLegsLate)
	f.runInBackground(func(ctx context.Context) {
		for number := 0; wait.SleepUnlessDone(ctx, 200*time.Millisecond); number++ {
			id := fmt.Sprint(number)
			err := errors.Join(f.postDebt(2, "member", "partner", id, 1), f.postDebt(2, "partner", "member", id, 1))
			if ctx.Err() == nil && err != nil {
				t.Error(err)
			}
		}
	})
	var sampleCount, heldCount int
	for startTime := time.Now(); time.Since(startTime) < *holdDuration; time.Sleep(50 * time.Millisecond) {
		account, err := f.operator.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: "victim"})
		if err != nil {
			t.Fatal(err)
		}
		sampleCount++
		if account.Reserved+account.Escrowed > 1 {
			heldCount++
		}
	}
	amounts := f.listRefusedAmounts()
	t.Logf("held_share=%.1f%% refused_count=%d saw_exact_balance=%t",
		100*float64(heldCount)/float64(sampleCount), len(amounts), slices.Contains(amounts, victimBalance))
}
