package finder

import (
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

const (
	// maxTaskCycleCount keeps one large debt from delaying a step. Its search continues in a later one.
	maxTaskCycleCount = 32
	// A worker takes up to maxChunkSize tasks at once and prefetches them, if it still gets minChunkCount turns.
	maxChunkSize, minChunkCount = 16, 8
	// legScanCount is the cost of planning one leg, in scanned arcs.
	legScanCount = 60
)

// task is a search of one step.
type task struct {
	queuedSearch
	// outcome is graph.OutcomeFound if the search stopped although more cycles may exist.
	outcome graph.Outcome
}

// worker searches the graph without a lock, and commits each of its cycles under Finder.commitMutex.
// Commits only remove cycles, so they invalidate no other worker's proof that there is none.
type worker struct {
	finder     *Finder
	searcher   *pairgraph.Searcher
	prefetcher compact.Prefetcher
	scanLimit  int
	share      capacityShare
	// The padding keeps the workers from writing to a common cache line.
	_ [128]byte
}

// runWorkers runs tasks on as many goroutines as expectedScanCount pays for, and returns their work.
func (f *Finder) runWorkers(tasks []task, scanLimit int, share capacityShare, expectedScanCount int) (scanCount int) {
	workers := f.workers[:max(min(len(f.workers), len(tasks), expectedScanCount/f.minWorkerScanCount), 1)]
	chunkSize := min(1+len(tasks)/len(workers)/minChunkCount, maxChunkSize)
	var takenCount atomic.Int64
	var running sync.WaitGroup
	for index := len(workers) - 1; index >= 0; index-- {
		w := workers[index]
		w.scanLimit, w.share, w.searcher.ScanCount = scanLimit, share, 0
		runTasks := func() {
			for {
				start := int(takenCount.Add(int64(chunkSize))) - chunkSize
				if start >= len(tasks) {
					return
				}
				w.runTasks(tasks[start:min(start+chunkSize, len(tasks))])
			}
		}
		if index > 0 {
			running.Go(runTasks)
		} else {
			runTasks()
		}
	}
	running.Wait()
	for _, w := range workers {
		scanCount += w.searcher.ScanCount
	}
	return scanCount
}

func (w *worker) runTasks(tasks []task) {
	for index := range tasks {
		w.finder.graph.PrefetchSearch(&w.prefetcher, tasks[index].Pair)
	}
	w.prefetcher.Flush()
	for index := range tasks {
		tasks[index].outcome = w.runSearch(tasks[index].search)
	}
}

// runSearch nets the cycles of one search in each of its currencies.
func (w *worker) runSearch(current search) graph.Outcome {
	f, firstLedgers := w.finder, current.ledger.AsSet()
	if current.Creditor != compact.None {
		firstLedgers = f.graph.GetLedgers(current.Pair)
	}
	outcome := graph.OutcomeNone
	for firstLedgers &= f.usableLedgers; firstLedgers != 0 && outcome != graph.OutcomeFound; {
		ledgers := f.getCycleLedgers(firstLedgers.GetFirst())
		query := pairgraph.Query{First: current.Pair, FirstLedgers: firstLedgers, Ledgers: ledgers, ScanLimit: w.scanLimit}
		if last := w.netCycles(query); last != graph.OutcomeNone {
			outcome = last
		}
		firstLedgers &^= ledgers
	}
	return outcome
}

// netCycles commits the shortest cycle of query until there is none.
func (w *worker) netCycles(query pairgraph.Query) graph.Outcome {
	f, first := w.finder, query.First
	for range maxTaskCycleCount {
		if first.Creditor != compact.None {
			if query.FirstLedgers = f.graph.GetLedgers(first) & query.Ledgers; query.FirstLedgers == 0 {
				return graph.OutcomeNone
			}
			// A look-up finds a cycle of two hops between hubs sooner than a scan.
			if f.graph.GetLedgers(first.Reverse())&query.Ledgers != 0 {
				path := pairgraph.Path{HopCount: 2}
				path.Payers[0], path.Payers[1] = first.Debtor, first.Creditor
				if isStarted, hasCapacity := w.commitPath(&path, query.Ledgers); isStarted {
					continue
				} else if !hasCapacity {
					break
				}
			}
		}
		if outcome := w.searcher.FindCycle(query); outcome != graph.OutcomeFound {
			return outcome
		}
		if _, hasCapacity := w.commitPath(&w.searcher.Path, query.Ledgers); !hasCapacity {
			break
		}
	}
	return graph.OutcomeFound
}

// commitPath starts a cycle along path, unless other workers have used up a debt, the cash or the capacity.
func (w *worker) commitPath(path *pairgraph.Path, ledgers graph.LedgerSet) (isStarted, hasCapacity bool) {
	f := w.finder
	w.searcher.ScanCount += legScanCount * int(path.HopCount)
	for hopIndex := range int(path.HopCount) {
		f.graph.PrefetchArcs(&w.prefetcher, path.GetPair(hopIndex))
		f.debts.Prefetch(&w.prefetcher, debt{Pair: path.GetPair(hopIndex)}.getKey())
	}
	w.prefetcher.Flush()
	choices, isComplete := f.listChoices(path, ledgers)
	if !isComplete {
		return false, true
	}
	route := chooseFirstLedgers(path, &choices)
	for hopIndex := range int(path.HopCount) {
		compact.Prefetch(&w.prefetcher, f.getAccount(route.getDebt(hopIndex).getPayer()))
	}
	w.prefetcher.Flush()

	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	if !f.hasCapacity(w.share) {
		return false, false
	}
	debtLimit, cashLimit := f.getRouteLimits(&route)
	if cashLimit < debtLimit {
		route = f.chooseWidestLedgers(path, &choices)
		debtLimit, cashLimit = f.getRouteLimits(&route)
	}
	if amount := min(debtLimit, cashLimit); amount > 0 {
		f.startCycle(&route, amount, debtLimit)
		return true, true
	}
	return false, true
}
