package finder_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func (f *fixture) copyBook() *advice.Book {
	copier := f.finder.NewCopier(f.finder.GetGraphSize())
	for isComplete := false; !isComplete; {
		isComplete = copier.CopyPart()
	}
	return advice.NewBook(&copier.Snapshot)
}

func (f *fixture) computeOptions(book *advice.Book, participant string) []advice.Option {
	return book.ComputeAdvice(f.finder.BuildAdviceRequest(participant)).Options
}

func (f *fixture) expectOptions(participant string, expected ...advice.Option) {
	f.t.Helper()
	f.runUntilIdle()
	if actual := f.computeOptions(f.copyBook(), participant); !slices.Equal(actual, expected) {
		f.t.Errorf("options of %s = %+v, expected %+v", participant, actual, expected)
	}
}

// followOption makes the deposit, and returns what the finder then clears of the participant's debts.
func (f *fixture) followOption(participant string, option advice.Option) (cleared int64) {
	f.settled = nil
	f.depositFunds(uint32(option.Ledger)+1, participant, option.Deposit)
	f.runUntilIdle()
	return f.sumSettled(participant)
}

func (f *fixture) sumSettled(payer string) (sum int64) {
	for _, submission := range f.settled {
		if hasPayer(submission, payer) {
			sum += submission.Amount
		}
	}
	return sum
}

func hasPayer(submission *pb.CycleSubmission, payer string) bool {
	return slices.ContainsFunc(submission.Legs, func(leg *pb.Leg) bool { return leg.Payer == payer })
}

// newScarceBook returns an idle finder whose firms, "0" to firmCount-1, have deposited for a part of their debts.
func newScarceBook(t *testing.T, random *rand.Rand, firmCount int) *fixture {
	config := newConfig()
	config.SetOff = random.IntN(4) > 0
	f := newFixture(t, config)
	for range 3 * firmCount {
		debtor, ledgerID, amount := random.IntN(firmCount), 1+random.Uint32N(3), 10_000+random.Int64N(1_000_000)
		creditor := (debtor + 1 + random.IntN(firmCount-1)) % firmCount
		f.postObligation(ledgerID, fmt.Sprint(debtor), fmt.Sprint(creditor), amount)
		if random.IntN(2) == 0 {
			f.depositFunds(ledgerID, fmt.Sprint(debtor), 1+random.Int64N(amount))
		}
	}
	f.runUntilIdle()
	return f
}

func TestDepositClearsAboutItsEstimateOnRandomBooks(t *testing.T) {
	longtest.SkipIfShort(t)
	var ratios []float64
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		firmCount := 6 + random.IntN(30)
		f := newScarceBook(t, random, firmCount)
		book := f.copyBook()
		for _, firm := range random.Perm(firmCount) {
			name := fmt.Sprint(firm)
			if f.finder.BuildAdviceRequest(name) == nil {
				continue
			}
			options := f.computeOptions(book, name)
			if len(options) > 0 {
				option := options[random.IntN(len(options))]
				ratios = append(ratios, float64(f.followOption(name, option))/float64(option.Estimated))
				break
			}
		}
	}
	slices.Sort(ratios)
	accurate := slices.DeleteFunc(slices.Clone(ratios), func(ratio float64) bool { return math.Abs(ratio-1) > 0.1 })
	t.Logf("%d of %d estimates are within 10%%; actual/estimate: min=%.2f p5=%.2f p95=%.2f max=%.2f", len(accurate),
		len(ratios), ratios[0], ratios[len(ratios)/20], ratios[len(ratios)*19/20], ratios[len(ratios)-1])
	if len(ratios) < 250 || 100*len(accurate) < 95*len(ratios) || ratios[len(ratios)/100] < 0.75 {
		t.Error("expected at least 250 estimates, 95% of them within 10%, and actual/estimate of at least 0.75 for 99%")
	}
}

func TestAdviceIsEqualForAllBalancesOfARoundingRange(t *testing.T) {
	// The member's own debt shifts the quote, which would let it find the boundaries of a rounded quote.
	for ownAmount := int64(1); ownAmount < 4_000; ownAmount += 370 {
		var results [][]advice.Option
		for _, balance := range []int64{65_536, 70_001, 81_919, 81_920} {
			f := newFixture(t, newConfig())
			f.postObligation(1, "member", "other", 500_000)
			f.postObligation(2, "other", "member", 500_000)
			f.depositFunds(2, "other", balance)
			f.postObligation(1, "member", "partner", ownAmount)
			f.postFunded(2, "partner", "member", ownAmount)
			f.runUntilIdle()
			results = append(results, f.computeOptions(f.copyBook(), "member"))
		}
		if !reflect.DeepEqual(results[:2], results[1:3]) || slices.Equal(results[2], results[3]) {
			t.Errorf("options = %+v with own_amount=%d, expected only the last to differ", results, ownAmount)
		}
	}
}

func TestAdviceLeavesOutWhatPresentFundsClear(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 900)
	f.postFunded(2, "b", "a", 900)
	f.runUntilIdle()
	f.finder.SetActive(false)
	f.depositFunds(1, "a", 333)
	f.runStep()
	expected := []advice.Option{{Ledger: 0, Deposit: 567, Cleared: 567, Estimated: 567}}
	if actual := f.computeOptions(f.copyBook(), "a"); !slices.Equal(actual, expected) {
		t.Errorf("options = %+v, expected %+v", actual, expected)
	}
}

func TestAdviceListsASmallerDepositWithAHigherYield(t *testing.T) {
	f := newFixture(t, newConfig())
	// The receipt from b on ledger 2 pays c. The longer cycle through d and e has no such effect.
	f.postObligation(1, "a", "b", 1_000)
	f.postFunded(2, "b", "a", 1_000)
	f.postObligation(2, "a", "c", 1_000)
	f.postFunded(3, "c", "a", 1_000)
	f.postObligation(1, "a", "d", 1_000)
	f.postObligation(1, "d", "e", 1_000)
	f.postFunded(3, "e", "a", 1_000)
	f.expectOptions("a", advice.Option{Ledger: 0, Deposit: 2_000, Cleared: 1_700, Estimated: 3_000},
		advice.Option{Ledger: 0, Deposit: 1_000, Cleared: 1_000, Estimated: 2_000},
		advice.Option{Ledger: 1, Deposit: 1_000, Cleared: 1_000, Estimated: 1_000})
}

func TestEstimateDoesNotRelyOnTheOrderOfEquallyShortCycles(t *testing.T) {
	config := newConfig()
	config.SetOff = false
	for _, creditors := range [][]string{{"b", "c"}, {"c", "b"}} {
		// The cycle through b returns a deposit to its account on ledger 1, and the one through c does not.
		f := newFixture(t, config)
		for _, creditor := range creditors {
			f.postObligation(1, "a", creditor, map[string]int64{"b": 8_000, "c": 4_000}[creditor])
		}
		f.postFunded(1, "b", "a", 8_000)
		f.postFunded(2, "c", "a", 4_000)
		f.expectOptions("a", advice.Option{Ledger: 0, Deposit: 6_000, Cleared: 6_000, Estimated: 12_000})
	}
}

func TestAdviceUsesOnlyCyclesThatCanSettle(t *testing.T) {
	testCases := map[string]func(f *fixture, id string){
		"paused ledger": func(f *fixture, _ string) { f.setPaused(2, true) },
		"held debt":     func(f *fixture, id string) { f.setHold(2, "b", "b", id, true) },
		"withdrawal":    func(f *fixture, _ string) { f.transferFunds(2, "b", swap.Issuer, 900) },
		"suspension": func(f *fixture, _ string) {
			f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "b", Suspended: new(true)})
		},
	}
	for name, blockCycle := range testCases {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.Ledgers[2].Currency = "EUR"
			f := newFixture(t, config)
			f.postObligation(1, "a", "b", 5_000)
			f.postFunded(3, "b", "a", 700)
			id := f.postFunded(2, "b", "a", 900)
			f.expectOptions("a", advice.Option{Ledger: 0, Deposit: 900, Cleared: 900, Estimated: 900})
			blockCycle(f, id)
			f.expectOptions("a")
		})
	}
}

func TestCopyIgnoresParticipantsThatJoinAfterItsStart(t *testing.T) {
	f := newFixture(t, newConfig())
	f.postObligation(1, "a", "b", 900)
	f.postFunded(2, "b", "a", 900)
	f.runUntilIdle()
	copier := f.finder.NewCopier(f.finder.GetGraphSize())
	f.postObligation(1, "a", "new", 100)
	f.runUntilIdle()
	copier.CopyPart()
	book := advice.NewBook(&copier.Snapshot)
	if known, added := f.computeOptions(book, "a"), f.computeOptions(book, "new"); len(known) != 1 || len(added) != 0 {
		t.Errorf("options = %+v and %+v, expected one for a and none for new", known, added)
	}
}
