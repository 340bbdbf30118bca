package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxInlineIDBytes covers a finder's IDs, and makes a swapState four cache lines.
	maxInlineIDBytes = 33
	// inlineLeg is the link to swapState.firstArrived. Other links are indexes in swapTable.legs, or compact.None.
	inlineLeg int32 = -2
)

// submission is this ledger's part of every attempt to settle one cycle. It is
// in memory while a leg is open, and in history otherwise. A late command loads it again.
type submission struct {
	// index is that of the swapState that holds the submission.
	index int32
	// idHash is the part of the ID's hash that swapTable.submissionIndex uses.
	idHash uint32
	// refusal is the marker that makes the outcome REFUSED.
	refusal      pb.RefusalReason
	openLegCount uint16
	// longID is empty if the ID fits inlineID.
	longID compact.Text
	// isTouched is true while the submission is in Ledger.touchedSubmissions.
	isTouched bool
	// isChanged is true if history lacks the current state.
	isChanged      bool
	inlineIDLength uint8
	inlineID       [maxInlineIDBytes]byte
}

func (s *submission) getInlineID() string { return compact.AliasString(s.inlineID[:s.inlineIDLength]) }

// swapTerms is wire.Terms without the submission ID, and so without a pointer.
type swapTerms struct {
	hashlock                                        wire.Hash
	amount, firstTimeoutMS, staggerMS, leaseUntilMS int64
	businessDate                                    uint32
	ledgers                                         [swap.MaxHops]uint8
	hopCount, attempt                               uint8
	refundGuard                                     bool
}

// setTerms and fillTerms assign single fields. A composite literal would be built on the stack and copied in
// wider words, which stalls the processor until all earlier stores have completed.
func (t *swapTerms) setTerms(terms *wire.Terms) {
	t.hashlock, t.amount, t.firstTimeoutMS = terms.Hashlock, terms.Amount, terms.FirstTimeoutMS
	t.staggerMS, t.leaseUntilMS, t.businessDate = terms.StaggerMS, terms.LeaseUntilMS, terms.BusinessDate
	t.ledgers, t.hopCount, t.attempt, t.refundGuard = terms.Ledgers, terms.HopCount, terms.Attempt, terms.RefundGuard
}

func (t *swapTerms) fillTerms(terms *wire.Terms, submissionID string) {
	terms.Hashlock, terms.SubmissionID, terms.Amount = t.hashlock, submissionID, t.amount
	terms.FirstTimeoutMS, terms.StaggerMS, terms.LeaseUntilMS = t.firstTimeoutMS, t.staggerMS, t.leaseUntilMS
	terms.BusinessDate, terms.Ledgers, terms.HopCount = t.businessDate, t.ledgers, t.hopCount
	terms.Attempt, terms.RefundGuard = t.attempt, t.refundGuard
}

func (t *swapTerms) equalsTerms(terms *wire.Terms) bool {
	var other swapTerms
	other.setTerms(terms)
	return *t == other
}

func (t *swapTerms) getLedgers() []uint8 { return t.ledgers[:t.hopCount] }

func (t *swapTerms) getTimeoutMS(legIndex uint8) int64 {
	schedule := wire.Terms{FirstTimeoutMS: t.firstTimeoutMS, StaggerMS: t.staggerMS, HopCount: t.hopCount}
	return schedule.GetLegTimeoutMS(int(legIndex))
}

// swapState is this ledger's part of one attempt. Most submissions have one attempt with one leg here, so the
// record of the first attempt also holds the submission, and each record holds one leg. A submission without an
// attempt has a record with hopCount 0.
type swapState struct {
	swapTerms
	// deadlineMS is the time at which a leg next needs attention, or noDeadline.
	deadlineMS int64
	// submission is the index of the first attempt, and next that of the following one, in order of arrival.
	index, submission, next int32
	// firstLeg starts the list of legs, in leg index order.
	firstLeg int32
	// legsByState and knownLegs have a bit for the index of each leg that this ledger has seen.
	legsByState [pb.LegRefused + 1]uint8
	knownLegs   uint8
	isCancelled bool
	// lockedLegs and hasAllLockReports are the fields of pb.SwapRecord.
	lockedLegs        uint8
	hasAllLockReports bool
	// isHeld is true while the swap is in Ledger.heldSwaps.
	isHeld bool
	// isClaimedAtOnce is true if one command has claimed all of the legs.
	isClaimedAtOnce bool
	firstArrived    leg
	// owner is zero unless index equals submission.
	owner submission
}

// hasAttempt is false for a free record, and for a submission that has only a refusal marker.
func (s *swapState) hasAttempt() bool { return s.hopCount > 0 }

// moveLeg sets the state of one of the legs.
func (s *swapState) moveLeg(target *leg, legState pb.LegState) {
	bit := target.getBit()
	s.legsByState[target.state] &^= bit
	s.legsByState[legState] |= bit
	target.state = uint8(legState)
}

// compareSwaps is a total order that does not depend on how the swaps came into memory.
func compareSwaps(left, right *swapState) int {
	return bytes.Compare(left.hashlock[:], right.hashlock[:])
}

// hashHashlock needs no seed, because only a shard chooses the hashlock of a stored swap.
func hashHashlock(hashlock *wire.Hash) uint64 { return binary.LittleEndian.Uint64(hashlock[:]) }

// swapTable holds the submissions with an open leg, and those that the current
// request has loaded. A pointer to a record is valid until that request ends.
type swapTable struct {
	records compact.SharedSlab[swapState]
	legs    compact.SharedSlab[leg]
	texts   compact.SharedText

	submissionIndex, hashlockIndex compact.HashIndex
}

func (t *swapTable) getID(source *submission) string {
	if source.inlineIDLength > 0 {
		return source.getInlineID()
	}
	return compact.AliasString(t.texts.Get(source.longID))
}

// getSubmission returns the submission of state for writing. state must be writable.
func (t *swapTable) getSubmission(state *swapState) *submission {
	if state.submission != state.index {
		state = t.records.Modify(state.submission)
	}
	return &state.owner
}

func (t *swapTable) getSubmissionID(state *swapState) string {
	if state.owner.inlineIDLength > 0 {
		return state.owner.getInlineID()
	}
	return t.getID(&t.records.Get(state.submission).owner)
}

// findSubmission returns the record that holds a submission, or nil unless it is in memory.
// hash is compact.HashString(id).
func (t *swapTable) findSubmission(id string, hash uint64) *swapState {
	for index := range t.submissionIndex.Find(hash) {
		if t.getID(&t.records.Get(index).owner) == id {
			return t.records.Modify(index)
		}
	}
	return nil
}

// findSwap returns nil unless the swap is in memory.
func (t *swapTable) findSwap(hashlock *wire.Hash) *swapState {
	for index := range t.hashlockIndex.Find(hashHashlock(hashlock)) {
		if state := t.records.Modify(index); state.hashlock == *hashlock {
			return state
		}
	}
	return nil
}

func (t *swapTable) addRecord() *swapState {
	index, added := t.records.Allocate()
	added.index, added.deadlineMS, added.next, added.firstLeg = index, noDeadline, compact.None, compact.None
	return added
}

// addSubmission returns the record of a new submission, which has no attempt.
func (t *swapTable) addSubmission(id string, hash uint64) *swapState {
	first := t.addRecord()
	owner := &first.owner
	first.submission, owner.index, owner.idHash = first.index, first.index, uint32(hash)
	if len(id) <= maxInlineIDBytes {
		owner.inlineIDLength = uint8(copy(owner.inlineID[:], id))
	} else {
		owner.longID = t.texts.AddString(id)
	}
	t.submissionIndex.Insert(hash, first.index)
	return first
}

// addSwap adds an attempt to the submission that first holds.
func (t *swapTable) addSwap(first *swapState, terms *wire.Terms) *swapState {
	added := first
	if first.hasAttempt() {
		last := first
		for last.next != compact.None {
			last = t.records.Modify(last.next)
		}
		added = t.addRecord()
		added.submission, last.next = first.index, added.index
	}
	added.setTerms(terms)
	t.hashlockIndex.Insert(hashHashlock(&terms.Hashlock), added.index)
	return added
}

// getLeg follows a link of state's list for reading.
func (t *swapTable) getLeg(state *swapState, link int32) *leg {
	if link == inlineLeg {
		return &state.firstArrived
	}
	return t.legs.Get(link)
}

// modifyLeg is getLeg for writing. state must be writable.
func (t *swapTable) modifyLeg(state *swapState, link int32) *leg {
	if link == inlineLeg {
		return &state.firstArrived
	}
	return t.legs.Modify(link)
}

// addLeg adds an empty leg with a legIndex that state does not have.
func (t *swapTable) addLeg(state *swapState, legIndex uint8) *leg {
	link, index, added := &state.firstLeg, inlineLeg, &state.firstArrived
	if state.knownLegs != 0 {
		for *link != compact.None && t.getLeg(state, *link).legIndex < legIndex {
			link = &t.modifyLeg(state, *link).next
		}
		index, added = t.legs.Allocate()
	}
	added.swap, added.next, added.legIndex, added.pair = state.index, *link, legIndex, compact.None
	*link, state.isClaimedAtOnce = index, false
	state.knownLegs |= added.getBit()
	return added
}

// removeSubmission frees the submission that first holds, with its attempts and legs.
func (t *swapTable) removeSubmission(first *swapState) {
	t.submissionIndex.Remove(uint64(first.owner.idHash), first.index)
	t.removeText(first.owner.longID)
	for state := first; ; {
		if state.hasAttempt() {
			t.hashlockIndex.Remove(hashHashlock(&state.hashlock), state.index)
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
		t.records.Remove(state.index)
		if next == compact.None {
			return
		}
		state = t.records.Get(next)
	}
}

func (t *swapTable) removeText(text compact.Text) {
	if text.GetLength() > 0 {
		t.texts.Remove(text)
	}
}

// listSwaps yields the attempts of the submission that first holds.
func (t *swapTable) listSwaps(first *swapState) iter.Seq[*swapState] {
	return func(yield func(*swapState) bool) {
		for state := first; state.hasAttempt() && yield(state) && state.next != compact.None; {
			state = t.records.Modify(state.next)
		}
	}
}

func (t *swapTable) listLegs(state *swapState) iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		for link := state.firstLeg; link != compact.None; {
			member := t.modifyLeg(state, link)
			link = member.next
			if !yield(member) {
				return
			}
		}
	}
}

// readLegs is listLegs for a caller that modifies none.
func (t *swapTable) readLegs(state *swapState) iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		for link := state.firstLeg; link != compact.None; {
			member := t.getLeg(state, link)
			if !yield(member) {
				return
			}
			link = member.next
		}
	}
}

// findLeg returns nil unless this ledger has seen the leg.
func (t *swapTable) findLeg(state *swapState, legIndex uint8) *leg {
	if state.knownLegs&(1<<legIndex) == 0 {
		return nil
	}
	link := state.firstLeg
	for t.getLeg(state, link).legIndex != legIndex {
		link = t.getLeg(state, link).next
	}
	return t.modifyLeg(state, link)
}

// selectLedgerLegs returns a bit for the index of each leg that is on ledger.
func (t *swapTerms) selectLedgerLegs(ledger uint32) (selected uint8) {
	for legIndex, candidate := range t.getLedgers() {
		if uint32(candidate) == ledger {
			selected |= 1 << legIndex
		}
	}
	return selected
}
