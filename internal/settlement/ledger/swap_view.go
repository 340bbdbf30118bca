package ledger

import (
	"iter"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// swapReader reads a swapTable, or one as it was between two entries.
type swapReader struct {
	ledger   uint32
	records  interface{ Get(int32) *swapState }
	legs     interface{ Get(int32) *leg }
	texts    interface{ Get(compact.Text) []byte }
	accounts interface{ getName(int32) string }
}

// newSwapReader returns a reader of the present state.
func (l *Ledger) newSwapReader() swapReader {
	t := &l.swaps
	return swapReader{l.config.ID, &t.records, &t.legs, &t.texts, &l.accounts}
}

// getID returns the ID of the submission that first holds. It aliases first.
func (r *swapReader) getID(first *swapState) string {
	if first.owner.inlineIDLength > 0 {
		return first.owner.getInlineID()
	}
	return compact.AliasString(r.texts.Get(first.owner.longID))
}

// listSwaps yields the attempts of the submission that first holds.
func (r *swapReader) listSwaps(first *swapState) iter.Seq[*swapState] {
	return func(yield func(*swapState) bool) {
		for state := first; state.hasAttempt() && yield(state) && state.next != compact.None; {
			state = r.records.Get(state.next)
		}
	}
}

func (r *swapReader) listSwapLegs(state *swapState) iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		for link := state.firstLeg; link != compact.None; {
			member := &state.firstArrived
			if link != inlineLeg {
				member = r.legs.Get(link)
			}
			if !yield(member) {
				return
			}
			link = member.next
		}
	}
}

// listLegs yields every leg of the submission that first holds, with its attempt.
func (r *swapReader) listLegs(first *swapState) iter.Seq2[*swapState, *leg] {
	return func(yield func(*swapState, *leg) bool) {
		for state := range r.listSwaps(first) {
			for member := range r.listSwapLegs(state) {
				if !yield(state, member) {
					return
				}
			}
		}
	}
}

// buildRecord returns the submission that first holds, as a record that stays valid.
func (r *swapReader) buildRecord(first *swapState) *pb.SubmissionRecord {
	record := &pb.SubmissionRecord{SubmissionId: strings.Clone(r.getID(first)), Refusal: first.owner.refusal}
	for state := range r.listSwaps(first) {
		var terms wire.Terms
		state.fillTerms(&terms, record.SubmissionId)
		swapRecord := &pb.SwapRecord{
			Terms: terms.BuildMessage(), Cancelled: state.isCancelled,
			LockedLegs: uint32(state.lockedLegs), HasAllLockReports: state.hasAllLockReports,
		}
		for member := range r.listSwapLegs(state) {
			swapRecord.Legs = append(swapRecord.Legs, r.buildLegRecord(member))
		}
		record.Swaps = append(record.Swaps, swapRecord)
	}
	return record
}

func (r *swapReader) buildLegRecord(source *leg) *pb.LegRecord {
	record := &pb.LegRecord{Leg: r.buildLeg(source), Status: source.buildStatus(), IsPairLeg: source.isPairLeg}
	if source.getState() == pb.LegQueued {
		record.WaitUntilMs, record.LockOnGrant = source.waitUntilMS, source.locksOnGrant
		record.QueueSequence = source.queueSequence
	}
	return record
}

func (r *swapReader) buildLeg(source *leg) *pb.Leg {
	payer, payee := r.getParties(source)
	return &pb.Leg{
		Ledger: r.ledger, Payer: payer, Payee: payee, SetOff: source.isSetOff,
		Allocations: source.getAllocations(r.texts.Get(source.allocations)).BuildMessages(),
	}
}

// getParties returns names that stay valid.
func (r *swapReader) getParties(source *leg) (payer, payee string) {
	if source.payer != compact.None {
		return r.accounts.getName(source.payer), r.accounts.getName(source.payee)
	}
	payer, payee, _ = strings.Cut(string(r.texts.Get(source.names)), nameSeparator)
	return payer, payee
}

// swapView is a swapTable as it was between two entries.
type swapView struct {
	swapReader
	listSlots    iter.Seq2[int32, *swapState]
	releaseViews func()
}

// captureSwaps copies no record. The caller calls releaseViews, and releases accounts itself.
func (l *Ledger) captureSwaps(accounts accountView) *swapView {
	t := &l.swaps
	records := t.records.Capture()
	legs := t.legs.Capture()
	texts := t.texts.Capture()
	return &swapView{
		swapReader: swapReader{l.config.ID, records, legs, texts, accounts},
		listSlots:  records.ListElements(),
		releaseViews: func() {
			records.Release()
			legs.Release()
			texts.Release()
		},
	}
}

// sortSubmissions returns the first attempts of the submissions for which isMatch is true, in ID order.
func (v *swapView) sortSubmissions(isMatch func(first *swapState) bool) (sorted []*swapState) {
	for _, first := range v.listSlots {
		if first.owner.openLegCount > 0 && isMatch(first) {
			sorted = append(sorted, new(*first))
		}
	}
	slices.SortFunc(sorted, func(left, right *swapState) int { return strings.Compare(v.getID(left), v.getID(right)) })
	return sorted
}
