package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
)

// linkTaskCount tasks divide the partitions of pairs among them.
const linkTaskCount = 16

// linkTask nets and links the debts of some partitions, beside other tasks. It changes only its
// own debts and arcs, and lists what is left for the planning goroutine.
type linkTask struct {
	finder *Finder
	debts  []dueDebt
	// capacity is the number of cycles that the task may start.
	capacity int

	// cycles have taken their amounts from the debts, and not yet from the accounts.
	cycles []cycleRecord
	// linked debts are in the graph, and wait for their actions.
	linked []linkedDebt
	// unlisted debts need a new arc. declined debts may have a cycle of two hops, which cash may limit.
	unlisted, declined []dueDebt
	// The padding keeps the workers from writing to a common cache line.
	_ [128]byte
}

type linkedDebt struct {
	debt
	action linkAction
	amount int64
}

// linkConcurrently is netAndLinkDebts on several goroutines.
func (f *Finder) linkConcurrently(debts []dueDebt) {
	tasks := &f.linkTasks
	for index := range tasks {
		task := &tasks[index]
		*task = linkTask{
			finder: f, capacity: f.getCapacity(shareSearch) / linkTaskCount, debts: task.debts[:0],
			cycles: task.cycles[:0], linked: task.linked[:0], unlisted: task.unlisted[:0], declined: task.declined[:0],
		}
	}
	for _, due := range debts {
		task := &tasks[due.GetPartition()/(compact.PartitionCount/linkTaskCount)]
		task.debts = append(task.debts, due)
	}
	// The last partitions are the largest.
	f.runTasks(linkTaskCount, len(debts)*postingScanCount, func(w *worker, index int) {
		tasks[linkTaskCount-1-index].linkDebts(w)
	})
	for index := range tasks {
		f.startTakenCycles(tasks[index].cycles)
		for _, linked := range tasks[index].linked {
			f.runLinkAction(linked.action, linked.debt, linked.amount)
		}
	}
	for index := range tasks {
		for batch := range slices.Chunk(tasks[index].unlisted, prefetchCount) {
			f.linkDebts(batch)
		}
		f.netAndLinkDebts(tasks[index].declined)
	}
}

func (t *linkTask) linkDebts(w *worker) {
	f := t.finder
	for batch := range slices.Chunk(t.debts, prefetchCount) {
		rest := w.netDebts(batch, t)
		w.prefetchArcs(rest)
		for _, due := range rest {
			amount := f.getDebtAmount(due.debt)
			if amount == 0 {
				continue
			}
			if !due.isNetted && f.netsAheadOfQueue() {
				t.declined = append(t.declined, due)
				continue
			}
			previous, isAdded := f.graph.AddLedgerInPlace(due.Pair, due.ledger)
			if !isAdded {
				t.unlisted = append(t.unlisted, due)
			} else if action := f.chooseLinkAction(due.debt, previous, due.isNetted); action != actionNone {
				t.linked = append(t.linked, linkedDebt{due.debt, action, amount})
			}
		}
	}
}

// startMutualCycle declines unless the payers are ample, so that the tasks need not change the accounts that they share.
func (t *linkTask) startMutualCycle(route Route, _ ledgerChoices) (isStarted, isDeclined bool) {
	f := t.finder
	record, isAmple := f.newAmpleRecord(&route)
	if !isAmple || record.amount == 0 || len(t.cycles) >= t.capacity {
		return false, true
	}
	for hopIndex := range int(route.HopCount) {
		if paid := route.getDebt(hopIndex); f.debts.addAmount(paid, -record.amount) == 0 {
			f.graph.RemoveLedger(paid.Pair, paid.ledger)
		}
	}
	t.cycles = append(t.cycles, record)
	return true, false
}

// startTakenCycles completes the start of a task's cycles.
func (f *Finder) startTakenCycles(records []cycleRecord) {
	for batch := range slices.Chunk(records, prefetchCount) {
		for index := range batch {
			for hopIndex := range int(batch[index].HopCount) {
				compact.Prefetch(&f.prefetcher, f.getAccount(batch[index].getDebt(hopIndex).getPayer()))
			}
		}
		f.prefetcher.FlushForWriting()
		for index := range batch {
			record := &batch[index]
			for hopIndex := range int(record.HopCount) {
				change := record.holdNewLeg(getHop(hopIndex))
				change.debt, change.owed = 0, change.owed+change.debt
				// An ample payer stays funded, so the graph needs no update.
				f.changeFigures(record.getDebt(hopIndex), &change)
			}
			f.addCycles(record)
		}
	}
}
