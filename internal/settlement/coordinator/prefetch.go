package coordinator

import (
	"github.com/cervane/cervane/internal/base/compact"
)

// A cycle is untouched for a commit delay between its steps, so each step misses the cache. These
// functions load the memory of prefetchCount cycles at once. See journal/decisions/coordinator-data-path.md.
const prefetchCount = 32

// PrefetchSubmission loads the start of the encoded submission.
func (r *Record) PrefetchSubmission(prefetcher *compact.Prefetcher) {
	const maxPrefetchedBytes = 512
	compact.PrefetchRange(prefetcher, r.submission, 0, maxPrefetchedBytes)
}

// prefetchDecided loads the records of sequences, each of which is multiplied by
// factor. With isFinishing, it also loads what their outcomes need.
func (t *recordTable) prefetchDecided(sequences []uint64, factor uint64, isFinishing bool) {
	prefetcher := &t.prefetcher
	for _, sequence := range sequences {
		t.bySequence.Prefetch(prefetcher, hashSequence(sequence/factor))
	}
	prefetcher.Flush()
	records := make([]*Record, 0, prefetchCount)
	for _, sequence := range sequences {
		if slot := t.bySequence.FindFirst(hashSequence(sequence / factor)); slot != compact.None {
			records = append(records, t.slab.Get(slot))
			t.slab.Prefetch(prefetcher, slot)
		}
	}
	prefetcher.Flush()
	if !isFinishing {
		return
	}
	for _, record := range records {
		record.PrefetchSubmission(prefetcher)
		compact.PrefetchEnds(prefetcher, record.revealedAllocations)
		t.bySubmissionID.Prefetch(prefetcher, uint64(record.idHash))
	}
	prefetcher.Flush()
}

// prefetchNew loads the index entries of submissions with idHashes, whose sequences follow lastSequence.
func (t *recordTable) prefetchNew(idHashes []uint32, lastSequence uint64) {
	for index, idHash := range idHashes {
		t.bySubmissionID.Prefetch(&t.prefetcher, uint64(idHash))
		t.bySequence.Prefetch(&t.prefetcher, hashSequence(lastSequence+1+uint64(index)))
	}
	t.slab.PrefetchFree(&t.prefetcher, len(idHashes))
	t.prefetcher.Flush()
}
