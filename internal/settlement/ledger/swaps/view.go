package swaps

import (
	"iter"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Reader reads a Table, or one as it was between two entries.
type Reader struct {
	ledger   uint32
	records  interface{ Get(int32) *Swap }
	legs     interface{ Get(int32) *Leg }
	texts    interface{ Get(compact.Text) []byte }
	accounts accounts.NameSource
}

// NewReader returns a reader of the present state of ledger.
func (t *Table) NewReader(ledger uint32, names accounts.NameSource) Reader {
	return Reader{ledger, &t.records, &t.legs, &t.texts, names}
}

// GetID returns the ID of the submission that first holds. It aliases first.
func (r *Reader) GetID(first *Swap) string {
	if first.Owner.inlineIDLength > 0 {
		return first.Owner.getInlineID()
	}
	return compact.AliasString(r.texts.Get(first.Owner.longID))
}

// listSwaps yields the attempts of the submission that first holds.
func (r *Reader) listSwaps(first *Swap) iter.Seq[*Swap] {
	return func(yield func(*Swap) bool) {
		for state := first; state.HasAttempt() && yield(state) && state.next != compact.None; {
			state = r.records.Get(state.next)
		}
	}
}

func (r *Reader) listSwapLegs(state *Swap) iter.Seq[*Leg] {
	return func(yield func(*Leg) bool) {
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

// ListLegs yields every leg of the submission that first holds, with its attempt.
func (r *Reader) ListLegs(first *Swap) iter.Seq2[*Swap, *Leg] {
	return func(yield func(*Swap, *Leg) bool) {
		for state := range r.listSwaps(first) {
			for member := range r.listSwapLegs(state) {
				if !yield(state, member) {
					return
				}
			}
		}
	}
}

// BuildRecord returns the submission that first holds, as a record that stays valid.
func (r *Reader) BuildRecord(first *Swap) *pb.SubmissionRecord {
	record := &pb.SubmissionRecord{SubmissionId: strings.Clone(r.GetID(first)), Refusal: first.Owner.Refusal}
	for state := range r.listSwaps(first) {
		var terms wire.Terms
		state.FillTerms(&terms, record.SubmissionId)
		swapRecord := &pb.SwapRecord{
			Terms: terms.BuildMessage(), Cancelled: state.IsCancelled,
			LockedLegs: uint32(state.LockedLegs), HasAllLockReports: state.HasAllLockReports,
		}
		for member := range r.listSwapLegs(state) {
			swapRecord.Legs = append(swapRecord.Legs, r.buildLegRecord(member))
		}
		record.Swaps = append(record.Swaps, swapRecord)
	}
	return record
}

func (r *Reader) buildLegRecord(source *Leg) *pb.LegRecord {
	record := &pb.LegRecord{Leg: r.buildLeg(source), Status: source.BuildStatus(), IsPairLeg: source.IsPairLeg}
	if source.GetState() == pb.LegQueued {
		record.WaitUntilMs, record.LockOnGrant = source.WaitUntilMS, source.LocksOnGrant
		record.QueueSequence = source.QueueSequence
	}
	return record
}

func (r *Reader) buildLeg(source *Leg) *pb.Leg {
	payer, payee := r.GetParties(source)
	return &pb.Leg{
		Ledger: r.ledger, Payer: payer, Payee: payee, SetOff: source.IsSetOff,
		Allocations: source.GetAllocations(r.texts.Get(source.allocations)).BuildMessages(),
	}
}

// GetParties returns names that stay valid.
func (r *Reader) GetParties(source *Leg) (payer, payee string) {
	if source.Payer != compact.None {
		return r.accounts.GetName(source.Payer), r.accounts.GetName(source.Payee)
	}
	payer, payee, _ = strings.Cut(string(r.texts.Get(source.names)), nameSeparator)
	return payer, payee
}

// View is a Table as it was between two entries.
type View struct {
	Reader
	listSlots    iter.Seq2[int32, *Swap]
	ReleaseViews func()
}

// CaptureView copies no record. The caller calls releaseViews.
func (t *Table) CaptureView(ledger uint32, names accounts.NameSource) *View {
	records := t.records.Capture()
	legs := t.legs.Capture()
	texts := t.texts.Capture()
	return &View{
		Reader:    Reader{ledger, records, legs, texts, names},
		listSlots: records.ListElements(),
		ReleaseViews: func() {
			records.Release()
			legs.Release()
			texts.Release()
		},
	}
}

// SortSubmissions returns the first attempts of the submissions for which isMatch is true, in ID order.
func (v *View) SortSubmissions(isMatch func(first *Swap) bool) (sorted []*Swap) {
	for _, first := range v.listSlots {
		if first.Owner.OpenLegCount > 0 && isMatch(first) {
			sorted = append(sorted, new(*first))
		}
	}
	slices.SortFunc(sorted, func(left, right *Swap) int { return strings.Compare(v.GetID(left), v.GetID(right)) })
	return sorted
}
