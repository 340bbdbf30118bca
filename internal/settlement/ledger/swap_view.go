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
	ledger      uint32
	submissions interface{ Get(int32) *submission }
	records     interface{ Get(int32) *swapState }
	legs        interface{ Get(int32) *leg }
	texts       interface{ Get(compact.Text) []byte }
	accounts    interface{ getName(int32) string }
}

// newSwapReader returns a reader of the present state.
func (l *Ledger) newSwapReader() swapReader {
	t := &l.swaps
	return swapReader{l.config.ID, &t.submissions, &t.records, &t.legs, &t.texts, &l.accounts}
}

func (r *swapReader) getID(source *submission) string {
	return compact.AliasString(r.texts.Get(source.id))
}

// listLegs yields every leg of every attempt of source.
func (r *swapReader) listLegs(source *submission) iter.Seq[*leg] {
	return func(yield func(*leg) bool) {
		for swapIndex := source.firstSwap; swapIndex != compact.None; swapIndex = r.records.Get(swapIndex).next {
			for index := r.records.Get(swapIndex).firstLeg; index != compact.None; index = r.legs.Get(index).next {
				if !yield(r.legs.Get(index)) {
					return
				}
			}
		}
	}
}

// buildRecord returns a record that stays valid.
func (r *swapReader) buildRecord(source *submission) *pb.SubmissionRecord {
	record := &pb.SubmissionRecord{SubmissionId: strings.Clone(r.getID(source)), Refusal: source.refusal}
	for swapIndex := source.firstSwap; swapIndex != compact.None; swapIndex = r.records.Get(swapIndex).next {
		state := r.records.Get(swapIndex)
		var terms wire.Terms
		state.fillTerms(&terms, record.SubmissionId)
		swapRecord := &pb.SwapRecord{
			Terms: terms.BuildMessage(), Cancelled: state.isCancelled,
			LockedLegs: uint32(state.lockedLegs), HasAllLockReports: state.hasAllLockReports,
		}
		for index := state.firstLeg; index != compact.None; index = r.legs.Get(index).next {
			swapRecord.Legs = append(swapRecord.Legs, r.buildLegRecord(r.legs.Get(index)))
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
	listSlots    iter.Seq2[int32, *submission]
	releaseViews func()
}

// captureSwaps copies no record. The caller calls releaseViews, and releases accounts itself.
func (l *Ledger) captureSwaps(accounts accountView) *swapView {
	t := &l.swaps
	submissions := t.submissions.Capture()
	records := t.records.Capture()
	legs := t.legs.Capture()
	texts := t.texts.Capture()
	return &swapView{
		swapReader: swapReader{l.config.ID, submissions, records, legs, texts, accounts},
		listSlots:  submissions.ListElements(),
		releaseViews: func() {
			submissions.Release()
			records.Release()
			legs.Release()
			texts.Release()
		},
	}
}

// sortSubmissions returns the submissions for which isMatch is true, in ID order.
func (v *swapView) sortSubmissions(isMatch func(*submission) bool) []*submission {
	type sortEntry struct {
		id     string
		source *submission
	}
	var entries []sortEntry
	for _, source := range v.listSlots {
		if source.openLegCount > 0 && isMatch(source) {
			entries = append(entries, sortEntry{id: v.getID(source), source: new(*source)})
		}
	}
	slices.SortFunc(entries, func(left, right sortEntry) int { return strings.Compare(left.id, right.id) })
	sorted := make([]*submission, len(entries))
	for position, entry := range entries {
		sorted[position] = entry.source
	}
	return sorted
}
