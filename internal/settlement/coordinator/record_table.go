package coordinator

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
)

// recordTable holds the records. A slab is used instead of a ring, because one
// cycle that awaits a dead ledger would keep a ring from ever advancing.
type recordTable struct {
	slab       compact.SharedSlab[Record]
	bySequence compact.HashIndex
	// bySubmissionID has the records without an outcome.
	bySubmissionID compact.HashIndex
	prefetcher     compact.Prefetcher
}

// hashSequence spreads consecutive sequences evenly, by Fibonacci hashing.
func hashSequence(sequence uint64) uint64 { return sequence * 0x9e3779b97f4a7c15 >> 32 }

func hashSubmissionID(submissionID string) uint32 { return uint32(compact.HashString(submissionID)) }

// addRecord stores a copy of record, and returns it for modification.
func (t *recordTable) addRecord(record *Record) *Record {
	slot := t.slab.Add(*record)
	t.bySequence.Insert(hashSequence(record.Sequence), slot)
	stored := t.slab.Modify(slot)
	stored.Slot, stored.idHash = slot, hashSubmissionID(record.Terms.SubmissionID)
	if !record.HasOutcome() {
		t.bySubmissionID.Insert(uint64(stored.idHash), slot)
	}
	return stored
}

// releaseSubmissionID follows the outcome of record.
func (t *recordTable) releaseSubmissionID(record *Record) {
	t.bySubmissionID.Remove(uint64(record.idHash), record.Slot)
}

func (t *recordTable) removeRecord(record *Record) {
	t.bySequence.Remove(hashSequence(record.Sequence), record.Slot)
	t.slab.Remove(record.Slot)
}

// findBySequence returns a record for modification, or nil.
func (t *recordTable) findBySequence(sequence uint64) *Record {
	for slot := range t.bySequence.Find(hashSequence(sequence)) {
		if t.slab.Get(slot).Sequence == sequence {
			return t.slab.Modify(slot)
		}
	}
	return nil
}

// findBySubmissionID returns a record without an outcome for reading, or nil.
func (t *recordTable) findBySubmissionID(submissionID string) *Record {
	for slot := range t.bySubmissionID.Find(uint64(hashSubmissionID(submissionID))) {
		if record := t.slab.Get(slot); record.Terms.SubmissionID == submissionID {
			return record
		}
	}
	return nil
}

// recordView is the state of a recordTable at one moment. Its user releases it.
type recordView struct{ *compact.View[Record] }

func (t *recordTable) captureView() recordView { return recordView{t.slab.Capture()} }

// iterateRecords yields the records in no particular order. Each is valid until the next.
func (v recordView) iterateRecords() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, record := range v.ListElements() {
			if record.Sequence != 0 && !yield(record) {
				return
			}
		}
	}
}

// iterateBySequence is iterateRecords with the oldest record first.
func (v recordView) iterateBySequence() iter.Seq[*Record] {
	type sortKey struct {
		sequence uint64
		slot     int32
	}
	return func(yield func(*Record) bool) {
		keys := make([]sortKey, 0, v.GetLength())
		for record := range v.iterateRecords() {
			keys = append(keys, sortKey{record.Sequence, record.Slot})
		}
		slices.SortFunc(keys, func(left, right sortKey) int { return cmp.Compare(left.sequence, right.sequence) })
		var buffer [1]Record
		for _, key := range keys {
			if !yield(&v.LoadRun(key.slot, buffer[:])[0]) {
				return
			}
		}
	}
}
