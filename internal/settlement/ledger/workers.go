package ledger

import (
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/tasks"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// With workers, an entry passes five stages, of which only the third runs on the applying goroutine:
//
//  1. Chunks of commands are prepared (preparation.go), and further tasks build their probes.
//  2. Each partition answers its probes of a chunk (workers_probes.go).
//  3. The commands are decided in order. They change swaps and funds, and fill blocks with operations and records.
//  4. Each partition executes its operations of a block (debts.Batch).
//  5. The block's records are written to the journal (workers_records.go).
//
// The tasks of one stage and partition run in order. See journal/decisions/ledger-partitions.md.

// workerState is the part of a Ledger that serves an entry with workers.
type workerState struct {
	// pool is nil without workers.
	pool *tasks.Pool
	// partitionTasks and journalTask are the last that were added, or nil.
	partitionTasks [debts.PartitionCount]*tasks.Task
	journalTask    *tasks.Task
	// defersDebts is false while every partition is idle and has no operation left.
	defersDebts bool
	// probe is the answered probe of the current Reserve command, or nil.
	probe *debts.Probe
	// invalidatedHashes has the arguments of invalidateProbes.
	invalidatedHashes compact.HashFilter
	// closedIDs are from recycled blocks. They wait until the applying goroutine has time, or needs them.
	closedIDs []debts.ClosedID
	savedTime time.Duration
}

// TakeSavedTime returns the sum of the results of tasks.Pool.Close since its last call.
func (l *Ledger) TakeSavedTime() (savedTime time.Duration) {
	savedTime, l.savedTime = l.savedTime, 0
	return savedTime
}

// startWorkers precedes the first record of an entry. It sets l.pool if the entry has workers.
func (l *Ledger) startWorkers(entry *machine.Entry) {
	if l.config.GetWorkerCount == nil {
		return
	}
	payloadBytes := 0
	for _, request := range entry.Requests {
		payloadBytes += len(request.Payload)
	}
	workerCount := l.config.GetWorkerCount(payloadBytes)
	// The digest of an entry before version 3 depends on the order of all its history writes.
	if workerCount == 0 || entry.Version < machine.VersionUnorderedIDDigest {
		return
	}
	l.pool = tasks.NewPool(workerCount)
	l.invalidatedHashes.Clear()
	l.records.block = blockPool.Get().(*recordBlock)
	for number := range debts.PartitionCount {
		l.debts.GetPartition(int32(number)).StartProbing()
	}
	l.chunks.startPreparing(l.pool, entry.Requests, l.history)
	writer := l.records.writer
	l.journalTask = l.pool.Add(func() { writer.AllocateBatch(payloadBytes) })
}

// stopWorkers returns once every command of the entry has taken its whole effect.
func (l *Ledger) stopWorkers() {
	l.releaseCurrentChunk()
	l.submitBlock()
	for number := range debts.PartitionCount {
		l.addPartitionTask(number, l.debts.GetPartition(int32(number)).FinishProbing)
	}
	for l.records.submitted.GetLength() > 0 {
		l.archiveClosedIDs(&l.closedIDs)
		l.recycleOldestBlock()
	}
	l.archiveClosedIDs(&l.closedIDs)
	l.savedTime += l.pool.Close()
	l.chunks.stopPreparing()
	blockPool.Put(l.records.block)
	l.pool, l.records.block, l.defersDebts = nil, nil, false
	l.partitionTasks, l.journalTask = [debts.PartitionCount]*tasks.Task{}, nil
}

func (l *Ledger) addPartitionTask(number int, run func()) *tasks.Task {
	l.partitionTasks[number] = l.pool.Add(run, l.partitionTasks[number])
	return l.partitionTasks[number]
}

// setDefersDebts selects how the following commands change debts.
func (l *Ledger) setDefersDebts(defersDebts bool) {
	if l.defersDebts && !defersDebts {
		l.finishAllOperations()
	}
	l.defersDebts = defersDebts
}

// finishOperations brings a partition, and history's closed IDs from it, up to the current command.
func (l *Ledger) finishOperations(number int) {
	l.pool.Await(l.partitionTasks[number])
	l.archiveClosedIDs(&l.closedIDs)
	q := l.records
	for position := range q.submitted.GetLength() {
		l.archiveClosedIDs(&(*q.submitted.Get(position)).batches[number].Output.ClosedIDs)
	}
	if batch := &q.block.batches[number]; batch.HasOperations() {
		l.debts.GetPartition(int32(number)).ExecuteBatch(batch, l.timeMS, l.cursor)
		l.archiveClosedIDs(&batch.Output.ClosedIDs)
	}
}

// finishAllOperations also gives each granted leg its allocations.
func (l *Ledger) finishAllOperations() {
	if !l.defersDebts {
		return
	}
	for number := range debts.PartitionCount {
		l.finishOperations(number)
	}
	for position := range l.records.submitted.GetLength() {
		l.completeGrants(*l.records.submitted.Get(position))
	}
	l.completeGrants(l.records.block)
}

// drainJournal returns the journal, which then has every record so far. The caller may use it until the next record.
func (l *Ledger) drainJournal() *journal.Writer {
	if l.pool != nil {
		l.finishAllOperations()
		l.pool.Await(l.journalTask)
		l.records.block.writeRecords(l.records.writer)
	}
	return l.records.writer
}

// submitFullBlock may run between any two commands.
func (l *Ledger) submitFullBlock() {
	q := l.records
	if q.block == nil || len(q.block.sources) < blockRecordCount && len(q.block.chunks) < blockChunkCount {
		return
	}
	l.submitBlock()
	for q.submitted.GetLength() > maxSubmittedBlocks ||
		q.submitted.GetLength() > 0 && q.submitted.Peek().tasks[debts.PartitionCount].IsDone() {
		l.recycleOldestBlock()
	}
}

func (l *Ledger) submitBlock() {
	block, writer, timeMS, cursor := l.records.block, l.records.writer, l.timeMS, l.cursor
	// A queue that awaits its recheck may refer to a closed obligation.
	mayRemoveClosed := len(l.changedQueues) == 0
	dependencies := append(make([]*tasks.Task, 0, debts.PartitionCount+1), l.journalTask)
	for number := range block.batches {
		partition, batch := l.debts.GetPartition(int32(number)), &block.batches[number]
		block.tasks[number] = nil
		if batch.HasOperations() {
			block.tasks[number] = l.addPartitionTask(number, func() {
				partition.ExecuteBatch(batch, timeMS, cursor)
				if mayRemoveClosed {
					partition.RemoveClosedObligations()
				}
			})
			dependencies = append(dependencies, block.tasks[number])
		}
	}
	l.journalTask = l.pool.Add(func() {
		block.writeRecords(writer)
		writer.IndexActivity()
	}, dependencies...)
	block.tasks[debts.PartitionCount] = l.journalTask
	l.records.submitted.Push(block)
	l.records.block = blockPool.Get().(*recordBlock)
}

func (l *Ledger) recycleOldestBlock() {
	block := l.records.submitted.Pop()
	for number := range block.batches {
		l.pool.Await(block.tasks[number])
		output := &block.batches[number].Output
		l.closedIDs, output.ClosedIDs = append(l.closedIDs, output.ClosedIDs...), output.ClosedIDs[:0]
	}
	l.completeGrants(block)
	l.pool.Await(block.tasks[debts.PartitionCount])
	for _, chunk := range block.chunks {
		recycleChunk(chunk)
	}
	clear(block.chunks)
	clear(block.tasks[:])
	block.chunks = block.chunks[:0]
	blockPool.Put(block)
}
