package debts

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/timers"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// An open obligation leaves the table through EvictNotDue, and returns through ReloadObligation or ReleaseObligations.
// Package deferred holds it meanwhile.

// minParallelCount obligations take about a millisecond to evict or release, which pays for the goroutines.
const minParallelCount = 1024

// AppendStored appends the encoding that DecodeStored reads, which lacks the sequence.
func (r Ref) AppendStored(buffer []byte) []byte {
	source := r.GetRecord()
	return appendObligation(buffer, source, &Obligation{sequence: source.sequence}, r.GetText())
}

// GetKey returns the result of ComputeKey for the obligation.
func (r Ref) GetKey() machine.IDKey { return machine.IDKey(r.GetText()) }

// DecodeStored returns an obligation that aliases encoded.
func DecodeStored(encoded []byte, sequence uint64) (Stored, error) {
	fields := flat.Decoder{Data: encoded}
	decoded := readObligation(&fields, &Obligation{sequence: sequence})
	if fields.IsMalformed() {
		return Stored{}, fmt.Errorf("the stored obligation with sequence=%d is truncated at size=%d", sequence, len(encoded))
	}
	return decoded, nil
}

// HasUrgentAttribute replaces IsUrgent, whose flag is not stored.
func (s *Stored) HasUrgentAttribute() bool {
	return wire.DecodeAttributes(s.attributes).Extension.DecodeFields().GetUrgent()
}

// BuildText returns a new argument for the Obligation methods that take a text.
func (s *Stored) BuildText() []byte {
	text := make([]byte, idOffset, idOffset+len(s.id)+len(s.attributes))
	return append(append(text, s.id...), s.attributes...)
}

// runPartitions calls run for the number of each partition, concurrently if they share many obligations.
func runPartitions(obligationCount int, run func(number int)) {
	var running sync.WaitGroup
	for number := range PartitionCount {
		if obligationCount < minParallelCount {
			run(number)
		} else {
			running.Go(func() { run(number) })
		}
	}
	running.Wait()
}

// EvictNotDue removes the first maxCount obligations, by due time and sequence, that have FlagNotDue and no pending part.
// It does not close them, and passes each to store first, in no fixed order and on a goroutine of its partition. No
// partition may have a task, and no queued leg may refer to one of them.
func (t *Table) EvictNotDue(maxCount int, store func(partition int, source Ref)) {
	timerCount := 0
	for number := range t.partitions {
		timerCount += len(t.partitions[number].obligations.dueTimers)
	}
	if timerCount == 0 {
		return
	}
	selected := t.takeEvictedTimers(timerCount, maxCount)
	runPartitions(min(timerCount, maxCount), func(number int) { t.partitions[number].evictObligations(selected[number], number, store) })
}

// takeEvictedTimers removes the timers of the obligations for EvictNotDue, and others, from the heaps.
func (t *Table) takeEvictedTimers(timerCount, maxCount int) (selected [PartitionCount][]timers.Timer) {
	// This is the usual case, which needs no order. Outdated timers differ between replicas, but select only the path.
	if timerCount <= maxCount {
		for number := range t.partitions {
			heap := &t.partitions[number].obligations.dueTimers
			selected[number], *heap = *heap, nil
		}
		return selected
	}
	// The duplicate of a timer follows it at once.
	for previous := (Ref{}); maxCount > 0; {
		source, dueAtMS, isFound := t.takeEarliestTimer(math.MaxInt64)
		if !isFound {
			break
		}
		record := source.GetRecord()
		list := &selected[GetPartitionNumber(record.debtor)]
		*list = append(*list, timers.Timer{AtMS: dueAtMS, Sequence: record.sequence, Index: source.index})
		if record.pending == 0 && source != previous {
			maxCount--
		}
		previous = source
	}
	return selected
}

// evictObligations schedules the timers of the obligations that have a pending part again.
func (d *Partition) evictObligations(selected []timers.Timer, number int, store func(partition int, source Ref)) {
	t, callerPrefetcher := &d.obligations, d.prefetcher
	d.prefetcher = &d.taskPrefetcher
	for group := range slices.Chunk(selected, prefetchBatchSize) {
		for _, timer := range group {
			compact.PrefetchBounds(d.prefetcher, t.records.Get(timer.Index))
		}
		d.prefetcher.Flush()
		for _, timer := range group {
			switch {
			case !t.isCurrent(timer):
			case t.records.Get(timer.Index).pending > 0:
				t.dueTimers.PushTimer(timer)
			default:
				store(number, Ref{d, timer.Index})
				target := t.records.Modify(timer.Index)
				pairIndex := d.pairs.findIndex(target.debtor, target.creditor)
				d.detachObligation(timer.Index, pairIndex, 0, d.modifyPair(pairIndex))
			}
		}
		d.RemoveClosedObligations()
	}
	d.prefetcher = callerPrefetcher
}

// ReloadObligation adds an evicted obligation as it was. Its partition may have no task.
func (t *Table) ReloadObligation(source Stored, accountTable *accounts.Table) Ref {
	t.entryReloadCount++
	source.flags |= flagReloaded
	partition := t.GetPartition(source.debtor)
	partition.storeLoaded([]Stored{source}, accountTable, nil)
	reloaded, _ := partition.FindObligation(source.debtor, source.id)
	return reloaded
}

// releaseBuffers is the memory that calls of ReleaseObligations reuse.
type releaseBuffers [PartitionCount]struct {
	obligations []Stored
	output      Output
}

var releaseBufferPool = sync.Pool{New: func() any { return new(releaseBuffers) }}

// ReleaseObligations adds evicted obligations without FlagNotDue, and then passes the record of each to addRecord, in
// order. No partition may have a task.
func (t *Table) ReleaseObligations(released []Stored, accountTable *accounts.Table, addRecord func(*journal.ObligationChange)) {
	t.entryReloadCount += len(released)
	buffers := releaseBufferPool.Get().(*releaseBuffers)
	defer releaseBufferPool.Put(buffers)
	runPartitions(len(released), func(number int) {
		buffer := &buffers[number]
		buffer.obligations = buffer.obligations[:0]
		buffer.output.ClearRecords()
		for index := range released {
			if source := &released[index]; GetPartitionNumber(source.debtor) == number {
				buffer.obligations = append(buffer.obligations, *source)
				added := &buffer.obligations[len(buffer.obligations)-1]
				added.flags = added.flags&^FlagNotDue | flagReloaded
			}
		}
		for chunk := range slices.Chunk(buffer.obligations, loadedChunkSize) {
			t.partitions[number].storeLoaded(chunk, accountTable, &buffer.output)
		}
	})
	var positions [PartitionCount]int
	for index := range released {
		number := GetPartitionNumber(released[index].debtor)
		addRecord(&buffers[number].output.Changes[positions[number]])
		positions[number]++
	}
}
