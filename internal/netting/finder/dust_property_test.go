package finder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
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

func TestDustRuleLeavesNoCoveredCycleOnRandomBooks(t *testing.T) {
	const participantCount = 6
	for seed := range uint64(150) {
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
