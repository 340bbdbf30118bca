package finder_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// depositShortfalls deposits the shortfall of each hop of an explanation, and returns the number of deposits.
func (f *fixture) depositShortfalls(explanation *pb.ObligationExplanation) (depositCount int) {
	for _, hop := range explanation.Cycle {
		if hop.Shortfall > 0 {
			f.depositFunds(hop.Ledger, hop.Payer, hop.Shortfall)
			depositCount++
		}
	}
	f.runUntilIdle()
	return depositCount
}

func (f *fixture) expectCause(ledgerID uint32, id string, cause pb.OpenCause, participant string) {
	f.t.Helper()
	f.runUntilIdle()
	if actual := f.explainObligation(ledgerID, id); actual.GetCause() != cause ||
		actual.BlockingParticipant != participant {
		f.t.Errorf("Explain = %v, expected cause=%s and blocking_participant=%q", actual, cause, participant)
	}
}

func TestExplainChoosesTheLedgersWithTheFewestUnfundedHops(t *testing.T) {
	f := newFixture(t, newConfig())
	id := f.postObligation(3, "a", "b", 500)
	f.postObligation(1, "b", "c", 500)
	f.postFunded(2, "b", "c", 500)
	f.postObligation(2, "c", "a", 500)
	f.runUntilIdle()
	explanation := f.explainObligation(3, id)
	if depositCount := f.depositShortfalls(explanation); depositCount != 1 || f.getOpenAmount(3, id) != 0 {
		t.Errorf("Explain = %v, expected one shortfall, whose deposit settles the debt", explanation)
	}
}

func TestDepositOfEveryShortfallSettlesARandomCycle(t *testing.T) {
	const amount = 1_200
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		config := newConfig()
		config.SetOff = random.IntN(4) > 0
		f, hopCount := newFixture(t, config), 2+random.IntN(5)
		id := f.postObligation(1, "0", "1", amount)
		for hopIndex := 1; hopIndex < hopCount; hopIndex++ {
			payer, payee := fmt.Sprint(hopIndex), fmt.Sprint((hopIndex+1)%hopCount)
			// The first debt is not set off, so nothing settles before the deposits.
			ledgerID := 2 + random.Uint32N(2)
			f.postObligation(ledgerID, payer, payee, amount)
			f.depositFunds(ledgerID, payer, 1+random.Int64N(2*amount))
		}
		f.runUntilIdle()
		explanation := f.explainObligation(1, id)
		if f.depositShortfalls(explanation); f.getOpenAmount(1, id) != 0 {
			t.Fatalf("seed=%d: open amount=%d after the deposits of Explain = %v, expected 0",
				seed, f.getOpenAmount(1, id), explanation)
		}
	}
}

func TestMayLackFundsDependsOnlyOnRoundedFunds(t *testing.T) {
	// Both 1,024 and 1,279 round down to 1,024.
	for funds, expected := range map[int64]bool{1_024: true, 1_279: true, 1_280: false} {
		f := newFixture(t, newConfig())
		id := f.postObligation(1, "a", "b", 1_100)
		f.postObligation(2, "b", "a", 5_000)
		f.depositFunds(2, "b", funds)
		f.runUntilIdle()
		if actual := f.explainObligation(1, id).Cycle[1].MayLackFunds; actual != expected {
			t.Errorf("may_lack_funds=%t with funds=%d, expected %t", actual, funds, expected)
		}
	}
}

func TestExplainGivesNoShortfallWhileADepositWouldSettleNothing(t *testing.T) {
	f := newFixture(t, newConfig())
	id := f.postObligation(1, "a", "b", 500)
	f.postFunded(2, "b", "c", 500)
	f.postFunded(2, "c", "a", 500)
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "c", Suspended: new(true)})
	f.expectCause(1, id, pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, "c")
}

func TestExplainNamesAPayeeThatIsLeftOut(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "a", SelfLocking: new(true)})
	f.postObligation(2, "a", "b", 10)
	f.postObligation(2, "b", "a", 10)
	f.runFor(5 * time.Minute)
	f.postFunded(1, "a", "c", 10)
	f.expectCause(2, f.postFunded(2, "c", "a", 10), pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, "a")
}

func TestExplainBlamesTheDustRuleOnlyForDust(t *testing.T) {
	f, _ := newDustFixture(t)
	id := f.postObligation(3, "b", "a", 50)
	f.runUntilIdle()
	explanation := f.explainObligation(3, id)
	if explanation.Cycle[1].MayLackFunds || f.depositShortfalls(explanation) != 1 || f.getOpenAmount(3, id) != 0 {
		t.Errorf("Explain = %v, expected only a shortfall of b, whose deposit settles the debt", explanation)
	}
}

// lockMutualDebts posts debts of 10 between a and b, and locks their cycle.
func (f *fixture) lockMutualDebts() (locked *attempt, reverseID string) {
	f.postObligation(1, "a", "b", 10)
	reverseID = f.postObligation(1, "b", "a", 10)
	f.runStep()
	locked, f.queued = f.lockLegs(f.queued[0], 0), nil
	f.runStep()
	return locked, reverseID
}

func TestExplainNamesAHoldOnADebtThatACycleHadReserved(t *testing.T) {
	for _, isSettled := range []bool{false, true} {
		f := newFixture(t, newConfig())
		locked, heldID := f.lockMutualDebts()
		f.setHold(1, "b", "b", heldID, true)
		f.runStep()
		cause, participant := pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD, "b"
		if isSettled {
			cause, participant = pb.OpenCause_OPEN_CAUSE_NO_CYCLE, ""
			f.claimLegs(locked)
		} else {
			f.refuseAttempt(locked, 0, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		}
		f.expectCause(1, f.postObligation(1, "a", "b", 10), cause, participant)
	}
}

func TestExplainNamesAHoldUnderOneOfTwoConcurrentLegs(t *testing.T) {
	for variant := range 4 {
		isHeldSettled, isClaimFirst := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("is_held_settled=%t is_claim_first=%t", isHeldSettled, isClaimFirst), func(t *testing.T) {
			f := newFixture(t, newConfig())
			refused, heldID := f.lockMutualDebts()
			settled, settledID := f.lockMutualDebts()
			cause, participant := pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD, "b"
			if isHeldSettled {
				// The other debt closes when its leg returns.
				f.cancelObligation(1, "b", heldID)
				heldID, cause, participant = settledID, pb.OpenCause_OPEN_CAUSE_NO_CYCLE, ""
			}
			f.setHold(1, "b", "b", heldID, true)
			if isClaimFirst {
				f.claimLegs(settled)
			}
			f.refuseAttempt(refused, 0, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
			if !isClaimFirst {
				f.claimLegs(settled)
			}
			f.expectCause(1, f.postObligation(1, "a", "b", 10), cause, participant)
			if count := f.finder.GetReservedObligationCount(); count != 0 {
				t.Errorf("the finder keeps %d obligations as reserved, expected 0", count)
			}
		})
	}
}

func TestExplainNamesBothHoldersOfAnotherDebt(t *testing.T) {
	f := newFixture(t, newConfig())
	heldID := f.postObligation(1, "b", "a", 10)
	f.setHold(1, "a", "b", heldID, true)
	f.setHold(1, "b", "b", heldID, true)
	id := f.postObligation(1, "a", "b", 10)
	f.runUntilIdle()
	if actual := f.explainObligation(1, id).Message; !strings.Contains(actual, "is held by b and a") {
		t.Errorf("message=%q, expected both holders", actual)
	}
}

func TestExplainListsEveryBlockerAndNoShortfallBesideTheLeastCap(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "b", EscrowCap: new(int64(1))})
	id := f.postObligation(1, "a", "b", 500)
	f.postObligation(2, "b", "a", 500)
	f.expectCause(1, id, pb.OpenCause_OPEN_CAUSE_ESCROW_CAP, "b")
	if explanation := f.explainObligation(1, id); f.depositShortfalls(explanation) != 0 || explanation.Shortfall != 0 {
		t.Errorf("Explain = %v, expected no shortfall", explanation)
	}
	f.setPaused(1, true)
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "a", Suspended: new(true)})
	f.runUntilIdle()
	var messages []string
	for _, blocker := range f.explainObligation(1, id).Blockers {
		messages = append(messages, blocker.Message)
	}
	const expected = "Ledger 1 is paused. a is suspended on ledger 2. The escrow cap of b on ledger 2 allows no cash. " +
		"a has no free funds on ledger 1. b has no free funds on ledger 2."
	if actual := strings.Join(messages, " "); actual != expected {
		t.Errorf("blockers=%q, expected %q", actual, expected)
	}
}
