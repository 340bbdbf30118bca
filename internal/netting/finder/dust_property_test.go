package finder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// hasCoveredCycle reports whether path extends to a cycle whose payers all have the cash for its smallest debt.
func (f *fixture) hasCoveredCycle(path, open []*pb.Obligation, balances map[string]int64) bool {
	if last := path[len(path)-1]; last.Creditor != path[0].Debtor {
		return slices.ContainsFunc(open, func(next *pb.Obligation) bool {
			isRepeated := slices.ContainsFunc(path, func(hop *pb.Obligation) bool { return hop.Debtor == next.Debtor })
			return next.Debtor == last.Creditor && !isRepeated && f.hasCoveredCycle(append(path, next), open, balances)
		})
	}
	for index, hop := range path {
		isSetOff := f.config.SetOff && path[(index+len(path)-1)%len(path)].Ledger == hop.Ledger
		if !isSetOff && balances[fmt.Sprint(hop.Ledger, "/", hop.Debtor)] < path[0].Amount-path[0].Settled {
			return false
		}
	}
	return true
}

// newRandomDustBook returns an idle finder with large debts, little cash, and small debts.
func newRandomDustBook(t *testing.T, seed uint64, participantCount int) *fixture {
	random, config := rand.New(rand.NewPCG(seed, 0)), newConfig()
	config.SetOff = seed%2 > 0
	f := newFixture(t, config)
	// Each debtor, creditor and ledger get at most one obligation.
	for index, key := range random.Perm(participantCount * (participantCount - 1) * 3)[:30] {
		debtor, ledgerID := key/3%participantCount, uint32(1+key%3)
		creditor := (debtor + 1 + key/3/participantCount) % participantCount
		maxAmount := []int64{largeDebt, 100}[index/18]
		f.postObligation(ledgerID, fmt.Sprint(debtor), fmt.Sprint(creditor), 1+random.Int64N(maxAmount))
		if index < 18 && random.IntN(2) == 0 {
			f.depositFunds(ledgerID, fmt.Sprint(debtor), 1+random.Int64N(200))
		}
		f.runUntilIdle()
	}
	return f
}

func TestDustRuleLeavesNoCoveredCycleOnRandomBooks(t *testing.T) {
	longtest.SkipIfShort(t)
	const participantCount = 6
	for seed := range uint64(150) {
		f := newRandomDustBook(t, seed, participantCount)
		var open []*pb.Obligation
		balances := map[string]int64{}
		for ledgerID := uint32(1); ledgerID <= 3; ledgerID++ {
			state := f.getOpenState(ledgerID)
			for _, obligation := range state.Obligations {
				obligation.Ledger, open = ledgerID, append(open, obligation)
			}
			for _, account := range state.Accounts {
				balances[fmt.Sprint(ledgerID, "/", account.Participant)] = account.Balance
			}
		}
		for _, first := range open {
			if f.hasCoveredCycle([]*pb.Obligation{first}, open, balances) {
				t.Fatalf("seed=%d: obligation={%v} is on a cycle that balances=%v cover", seed, first, balances)
			}
		}
	}
}

func TestAdviceListsADepositExactlyIfItClearsDebtOnRandomDustBooks(t *testing.T) {
	longtest.SkipIfShort(t)
	const participantCount = 6
	for seed := range uint64(200) {
		f, random := newRandomDustBook(t, seed, participantCount), rand.New(rand.NewPCG(seed, 1))
		drawName := func() string { return fmt.Sprint(random.IntN(participantCount)) }
		drawAmount := func() int64 { return 1 + random.Int64N([]int64{100, largeDebt}[random.IntN(2)]) }
		for range 2 {
			f.postObligation(1+random.Uint32N(3), drawName(), "new", drawAmount())
		}
		ledgerID := 1 + random.Uint32N(3)
		for range 2 {
			f.postObligation(ledgerID, "new", drawName(), drawAmount())
		}
		f.runUntilIdle()
		options := f.computeOptions(f.copyBook(), "new")
		followed := advice.Option{Ledger: graph.Ledger(ledgerID - 1), Deposit: largeDebt}
		if len(options) > 0 {
			followed = options[0]
		}
		if cleared := f.followOption("new", followed); (cleared > 0) != (len(options) > 0) || cleared < followed.Cleared {
			t.Errorf("seed=%d: cleared=%d, which contradicts options=%+v", seed, cleared, options)
		}
	}
}
