// Package swaps holds one ledger's part of the cycles in flight: submissions, their attempts and their legs, with
// their deadlines, and the tombstones of those that have ended. It decides nothing. It owns the links between these
// records and their texts, and package ledger sets their exported fields by its rules.
package swaps

import (
	"encoding/binary"
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

const (
	// maxInlineIDBytes covers a finder's IDs, and makes a Swap four cache lines.
	maxInlineIDBytes = 33
	// inlineLeg is the link to Swap.firstArrived. Other links are indexes in Table.legs, or compact.None.
	inlineLeg int32 = -2
)

// HashHashlock needs no seed, because only a shard chooses the hashlock of a stored swap.
func HashHashlock(hashlock *wire.Hash) uint64 { return binary.LittleEndian.Uint64(hashlock[:]) }

// Table holds the submissions with an open leg, and those that the current
// request has loaded. A pointer to a record is valid until that request ends.
type Table struct {
	records compact.SharedSlab[Swap]
	legs    compact.SharedSlab[Leg]
	texts   compact.SharedText

	submissionIndex compact.BucketIndex
	// hashlockIndex keeps the order of arrival, because a swap from history may have the hashlock of an open one.
	hashlockIndex compact.HashIndex
}

// GetSwap returns the record at index for reading.
func (t *Table) GetSwap(index int32) *Swap { return t.records.Get(index) }

// ModifySwap is GetSwap for writing.
func (t *Table) ModifySwap(index int32) *Swap { return t.records.Modify(index) }

func (t *Table) getID(source *Submission) string {
	if source.inlineIDLength > 0 {
		return source.getInlineID()
	}
	return compact.AliasString(t.texts.Get(source.longID))
}

// GetSubmission returns the submission of state for writing. state must be writable.
func (t *Table) GetSubmission(state *Swap) *Submission {
	if state.submission != state.Index {
		state = t.records.Modify(state.submission)
	}
	return &state.Owner
}

// GetSubmissionID returns a string that aliases the submission's record.
func (t *Table) GetSubmissionID(state *Swap) string {
	if state.Owner.inlineIDLength > 0 {
		return state.Owner.getInlineID()
	}
	return t.getID(&t.records.Get(state.submission).Owner)
}

// FindSubmission returns the record that holds a submission, or nil unless it is in memory.
// hash is compact.HashString(id).
func (t *Table) FindSubmission(id string, hash uint64) *Swap {
	for index := range t.submissionIndex.Find(hash) {
		if t.getID(&t.records.Get(index).Owner) == id {
			return t.records.Modify(index)
		}
	}
	return nil
}

// FindSwap returns nil unless the swap is in memory.
func (t *Table) FindSwap(hashlock *wire.Hash) *Swap {
	for index := range t.hashlockIndex.Find(HashHashlock(hashlock)) {
		if state := t.records.Modify(index); state.Hashlock == *hashlock {
			return state
		}
	}
	return nil
}

func (t *Table) addRecord() *Swap {
	index, added := t.records.Allocate()
	added.Index, added.DeadlineMS, added.next, added.firstLeg = index, NoDeadline, compact.None, compact.None
	return added
}

// AddSubmission returns the record of a new submission, which has no attempt.
func (t *Table) AddSubmission(id string, hash uint64) *Swap {
	first := t.addRecord()
	owner := &first.Owner
	first.submission, owner.Index, owner.idHash = first.Index, first.Index, uint32(hash)
	if len(id) <= maxInlineIDBytes {
		owner.inlineIDLength = uint8(copy(owner.inlineID[:], id))
	} else {
		owner.longID = t.texts.AddString(id)
	}
	t.submissionIndex.Insert(hash, first.Index)
	return first
}

// AddSwap adds an attempt to the submission that first holds.
func (t *Table) AddSwap(first *Swap, terms *wire.Terms) *Swap {
	added := first
	if first.HasAttempt() {
		last := first
		for last.next != compact.None {
			last = t.records.Modify(last.next)
		}
		added = t.addRecord()
		added.submission, last.next = first.Index, added.Index
	}
	added.setTerms(terms)
	t.hashlockIndex.Insert(HashHashlock(&terms.Hashlock), added.Index)
	return added
}

// getLeg follows a link of state's list for reading.
func (t *Table) getLeg(state *Swap, link int32) *Leg {
	if link == inlineLeg {
		return &state.firstArrived
	}
	return t.legs.Get(link)
}

// modifyLeg is getLeg for writing. state must be writable.
func (t *Table) modifyLeg(state *Swap, link int32) *Leg {
	if link == inlineLeg {
		return &state.firstArrived
	}
	return t.legs.Modify(link)
}

// AddLeg adds an empty leg with a legIndex that state does not have.
func (t *Table) AddLeg(state *Swap, legIndex uint8) *Leg {
	link, index, added := &state.firstLeg, inlineLeg, &state.firstArrived
	if state.knownLegs != 0 {
		for *link != compact.None && t.getLeg(state, *link).LegIndex < legIndex {
			link = &t.modifyLeg(state, *link).next
		}
		index, added = t.legs.Allocate()
	}
	added.Swap, added.next, added.LegIndex, added.Pair = state.Index, *link, legIndex, compact.None
	*link, state.IsClaimedAtOnce = index, false
	state.knownLegs |= added.GetBit()
	return added
}

// RemoveSubmission frees the submission that first holds, with its attempts and legs.
func (t *Table) RemoveSubmission(first *Swap) {
	t.submissionIndex.Remove(uint64(first.Owner.idHash), first.Index)
	t.removeText(first.Owner.longID)
	for state := first; ; {
		if state.HasAttempt() {
			t.hashlockIndex.Remove(HashHashlock(&state.Hashlock), state.Index)
		}
		for link := state.firstLeg; link != compact.None; {
			member, removed := t.getLeg(state, link), link
			t.removeText(member.names)
			t.removeText(member.allocations)
			link = member.next
			if removed != inlineLeg {
				t.legs.Remove(removed)
			}
		}
		next := state.next
		t.records.Remove(state.Index)
		if next == compact.None {
			return
		}
		state = t.records.Get(next)
	}
}

func (t *Table) removeText(text compact.Text) {
	if text.GetLength() > 0 {
		t.texts.Remove(text)
	}
}

// ListSwaps yields the attempts of the submission that first holds.
func (t *Table) ListSwaps(first *Swap) iter.Seq[*Swap] {
	return func(yield func(*Swap) bool) {
		for state := first; state.HasAttempt() && yield(state) && state.next != compact.None; {
			state = t.records.Modify(state.next)
		}
	}
}

// ListLegs yields the legs of state for writing, in leg index order.
func (t *Table) ListLegs(state *Swap) iter.Seq[*Leg] {
	return func(yield func(*Leg) bool) {
		for link := state.firstLeg; link != compact.None; {
			member := t.modifyLeg(state, link)
			link = member.next
			if !yield(member) {
				return
			}
		}
	}
}

// ReadLegs is ListLegs for a caller that modifies none.
func (t *Table) ReadLegs(state *Swap) iter.Seq[*Leg] {
	return func(yield func(*Leg) bool) {
		for link := state.firstLeg; link != compact.None; {
			member := t.getLeg(state, link)
			if !yield(member) {
				return
			}
			link = member.next
		}
	}
}

// FindLeg returns nil unless this ledger has seen the leg.
func (t *Table) FindLeg(state *Swap, legIndex uint8) *Leg {
	if state.knownLegs&(1<<legIndex) == 0 {
		return nil
	}
	link := state.firstLeg
	for t.getLeg(state, link).LegIndex != legIndex {
		link = t.getLeg(state, link).next
	}
	return t.modifyLeg(state, link)
}
