package journal

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	// blockRecordCount amortizes waking the worker, and bounds the work that remains when an entry ends.
	blockRecordCount = 512
	// maxQueuedBlocks bounds the memory that a descheduled worker holds, to about 16 MiB.
	maxQueuedBlocks = 64
	// prefetchRecordCount records are filled between two prefetches.
	prefetchRecordCount = 4
)

// Queue passes the records of one entry to a Writer, in order. It does so either at once, or in blocks
// on a worker goroutine, with the same result. One goroutine calls its methods. The zero value is ready for Begin.
type Queue struct {
	writer     *Writer
	usesWorker bool
	// block takes the next records if usesWorker. leg and change do so otherwise.
	block  *recordBlock
	leg    Leg
	change ObligationChange
	// fullBlocks is nil unless a worker is running.
	fullBlocks chan *recordBlock
	worker     sync.WaitGroup
	prefetcher compact.Prefetcher
}

// recordBlock holds consecutive records and the memory that they refer to.
type recordBlock struct {
	// kinds tells which list has each record: legs for KindLeg, changes for KindObligation, and otherwise calls.
	kinds   []Kind
	legs    []Leg
	changes []ObligationChange
	calls   []func(*Writer)

	allocations []Allocation
	text        []byte
}

var blockPool = sync.Pool{New: func() any {
	return &recordBlock{legs: make([]Leg, 0, blockRecordCount), changes: make([]ObligationChange, 0, blockRecordCount)}
}}

// Begin follows writer.BeginEntry and writer.SetVersion. An entry before version 3 never uses
// a worker, because its digest depends on when the writer's history writes occur.
func (q *Queue) Begin(writer *Writer, usesWorker bool) {
	q.writer, q.usesWorker = writer, usesWorker && writer.defersChunks
	if q.usesWorker && q.block == nil {
		q.block = blockPool.Get().(*recordBlock)
	}
}

// Drain returns the writer, which then has every record so far. The caller may use it until the next record.
func (q *Queue) Drain() *Writer {
	if q.fullBlocks != nil {
		close(q.fullBlocks)
		q.worker.Wait()
		q.fullBlocks = nil
	}
	if q.usesWorker {
		q.block.writeRecords(q.writer)
	}
	return q.writer
}

// KeepString returns text, or a copy of it, for the current record. Its caller may reuse text after that record.
func (q *Queue) KeepString(text string) string {
	if !q.usesWorker {
		return text
	}
	start := len(q.block.text)
	q.block.text = append(q.block.text, text...)
	return aliasString(q.block.text[start:])
}

// KeepStrings is KeepString for each string of o.
func (q *Queue) KeepStrings(o *Obligation) {
	if !q.usesWorker {
		return
	}
	o.ID = q.KeepString(o.ID)
	if len(o.Reference)+len(o.CounterpartyID) > 0 {
		o.Reference, o.CounterpartyID = q.KeepString(o.Reference), q.KeepString(o.CounterpartyID)
	}
}

// StartLeg returns a record with allocationCount allocations. The caller overwrites all else, and calls FinishLeg.
func (q *Queue) StartLeg(allocationCount int) *Leg {
	if !q.usesWorker {
		q.leg.Allocations = q.leg.Allocations[:0]
		q.leg.Allocations = takeElements(&q.leg.Allocations, allocationCount)
		return &q.leg
	}
	leg := &takeElements(&q.block.legs, 1)[0]
	leg.Allocations = takeElements(&q.block.allocations, allocationCount)
	return leg
}

// takeElements extends list by count elements with arbitrary content, and returns them. If that
// exceeds its capacity, it starts a new list, so that earlier results stay in place.
func takeElements[T any](list *[]T, count int) []T {
	if len(*list)+count > cap(*list) {
		*list = make([]T, 0, 2*cap(*list)+count)
	}
	start := len(*list)
	*list = (*list)[:start+count]
	return (*list)[start:]
}

// FinishLeg is Writer.AddLeg for the result of StartLeg.
func (q *Queue) FinishLeg() {
	if !q.usesWorker {
		q.writer.AddLeg(&q.leg)
		return
	}
	q.finishRecord(KindLeg)
}

// StartChange returns a record that the caller overwrites before it calls FinishChange.
func (q *Queue) StartChange() *ObligationChange {
	if !q.usesWorker {
		return &q.change
	}
	return &takeElements(&q.block.changes, 1)[0]
}

// FinishChange is Writer.AddObligation for the result of StartChange.
func (q *Queue) FinishChange() {
	if !q.usesWorker {
		q.writer.AddObligation(&q.change)
		return
	}
	q.finishRecord(KindObligation)
}

// AddCall adds an infrequent record. What call reads must not change until the entry ends.
func (q *Queue) AddCall(call func(*Writer)) {
	if !q.usesWorker {
		call(q.writer)
		return
	}
	q.block.calls = append(q.block.calls, call)
	q.finishRecord(KindRequest)
}

func (q *Queue) finishRecord(kind Kind) {
	q.block.kinds = append(q.block.kinds, kind)
	if len(q.block.kinds) < blockRecordCount {
		if len(q.block.kinds)%prefetchRecordCount == 1 {
			q.prefetchBlock(kind)
		}
		return
	}
	if q.fullBlocks == nil {
		blocks, writer := make(chan *recordBlock, maxQueuedBlocks), q.writer
		q.fullBlocks = blocks
		q.worker.Go(func() {
			for block := range blocks {
				block.writeRecords(writer)
				blockPool.Put(block)
				writer.indexActivity()
			}
		})
	}
	q.fullBlocks <- q.block
	q.block = blockPool.Get().(*recordBlock)
}

// prefetchBlock takes the memory of later records of kind from the worker's core. Without that,
// filling a record takes as long as encoding it.
func (q *Queue) prefetchBlock(kind Kind) {
	const count, textBytes = prefetchRecordCount, 64 * prefetchRecordCount
	p, b := &q.prefetcher, q.block
	if kind == KindLeg {
		compact.PrefetchRange(p, b.legs, len(b.legs)+count, len(b.legs)+2*count)
		compact.PrefetchRange(p, b.allocations, len(b.allocations)+count, len(b.allocations)+3*count)
	} else {
		compact.PrefetchRange(p, b.changes, len(b.changes)+count, len(b.changes)+2*count)
	}
	compact.PrefetchRange(p, b.text, len(b.text)+textBytes, len(b.text)+2*textBytes)
	p.FlushForWriting()
}

// writeRecords empties the block.
func (b *recordBlock) writeRecords(writer *Writer) {
	legs, changes, calls := b.legs, b.changes, b.calls
	for _, kind := range b.kinds {
		switch kind {
		case KindLeg:
			writer.AddLeg(&legs[0])
			legs = legs[1:]
		case KindObligation:
			writer.AddObligation(&changes[0])
			changes = changes[1:]
		default:
			calls[0](writer)
			calls[0], calls = nil, calls[1:]
		}
	}
	b.kinds, b.legs, b.changes, b.calls = b.kinds[:0], b.legs[:0], b.changes[:0], b.calls[:0]
	b.allocations, b.text = b.allocations[:0], b.text[:0]
}
