package coordinator

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// A cycle is untouched for a commit delay between its steps, so each step misses the cache. These
// functions load the memory of prefetchCount cycles at once. See journal/decisions/coordinator-data-path.md.
const prefetchCount = 32

func prefetchSubmission(prefetcher *compact.Prefetcher, record *Record) {
	const maxPrefetchedBytes = 512
	compact.PrefetchRange(prefetcher, record.submission, 0, maxPrefetchedBytes)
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
		prefetchSubmission(prefetcher, record)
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

// prefetchChanges loads the cycles that records replace, and what their next commands contain.
func (d *Driver) prefetchChanges(records []Record) {
	for index := range records {
		record := &records[index]
		compact.PrefetchWhole(&d.prefetcher, d.slots.Extend(record.slot))
		if record.phase != phaseRetired {
			prefetchSubmission(&d.prefetcher, record)
		}
		if record.phase != phaseRevealed {
			d.byHashlock.Prefetch(&d.prefetcher, hashHashlock(&record.terms.Hashlock))
		}
	}
	d.prefetcher.Flush()
}

// prefetchAnswered loads what the answers to tasks change. Only the last answer of a step needs the whole cycle.
func (d *Driver) prefetchAnswered(tasks []task) {
	prefetcher := &d.prefetcher
	for _, answered := range tasks {
		compact.Prefetch(prefetcher, answered.cycle)
	}
	prefetcher.Flush()
	for _, answered := range tasks {
		if c := answered.cycle; c.taskCount == 1 {
			compact.PrefetchWhole(prefetcher, c)
		} else if answered.kind == taskReserve && c.pairLegs != 0 {
			compact.Prefetch(prefetcher, &c.allocations[answered.legs.getFirst()])
		}
	}
	prefetcher.Flush()
	for _, answered := range tasks {
		if c := answered.cycle; answered.kind == taskReveal {
			prefetcher.PrefetchString(c.record.terms.SubmissionID)
		} else if answered.kind == taskReserve && c.taskCount == 1 {
			for index := range bits.Len8(uint8(c.pairLegs)) {
				compact.PrefetchEnds(prefetcher, c.allocations[index])
			}
		}
	}
	prefetcher.Flush()
}

// prefetchCommands loads what the commands of tasks contain.
func (d *Driver) prefetchCommands(tasks []task) {
	for _, next := range tasks {
		compact.PrefetchWhole(&d.prefetcher, next.cycle)
	}
	d.prefetcher.Flush()
	for _, next := range tasks {
		d.prefetcher.PrefetchString(next.cycle.record.terms.SubmissionID)
	}
	d.prefetcher.Flush()
}
