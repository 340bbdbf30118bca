package finder_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

var quoteSeedCount = flag.Int("quote-seeds", 300, "the number of random books whose quotes are deposited")

func TestDepositClearsItsWholeQuoteUnderAnEscrowCap(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "b", EscrowCap: new(int64(10_000))})
	f.postObligation(1, "a", "b", 10_000_000)
	f.postFunded(2, "b", "a", 10_000_000)
	f.runUntilIdle()
	option := f.computeOptions(f.copyBook(), "a")[0]
	if actual := f.followOption("a", option); actual != option.Estimated || actual != 10_000_000 ||
		option.Cleared != 520_000 {
		t.Errorf("cleared=%d after option=%+v, expected 10000000, and a quote of 64 rounded caps", actual, option)
	}
}

// In the book of seed 283, a deposit clears a tenth of its estimate.
func TestDepositClearsAtLeastItsQuoteOnRandomBooks(t *testing.T) {
	longtest.SkipIfShort(t)
	var shares []float64
	for seed := range uint64(*quoteSeedCount) {
		f := newScarceBook(t, rand.New(rand.NewPCG(seed, 0)), 6+int(seed%283%20))
		random := rand.New(rand.NewPCG(seed, 1))
		if seed%3 == 0 {
			f.restrictRandomAccounts(random)
		}
		for _, firm := range append([]int{1}, random.Perm(6)[:3]...) {
			name := fmt.Sprint(firm)
			if f.finder.BuildAdviceRequest(name) == nil {
				continue
			}
			options := f.computeOptions(f.copyBook(), name)
			if len(options) == 0 {
				continue
			}
			option := options[int(seed%283)%len(options)]
			actual := f.followOption(name, option)
			if actual < option.Cleared {
				t.Errorf("seed=%d: firm %s cleared=%d, expected at least the quote of %+v", seed, name, actual, option)
			}
			shares = append(shares, float64(option.Cleared)/float64(min(actual, option.Deposit)))
		}
	}
	slices.Sort(shares)
	t.Logf("%d quotes, as a share of the lesser of deposit and cleared amount: p5=%.2f p50=%.2f",
		len(shares), shares[len(shares)/20], shares[len(shares)/2])
	if len(shares) < *quoteSeedCount || shares[len(shares)/2] < 0.8 {
		t.Error("expected a quote for each seed, and a median share of at least 0.8")
	}
}

// restrictRandomAccounts gives two of the first six firms escrow caps, and takes the mandate of one.
func (f *fixture) restrictRandomAccounts(random *rand.Rand) {
	for _, escrowCap := range []int64{swap.LeastEscrowCap, 20_000 + random.Int64N(100_000)} {
		f.configureAccount(1+random.Uint32N(3),
			&pb.ConfigureAccountCommand{Participant: fmt.Sprint(random.IntN(6)), EscrowCap: &escrowCap})
	}
	f.setSelfLocking(fmt.Sprint(random.IntN(6)), true)
	f.approveLock = func(*pb.CycleSubmission) bool { return true }
	f.runUntilIdle()
}

func TestAdviceNamesNoDepositForAnAccountWithTheLeastCap(t *testing.T) {
	for ledgerID, participant := range map[uint32]string{1: "a", 2: "b"} {
		f := newFixture(t, newConfig())
		f.configureAccount(ledgerID,
			&pb.ConfigureAccountCommand{Participant: participant, EscrowCap: new(int64(swap.LeastEscrowCap))})
		f.postObligation(1, "a", "b", 900)
		f.postFunded(2, "b", "a", 900)
		f.expectOptions("a")
	}
}
