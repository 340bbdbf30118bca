package debts

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Ref is an open obligation, or one that the current command has closed. It is valid while the
// goroutine that has found it may use the partition.
type Ref struct {
	partition *Partition
	index     int32
}

// GetRecord returns the present state of the obligation, which also shows its later changes.
func (r Ref) GetRecord() *Obligation { return r.partition.obligations.records.Get(r.index) }

// GetText returns the argument of the Obligation methods that take a text. A new value date invalidates it.
func (r Ref) GetText() []byte { return r.partition.obligations.texts.Get(r.GetRecord().text) }

// GetID returns a string that aliases the obligation's text.
func (r Ref) GetID() string { return r.GetRecord().GetID(r.GetText()) }

// GetAttributes returns strings that alias the obligation's text.
func (r Ref) GetAttributes() wire.Attributes {
	return r.GetRecord().GetAttributes(r.GetText())
}

// GetIndex returns the argument of Partition.GetObligation.
func (r Ref) GetIndex() int32 { return r.index }

// GetObligation takes the index of an obligation that is open, or that the current command has closed.
func (d *Partition) GetObligation(index int32) Ref { return Ref{d, index} }

// FindObligation finds only an open obligation. debtor may be compact.None.
func (d *Partition) FindObligation(debtor int32, id string) (found Ref, isFound bool) {
	return d.FindHashedObligation(debtor, id, compact.HashString(id))
}

// FindHashedObligation is findObligation with idHash = compact.HashString(id).
func (d *Partition) FindHashedObligation(debtor int32, id string, idHash uint64) (found Ref, isFound bool) {
	index := d.obligations.findHashed(debtor, id, idHash)
	return Ref{d, index}, index != compact.None
}

// Change is a change outside any cycle. A field that is zero changes nothing.
type Change struct {
	// Action is UNSPECIFIED for a change that has no public event.
	Action   pb.ObligationAction
	Operator string
	// Amount is the new total, of which a reduction is a write-off. paid is the amount of a direct payment.
	Amount, Paid int64
	// ValueDate is the new value date, which starts at DueAtMS.
	ValueDate              uint32
	DueAtMS                int64
	SetFlags, ClearedFlags Flags
	// AwaitsRelease gives the obligation FlagNotDue even if DueAtMS has come.
	AwaitsRelease bool
	// NeedsRecord gives a change without an Action a record even if the pair's nettable amount stays.
	NeedsRecord bool
	// RanksUrgent moves an urgent obligation before the routine ones of its pair.
	RanksUrgent bool
	// Extension replaces that of the obligation.
	Extension wire.Extension
}

// ApplyChange changes an open obligation in the entry with timeMS and cursor, and closes it if nothing is left to pay.
// It adds a record to the output, unless the change has no action and leaves the pair's nettable amount as it is.
func (r Ref) ApplyChange(change *Change, timeMS int64, cursor uint64) (hasRecord bool) {
	d, target := r.partition, r.partition.obligations.records.Modify(r.index)
	pairIndex := d.pairs.findIndex(target.debtor, target.creditor)
	owner := d.modifyPair(pairIndex)
	nettableBefore, pairBefore := target.GetNettableAmount(), owner.GetNettableAmount()
	if change.RanksUrgent {
		d.obligations.detachFromPair(owner, r.index, nettableBefore)
		target.flags |= flagRanked
		d.obligations.attachToPair(owner, r.index)
	}
	if change.Amount != 0 {
		target.amount, target.cancelled = change.Amount, max(target.cancelled+target.amount-change.Amount, 0)
	}
	target.settled += change.Paid
	target.flags = target.flags&^change.ClearedFlags | change.SetFlags
	if change.ValueDate != 0 {
		d.changeValueDate(r.index, change, timeMS)
	}
	if change.Extension != "" {
		d.changeExtension(target, change.Extension)
	}
	d.updateObligation(r.index, pairIndex, nettableBefore)
	nettableChange := owner.GetNettableAmount() - pairBefore
	if change.Action == pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED && nettableChange == 0 && !change.NeedsRecord {
		return false
	}
	d.addChange(target, change, nettableChange)
	if change.Paid > 0 {
		// The record has the previous cursor, so the obligation's payments form a chain.
		target.lastPaymentCursor = cursor
	}
	return true
}
