package replay

import (
	"hash/maphash"
	"math/bits"
	"strings"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// postingTable holds the obligations of a file during its replay. It has no pointer
// for each row, so that the collector does not scan millions of them under the traffic.
type postingTable struct {
	rows  []postingRow
	names []string
	// ids is the concatenation of the rows' IDs.
	ids string

	seed maphash.Seed
	// slots is an open-addressing index. A slot is 0, or the low half of an identity's hash followed by at_ms + 1.
	slots []uint64
}

type postingRow struct {
	amount                 int64
	atMS, debtor, creditor uint32
	ledger, idSize         uint16
}

// newPostingTable takes distinct obligations in at_ms order.
func newPostingTable(obligations []dayfile.Obligation) *postingTable {
	t := &postingTable{
		rows: make([]postingRow, len(obligations)), seed: maphash.MakeSeed(),
		slots: make([]uint64, 2*len(obligations)+1),
	}
	nameIndexes := map[string]uint32{}
	getNameIndex := func(name string) uint32 {
		index, found := nameIndexes[name]
		if !found {
			index, t.names = uint32(len(t.names)), append(t.names, name)
			nameIndexes[name] = index
		}
		return index
	}
	var ids strings.Builder
	for index, posted := range obligations {
		ids.WriteString(posted.ID)
		t.rows[index] = postingRow{
			amount: posted.Amount, atMS: uint32(posted.AtMS), ledger: uint16(posted.Ledger),
			idSize: uint16(len(posted.ID)),
			debtor: getNameIndex(posted.Debtor), creditor: getNameIndex(posted.Creditor),
		}
		hash := t.hashIdentity(posted.Ledger, posted.Debtor, posted.ID)
		*t.findSlot(hash) = hash<<32 | uint64(posted.AtMS+1)
	}
	t.ids = ids.String()
	return t
}

func (t *postingTable) iterateEvents(yield func(dayfile.Event) bool) {
	ids := t.ids
	for _, row := range t.rows {
		event := dayfile.Event{
			AtMS: int64(row.atMS), Action: dayfile.ActionPost, ID: ids[:row.idSize], Ledger: uint32(row.ledger),
			Participant: t.names[row.debtor], Counterparty: t.names[row.creditor], Amount: row.amount,
		}
		ids = ids[row.idSize:]
		if !yield(event) {
			return
		}
	}
}

func (t *postingTable) hashIdentity(ledger uint32, debtor, id string) uint64 {
	return maphash.Comparable(t.seed, obligationIdentity{ledger, debtor, id})
}

// findSlot returns the slot of hash, or the empty one at which its probe ends.
// It takes another obligation's slot for that of hash with a probability of 2^-32.
func (t *postingTable) findSlot(hash uint64) *uint64 {
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	for t.slots[index] != 0 && t.slots[index]>>32 != hash<<32>>32 {
		index++
		if index == uint64(len(t.slots)) {
			index = 0
		}
	}
	return &t.slots[index]
}

// findAtMS returns -1 if the file has no such obligation.
func (t *postingTable) findAtMS(hash uint64) int64 {
	return int64(uint32(*t.findSlot(hash))) - 1
}

// findLastAtMS returns the highest at_ms among the obligations of legs, or 0.
func (t *postingTable) findLastAtMS(legs []*pb.Leg) (lastMS int64) {
	// Hashing first lets the cache misses of the look-ups overlap.
	hashes := make([]uint64, 0, 32)
	for _, leg := range legs {
		for _, allocation := range leg.Allocations {
			hashes = append(hashes, t.hashIdentity(leg.Ledger, leg.Payer, allocation.ObligationId))
		}
	}
	for _, hash := range hashes {
		lastMS = max(lastMS, t.findAtMS(hash))
	}
	return lastMS
}
