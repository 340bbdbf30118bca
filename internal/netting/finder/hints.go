package finder

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// A hint adds a post to the view as soon as its ledger's leader has admitted it. The post's record in the journal then
// adds nothing. A hint whose entry lacks that record is subtracted again. See journal/decisions/post-hints.md.

// maxHintCount bounds the hints of a ledger whose journal has stalled.
const maxHintCount = 1 << 16

type hintKey struct {
	pairgraph.Pair
	amount int64
}

type queuedHint struct {
	hintKey
	cursor uint64
}

// hintTable holds the hints of one ledger until the journal reaches their cursors.
type hintTable struct {
	queue compact.Queue[queuedHint]
	// unconfirmedCounts counts the hints in queue that no record has matched.
	unconfirmedCounts map[hintKey]int
	// queuedCounts counts all of them. A record matches the oldest hint of its key.
	queuedCounts map[hintKey]int
}

// NeedsHints reports whether hints would start cycles sooner. Otherwise they only cost CPU.
func (f *Finder) NeedsHints() bool {
	return f.isActive && !f.isRateHigh() && f.config.NettingWindow.Milliseconds() <= chainSpanMS
}

// DecodeHint passes a hint of the ledger's leader to visit. Call RetractHints before the hints of another stream.
func (d *Decoder) DecodeHint(hint machine.Hint, visit func(*Input)) error {
	// The journal may have overtaken the hint.
	if d.cursor == 0 || hint.Cursor <= d.cursor || d.hints.queue.GetLength() >= maxHintCount {
		return nil
	}
	posts, err := wire.DecodePostHints(hint.Data)
	if err != nil {
		return fmt.Errorf("decode a hint of ledger %d for cursor=%d: %w", getLedgerID(d.ledger), hint.Cursor, err)
	}
	input := d.newInput()
	for _, post := range posts {
		pair := pairgraph.Pair{Debtor: d.internName(post.Debtor), Creditor: d.internName(post.Creditor)}
		d.hints.addHint(queuedHint{hintKey{pair, post.Amount}, hint.Cursor})
		input.events = append(input.events, event{Pair: pair, kind: kindDebt, debtChange: post.Amount})
	}
	input.isHint, input.participantCount = true, d.participantCount
	visit(input)
	return nil
}

// RetractHints subtracts the hints that the journal has not confirmed. A post that commits nevertheless is added again.
func (d *Decoder) RetractHints(visit func(*Input)) {
	if d.hints.queue.GetLength() > 0 {
		input := d.newInput()
		input.isHint, input.events = true, d.hints.removeHints(input.events, ^uint64(0))
		visit(input)
	}
}

func (t *hintTable) addHint(added queuedHint) {
	if t.queuedCounts == nil {
		t.queuedCounts, t.unconfirmedCounts = map[hintKey]int{}, map[hintKey]int{}
	}
	t.queue.Push(added)
	t.queuedCounts[added.hintKey]++
	t.unconfirmedCounts[added.hintKey]++
}

// confirmHints clears each increase of a debt in events that a hint has anticipated. If that was another post's hint,
// the view has too little until that post's record arrives, and never too much.
func (t *hintTable) confirmHints(events []event) {
	for index := 0; index < len(events) && len(t.unconfirmedCounts) > 0; index++ {
		e := &events[index]
		if key := (hintKey{e.Pair, e.debtChange}); e.kind == kindDebt && t.unconfirmedCounts[key] > 0 {
			decrementCount(t.unconfirmedCounts, key)
			e.debtChange = 0
		}
	}
}

// removeHints removes the hints up to cursor, and appends to events the retraction of each unconfirmed one.
func (t *hintTable) removeHints(events []event, cursor uint64) []event {
	for t.queue.GetLength() > 0 && t.queue.Peek().cursor <= cursor {
		key := t.queue.Pop().hintKey
		if t.unconfirmedCounts[key] == t.queuedCounts[key] {
			decrementCount(t.unconfirmedCounts, key)
			events = append(events, event{Pair: key.Pair, kind: kindDebt, debtChange: -key.amount})
		}
		decrementCount(t.queuedCounts, key)
	}
	return events
}

func decrementCount(counts map[hintKey]int, key hintKey) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
