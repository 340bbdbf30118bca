package driver

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/coordinator"
)

// prefetchCount cycles are loaded at once, because each step of a cycle misses the cache.
const prefetchCount = 32

// prefetchChanges loads the cycles that records replace, and what their next commands contain.
func (d *Driver) prefetchChanges(records []coordinator.Record) {
	for index := range records {
		record := &records[index]
		compact.PrefetchWhole(&d.prefetcher, d.slots.Extend(record.Slot))
		if record.Phase != coordinator.PhaseRetired {
			record.PrefetchSubmission(&d.prefetcher)
		}
		if record.Phase != coordinator.PhaseRevealed {
			d.byHashlock.Prefetch(&d.prefetcher, hashHashlock(&record.Terms.Hashlock))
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
			compact.Prefetch(prefetcher, &c.allocations[answered.legs.GetFirst()])
		}
	}
	prefetcher.Flush()
	for _, answered := range tasks {
		if c := answered.cycle; answered.kind == taskReveal {
			prefetcher.PrefetchString(c.record.Terms.SubmissionID)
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
		d.prefetcher.PrefetchString(next.cycle.record.Terms.SubmissionID)
	}
	d.prefetcher.Flush()
}
