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

// submission is this ledger's part of every attempt to settle one cycle. It is
// in memory while a leg is open, and in history otherwise. A late command loads it again.
type submission struct {
	index int32
	// firstSwap starts the list of attempts, in order of arrival.
	firstSwap int32
	// idHash is the part of the ID's hash that swapTable.submissionIndex uses.
	idHash uint32
	// refusal is the marker that makes the outcome REFUSED.
	refusal      pb.RefusalReason
	id           compact.Text
	openLegCount uint16
	// isTouched is true while the submission is in Ledger.touchedSubmissions.
	isTouched bool
	// isChanged is true if history lacks the current state.
	isChanged bool
}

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

// swapState is this ledger's part of one attempt. It fills two cache lines.
type swapState struct {
	swapTerms
	// deadlineMS is the time at which a leg next needs attention, or noDeadline.
	deadlineMS        int64
	index, submission int32
	// next is the submission's next attempt, and firstLeg starts the list of legs, in leg index order.
	next, firstLeg int32
	isCancelled    bool
	// lockedLegs and hasAllLockReports are the fields of pb.SwapRecord.
	lockedLegs        uint8
	hasAllLockReports bool
	// isHeld is true while the swap is in Ledger.heldSwaps.
	isHeld bool
	// isClaimedAtOnce is true if one command has claimed all of the legs.
	isClaimedAtOnce bool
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
	submissions compact.SharedSlab[submission]
	records     compact.SharedSlab[swapState]
	legs        compact.SharedSlab[leg]
	texts       compact.SharedText

	submissionIndex, hashlockIndex compact.HashIndex
}

func (t *swapTable) getID(source *submission) string {
	return compact.AliasString(t.texts.Get(source.id))
}

func (t *swapTable) getSubmission(state *swapState) *submission {
	return t.submissions.Modify(state.submission)
}

func (t *swapTable) getSubmissionID(state *swapState) string {
	return t.getID(t.submissions.Get(state.submission))
}

// findSubmission returns nil unless the submission is in memory. hash is compact.HashString(id).
func (t *swapTable) findSubmission(id string, hash uint64) *submission {
	for index := range t.submissionIndex.Find(hash) {
		if t.getID(t.submissions.Get(index)) == id {
			return t.submissions.Modify(index)
		}
	}
	return nil
}

// findSwap returns nil unless the swap is in memory.
func (t *swapTable) findSwap(hashlock *wire.Hash) *swapState {
	for index := range t.hashlockIndex.Find(hashHashlock(hashlock)) {
		if t.records.Get(index).hashlock == *hashlock {
			return t.records.Modify(index)
		}
	}
	return nil
}

func (t *swapTable) addSubmission(id string, hash uint64) *submission {
	index, added := t.submissions.Allocate()
	added.index, added.id, added.idHash, added.firstSwap = index, t.texts.AddString(id), uint32(hash), compact.None
	t.submissionIndex.Insert(hash, index)
	return added
}

func (t *swapTable) addSwap(owner *submission, terms *wire.Terms) *swapState {
	index, added := t.records.Allocate()
	added.setTerms(terms)
	added.index, added.submission, added.deadlineMS = index, owner.index, noDeadline
	added.next, added.firstLeg = compact.None, compact.None
	t.hashlockIndex.Insert(hashHashlock(&terms.Hashlock), index)
	link := &owner.firstSwap
	for *link != compact.None {
		link = &t.records.Modify(*link).next
	}
	*link = index
	return added
}

// addLeg adds an empty leg with a legIndex that state does not have.
func (t *swapTable) addLeg(state *swapState, legIndex uint8) *leg {
	link := &state.firstLeg
	for *link != compact.None && t.legs.Get(*link).legIndex < legIndex {
		link = &t.legs.Modify(*link).next
	}
	index, added := t.legs.Allocate()
	added.swap, added.next, added.legIndex, added.pair = state.index, *link, legIndex, compact.None
	*link, state.isClaimedAtOnce = index, false
	return added
}

func (t *swapTable) removeSubmission(removed *submission) {
	for swapIndex := removed.firstSwap; swapIndex != compact.None; {
		state := t.records.Get(swapIndex)
		nextSwap, legIndex := state.next, state.firstLeg
		t.hashlockIndex.Remove(hashHashlock(&state.hashlock), swapIndex)
		t.records.Remove(swapIndex)
		for legIndex != compact.None {
			member := t.legs.Get(legIndex)
			nextLeg := member.next
			t.texts.Remove(member.names)
			t.texts.Remove(member.allocations)
			t.legs.Remove(legIndex)
			legIndex = nextLeg
		}
		swapIndex = nextSwap
	}
	t.submissionIndex.Remove(uint64(removed.idHash), removed.index)
	t.texts.Remove(removed.id)
	t.submissions.Remove(removed.index)
}

func (t *swapTable) listSwaps(owner *submission) iter.Seq[*swapState] {
	return func(yield func(*swapState) bool) {
		for index := owner.firstSwap; index != compact.None; {
			state := t.records.Modify(index)
			index = state.next
			if !yield(state) {
				return
			}
		}
	}
}

func (t *swapTable) listLegs(state *swapState) iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		for index := state.firstLeg; index != compact.None; {
			member := t.legs.Modify(index)
			index = member.next
			if !yield(member) {
				return
			}
		}
	}
}

// readLegs is listLegs for a caller that modifies none, which saves the check for a shared chunk.
func (t *swapTable) readLegs(state *swapState) iter.Seq2[int32, *leg] {
	return func(yield func(int32, *leg) bool) {
		for index := state.firstLeg; index != compact.None; {
			member := t.legs.Get(index)
			if !yield(index, member) {
				return
			}
			index = member.next
		}
	}
}

// findLeg returns nil unless this ledger has seen the leg.
func (t *swapTable) findLeg(state *swapState, legIndex uint8) *leg {
	for index, candidate := range t.readLegs(state) {
		if candidate.legIndex == legIndex {
			return t.legs.Modify(index)
		}
	}
	return nil
}

// selectLegs returns a bit for the index of each leg of state that is in legState.
func (t *swapTable) selectLegs(state *swapState, legState pb.LegState) (selected uint8) {
	for _, candidate := range t.readLegs(state) {
		if candidate.getState() == legState {
			selected |= 1 << candidate.legIndex
		}
	}
	return selected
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
