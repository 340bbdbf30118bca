package closing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const circulatingFunds = 1000

type modelDebt struct{ debtor, creditor, amount int }

// payWithoutLimit is the reference model of a close's payments. It modifies debts and balances.
func payWithoutLimit(debts []modelDebt, balances []int) {
	for hasPaid := true; hasPaid; {
		hasPaid = false
		for firm := range balances {
			for index, debt := range debts {
				if amount := min(debt.amount, balances[firm]); debt.debtor == firm && amount > 0 {
					debts[index].amount -= amount
					balances[firm] -= amount
					balances[debt.creditor] += amount
					hasPaid = true
				}
			}
			hasPaid = setOffOldestDebts(debts, firm) || hasPaid
		}
	}
}

// setOffOldestDebts reports whether the oldest debts lead from firm back to it. If so, it sets off the smallest.
func setOffOldestDebts(debts []modelDebt, firm int) bool {
	var path []int
	for debtor, amount := firm, math.MaxInt; ; {
		index := slices.IndexFunc(debts, func(debt modelDebt) bool { return debt.debtor == debtor && debt.amount > 0 })
		if index < 0 || slices.Contains(path, index) {
			return false
		}
		path, debtor, amount = append(path, index), debts[index].creditor, min(amount, debts[index].amount)
		if debtor == firm {
			for _, index := range path {
				debts[index].amount -= amount
			}
			return true
		}
	}
}

func requireCloseMatchesModel(t *testing.T, debts []modelDebt, balances []int) {
	t.Helper()
	f := newFixture(t)
	expected := f.postModelDebts(debts, balances)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, expected...)
}

// postModelDebts also deposits balances. It returns the debts that payWithoutLimit leaves open.
func (f *fixture) postModelDebts(debts []modelDebt, balances []int) (expected []string) {
	var ids []string
	for _, debt := range debts {
		ids = append(ids, f.postDebt(debt.debtor, debt.creditor, debt.amount))
	}
	for firm, balance := range balances {
		if balance > 0 {
			f.depositFunds(firm, balance)
		}
	}
	payWithoutLimit(debts, balances)
	for index, debt := range debts {
		if debt.amount > 0 {
			expected = append(expected, fmt.Sprintf("%s=%d", ids[index], debt.amount))
		}
	}
	return expected
}

func generateRandomDebts(random *rand.Rand, firmCount, debtCount, maxAmount int) (debts []modelDebt) {
	for range debtCount {
		debtor, amount := random.IntN(firmCount), 1+random.IntN(maxAmount)
		debts = append(debts, modelDebt{debtor, (debtor + 1 + random.IntN(firmCount-1)) % firmCount, amount})
	}
	return debts
}

// generateRing returns small random debts, and then a cycle of all firms in random posting order.
func generateRing(random *rand.Rand, firmCount, roundCount int) []modelDebt {
	debts := generateRandomDebts(random, firmCount, 2*firmCount, circulatingFunds/firmCount)
	for _, firm := range random.Perm(firmCount) {
		debts = append(debts, modelDebt{firm, (firm + 1) % firmCount, circulatingFunds * roundCount})
	}
	return debts
}

// generateSupplierChain returns small debts of firm 0 to all other firms, whose chain of debts ends at firm 0.
func generateSupplierChain(random *rand.Rand, firmCount, roundCount int) (debts []modelDebt) {
	order, amount := random.Perm(firmCount-1), circulatingFunds/(firmCount-1)
	for range roundCount {
		for _, index := range order {
			debts = append(debts, modelDebt{0, index + 1, amount})
		}
	}
	for _, index := range random.Perm(firmCount - 1) {
		debts = append(debts, modelDebt{index + 1, (index + 2) % firmCount, (index + 1) * amount * roundCount})
	}
	return debts
}

// generateConsecutiveCycles returns cycles of two firms, each of which then pays its funds to the next.
func generateConsecutiveCycles(_ *rand.Rand, firmCount, roundCount int) (debts []modelDebt) {
	amount := circulatingFunds * roundCount
	for firm := 0; firm+2 < firmCount; firm += 2 {
		debts = append(debts, modelDebt{firm, firm + 1, amount}, modelDebt{firm + 1, firm, amount},
			modelDebt{firm, firm + 2, circulatingFunds})
	}
	return debts
}

func TestCloseMatchesUnlimitedPassesOnRandomDebts(t *testing.T) {
	const firmCount = 12
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		debts, balances := generateRandomDebts(random, firmCount, 80, 50), make([]int, firmCount)
		for firm := range firmCount / 2 {
			balances[firm] = 1 + random.IntN(20)
		}
		requireCloseMatchesModel(t, debts, balances)
	}
}

func TestCloseMatchesUnlimitedPassesOnGeneratedCycles(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		generateDebts     func(random *rand.Rand, firmCount, roundCount int) []modelDebt
		isEveryFirmFunded bool
	}{
		{"ring", generateRing, false},
		{"funded ring", generateRing, true},
		{"supplier chain", generateSupplierChain, false},
		{"funded supplier chain", generateSupplierChain, true},
		{"consecutive cycles", generateConsecutiveCycles, false},
	} {
		for seed := range uint64(30) {
			t.Run(fmt.Sprintf("%s/seed=%d", testCase.name, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				balances, fundedCount := make([]int, 3+random.IntN(22)), 1
				if testCase.isEveryFirmFunded {
					fundedCount = len(balances)
				}
				for unit := range circulatingFunds {
					balances[unit%fundedCount]++
				}
				requireCloseMatchesModel(t, testCase.generateDebts(random, len(balances), 1+random.IntN(64)), balances)
			})
		}
	}
}

// generateParallelSuppliers returns small debts of firm 0 to supplierCount firms, which all owe the next firm.
// From that, chainLength debts in reverse posting order lead to firm 0.
func generateParallelSuppliers(random *rand.Rand, supplierCount, chainLength, roundCount int) (debts []modelDebt) {
	receipts, total := make([]int, supplierCount), 0
	for total < circulatingFunds*roundCount {
		index, amount := len(debts)%supplierCount, 10+random.IntN(41)
		debts = append(debts, modelDebt{0, index + 1, amount})
		receipts[index] += amount
		total += amount
	}
	for index, amount := range receipts {
		debts = append(debts, modelDebt{index + 1, supplierCount + 1, amount})
	}
	for firm := supplierCount + chainLength; firm > supplierCount; firm-- {
		debts = append(debts, modelDebt{firm, (firm + 1) % (1 + supplierCount + chainLength), total})
	}
	return debts
}

func TestCloseMatchesUnlimitedPassesOnParallelSuppliers(t *testing.T) {
	const supplierCount, roundCount = 30, 60
	for _, chainLength := range []int{3, 5, 10, 20} {
		t.Run(fmt.Sprintf("chainLength=%d", chainLength), func(t *testing.T) {
			random, balances := rand.New(rand.NewPCG(1, 0)), make([]int, 1+supplierCount+chainLength)
			balances[0] = circulatingFunds
			requireCloseMatchesModel(t, generateParallelSuppliers(random, supplierCount, chainLength, roundCount), balances)
		})
	}
}

func TestCutOffMatchesUnlimitedPassesOnDebtsAfterTheLastRound(t *testing.T) {
	for seed := range uint64(20) {
		f, debts := newFixture(t), generateRandomDebts(rand.New(rand.NewPCG(seed, 0)), 8, 40, 50)
		var expected []string
		f.runBeforeCutOff(func() { expected = f.postModelDebts(debts, []int{0, 60, 0, 0, 40, 0, 0, 50}) })
		f.closeDayWithPayments(monday)
		f.requireOpenDebts(1, expected...)
	}
}
