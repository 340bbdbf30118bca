package workload

import (
	"fmt"
	"hash/fnv"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

func createShapeGenerator(t *testing.T, shape Shape, adjust func(*Parameters)) *Generator {
	t.Helper()
	return createGenerator(t, func(p *Parameters) {
		*p = NewShapeParameters(shape)
		p.ParticipantCount, p.Rate, p.Duration = 40_000, 20_000, 10*time.Second
		adjust(p)
	})
}

// collectDebts returns the debts of each second of the day.
func collectDebts(generator *Generator) [][]debt {
	seconds := make([][]debt, int(generator.parameters.Duration.Seconds()))
	for atMS, debts := range generator.scheduleDebts(shortReadAheadBlocks) {
		seconds[atMS/1000] = append(seconds[atMS/1000], debts...)
	}
	return seconds
}

func computeShare(debts []debt, isCounted func(debt) bool) (share float64) {
	for _, posted := range debts {
		if isCounted(posted) {
			share += 1 / float64(len(debts))
		}
	}
	return share
}

func TestUnequalShapesHaveEvenRatesAndDistinctAmounts(t *testing.T) {
	for _, shape := range []Shape{ShapeTiered, ShapeSparse} {
		seconds := collectDebts(createShapeGenerator(t, shape, func(*Parameters) {}))
		for _, second := range seconds {
			requireNear(t, string(shape)+": postings in one second", float64(len(second)), 20_000, 800)
		}
		debts, isUsed := slices.Concat(seconds...), map[int64]bool{}
		for _, posted := range debts {
			if isUsed[posted.amount] || posted.debtor == posted.creditor {
				t.Fatalf("%s: debt %+v repeats an amount or is owed to its debtor", shape, posted)
			}
			isUsed[posted.amount] = true
		}
		requireNear(t, "share of ledger 1", computeShare(debts, func(d debt) bool { return d.ledger == 1 }), 0.3075,
			0.005)
	}
}

func TestTieredPostingsFollowTheTiers(t *testing.T) {
	debts := slices.Concat(collectDebts(createShapeGenerator(t, ShapeTiered, func(*Parameters) {}))...)
	const dealer, broker, client = 0, 1, 2
	getTier := func(participant int32) int {
		tier, _ := slices.BinarySearch([]int32{149, 2149}, participant)
		return tier
	}
	for tiers, expectedShare := range map[[2]int]float64{
		{dealer, dealer}: 0.30, {dealer, broker}: 0.25, {broker, broker}: 0.05,
		{dealer, client}: 0.04, {broker, client}: 0.36, {client, client}: 0,
	} {
		share := computeShare(debts, func(d debt) bool {
			return tiers == [2]int{getTier(min(d.debtor, d.creditor)), getTier(max(d.debtor, d.creditor))}
		})
		requireNear(t, "share of the postings between two tiers", share, expectedShare, 0.008)
	}
}

func TestAliasTableDrawsByWeight(t *testing.T) {
	weights, counts := []float64{5, 0, 1, 3, 1}, make([]float64, 5)
	table := newAliasTable(len(weights), func(index int) float64 { return weights[index] })
	random := createGenerator(t, func(*Parameters) {}).newSampler(streamChains).random
	for range 100_000 {
		counts[table.drawIndex(random)]++
	}
	for index, weight := range weights {
		requireNear(t, "draws of one index", counts[index], weight*10_000, 5*math.Sqrt(weight*10_000))
	}
}

func TestVariationsChangeTheDayOverTime(t *testing.T) {
	seconds := collectDebts(createShapeGenerator(t, ShapeTiered, func(p *Parameters) {
		falling, err := ParseVariation("skew=0s:2,9s:0,10s:0")
		if err != nil {
			t.Fatal(err)
		}
		p.Variations = []Variation{NewBursts(4, time.Second, 5*time.Second), falling}
	}))
	for index, factor := range []float64{1, 1, 1, 1, 4, 1, 1, 1, 1, 4} {
		requireNear(t, "postings in one second", float64(len(seconds[index])), factor*20_000, 1200)
	}
	isBetweenTopDealers := func(d debt) bool { return max(d.debtor, d.creditor) < 10 }
	first, last := computeShare(seconds[0], isBetweenTopDealers), computeShare(seconds[9], isBetweenTopDealers)
	if first < 0.15 || last > 0.005 {
		t.Errorf("share between the top 10 dealers went from %.3f to %.3f, expected from over 0.15 to under 0.005",
			first, last)
	}
}

func TestDriftMovesTheBusiestParticipant(t *testing.T) {
	seconds := collectDebts(createShapeGenerator(t, ShapeSparse, func(p *Parameters) { p.Drift, p.Spread = 1, 0 }))
	counts := make([]int, 40_000)
	for _, posted := range seconds[7] {
		counts[posted.debtor]++
	}
	if busiest := slices.Index(counts, slices.Max(counts)); busiest != 7 {
		t.Errorf("the busiest participant of second 7 is %d, expected 7", busiest)
	}
}

func TestScarceFundsAreAShareOfGrossDebts(t *testing.T) {
	generator := createShapeGenerator(t, ShapeTiered, func(p *Parameters) {
		p.Rate, p.Liquidity, p.LiquidityRange, p.ChangesPerSecond, p.WithdrawalShare = 2000, 0.1, 0.15, 500, 0.5
	})
	grossDebts, actionCounts := map[dayfile.Account]float64{}, map[dayfile.Action]float64{}
	for event := range generator.GenerateEvents() {
		actionCounts[event.Action]++
		if event.Action == dayfile.ActionPost {
			grossDebts[dayfile.Account{Participant: event.Participant, Ledger: event.Ledger}] += float64(event.Amount)
		}
	}
	requireNear(t, "withdrawals", actionCounts[dayfile.ActionWithdraw], 750, 100)
	var shares []float64
	for account := range generator.GenerateAccounts() {
		grossDebt := grossDebts[dayfile.Account{Participant: account.Participant, Ledger: account.Ledger}]
		shares = append(shares, float64(account.Balance)/grossDebt)
	}
	requireNear(t, "smallest funded share", slices.Min(shares), 0.1, 0.001)
	requireNear(t, "largest funded share", slices.Max(shares), 0.25, 0.001)
}

func TestNewRefusesInvalidVariations(t *testing.T) {
	for text, expected := range map[string]string{
		"participants=0s:1,1s:2": "names no variable parameter",
		"rate=1s:1,2s:2":         "start at 0s",
		"rate=0s:1":              "ascend",
		"skew=0s:1,5s:3":         "skew=2.4",
		"rate=0s:1,5s:NaN":       "rate=NaN",
	} {
		variation, err := ParseVariation(text)
		if err == nil {
			parameters := NewDefaultParameters()
			parameters.Variations = []Variation{variation}
			_, err = New(parameters)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("vary=%s: error %v, expected %q", text, err, expected)
		}
	}
}

func BenchmarkGenerateAccounts(b *testing.B) {
	for _, shape := range []Shape{ShapeTiered, ShapeSparse} {
		b.Run(string(shape), func(b *testing.B) {
			parameters := NewShapeParameters(shape)
			for b.Loop() {
				generator, _ := New(parameters)
				for range generator.GenerateAccounts() {
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/parameters.Rate/parameters.Duration.Seconds(),
				"ns/posting")
		})
	}
}

// Measurements of different releases compare only while a seed gives the same day.
func TestSeedGivesTheDayOfEarlierReleases(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skipf("math.Exp rounds differently on GOARCH=%s", runtime.GOARCH)
	}
	digests := map[Shape]uint64{ShapeChains: 0xea074f16c432c1c0, ShapeSparse: 0xed3d2f71bc3b996, ShapeTiered: 0xa9a7438cda342814}
	for shape, expected := range digests {
		parameters := NewShapeParameters(shape)
		parameters.Duration, parameters.BacklogCount, parameters.ChangesPerSecond = 2*time.Second, 1000, 30
		generator, err := New(parameters)
		if err != nil {
			t.Fatal(err)
		}
		digest := fnv.New64a()
		fmt.Fprint(digest, slices.Collect(generator.GenerateBacklog()), slices.Collect(generator.GenerateEvents()),
			slices.Collect(generator.GenerateAccounts()))
		if digest.Sum64() != expected {
			t.Errorf("shape=%s has digest=%#x, expected %#x", shape, digest.Sum64(), expected)
		}
	}
}
