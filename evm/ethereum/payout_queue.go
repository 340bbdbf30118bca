package ethereum

import (
	"cmp"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// payoutQueue orders the ledger's unpaid totals, most of which may only await the finality of their payment. New totals come
// first, by age. The others follow in rotation, because a transaction can be lost and a token can unblock an address.
type payoutQueue struct {
	entries      map[string]queueEntry
	lastPosition uint64
}

type queueEntry struct {
	position uint64
	// submittedTotal is the total that was last in a batch, or 0 while the address has a new one.
	submittedTotal int64
}

// sortPayouts returns payouts in the queue's order, and forgets every other address.
func (q *payoutQueue) sortPayouts(payouts []*pb.Payout) []*pb.Payout {
	entries := make(map[string]queueEntry, len(payouts))
	for _, payout := range payouts {
		entry, isQueued := q.entries[payout.Address]
		if !isQueued || entry.submittedTotal != 0 && entry.submittedTotal != payout.OrderedTotal {
			q.lastPosition++
			entry = queueEntry{position: q.lastPosition}
		}
		entries[payout.Address] = entry
	}
	q.entries = entries
	return slices.SortedFunc(slices.Values(payouts), func(left, right *pb.Payout) int {
		first, second := entries[left.Address], entries[right.Address]
		return cmp.Or(cmp.Compare(min(first.submittedTotal, 1), min(second.submittedTotal, 1)), cmp.Compare(first.position, second.position))
	})
}

func (q *payoutQueue) moveToEnd(batch []*pb.Payout) {
	for _, payout := range batch {
		q.lastPosition++
		q.entries[payout.Address] = queueEntry{q.lastPosition, payout.OrderedTotal}
	}
}
