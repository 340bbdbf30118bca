// Package columnartest generates the journal batches of a busy ledger, for tests.
package columnartest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Traffic describes a stream in which the batch at each cursor has the time cursor * IntervalMS.
type Traffic struct {
	IntervalMS int64
	// SwapCount swaps are locked in each batch, and released 1 to MaxDelay batches later.
	SwapCount, MaxDelay uint64
}

// BuildBatch returns the batch at cursor. It depends on nothing else.
func (t Traffic) BuildBatch(cursor uint64) []byte {
	var encoder journal.Encoder
	timeMS := int64(cursor) * t.IntervalMS
	encoder.BeginBatch(journal.Header{TimeMS: timeMS, PreviousCursor: cursor - 1, BaseSequence: cursor * t.SwapCount})
	for delay := min(t.MaxDelay, cursor-1); delay > 0; delay-- {
		for swapIndex := delay - 1; swapIndex < t.SwapCount; swapIndex += t.MaxDelay {
			for _, leg := range t.buildLocks(cursor-delay, swapIndex) {
				releaseLeg(&leg, swapIndex%50 == 49)
				encoder.AddLeg(&leg)
			}
		}
	}
	encoder.AddAccountOpened(uint32(cursor), fmt.Sprint("firm-", cursor))
	for swapIndex := range t.SwapCount {
		locks := t.buildLocks(cursor, swapIndex)
		posted := locks[0].Allocations[0].Obligation
		posted.Pending = 0
		encoder.AddObligation(&journal.ObligationChange{
			Debtor: locks[0].Payer, Creditor: locks[0].Payee, Action: pb.ObligationAction_OBLIGATION_ACTION_POSTED,
			Obligation: posted, NettableChange: posted.Amount,
		})
		for index := range locks {
			encoder.AddLeg(&locks[index])
		}
	}
	return bytes.Clone(encoder.GetBatch())
}

// buildLocks returns one or two legs, with one or two allocations each.
func (t Traffic) buildLocks(cursor, swapIndex uint64) (legs []journal.Leg) {
	random, timeMS := rand.New(rand.NewPCG(cursor, swapIndex)), int64(cursor)*t.IntervalMS
	number := cursor*t.SwapCount + swapIndex
	secret := sha256.Sum256(fmt.Append(nil, number))
	terms := wire.Terms{
		SubmissionID: fmt.Sprint("finder/a/", number), Hashlock: sha256.Sum256(secret[:]), HopCount: 3,
		Amount: 2 + random.Int64N(1<<28), FirstTimeoutMS: timeMS + 30_000, LeaseUntilMS: timeMS, StaggerMS: 30_000,
	}
	terms.Ledgers[0], terms.Ledgers[1], terms.Ledgers[2] = 1, uint8(1+random.IntN(14)), 1
	for legIndex := range uint8(1 + random.IntN(2)) {
		leg := journal.Leg{
			Payer: random.Uint32N(3000), Payee: random.Uint32N(3000), Terms: terms, Secret: secret, State: pb.LegLocked,
			LegIndex: 2 * legIndex, LockedAtMS: timeMS, NettableChange: -terms.Amount,
			PayerBalance: random.Int64N(1 << 32), PayeeBalance: random.Int64N(1 << 32),
		}
		amounts := []int64{terms.Amount}
		if random.IntN(8) == 0 {
			amounts = []int64{1, terms.Amount - 1}
		}
		for _, amount := range amounts {
			paid := journal.Obligation{
				ID: fmt.Sprint("invoice-", random.IntN(1e6)), Pending: amount, Sequence: number, PostedAtMS: timeMS,
				Amount: amount + random.Int64N(2)*random.Int64N(1<<28),
			}
			paid.PostedAmount = paid.Amount
			if random.IntN(10) == 0 {
				paid.Reference, paid.ValueDate = fmt.Sprint("order ", number), 20270108
			}
			leg.Allocations = append(leg.Allocations, journal.Allocation{Amount: amount, Obligation: paid})
		}
		legs = append(legs, leg)
	}
	return legs
}

func releaseLeg(leg *journal.Leg, isRefund bool) {
	leg.PreviousState, leg.State, leg.NettableChange = pb.LegLocked, pb.LegRefunded, leg.Terms.Amount
	if !isRefund {
		leg.State, leg.IsCredited, leg.NettableChange = pb.LegClaimed, true, 0
		leg.PayeeBalance += leg.Terms.Amount
	}
	for index := range leg.Allocations {
		paid := &leg.Allocations[index].Obligation
		if !isRefund {
			paid.Settled = paid.Pending
		}
		paid.Pending, paid.IsClosed = 0, paid.Settled == paid.Amount
	}
}
