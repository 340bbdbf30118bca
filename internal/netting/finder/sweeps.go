package finder

import (
	"sync/atomic"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/netting/sweep"
)

const (
	// sweepIntervalMS is the least time from one sweep's snapshot to the next.
	sweepIntervalMS = 200
	// From sweepPostingCount postings in each interval, which is 240,000 a second, the interval grows with their rate up to
	// busySweepIntervalMS. Cycles of two hops then clear more of the debts. See journal/decisions/planning-goroutine.md.
	sweepPostingCount, busySweepIntervalMS = 48_000, 300
	// A sweep's work grows with the graph. Once it exceeds both sweepScansPerMS, which is half a core, and
	// sweepScansPerChange, the next waits until it does not, or for maxSweepIntervalMS. See journal/measurements/sweep-cost.md.
	sweepScansPerMS, sweepScansPerChange = 135_000, 24_000
	maxSweepIntervalMS                   = 600
	// sweepScanLimit replaces firstScanLimit while sweeps run.
	sweepScanLimit = 200
	// sampleCount searches of each sweep also run alone, which tells what they would all cost without it.
	sampleCount, minSampledCount = 4, 64
	// A sweep is expected to cost firstCostRatio times its preparation, until one has run.
	firstCostRatio = 2
	// A sweep gets one worker for every sweepStepCount times the work that pays for waking one, which is about 8 ms.
	sweepStepCount = 10
	// Copying the graph is 1/snapshotShareDivisor of the preparation.
	snapshotShareDivisor = 5
	// An arc of a pass costs as much as passScanCost arcs of a search, which reads no ledgers.
	passScanCost = 3
	// A step gets its work once more for every stepMS since the last one, up to maxStepFactor times. An import's sweep
	// lasts for seconds, and would make each step that long for the other debts.
	stepMS, maxStepFactor, maxImportStepFactor = 15, 16, 3
	// costDecayCount intervals without a sweep bring the expected ratio most of the way back to firstCostRatio.
	costDecayCount = 64
)

// sweepState runs the searches that reach their limit as sweeps, while that costs less than running each alone.
type sweepState struct {
	current sweep.Sweep
	// isEnabled sends those searches to changes instead of schedule.deferred.
	isEnabled bool
	changes   []sweep.Change
	// isRequired is true if one of changes is too long to search alone.
	isRequired bool
	// This interval lasts from startedAtMS to nextAtMS, and deferredCount searches have been deferred in it.
	startedAtMS, nextAtMS int64
	deferredCount         int
	// meanHubScanCount is a moving average of what one of them scans at hubs or enumerates, which a sweep saves.
	meanHubScanCount int

	// isRunning is true from the snapshot on. items is then empty until current, with its changeCount changes, is prepared.
	isRunning   bool
	changeCount int
	items       []sweepItem
	steppedAtMS int64
	// preparationScanCount and scanCount are the work of the running sweep, and costRatio their expected ratio.
	preparationScanCount, scanCount int
	costRatio                       float64

	// wasPostponed is true if the next sweep has waited because of the cost of the last one.
	wasPostponed bool

	hubDegree int32
	// isForced lets tests leave every search to sweeps.
	isForced bool
}

// sweepItem is an index of Sweep.MutualPairs or, after their count, of Sweep.Passes.
type sweepItem struct {
	index      int32
	isFinished bool
}

func (s *sweepState) hasWork() bool { return s.isRunning || len(s.changes) > 0 }

func (s *sweepState) addChange(changed search) {
	s.changes = append(s.changes, sweep.Change{Pair: changed.Pair, Ledger: changed.ledger})
}

// isOverBudget reports whether the last sweep, intervalMS ago, cost too much to be repeated for searchCount searches.
func (s *sweepState) isOverBudget(intervalMS int64, searchCount int) bool {
	budget := max(int(intervalMS)*sweepScansPerMS, searchCount*sweepScansPerChange)
	return intervalMS < maxSweepIntervalMS && s.scanCount > budget
}

// isCheaperThanSearches reports whether a sweep costs less than it saves for searchCount searches.
func (s *sweepState) isCheaperThanSearches(searchCount, preparationScanCount int) bool {
	costRatio := s.costRatio
	if s.isRequired {
		// The sweep runs anyway, and its passes through hubs cost the same for any number of searches.
		costRatio = min(costRatio, firstCostRatio)
	}
	if s.isEnabled {
		// The estimates are rough, so only a clear saving ends the sweeps.
		costRatio /= 2
	}
	return searchCount*s.meanHubScanCount > int(costRatio*float64(preparationScanCount))
}

// getScanLimit returns the limit of a first search.
func (f *Finder) getScanLimit() int {
	if f.sweeps.isForced {
		return 0
	}
	if f.sweeps.isEnabled {
		return sweepScanLimit
	}
	return min(max(firstScanLimit, scanLimitFactor*f.schedule.meanNonHubScanCount), maxFirstScanLimit)
}

// getSweepIntervalMS is not lengthened during a takeover, whose postings are late already.
func (f *Finder) getSweepIntervalMS() int64 {
	if f.isTakingOver() {
		return sweepIntervalMS
	}
	postingCount := int64(f.window.arrivals.getRecentCount()) * sweepIntervalMS / arrivalPeriodMS
	return min(max(sweepIntervalMS*postingCount/sweepPostingCount, sweepIntervalMS), busySweepIntervalMS)
}

// chooseSweep decides, once in each interval, whether the deferred searches become a sweep. It returns its job, or nil.
func (f *Finder) chooseSweep() *Job {
	state, schedule := &f.sweeps, &f.schedule
	if state.isRunning || f.nowMS < state.nextAtMS {
		return nil
	}
	searchCount := max(state.deferredCount, schedule.deferred.GetLength()) + len(state.changes)
	if state.isEnabled && state.isOverBudget(f.nowMS-state.startedAtMS, searchCount) {
		state.wasPostponed = true
		return nil
	}
	state.current.IsCoarse, state.wasPostponed = state.wasPostponed, false
	state.startedAtMS, state.nextAtMS, state.deferredCount = f.nowMS, f.nowMS+f.getSweepIntervalMS(), 0
	preparationScanCount := sweep.EstimatePreparation(f.graph.GetPairCount(), f.graph.GetParticipantCount())
	state.isEnabled = state.isCheaperThanSearches(searchCount, preparationScanCount) || state.isForced ||
		f.takeover.isAtHubs && f.isTakingOver()
	if !state.isEnabled && !state.isRequired || searchCount == 0 {
		state.costRatio += (firstCostRatio - state.costRatio) / costDecayCount
		f.deferChanges(len(state.changes))
		state.changes = state.changes[:0]
		return nil
	}
	for schedule.deferred.GetLength() > 0 {
		if taken := schedule.deferred.PopLargest(); f.removeMark(taken.search, markDeferred) {
			state.addChange(taken.search)
		}
	}
	if searchCount >= minSampledCount && !state.isForced {
		f.deferChanges(sampleCount)
	}
	state.changes, state.current.Changes, state.isRequired = state.current.Changes[:0], state.changes, false
	state.changeCount = len(state.current.Changes)
	snapshot := &state.current.Snapshot
	f.graph.StartSnapshot(snapshot)
	f.runTasks(pairgraph.SnapshotPartCount, preparationScanCount/snapshotShareDivisor, func(w *worker, index int) {
		f.graph.CopySnapshotPart(snapshot, index, f.usableLedgers, &w.prefetcher)
	})
	state.isRunning, state.preparationScanCount, state.scanCount = true, preparationScanCount, preparationScanCount
	f.noteIncompleteSweep()
	return &Job{sweep: &state.current, setOff: f.config.SetOff, hubDegree: state.hubDegree}
}

// deferChanges queues up to count of the changes, evenly spaced, to run alone.
func (f *Finder) deferChanges(count int) {
	changes := f.sweeps.changes
	count = min(count, len(changes))
	for index := range count {
		change := changes[index*len(changes)/count]
		f.queueAlone(queuedSearch{search: search{debt{change.Pair, change.Ledger}}})
	}
}

// noteIncompleteSweep arranges for the cycles that a sweep leaves out with an unusable ledger.
func (f *Finder) noteIncompleteSweep() {
	f.batch.wasIncomplete = f.batch.wasIncomplete || f.sweeps.isRunning && f.usableLedgers.GetCount() < len(f.ledgers)
}

// startSweepItems follows the preparation of a sweep.
func (f *Finder) startSweepItems() {
	state := &f.sweeps
	for index := range len(state.current.MutualPairs) + len(state.current.Passes) {
		state.items = append(state.items, sweepItem{index: int32(index)})
	}
}

// getSweepShare lets a late sweep pass the searches, which would otherwise take all capacity first.
func (f *Finder) getSweepShare() capacityShare {
	if !f.schedule.isImporting && f.nowMS > f.sweeps.nextAtMS {
		return shareAll
	}
	return f.getDeferredShare()
}

func (f *Finder) canContinueSweep() bool {
	return len(f.sweeps.items) > 0 && f.hasCapacity(f.getSweepShare()) && !f.batch.hasPlan()
}

// continueSweep runs the next items of the sweep, for one step.
func (f *Finder) continueSweep() {
	state := &f.sweeps
	if f.canContinueSweep() {
		step := &sweepStep{items: state.items}
		// When other work makes the steps long, the sweep gets more workers and keeps its share of the time.
		factor := int(min(1+(f.nowMS-state.steppedAtMS)/stepMS, maxStepFactor))
		if f.schedule.isImporting {
			factor = min(factor, maxImportStepFactor)
		}
		expectedScanCount := max(int((state.costRatio-1)*float64(state.preparationScanCount)), state.scanCount/2)
		workerCount := 1 + min(factor, 2)*expectedScanCount/(sweepStepCount*f.minWorkerScanCount)
		workers := f.workers[:min(len(f.workers), workerCount)]
		step.maxScanCount = int64(len(workers) * stepScanCount * factor)
		f.runCommittingWorkers(workers, func(w *worker) { w.runSweepItems(step) })
		state.scanCount += int(step.scanCount.Load())
		state.items = keepUnfinished(state.items, min(int(step.takenCount.Load()), len(state.items)))
	}
	state.steppedAtMS = f.nowMS
	if state.isRunning && len(state.items) == 0 && (f.batch.job == nil || f.batch.job.sweep == nil) {
		state.isRunning, state.costRatio = false, float64(state.scanCount)/float64(state.preparationScanCount)
	}
}

// keepUnfinished removes those of the first takenCount items that have finished.
func keepUnfinished(items []sweepItem, takenCount int) []sweepItem {
	start := takenCount
	for index := takenCount - 1; index >= 0; index-- {
		if !items[index].isFinished {
			start--
			items[start] = items[index]
		}
	}
	return items[start:]
}

// sweepStep is the part of a sweep that the workers of one step share.
type sweepStep struct {
	items                 []sweepItem
	maxScanCount          int64
	takenCount, scanCount atomic.Int64
}

func (w *worker) runSweepItems(step *sweepStep) {
	f, current := w.finder, &w.finder.sweeps.current
	for step.scanCount.Load() < step.maxScanCount {
		position := int(step.takenCount.Add(1)) - 1
		if position >= len(step.items) {
			return
		}
		item := &step.items[position]
		item.isFinished, w.sweeper.ScanCount = true, 0
		for rest := f.usableLedgers; rest != 0 && item.isFinished; rest &^= f.getCycleLedgers(rest.GetFirst()) {
			ledgers := f.getCycleLedgers(rest.GetFirst())
			if passIndex := int(item.index) - len(current.MutualPairs); passIndex >= 0 {
				item.isFinished = w.sweeper.RunPass(current, &current.Passes[passIndex], ledgers, w)
				continue
			}
			path := current.MutualPairs[item.index].GetMutualPath()
			item.isFinished = w.CommitPath(&path, ledgers, nil)
		}
		step.scanCount.Add(int64(passScanCost * w.sweeper.ScanCount))
		if !item.isFinished {
			return
		}
	}
}

// CommitPath implements sweep.Committer.
func (w *worker) CommitPath(path *pairgraph.Path, ledgers graph.LedgerSet, hops []sweep.Hop) bool {
	f := w.finder
	w.prefetchPath(path)
	w.prefetcher.Flush()
	f.commits.prefetchLocks(&w.prefetcher, path)
	for hopIndex := range hops {
		if hopLedgers := hops[hopIndex].Ledgers & ledgers; hopLedgers != 0 {
			f.prefetchDebt(&w.prefetcher, debt{path.GetPair(hopIndex), f.chooseLedger(hopLedgers)})
		}
	}
	w.prefetcher.FlushForWriting()
	w.sweeper.ScanCount += legScanCount / passScanCost * int(path.HopCount)
	defer f.updateHops(path, hops)
	// A failure is final only if no other worker has removed one of its choices since they were listed.
	for failed := (ledgerChoices{}); ; {
		choices, isComplete := f.listChoices(path, ledgers)
		if !isComplete || choices == failed {
			return true
		}
		route := f.chooseFirstLedgers(path, &choices)
		isStarted, hasCapacity := w.commitRoute(&route, &choices, f.getSweepShare())
		if !hasCapacity {
			return false
		}
		if !isStarted {
			failed = choices
		}
	}
}

// updateHops removes from hops what the graph no longer has.
func (f *Finder) updateHops(path *pairgraph.Path, hops []sweep.Hop) {
	for hopIndex := range hops {
		pair := path.GetPair(hopIndex)
		hops[hopIndex].Ledgers &= f.getUsableLedgers(pair)
		hops[hopIndex].Funded &^= f.graph.GetConstraints(pair.Debtor).Unfunded
	}
}
