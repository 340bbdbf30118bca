package debts

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/timers"
)

// An open obligation leaves the table through Ref.Evict, and returns through ReloadObligation or ReleaseObligations.
// Package deferred holds it meanwhile.

// minParallelReleaseCount obligations take about a millisecond to release, which pays for the goroutines.
const minParallelReleaseCount = 1024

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

// BuildText returns a new argument for the Obligation methods that take a text.
func (s *Stored) BuildText() []byte {
	text := make([]byte, idOffset, idOffset+len(s.id)+len(s.attributes))
	return append(append(text, s.id...), s.attributes...)
}

// VisitNotDue visits the obligations that have FlagNotDue by due time and sequence, until visit returns false. It skips
// those that have a pending part and are not due at timeMS. visit must evict the obligation or clear the flag. No
// partition may have a task.
func (t *Table) VisitNotDue(timeMS int64, visit func(source Ref, dueAtMS int64) bool) {
	var skipped []Ref
	for hasBudget := true; hasBudget; {
		source, dueAtMS, isFound := t.takeEarliestTimer(math.MaxInt64)
		if !isFound {
			break
		}
		if dueAtMS > timeMS && source.GetRecord().pending > 0 {
			skipped = append(skipped, source)
		} else {
			hasBudget = visit(source, dueAtMS)
		}
	}
	for _, source := range skipped {
		source.partition.obligations.scheduleDueTime(source.index)
	}
	for number := range t.partitions {
		// A heap may have held millions of timers before machine.VersionDeferredDebts.
		if heap := &t.partitions[number].obligations.dueTimers; len(*heap) == 0 && cap(*heap) > maxReusedKeyCount {
			*heap = timers.Heap{}
		}
	}
}

// Evict removes an obligation that has FlagNotDue and no pending part, without closing it. No queued leg may refer to it.
// RemoveClosedObligations frees its record.
func (r Ref) Evict() {
	d := r.partition
	target := d.obligations.records.Modify(r.index)
	pairIndex := d.pairs.findIndex(target.debtor, target.creditor)
	d.detachObligation(r.index, pairIndex, 0, d.modifyPair(pairIndex))
}

// ReloadObligation adds an evicted obligation as it was. Its partition may have no task.
func (t *Table) ReloadObligation(source Stored, accountTable *accounts.Table) Ref {
	t.entryReloadCount++
	source.isReloaded = true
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
	var storing sync.WaitGroup
	for number := range buffers {
		storeShare := func() {
			buffer := &buffers[number]
			buffer.obligations = buffer.obligations[:0]
			buffer.output.ClearRecords()
			for index := range released {
				if source := &released[index]; GetPartitionNumber(source.debtor) == number {
					buffer.obligations = append(buffer.obligations, *source)
					added := &buffer.obligations[len(buffer.obligations)-1]
					added.flags, added.isReloaded = added.flags&^FlagNotDue, true
				}
			}
			for chunk := range slices.Chunk(buffer.obligations, loadedChunkSize) {
				t.partitions[number].storeLoaded(chunk, accountTable, &buffer.output)
			}
		}
		if len(released) < minParallelReleaseCount {
			storeShare()
		} else {
			storing.Go(storeShare)
		}
	}
	storing.Wait()
	var positions [PartitionCount]int
	for index := range released {
		number := GetPartitionNumber(released[index].debtor)
		addRecord(&buffers[number].output.Changes[positions[number]])
		positions[number]++
	}
}
