package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// orderStepsPerClosing entries of the order are compacted for each obligation
// that closes, so that no entry waits for a pass over all of them.
const orderStepsPerClosing = 4

// prefetchBatchSize records are loaded together by a scan. They fit the first-level cache.
const prefetchBatchSize = 32

// obligation mirrors pb.Obligation, which documents the fields.
type obligation struct {
	// sequence and children come first, so that a search of a tree or of the order reads one cache line.
	sequence uint64
	// children are the subtrees of older and of newer obligations in a tree of the pair.
	children                            [2]int32
	amount, pending, settled, cancelled int64
	postedAmount, postedAtMS            int64
	// lastPaymentCursor is that of the last entry that paid a part, or 0.
	lastPaymentCursor uint64
	// debtDigest is the result of computeDebtDigest.
	debtDigest       uint64
	debtor, creditor int32
	// text is described at idOffset.
	text     compact.Text
	idLength uint8
	flags    obligationFlags
}

type obligationFlags uint8

// The values are stored in snapshots.
const (
	flagCancelRequested obligationFlags = 1 << iota
	// flagClosed marks a record that is freed before the current entry ends.
	flagClosed
	flagHeldByDebtor
	flagHeldByCreditor
	// flagNotDue is set until an entry at or after the due time clears it.
	flagNotDue
)

func (o *obligation) hasFlag(flag obligationFlags) bool { return o.flags&flag != 0 }

// isEligible reports whether a new leg may pay the obligation.
func (o *obligation) isEligible() bool { return o.flags == 0 }

func (o *obligation) getFreeAmount() int64 { return o.amount - o.pending - o.settled }

// getNettableAmount returns the part that a new leg may pay.
func (o *obligation) getNettableAmount() int64 {
	if !o.isEligible() {
		return 0
	}
	return o.getFreeAmount()
}

// An obligation's text is its machine.IDKey, which is too costly to compute twice, its ID and its encoded attributes.
const idOffset = len(machine.IDKey{})

func (o *obligation) getID(text []byte) string {
	return compact.AliasString(text[idOffset:][:o.idLength])
}

func (o *obligation) getAttributes(text []byte) wire.Attributes {
	return wire.DecodeAttributes(text[idOffset+int(o.idLength):])
}

// fillMessage overwrites message, whose strings then alias text.
func (o *obligation) fillMessage(message *pb.Obligation, ledger uint32, text []byte, debtor, creditor string) {
	attributes := o.getAttributes(text)
	*message = pb.Obligation{
		Ledger:          ledger,
		Debtor:          debtor,
		Id:              o.getID(text),
		Creditor:        creditor,
		Amount:          o.amount,
		Pending:         o.pending,
		Settled:         o.settled,
		State:           pb.ObligationState_OBLIGATION_STATE_OPEN,
		CancelRequested: o.hasFlag(flagCancelRequested),
		PostedAmount:    o.postedAmount,
		PostedAtMs:      o.postedAtMS,
		Sequence:        o.sequence,
		Cancelled:       o.cancelled,
		ValueDate:       swap.FormatDate(attributes.ValueDate),
		DueAtMs:         attributes.DueAtMS,
		Reference:       attributes.Reference,
		CounterpartyId:  attributes.CounterpartyID,
		HeldByDebtor:    o.hasFlag(flagHeldByDebtor),
		HeldByCreditor:  o.hasFlag(flagHeldByCreditor),
	}
}

// obligationTable holds the open obligations of one partition.
type obligationTable struct {
	records compact.SharedSlab[obligation]
	texts   compact.SharedText
	index   compact.ShardedIndex
	// order is ascending, apart from gap. Up to about half of its entries are of closed obligations.
	order compact.SharedArray[orderEntry]
	gap   orderGap
	// dueTimers has a timer for each obligation with flagNotDue, and others that are outdated.
	dueTimers timerHeap
	// closed lists the records that the current entry has closed. A queued leg may still refer to them.
	closed    []closedObligation
	openCount int
}

type closedObligation struct {
	index, pair int32
	hash        uint64
}

// orderEntry lets a filtered list skip most obligations without reading their records.
type orderEntry struct {
	sequence uint64
	index    int32
	// hints is the result of buildHints.
	hints uint32
}

// orderGap is the unused range [start, end) that a compaction moves through the order. It is zero between them.
type orderGap struct{ start, end int32 }

func hashObligation(debtor int32, id string) uint64 {
	return combineObligationHash(debtor, compact.HashString(id))
}

func combineObligationHash(debtor int32, idHash uint64) uint64 {
	return compact.HashPair(uint64(debtor), idHash)
}

func (t *obligationTable) getID(source *obligation) string {
	return source.getID(t.texts.Get(source.text))
}

// findIndex returns the index of an open obligation, or compact.None. debtor may be compact.None.
func (t *obligationTable) findIndex(debtor int32, id string) int32 {
	return t.findHashed(debtor, id, compact.HashString(id))
}

func (t *obligationTable) findHashed(debtor int32, id string, idHash uint64) int32 {
	for index := range t.index.Find(combineObligationHash(debtor, idHash)) {
		candidate := t.records.Get(index)
		if candidate.debtor == debtor && !candidate.hasFlag(flagClosed) && t.getID(candidate) == id {
			return index
		}
	}
	return compact.None
}

func (t *obligationTable) compactOrder(stepCount int32, prefetcher *compact.Prefetcher) {
	for end := min(t.gap.end+stepCount, t.order.GetLength()); t.gap.end < end; {
		batchEnd := min(t.gap.end+prefetchBatchSize, end)
		for position := t.gap.end; position < batchEnd; position++ {
			compact.Prefetch(prefetcher, t.records.Get(t.order.Get(position).index))
		}
		prefetcher.Flush()
		for ; t.gap.end < batchEnd; t.gap.end++ {
			if entry := *t.order.Get(t.gap.end); t.records.Get(entry.index).sequence == entry.sequence {
				*t.order.Modify(t.gap.start) = entry
				t.gap.start++
			}
		}
	}
	if t.gap.end == t.order.GetLength() {
		t.order.Truncate(t.gap.start)
		t.gap = orderGap{}
	}
}
