package clearing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/cervane/cervane/internal/settlement/clearing"
)

// book is a clearing.Book in which a debt's Index is its position among its debtor's debts.
type book struct {
	funds []int64
	// debts is indexed by debtor. A debt that is paid in full has Amount 0.
	debts     [][]clearing.Debt
	debtCount int
}

func newBook(accountCount int) *book {
	return &book{funds: make([]int64, accountCount), debts: make([][]clearing.Debt, accountCount)}
}

func (b *book) addDebt(debtor, creditor int, amount int64) {
	b.debtCount++
	b.debts[debtor] = append(b.debts[debtor], clearing.Debt{
		Debtor: int32(debtor), Creditor: int32(creditor), Sequence: uint64(b.debtCount), Amount: amount,
		Index: int32(len(b.debts[debtor])),
	})
}

func (b *book) GetFreeFunds(account int32) int64 { return b.funds[account] }

func (b *book) FindNextDebt(debtor int32, afterSequence uint64) (clearing.Debt, bool) {
	debts := b.debts[debtor]
	index := sort.Search(len(debts), func(index int) bool {
		return debts[index].Amount > 0 && debts[index].Sequence > afterSequence
	})
	if index == len(debts) {
		return clearing.Debt{}, false
	}
	return debts[index], true
}

// applyRound fails unless the set-offs are balanced and no payment overdraws an account or a debt.
func (b *book) applyRound(tb testing.TB, payments []clearing.Payment) {
	setOffSums := map[int32]int64{}
	for _, payment := range payments {
		debt := &b.debts[payment.Debt.Debtor][payment.Debt.Index]
		debt.Amount -= payment.Amount
		if payment.IsSetOff {
			setOffSums[debt.Debtor] -= payment.Amount
			setOffSums[debt.Creditor] += payment.Amount
		} else {
			b.funds[debt.Debtor] -= payment.Amount
			b.funds[debt.Creditor] += payment.Amount
		}
		if payment.Amount <= 0 || debt.Amount < 0 || b.funds[debt.Debtor] < 0 {
			tb.Fatalf("payment=%+v leaves amount=%d and funds=%d, expected neither to be negative",
				payment, debt.Amount, b.funds[debt.Debtor])
		}
	}
	for account, sum := range setOffSums {
		if sum != 0 {
			tb.Fatalf("the set-offs of account=%d sum to %d, expected 0", account, sum)
		}
	}
}

type roundTotals struct{ roundCount, paymentCount, maxPaymentCount int }

func (b *book) runRounds(tb testing.TB, maxDebtCount int) (totals roundTotals) {
	var pending clearing.AccountSet
	for account := range b.funds {
		pending.AddAccount(int32(account))
	}
	for ; !pending.IsEmpty(); totals.roundCount++ {
		payments := clearing.ComputeRound(b, &pending, maxDebtCount)
		b.applyRound(tb, payments)
		totals.paymentCount += len(payments)
		totals.maxPaymentCount = max(totals.maxPaymentCount, len(payments))
	}
	return totals
}

// payGreatestAmounts is the reference model. It assumes that every debt is paid, and then withdraws the newest
// payments of each overdrawn account until none is overdrawn.
func (b *book) payGreatestAmounts() {
	paidAmounts := make([][]int64, len(b.debts))
	changePayment := func(debt *clearing.Debt, amount int64) {
		paidAmounts[debt.Debtor][debt.Index] += amount
		debt.Amount -= amount
		b.funds[debt.Debtor] -= amount
		b.funds[debt.Creditor] += amount
	}
	for debtor, debts := range b.debts {
		paidAmounts[debtor] = make([]int64, len(debts))
		for index := range debts {
			changePayment(&debts[index], debts[index].Amount)
		}
	}
	for slices.Min(b.funds) < 0 {
		for debtor, debts := range b.debts {
			for index := len(debts) - 1; b.funds[debtor] < 0; index-- {
				changePayment(&debts[index], -min(paidAmounts[debtor][index], -b.funds[debtor]))
			}
		}
	}
}

// generateBook gives half of the accounts up to maxFunds. The amounts of the debts are log-normal.
func generateBook(seed uint64, accountCount, debtCount int, medianAmount float64, maxFunds int64) *book {
	random, b := rand.New(rand.NewPCG(seed, 0)), newBook(accountCount)
	for account := range b.funds {
		b.funds[account] = random.Int64N(maxFunds+1) * random.Int64N(2)
	}
	for range debtCount {
		debtor := random.IntN(accountCount)
		creditor := (debtor + 1 + random.IntN(accountCount-1)) % accountCount
		b.addDebt(debtor, creditor, 1+int64(medianAmount*math.Exp(random.NormFloat64())))
	}
	return b
}

func TestRoundsOfAnySizePayTheGreatestAmounts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		accountCount, debtCount, maxFunds := 2+int(seed%11), 1+int(seed%37), int64(1)<<(seed%8)-1
		if seed == 7 {
			accountCount, debtCount = 1500, 4000
		}
		expected := generateBook(seed, accountCount, debtCount, 20, maxFunds)
		expected.payGreatestAmounts()
		for _, maxDebtCount := range []int{1, 5, 100_000} {
			actual := generateBook(seed, accountCount, debtCount, 20, maxFunds)
			actual.runRounds(t, maxDebtCount)
			if !slices.Equal(actual.funds, expected.funds) || !slices.EqualFunc(actual.debts, expected.debts, slices.Equal) {
				t.Fatalf("seed=%d and maxDebtCount=%d leave %+v, expected %+v", seed, maxDebtCount, actual, expected)
			}
		}
	}
}

func TestCycleIsSetOffWithOnePaymentForEachDebt(t *testing.T) {
	t.Parallel()
	const accountCount = 9
	for _, funds := range []int64{0, 1} {
		b := newBook(accountCount)
		b.funds[0] = funds
		for debtor := range accountCount {
			b.addDebt(debtor, (debtor+1)%accountCount, 1e18)
		}
		totals := b.runRounds(t, 100)
		if _, isOpen := b.FindNextDebt(0, 0); isOpen || totals.paymentCount != accountCount {
			t.Errorf("funds=%d: isOpen=%t after %+v, expected %d set-offs", funds, isOpen, totals, accountCount)
		}
	}
}

func TestRoundPaysAtMostMaxDebtCountOfOneDebtor(t *testing.T) {
	t.Parallel()
	const debtCount, maxDebtCount = 1000, 100
	b := newBook(2)
	b.funds[0] = debtCount
	for range debtCount {
		b.addDebt(0, 1, 1)
	}
	if totals := b.runRounds(t, maxDebtCount); totals.maxPaymentCount != maxDebtCount || b.funds[1] != debtCount {
		t.Errorf("totals=%+v and funds=%v, expected %d payments in rounds of %d", totals, b.funds, debtCount, maxDebtCount)
	}
}

func BenchmarkRounds(b *testing.B) {
	const accountCount, debtCount, medianAmount = 40_000, 1_000_000, 10_000
	for _, maxFunds := range []int64{0, 400, 120_000, 4_000_000} {
		for _, maxDebtCount := range []int{10_000, 20_000, 50_000, 100_000, 10_000_000} {
			b.Run(fmt.Sprintf("maxFunds=%d/maxDebtCount=%d", maxFunds, maxDebtCount), func(b *testing.B) {
				var totals roundTotals
				for b.Loop() {
					b.StopTimer()
					generated := generateBook(1, accountCount, debtCount, medianAmount, maxFunds)
					b.StartTimer()
					totals = generated.runRounds(b, maxDebtCount)
				}
				b.ReportMetric(float64(totals.roundCount), "rounds")
				b.ReportMetric(float64(totals.paymentCount), "payments")
			})
		}
	}
}

func TestKeptFundsStayButLetACycleBeSetOff(t *testing.T) {
	t.Parallel()
	b := clearing.NewMemoryBook(4)
	b.Funds[0] = 50
	for _, debt := range []clearing.Debt{
		{Debtor: 0, Creditor: 1, Sequence: 2, Amount: 100, KeptFunds: 25},
		{Debtor: 0, Creditor: 3, Sequence: 1, Amount: 10},
		{Debtor: 1, Creditor: 0, Sequence: 1, Amount: 30, KeptFunds: 1000},
		{Debtor: 1, Creditor: 2, Sequence: 2, Amount: 30, KeptFunds: 1000},
	} {
		b.AddDebt(debt)
	}
	err := b.RunRounds(1, func([]clearing.Payment) error { return nil })
	if expected := []int64{25, 15, 0, 10}; err != nil || !slices.Equal(b.Funds, expected) || b.Debts[0][1].Amount != 55 {
		t.Errorf("book=%+v and err=%v, expected funds=%v and a remainder of 55", b, err, expected)
	}
}
