package debts

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// A lookahead tells the finder how it can have several legs of a busy pair in flight, although each must fit the window
// that it meets. It changes no state. See journal/decisions/pair-window.md.
const (
	// maxLookaheadCount bounds the obligations that are read for one pair, and entryLookaheadCount those for one entry.
	maxLookaheadCount, entryLookaheadCount = 8_000, 32_000
	// maxLookaheadLegCount bounds the legs that a window and its lookahead need.
	maxLookaheadLegCount = 128
	// One in 2^lookaheadSampleBits obligations causes a lookahead, so that the work follows the number of paid ones.
	lookaheadSampleBits = 5
)

// startsLookahead reports whether the reservation of the rest of o marks its pair as busy. Unlike getPriority, it is the
// same in every process.
func (o *Obligation) startsLookahead() bool {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return o.sequence*fibonacciMultiplier>>(64-lookaheadSampleBits) == 0
}

// TakeBusyPairs returns, in ascending order, the parties of the pairs that have been marked as busy since its last call.
// No partition may have a deferred operation.
func (t *Table) TakeBusyPairs() (pairs [][SideCount]int32) {
	for number := range t.partitions {
		partition := &t.partitions[number]
		pairs, partition.busyPairs = append(pairs, partition.busyPairs...), partition.busyPairs[:0]
	}
	slices.SortFunc(pairs, compareParties)
	return slices.Compact(pairs)
}

// ComputeLookaheads returns the lookaheads of those of pairs that have one.
func (t *Table) ComputeLookaheads(pairs [][SideCount]int32) (lookaheads []journal.Lookahead) {
	// The ledger is busy enough with one leg of each of that many pairs.
	if len(pairs) == 0 || len(pairs)*swap.MaxPairAllocations > entryLookaheadCount {
		return nil
	}
	maxCount := min(maxLookaheadCount, entryLookaheadCount/len(pairs))
	sums := make([]prefixSum, 1, 1+maxCount)
	for _, parties := range pairs {
		partition := t.GetPartition(parties[SideDebtor])
		index := partition.FindPair(parties[SideDebtor], parties[SideCreditor])
		if index == compact.None || partition.GetPair(index).windowEnd == compact.None {
			continue
		}
		owner, obligations := partition.GetPair(index), &partition.obligations
		sums = obligations.appendPrefixSums(sums[:1], owner.nettableRoot, maxCount)
		if total, maxLegAmount := obligations.findLegBound(sums); total > owner.GetNettableAmount() {
			lookaheads = append(lookaheads, journal.Lookahead{
				Debtor: uint32(parties[SideDebtor]), Creditor: uint32(parties[SideCreditor]),
				Amount: total - owner.GetNettableAmount(), MaxLegAmount: maxLegAmount,
			})
		}
	}
	return lookaheads
}

// prefixSum at index N sums the first N nettable obligations of a pair.
type prefixSum struct {
	amount int64
	weight int
}

// appendPrefixSums extends sums by the obligations in the tree at root, until sums covers maxCount or swap.MaxAmount.
func (t *obligationTable) appendPrefixSums(sums []prefixSum, root int32, maxCount int) []prefixSum {
	for ; root != compact.None; root = t.records.Get(root).children[childNewer] {
		source := t.records.Get(root)
		sums = t.appendPrefixSums(sums, source.children[childOlder], maxCount)
		last := sums[len(sums)-1]
		if len(sums) > maxCount || last.amount >= swap.MaxAmount {
			break
		}
		sums = append(sums, prefixSum{last.amount + source.GetNettableAmount(), last.weight + t.getWeight(source)})
	}
	return sums
}

// findLegBound returns the largest total such that legs of at most maxLegAmount, whose sum is at most total, each fit
// the window in any order, and maxLookaheadLegCount of them reach total.
func (t *obligationTable) findLegBound(sums []prefixSum) (total, maxLegAmount int64) {
	count, maxLegAmount := len(sums)-1, swap.MaxAmount
	for start, end := 0, 0; ; start++ {
		// The window that begins at start ends before end.
		for end < count && t.isWithinLimits(end+1-start, sums[end+1].weight-sums[start].weight) {
			end++
		}
		// A leg reaches beyond this window only if total does. It may begin at the last minor unit of the first obligation.
		total = min(sums[end].amount, swap.MaxAmount)
		capacity := sums[end].amount - sums[start+1].amount + 1
		if total/maxLookaheadLegCount >= maxLegAmount {
			return maxLegAmount * maxLookaheadLegCount, maxLegAmount
		}
		if end == count || total/maxLookaheadLegCount >= capacity {
			return total, maxLegAmount
		}
		maxLegAmount = min(maxLegAmount, capacity)
	}
}
