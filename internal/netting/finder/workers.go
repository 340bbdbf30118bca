package finder

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/netting/sweep"
)

const (
	// A task that has had maxTaskRoundCount rounds or maxTaskScanCount scans continues in a later step,
	// so that one large debt does not delay the others.
	maxTaskRoundCount = 32
	maxTaskScanCount  = 300_000
	// A step gets its searches by their mean cost so far, which an import can exceed a hundredfold. So a worker that has
	// spent maxStepScanCount on those with a scan limit, or on those without, leaves the rest of them to a later step.
	maxStepScanCount = 4 * stepScanCount
	// A worker finds one cycle for each of up to maxRoundSize tasks, and commits them together. That
	// overlaps their cache misses. In a small
	// graph the cycles would share debts, so a round has one task for every debtsPerTask debts.
	maxRoundSize = 12
	debtsPerTask = 10_000
	// minRoundCount rounds for each worker keep the workers' shares of a step even.
	minRoundCount = 6
	// legScanCount is the cost of planning one leg, in scanned arcs.
	legScanCount = 60
	// eventScanCount is the weight of applying one event, and postingScanCount that of linking one posting. They are
	// about their costs. Twice the workers take 4% more CPU time, and shorten no step.
	eventScanCount, postingScanCount = 50, 300
)

// task is a search of one step.
type task struct {
	queuedSearch
	// outcome is graph.OutcomeFound if the search stopped although more cycles may exist.
	outcome    graph.Outcome
	isDeferred bool
	// isSkipped tells that the step has had no time for the search.
	isSkipped bool
	// isLong tells that a search has ended beyond firstScanLimit. It counts as deferred in the estimates for sweeps.
	isLong bool
	// share is the capacity that its cycles may use.
	share                   capacityShare
	scanCount, hubScanCount int
}

// runningTask is a task that a worker has taken.
type runningTask struct {
	*task
	// ledgers holds the usable ledgers of the currencies that remain to be searched.
	ledgers    graph.LedgerSet
	roundCount int
	// skipsLookUp is true after a cycle of two hops has turned out not to be fundable.
	skipsLookUp bool
	// The cycle of this round is on cycleLedgers. isRouted is false if one of its pairs has been emptied.
	cycleLedgers graph.LedgerSet
	isRouted     bool
	route        Route
	choices      ledgerChoices
	// paths holds what the last search has found and no round has used up, the next one last. If
	// isExhaustive, the task has no other cycle on cycleLedgers.
	paths        []pairgraph.Path
	isExhaustive bool
	// failedChoices are those on which the last of paths has carried nothing.
	failedChoices ledgerChoices
}

// taskBatch is the work that the workers of one step share.
type taskBatch struct {
	tasks      []task
	takenCount atomic.Int64
	roundSize  int
}

// worker searches the graph without a lock, and commits its cycles as commits.go describes.
// Commits only remove cycles, so they invalidate no other worker's proof that there is none.
type worker struct {
	finder     *Finder
	searcher   *pairgraph.Searcher
	sweeper    sweep.Worker
	prefetcher compact.Prefetcher
	running    []runningTask
	commits    workerCommits
	// scanCounts is the work of this step, by task.getClass.
	scanCounts [2]int
	// pairs is scratch memory.
	pairs []pairgraph.Pair
	// paths is the memory of the tasks' paths in one step.
	paths []pairgraph.Path
	// The padding keeps the workers from writing to a common cache line.
	_ [128]byte
}

// runWorkers runs tasks on as many goroutines as expectedScanCount pays for.
func (f *Finder) runWorkers(tasks []task, expectedScanCount int) {
	workers := f.selectWorkers(len(tasks), expectedScanCount)
	batch := &taskBatch{tasks: tasks}
	batch.roundSize = min(1+f.debts.getCount()/debtsPerTask, 1+len(tasks)/len(workers)/minRoundCount, maxRoundSize)
	f.runCommittingWorkers(workers, func(w *worker) { w.runBatch(batch) })
}

// selectWorkers returns as many workers as expectedScanCount pays for, from 1 to taskCount.
func (f *Finder) selectWorkers(taskCount, expectedScanCount int) []*worker {
	return f.workers[:max(min(len(f.workers), taskCount, expectedScanCount/f.minWorkerScanCount), 1)]
}

// runTasks calls run for each index below taskCount, on as many goroutines as expectedScanCount pays for.
func (f *Finder) runTasks(taskCount, expectedScanCount int, run func(w *worker, index int)) {
	var takenCount atomic.Int64
	runOnEach(f.selectWorkers(taskCount, expectedScanCount), func(w *worker) {
		for index := int(takenCount.Add(1)) - 1; index < taskCount; index = int(takenCount.Add(1)) - 1 {
			run(w, index)
		}
	})
}

// runOnEach calls run for every worker concurrently, and waits for them.
func runOnEach(workers []*worker, run func(*worker)) {
	if len(workers) == 1 {
		run(workers[0])
		return
	}
	// Go keeps the newest goroutine for this thread. Another thread takes it only after a sleep, which timer slack
	// extends to a millisecond, and wakes no further thread meanwhile. So this thread runs it, as the first worker.
	var running sync.WaitGroup
	for _, w := range slices.Backward(workers) {
		running.Go(func() { run(w) })
	}
	running.Wait()
}

func (w *worker) runBatch(batch *taskBatch) {
	w.paths, w.scanCounts = w.paths[:0], [2]int{}
	for w.takeTasks(batch); len(w.running) > 0; w.takeTasks(batch) {
		routedCount := 0
		for index := range w.running {
			if w.findRoute(&w.running[index]) {
				w.running[routedCount] = w.running[index]
				routedCount++
			}
		}
		w.running = w.running[:routedCount]
		w.prepareRoutes(w.running)
		w.commitRoutes()
	}
}

// takeTasks fills the worker's round, which stays empty only if no task is left.
func (w *worker) takeTasks(batch *taskBatch) {
	for count := batch.roundSize - len(w.running); count > 0; {
		takenCount := count
		if taken := int(batch.takenCount.Load()); taken < len(batch.tasks) && batch.tasks[taken].isDeferred {
			// Each of these is long, so they are spread over the workers.
			takenCount = 1
		}
		start := min(int(batch.takenCount.Add(int64(takenCount)))-takenCount, len(batch.tasks))
		for index := start; index < min(start+takenCount, len(batch.tasks)); index++ {
			next := &batch.tasks[index]
			class, _ := next.getClass()
			if next.isSkipped = w.scanCounts[class] >= maxStepScanCount; !next.isSkipped {
				w.running = append(w.running, runningTask{task: next, ledgers: w.finder.usableLedgers})
				w.finder.graph.PrefetchSearch(&w.prefetcher, next.Pair)
			}
		}
		if len(w.running) > 0 || start == len(batch.tasks) {
			break
		}
	}
	w.prefetcher.Flush()
}

func (w *worker) addScanCount(current *task, scanCount int) {
	class, _ := current.getClass()
	current.scanCount += scanCount
	w.scanCounts[class] += scanCount
}

// findRoute sets the path of the shortest cycle of a task, in one currency after another.
// It reports false if none is left.
func (w *worker) findRoute(current *runningTask) bool {
	f, firstLedgers := w.finder, current.ledger.AsSet()
	if current.Creditor != compact.None {
		firstLedgers = f.graph.GetLedgers(current.Pair)
	}
	if firstLedgers&current.cycleLedgers != 0 && w.takeListedPath(current) {
		return true
	}
	if current.isExhaustive {
		current.ledgers &^= current.cycleLedgers
	}
	current.paths, current.isExhaustive = nil, false
	for firstLedgers&current.ledgers != 0 {
		ledgers := f.getCycleLedgers((firstLedgers & current.ledgers).GetFirst())
		current.cycleLedgers = ledgers
		// A look-up finds a cycle of two hops between hubs sooner than a scan.
		if current.Creditor != compact.None && !current.skipsLookUp &&
			f.graph.GetLedgers(current.Reverse())&ledgers != 0 {
			current.route.Path = current.GetMutualPath()
			return true
		}
		query := pairgraph.Query{
			First: current.Pair, FirstLedgers: firstLedgers, Ledgers: ledgers, ScanLimit: f.getScanLimit(),
			ListsOtherPaths: true,
		}
		// Around hubs, a sweep finds an account's longer cycles for less.
		query.IsMutualOnly = f.sweeps.isEnabled && !current.isDeferred && current.Creditor == compact.None
		w.searcher.ScanCount = 0
		if current.isDeferred {
			query.ScanLimit = max(minDeferredScanLimit, f.graph.GetPairCount())
		}
		outcome := w.searcher.FindCycle(query)
		current.hubScanCount += w.searcher.TakeHubScanCount()
		w.addScanCount(current.task, w.searcher.ScanCount)
		current.isLong = current.isLong || outcome != graph.OutcomeLimited && w.searcher.ScanCount > firstScanLimit
		switch outcome {
		case graph.OutcomeFound:
			current.route.Path = w.searcher.Path
			if start := len(w.paths); w.searcher.IsExhaustive || len(w.searcher.OtherPaths) > 0 {
				w.paths = append(append(w.paths, w.searcher.OtherPaths...), w.searcher.Path)
				current.paths, current.isExhaustive = w.paths[start:], w.searcher.IsExhaustive
				current.failedChoices = ledgerChoices{}
			}
			return true
		case graph.OutcomeLimited:
			current.outcome = graph.OutcomeLimited
		}
		current.ledgers &^= ledgers
	}
	return false
}

// takeListedPath sets the path of a task to the next of its paths that may be fundable, and reports whether there is one.
func (w *worker) takeListedPath(current *runningTask) bool {
	for ; len(current.paths) > 0; current.paths = current.paths[:len(current.paths)-1] {
		path := &current.paths[len(current.paths)-1]
		if *path != current.route.Path {
			w.prefetchPath(path)
			w.prefetcher.Flush()
		}
		// A failure is final only if no other worker has removed one of its choices since they were listed.
		choices, isComplete := w.finder.listChoices(path, current.cycleLedgers)
		if isComplete && choices != current.failedChoices {
			current.route.Path = *path
			return true
		}
		current.failedChoices = ledgerChoices{}
	}
	return false
}

func (w *worker) prefetchPath(path *pairgraph.Path) {
	for hopIndex := range int(path.HopCount) {
		w.finder.graph.PrefetchArcs(&w.prefetcher, path.GetPair(hopIndex))
	}
}

// prepareRoutes chooses the ledgers of the round's paths, and loads what committing them reads.
func (w *worker) prepareRoutes(tasks []runningTask) {
	f := w.finder
	for index := range tasks {
		route := &tasks[index].route
		w.addScanCount(tasks[index].task, legScanCount*int(route.HopCount))
		w.prefetchPath(&route.Path)
	}
	w.prefetcher.Flush()
	for index := range tasks {
		current := &tasks[index]
		current.choices, current.isRouted = f.listChoices(&current.route.Path, current.cycleLedgers)
		if !current.isRouted {
			continue
		}
		current.route = f.chooseFirstLedgers(&current.route.Path, &current.choices)
		for hopIndex := range int(current.route.HopCount) {
			f.prefetchDebt(&w.prefetcher, current.route.getDebt(hopIndex))
		}
		f.commits.prefetchLocks(&w.prefetcher, &current.route.Path)
	}
	w.prefetcher.FlushForWriting()
}

// commitRoutes starts the round's cycles, unless others have used up a debt or the cash.
// It ends the tasks that find no capacity or have had their rounds.
func (w *worker) commitRoutes() {
	for index := range w.running {
		current, isStarted, hasCapacity := &w.running[index], false, true
		if current.isRouted {
			isStarted, hasCapacity = w.commitRoute(&current.route, &current.choices, current.share)
		}
		if !isStarted && current.route.HopCount == 2 {
			current.skipsLookUp = true
		}
		if !isStarted && current.isRouted {
			current.failedChoices = current.choices
		}
		current.roundCount++
		if !hasCapacity || current.roundCount == maxTaskRoundCount || current.scanCount > maxTaskScanCount {
			current.outcome = graph.OutcomeFound
		}
	}
	w.running = slices.DeleteFunc(w.running,
		func(current runningTask) bool { return current.outcome == graph.OutcomeFound })
}
