package finder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	victimBalance = 73_451_289
	largeDebt     = 1_000_000_000
)

func (f *fixture) setSelfLocking(participant string, isSelfLocking bool) {
	for index := range f.ledgers {
		f.configureAccount(uint32(index+1),
			&pb.ConfigureAccountCommand{Participant: participant, SelfLocking: &isSelfLocking})
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for endMS := f.nowMS + duration.Milliseconds(); f.nowMS < endMS; f.settleQueued() {
		f.runStep()
	}
}

func (f *fixture) listAbandonedAmounts() (amounts []int64) {
	for _, submission := range f.abandoned {
		amounts = append(amounts, submission.Amount)
	}
	return amounts
}

// newVictimFixture has a victim that owes "member" more than its balance on ledger 1.
func newVictimFixture(t *testing.T, balance int64) *fixture {
	f := newFixture(t, newConfig())
	f.setSelfLocking("member", true)
	f.depositFunds(1, "victim", balance)
	f.postObligation(1, "victim", "member", largeDebt)
	return f
}

func TestVanishedParticipantIsProbedBrieflyAndNettedWhenItReturns(t *testing.T) {
	returns := map[string]func(f *fixture){
		"with its mandate": func(f *fixture) { f.setSelfLocking("silent", false) },
		"with its agent": func(f *fixture) {
			f.approveLock = func(*pb.CycleSubmission) bool { return true }
			f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "silent"})
		},
	}
	for name, returnParticipant := range returns {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newConfig())
			f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "silent", SelfLocking: new(true)})
			for index := range 10 {
				f.postFunded(1, "silent", fmt.Sprint("p", index), 10)
				f.postFunded(2, fmt.Sprint("p", index), "silent", 10)
			}
			f.expectCleared(0)
			if actual := f.finder.GetStatus().BackedOffParticipants; !slices.Equal(actual, []string{"silent"}) {
				t.Fatalf("backed_off_participants=%v, expected [silent]", actual)
			}
			f.runFor(20 * time.Minute)
			// The probes follow after about 5, 10, 20, 40 and 80 s.
			expected := slices.Concat(slices.Repeat([]int64{10}, 10), slices.Repeat([]int64{1}, 5))
			if actual := f.listAbandonedAmounts(); !slices.Equal(actual, expected) || !f.finder.GetStatus().Idle {
				t.Fatalf("abandoned amounts=%v and status={%v}, expected %v and an idle finder",
					actual, f.finder.GetStatus(),
					expected)
			}
			f.restartFinder()
			f.runFor(5 * time.Minute)
			if actual := f.listAbandonedAmounts(); !slices.Equal(actual, append(expected, 1)) {
				t.Fatalf("abandoned amounts=%v after a restart, expected one more probe", actual)
			}
			returnParticipant(f)
			f.runFor(3 * time.Second)
			f.expectCleared(200)
		})
	}
}

func TestMemberThatAbandonsLargeCyclesGetsFewOfThem(t *testing.T) {
	// Each strategy acts once a second.
	strategies := map[string]func(f *fixture, second int){
		"locks only the probes": func(*fixture, int) {},
		"settles small cycles with a partner": func(f *fixture, _ int) {
			f.postObligation(3, "member", "partner", 1)
			f.postObligation(3, "partner", "member", 1)
		},
		"toggles its mandate under planned cycles": func(f *fixture, _ int) {
			f.setSelfLocking("member", false)
			f.runStep()
			f.setSelfLocking("member", true)
		},
		"keeps its mandate on another ledger": func(f *fixture, _ int) {
			f.configureAccount(3, &pb.ConfigureAccountCommand{Participant: "member", SelfLocking: new(false)})
			f.postObligation(3, "member", "partner", 1)
			f.postObligation(3, "partner", "member", 1)
		},
		"meets restarted finders": func(f *fixture, second int) {
			if second%20 == 19 {
				f.restartFinder()
			}
		},
	}
	for name, act := range strategies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newVictimFixture(t, victimBalance)
			f.postFunded(2, "member", "victim", largeDebt)
			f.approveLock = func(submission *pb.CycleSubmission) bool {
				return submission.Amount == 1 || submission.Legs[0].Ledger == 3
			}
			for second := range 1800 {
				f.runFor(time.Second)
				act(f, second)
			}
			// Back-offs of 5, 20, 80, 320, 600 and 600 s separate them.
			large := slices.DeleteFunc(f.listAbandonedAmounts(), func(amount int64) bool { return amount == 1 })
			if len(large) < 2 || len(large) > 7 || slices.Contains(large, victimBalance) {
				t.Errorf("abandoned amounts=%v in 30 minutes, expected 2 to 7 that differ from %d",
					large, victimBalance)
			}
		})
	}
}

// Whatever debts a member posts, all that it sees without locking is equal for any two close balances.
func TestUnlockedCyclesDoNotRevealABalance(t *testing.T) {
	observe := func(seed uint64, balance int64) (amounts []int64) {
		f, random := newVictimFixture(t, balance), rand.New(rand.NewPCG(seed, 0))
		f.setSelfLocking("partner", true)
		f.postObligation(1, "victim", "partner", largeDebt)
		for range 10 {
			// The cycles stay in flight together, so their sum could tell what none of them does.
			for range 1 + random.IntN(8) {
				debtor := []string{"member", "partner"}[random.IntN(2)]
				amounts := []int64{victimBalance, victimBalance - 1, largeDebt, 1 + random.Int64N(victimBalance/4)}
				amount := amounts[random.IntN(4)]
				f.postFunded(2, debtor, "victim", amount)
				f.runStep()
			}
			f.runFor(3 * time.Second)
		}
		return f.listAbandonedAmounts()
	}
	for seed := range uint64(20) {
		expected := observe(seed, victimBalance)
		for _, balance := range []int64{victimBalance - 1, victimBalance + 1_000_000, 68_000_000} {
			if actual := observe(seed, balance); len(actual) == 0 || !slices.Equal(actual, expected) {
				t.Fatalf("seed=%d: amounts=%v with balance=%d, expected %v", seed, actual, balance, expected)
			}
		}
	}
}

// A member with a mandate sees the amounts of the cycles that it makes stale.
func TestRetractedCyclesDoNotRevealABalance(t *testing.T) {
	observe := func(seed uint64, balance int64) (amounts []int64) {
		f, random := newFixture(t, newConfig()), rand.New(rand.NewPCG(seed, 0))
		f.depositFunds(1, "victim", balance)
		f.depositFunds(2, "member", 100*largeDebt)
		f.postObligation(1, "victim", "member", largeDebt)
		for range 10 {
			var ids []string
			for range 1 + random.IntN(8) {
				debts := []int64{victimBalance, victimBalance - 1, largeDebt, 1 + random.Int64N(victimBalance/4)}
				ids = append(ids, f.postObligation(2, "member", "victim", debts[random.IntN(len(debts))]))
				f.runStep()
			}
			for _, id := range ids {
				f.cancelObligation(2, "member", id)
			}
			for _, submission := range f.queued {
				amounts = append(amounts, submission.Amount)
			}
			f.settleQueued()
			f.runFor(3 * time.Second)
		}
		return amounts
	}
	for seed := range uint64(20) {
		expected := observe(seed, victimBalance)
		for _, balance := range []int64{victimBalance - 1, victimBalance + 1, victimBalance + 1_000_000} {
			if actual := observe(seed, balance); len(actual) == 0 || !slices.Equal(actual, expected) {
				t.Fatalf("seed=%d: amounts=%v with balance=%d, expected %v", seed, actual, balance, expected)
			}
		}
	}
}

func TestMemberThatLocksClearsAllFundableValue(t *testing.T) {
	for _, balance := range []int64{1, 7, 9, 10_000, victimBalance, largeDebt - 1, largeDebt, 2 * largeDebt} {
		f := newVictimFixture(t, balance)
		f.approveLock = func(*pb.CycleSubmission) bool { return true }
		f.postFunded(2, "member", "victim", largeDebt)
		f.expectCleared(2 * min(balance, largeDebt))
		if balance == 2*largeDebt && len(f.settled) != 1 {
			t.Errorf("%d cycles settled with ample funds, expected 1", len(f.settled))
		}
	}
}

func TestOnlyAnOperatorEndsABackOff(t *testing.T) {
	f := newVictimFixture(t, largeDebt)
	f.postFunded(2, "member", "victim", largeDebt)
	f.approveLock = func(submission *pb.CycleSubmission) bool { return submission.Amount == 1 }
	// The third miss starts a back-off of 80 s.
	f.runFor(30 * time.Second)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	settledCount := len(f.settled)
	f.setSelfLocking("member", false)
	f.runFor(time.Minute)
	if len(f.settled) != settledCount {
		t.Fatalf("%d cycles settled during the back-off, expected 0", len(f.settled)-settledCount)
	}
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "member", Suspended: new(false)})
	f.expectCleared(2 * largeDebt)
}

func TestPayerThatRetractsPlannedDebtsIsBackedOff(t *testing.T) {
	testCases := []struct {
		name                     string
		debt                     int64
		minRefusals, maxRefusals int
	}{
		{name: "with all of another payer's funds", debt: largeDebt, minRefusals: 3, maxRefusals: 20},
		{name: "with a negligible part of them", debt: 1000, minRefusals: 1800, maxRefusals: 1800},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t, newConfig())
			f.depositFunds(1, "victim", victimBalance)
			f.depositFunds(2, "member", largeDebt)
			f.postObligation(1, "victim", "member", largeDebt)
			for range 1800 {
				id := f.postObligation(2, "member", "victim", testCase.debt)
				f.runStep()
				f.cancelObligation(2, "member", id)
				f.runFor(950 * time.Millisecond)
			}
			if f.refusedCount < testCase.minRefusals || f.refusedCount > testCase.maxRefusals {
				t.Errorf("%d cycles were refused in 30 minutes, expected %d to %d",
					f.refusedCount, testCase.minRefusals,
					testCase.maxRefusals)
			}
		})
	}
}
