package driver

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// prefetchCount cycles are loaded at once, because each step of a cycle misses the cache.
	prefetchCount = 8
	// prefetchDepth is the number of dependent loads of an answer.
	prefetchDepth = 3
)

// getChunk returns up to prefetchCount items from start on. It returns none for a start that is out of range.
func getChunk[Item any](items []Item, start int) []Item {
	if start < 0 || start >= len(items) {
		return nil
	}
	return items[start:min(start+prefetchCount, len(items))]
}

// prefetchChanges loads the cycles that records replace, and what their next commands contain.
func (d *Driver) prefetchChanges(records []coordinator.Record) {
	for index := range records {
		record := &records[index]
		compact.PrefetchWhole(&d.prefetcher, d.slots.Extend(record.Slot))
		switch record.Phase {
		case coordinator.PhaseRetired:
		case coordinator.PhaseRevealed:
			d.prefetcher.PrefetchString(record.Terms.SubmissionID)
		default:
			record.PrefetchSubmission(&d.prefetcher)
		}
		if record.Phase != coordinator.PhaseRevealed {
			compact.Prefetch(&d.prefetcher, d.positions.Extend(record.Slot))
			d.byHashlock.Prefetch(&d.prefetcher, hashHashlock(&record.Terms.Hashlock))
		}
	}
	d.prefetcher.FlushForWriting()
}

// prefetchAnswered loads what the answers to the chunks of tasks after that at start change. Each of the dependent loads
// is for a later chunk than the next, so none waits. Only the last answer of a step needs the whole cycle.
func (d *Driver) prefetchAnswered(tasks []task, start int) {
	prefetcher := &d.prefetcher
	for _, answered := range getChunk(tasks, start+prefetchDepth*prefetchCount) {
		compact.Prefetch(prefetcher, answered.cycle)
	}
	for offset, answered := range getChunk(tasks, start+2*prefetchCount) {
		if c := answered.cycle; isAdvancing(tasks[start+2*prefetchCount+offset:]) {
			compact.PrefetchWhole(prefetcher, c)
		} else if answered.kind == taskReserve && c.pairLegs != 0 {
			compact.Prefetch(prefetcher, &c.allocations[answered.legs.GetFirst()])
		}
	}
	for offset, answered := range getChunk(tasks, start+prefetchCount) {
		switch c := answered.cycle; {
		case !isAdvancing(tasks[start+prefetchCount+offset:]):
		case answered.kind == taskReveal:
			prefetcher.PrefetchString(c.record.Terms.SubmissionID)
		case answered.kind == taskReserve:
			for index := range bits.Len8(uint8(c.pairLegs)) {
				prefetcher.PrefetchString(c.allocations[index])
			}
		}
	}
	prefetcher.FlushForWriting()
}

// isAdvancing predicts whether the answers to the first of tasks and to its successors of the same cycle advance that.
func isAdvancing(tasks []task) bool {
	c := tasks[0].cycle
	return c.taskCount > 0 && int(c.taskCount) <= len(tasks) && tasks[c.taskCount-1].cycle == c ||
		tasks[0].kind == taskReveal && c.observed[pb.LegClaimed] == 0
}

// prefetchSlots loads the first cache line of each cycle.
func (d *Driver) prefetchSlots(slots []int32) {
	for _, slot := range slots {
		compact.Prefetch(&d.prefetcher, d.slots.Get(slot))
	}
	d.prefetcher.Flush()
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
