package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getLastLookahead returns zeros if the journal has none.
func (f *fixture) getLastLookahead() (lookahead journal.Lookahead) {
	var reader journal.Reader
	require.NoError(f.t, f.history.GetReader().ReadRecords(machine.StreamEvents, 0, func(_ uint64, batch []byte) bool {
		for reader.Reset(batch); reader.ReadRecord(); {
			if reader.Kind == journal.KindLookahead {
				lookahead = reader.DecodeLookahead()
			}
		}
		return true
	}))
	return lookahead
}

// grantFirstWindow posts debtCount debts of alice to bob, and reserves as many as one leg can pay.
func (f *fixture) grantFirstWindow(debtCount, referenceBytes int, getAmount func(index int) int64) {
	f.depositFunds("alice", swap.MaxAmount)
	for index := range debtCount {
		f.requireAccepted(&pb.PostCommand{
			Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: getAmount(index),
			Reference: strings.Repeat("r", referenceBytes),
		})
	}
	f.requireAccepted(buildPairLeg("first", f.getNettableTotal()))
}

func TestLookaheadCoversEqualDebtsFromItsVersionOn(t *testing.T) {
	for version, expected := range map[uint8][2]int64{
		machine.VersionLookaheads - 1: {}, machine.VersionLookaheads: {500 * 10, 249*10 + 1},
	} {
		f := newFixture(t)
		f.version = version
		f.grantFirstWindow(1000, 0, func(int) int64 { return 10 })
		if actual := f.getLastLookahead(); [2]int64{actual.Amount, actual.MaxLegAmount} != expected {
			t.Errorf("version=%d records lookahead=%+v, expected the amount and the largest leg %v", version, actual, expected)
		}
	}
}

func TestLegsWithinALookaheadAreGrantedOldestFirst(t *testing.T) {
	for seed := range uint64(12) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		sigma, referenceBytes := float64(seed%4), int(seed%3)*60
		f.grantFirstWindow(1200, referenceBytes, func(int) int64 { return 1 + int64(1000*math.Exp(sigma*random.NormFloat64())) })
		lookahead := f.getLastLookahead()
		if lookahead.Amount == 0 && sigma < 3 {
			t.Fatalf("seed=%d with sigma=%v records no lookahead", seed, sigma)
		}
		for rest := f.getNettableTotal() + lookahead.Amount; rest > 0 && lookahead.Amount > 0; {
			// A leg of a random amount changes the obligation at which the next ones begin.
			amount := min(rest, lookahead.MaxLegAmount)
			if random.IntN(4) == 0 {
				amount = 1 + random.Int64N(amount)
			}
			_, expected := f.allocateByScan(amount)
			f.expectReserve(buildPairLeg(fmt.Sprint("leg", rest), amount), pb.LegLocked, 0, formatAllocations(expected))
			rest -= amount
		}
	}
}

func TestLookaheadOfLargeDebtsStaysWithinTheLargestAmount(t *testing.T) {
	f := newFixture(t)
	f.grantFirstWindow(2000, 0, func(int) int64 { return swap.MaxAmount / 600 })
	if total := f.getNettableTotal() + f.getLastLookahead().Amount; total != swap.MaxAmount {
		t.Errorf("the window and its lookahead have total=%d, expected %d", total, swap.MaxAmount)
	}
}
