package ledger

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/tasks"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

const (
	// blockRecordCount amortizes a block's tasks, and bounds the work that remains when an entry ends.
	blockRecordCount = 512
	// blockChunkCount bounds the memory of a block whose writes add few records.
	blockChunkCount = 8
	// maxSubmittedBlocks bounds how far the applying goroutine runs ahead of the journal.
	maxSubmittedBlocks = 32
	// prefetchLegCount records of legs are filled between two prefetches.
	prefetchLegCount = 4
)

type recordKind uint8

const (
	recordLeg recordKind = iota
	recordChange
	recordCall
)

// recordSource tells which lists of a block have a record.
type recordSource struct {
	kind      recordKind
	partition uint8
}

// recordBlock holds consecutive journal records, and the operations that complete them.
type recordBlock struct {
	batches [debts.PartitionCount]debts.Batch
	sources []recordSource
	// legs lack what a debts.MoveResult has. text holds their strings.
	legs  []journal.Leg
	text  []byte
	calls []func(*journal.Writer)
	// grants lists the pair legs whose allocations the batches choose.
	grants []pendingGrant
	// chunks are recycled with the block.
	chunks []*scheduledChunk
	// tasks has those of the batches, and then the one that writes the records. Each may be nil.
	tasks [debts.PartitionCount + 1]*tasks.Task
}

var blockPool = sync.Pool{New: func() any {
	block := &recordBlock{legs: make([]journal.Leg, 0, blockRecordCount)}
	for number := range block.batches {
		block.batches[number].Output.CopiesStrings = true
	}
	return block
}}

// recordQueue passes the records of one entry to the journal, in order: at once, or in blocks if the entry has workers.
type recordQueue struct {
	writer *journal.Writer
	// block takes the next records. It is nil without workers, when leg and output hold the current record.
	block  *recordBlock
	leg    journal.Leg
	output debts.Output
	// submitted has the earlier blocks that have not been recycled, the oldest first.
	submitted compact.Queue[*recordBlock]
}

func (q *recordQueue) getOutput(partition int) *debts.Output {
	if q.block == nil {
		return &q.output
	}
	return &q.block.batches[partition].Output
}

// keepString returns value, or a copy of it, for the current record. Its caller may reuse value after that record.
func (q *recordQueue) keepString(value string) string {
	if q.block == nil {
		return value
	}
	return compact.CopyString(&q.block.text, value)
}

// startLeg returns a record. The caller overwrites all but what a debts.MoveResult has, and calls finishLeg.
func (q *recordQueue) startLeg(prefetcher *compact.Prefetcher) *journal.Leg {
	b := q.block
	if b == nil {
		return &q.leg
	}
	// Unless its memory is taken from the core that read it last, filling a record takes as long as encoding it.
	if count := len(b.legs); count%prefetchLegCount == 0 {
		const textBytes = 32 * prefetchLegCount
		compact.PrefetchRange(prefetcher, b.legs, count+2*prefetchLegCount, count+3*prefetchLegCount)
		compact.PrefetchRange(prefetcher, b.text, len(b.text)+2*textBytes, len(b.text)+3*textBytes)
	}
	return compact.ExtendList(&b.legs)
}

// finishLeg joins the result of startLeg with the last move of the partition of payer.
func (q *recordQueue) finishLeg(payer int32) {
	if q.block != nil {
		q.block.sources = append(q.block.sources, recordSource{recordLeg, uint8(debts.GetPartitionNumber(payer))})
		return
	}
	output := &q.output
	q.leg.NettableChange, q.leg.Allocations = output.Moves[0].NettableChange, output.Allocations
	q.writer.AddLeg(&q.leg)
	output.Moves, output.Allocations = output.Moves[:0], output.Allocations[:0]
}

// addChange adds the last change of the partition of debtor.
func (q *recordQueue) addChange(debtor int32) {
	if q.block != nil {
		q.block.sources = append(q.block.sources, recordSource{recordChange, uint8(debts.GetPartitionNumber(debtor))})
		return
	}
	q.writer.AddObligation(&q.output.Changes[0])
	q.output.Changes = q.output.Changes[:0]
}

// addCall adds an infrequent record. What call reads must not change until the entry ends.
func (q *recordQueue) addCall(call func(*journal.Writer)) {
	if q.block == nil {
		call(q.writer)
		return
	}
	q.block.calls = append(q.block.calls, call)
	q.block.sources = append(q.block.sources, recordSource{kind: recordCall})
}

// writeRecords removes the records from a block whose operations have been executed.
func (b *recordBlock) writeRecords(writer *journal.Writer) {
	var prefetcher compact.Prefetcher
	var positions [debts.PartitionCount]struct{ change, move, allocation int }
	legs, calls := b.legs, b.calls
	for _, source := range b.sources {
		output, next := &b.batches[source.partition].Output, &positions[source.partition]
		switch source.kind {
		case recordLeg:
			move := &output.Moves[next.move]
			legs[0].NettableChange = move.NettableChange
			legs[0].Allocations = output.Allocations[next.allocation:][:move.AllocationCount]
			next.move, next.allocation = next.move+1, next.allocation+move.AllocationCount
			compact.PrefetchRange(&prefetcher, legs, 6, 7)
			compact.PrefetchRange(&prefetcher, output.Allocations, next.allocation+2, next.allocation+4)
			prefetcher.Flush()
			writer.AddLeg(&legs[0])
			legs = legs[1:]
		case recordChange:
			compact.PrefetchRange(&prefetcher, output.Changes, next.change+3, next.change+4)
			prefetcher.Flush()
			writer.AddObligation(&output.Changes[next.change])
			next.change++
		case recordCall:
			calls[0](writer)
			calls[0], calls = nil, calls[1:]
		}
	}
	b.sources, b.legs, b.text, b.calls = b.sources[:0], b.legs[:0], b.text[:0], b.calls[:0]
	for number := range b.batches {
		b.batches[number].Output.ClearRecords()
	}
}
