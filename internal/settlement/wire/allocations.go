package wire

import (
	"iter"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Allocations is an encoded sequence of (obligation ID, amount). A leg without any is a pair
// leg: its ledger chooses the obligations when it grants the leg.
type Allocations []byte

// AppendAllocation adds one allocation to encoded, which may be the end of any buffer.
func AppendAllocation[ID ~string | ~[]byte](encoded Allocations, obligationID ID, amount int64) Allocations {
	return appendInt(appendBytes(encoded, obligationID), amount)
}

// AppendAllocationMessages adds each of messages to encoded.
func AppendAllocationMessages(encoded Allocations, messages []*pb.Allocation) Allocations {
	for _, message := range messages {
		encoded = AppendAllocation(encoded, swap.GetAllocationID(message), message.GetAmount())
	}
	return encoded
}

// Iterate yields each obligation ID, which aliases a, with its amount. A malformed
// allocation is the last, and has amount 0, which no validation accepts.
func (a Allocations) Iterate() iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for d := newFieldDecoder(a); d.HasMore(); {
			if !yield(d.ReadString(), d.ReadInt()) {
				return
			}
		}
	}
}

// GetFirst is the first result of Iterate.
func (a Allocations) GetFirst() (id string, amount int64) {
	d := newFieldDecoder(a)
	return d.ReadString(), d.ReadInt()
}

// IsCashLeg reports whether the first allocation has a purpose in place of an obligation.
func (a Allocations) IsCashLeg() bool {
	if len(a) == 0 {
		return false
	}
	id, _ := a.GetFirst()
	return swap.IsPurposeID(id)
}

// BuildMessages returns a copy of the allocations.
func (a Allocations) BuildMessages() (messages []*pb.Allocation) {
	for obligationID, amount := range a.Iterate() {
		messages = append(messages, swap.SetAllocation(&pb.Allocation{}, strings.Clone(obligationID), amount))
	}
	return messages
}
