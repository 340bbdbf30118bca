package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// Work is counted in scanned arcs, each of which takes a few nanoseconds.
const (
	// firstScanLimit keeps a search around hubs from delaying the other debts.
	firstScanLimit = 8_000
	// stepScanCount is the work of one worker in one call of Plan.
	stepScanCount = 1_000_000
	// minTaskScanCount is the cost of a search apart from its scans.
	minTaskScanCount = 250
	// While searches with a limit keep arriving, deferred ones get deferredScansPerMS, which is about a
	// fifth of a core, and cycleScanCredit for each cycle that they find. So they are throttled only
	// if they find little. After quietPeriodMS without a limited search, they get every worker.
	deferredScansPerMS = 50_000
	cycleScanCredit    = 30_000
	quietPeriodMS      = 250
)

// capacityShare is the part of Config.MaxInFlight, in eighths, up to which one kind of cycle starts.
// When the cluster slows down, the cycles that discharge less for each leg yield to the others.
type capacityShare int

const (
	// shareAll is for cycles of equal amounts, and for the few searches that every step reserves.
	shareAll    capacityShare = 8
	shareSearch capacityShare = 7
	// shareBackground is for deferred searches and for a job's plan.
	shareBackground capacityShare = 6

	reservedTaskCount = 32
	// oldestFirstInterval makes every fourth step start with the oldest searches and with the plan.
	oldestFirstInterval = 4
)

func (f *Finder) getCapacity(share capacityShare) int {
	if !f.isActive {
		return 0
	}
	return (f.config.MaxInFlight*int(share)+7)/8 - f.cycles.inFlightCount
}

func (f *Finder) hasCapacity(share capacityShare) bool {
	return f.getCapacity(share) > 0
}

// HasWork reports whether Plan can make progress without new input or the passing of time.
func (f *Finder) HasWork() bool {
	return f.hasCapacity(shareSearch) && f.canSearchLimited() ||
		f.hasCapacity(shareBackground) && (f.canFollowPlan() || f.canSearchDeferred())
}

// IsWaitingForTime reports whether Plan may have something to do later, even if no input arrives.
func (f *Finder) IsWaitingForTime() bool {
	return f.window.postings.GetCount() > 0 || f.cycles.refusals.GetLength() > 0 ||
		f.isActive && (f.schedule.getLength() > 0 || f.batch.hasJob() || len(f.batch.cycles) > 0)
}

// SetTime advances the time at which the next inputs arrive. nowMS may have any origin and must not decrease.
func (f *Finder) SetTime(nowMS int64) {
	credit := f.schedule.deferredScanCredit + int(min(nowMS-f.nowMS, quietPeriodMS))*deferredScansPerMS
	f.nowMS, f.schedule.deferredScanCredit = nowMS, min(credit, len(f.workers)*stepScanCount)
}

// Plan calls SetTime and returns new cycles to submit, which the caller may keep. It does
// a few milliseconds of work; call it again at once while HasWork is true, every 10 ms or
// so while inputs arrive or IsWaitingForTime is true, and otherwise every 100 ms.
func (f *Finder) Plan(nowMS int64) []Cycle {
	schedule := &f.schedule
	f.SetTime(nowMS)
	f.expireRefusals()
	f.expireCycles()
	f.advanceBackOffs()
	f.maintainStandbyQueue()
	if schedule.stepCount++; schedule.stepCount%oldestFirstInterval == 0 {
		f.runLimitedSearches(shareAll, true)
		f.followPlan(shareAll, reservedTaskCount)
	}
	f.netMatchingCycles()
	f.closeWindow()
	f.startJobIfDue()
	f.runLimitedSearches(shareSearch, false)
	if !f.hasCapacity(shareSearch) {
		f.runLimitedSearches(shareAll, false)
	}
	f.followPlan(shareBackground, stepCycleCount)
	f.runDeferredSearches()
	f.graph.RemoveEmptyPairs()
	started := slices.Clone(f.cycles.started)
	f.cycles.started = f.cycles.started[:0]
	return started
}

// canSearchLimited lets a plan have the graph to itself for a short time.
func (f *Finder) canSearchLimited() bool {
	return f.schedule.getLimitedCount() > 0 && (!f.batch.hasPlan() || f.nowMS >= f.batch.startedAtMS+maxPlanWaitMS)
}

func (f *Finder) isQuiet() bool {
	return f.nowMS >= f.schedule.lastLimitedStepMS+quietPeriodMS
}

func (f *Finder) canSearchDeferred() bool {
	return f.schedule.deferred.GetLength() > 0 && !f.batch.hasPlan() && f.schedule.getLimitedCount() == 0 &&
		(f.isQuiet() || f.schedule.deferredScanCredit > 0)
}

// runLimitedSearches serves the quiet and the busy queue in turns.
func (f *Finder) runLimitedSearches(share capacityShare, takesOldest bool) {
	schedule := &f.schedule
	if !f.canSearchLimited() || !f.hasCapacity(share) {
		return
	}
	taskCount := len(f.workers) * stepScanCount / max(schedule.meanScanCounts[0], minTaskScanCount)
	if share == shareAll {
		taskCount = reservedTaskCount
	}
	taskCount = min(taskCount, f.getCapacity(share))
	tasks := schedule.tasks[:0]
	for turn := 0; len(tasks) < taskCount && schedule.getLimitedCount() > 0; turn++ {
		queue := &schedule.quiet
		if queue.GetLength() == 0 || schedule.busy.GetLength() > 0 && turn%2 == 1 {
			queue = &schedule.busy
		}
		tasks = append(tasks, task{queuedSearch: queue.popSearch(takesOldest)})
		f.countQueued(tasks[len(tasks)-1].search, -1)
	}
	schedule.lastLimitedStepMS = f.nowMS
	f.runSearches(tasks, markQueued, share)
}

func (f *Finder) runDeferredSearches() {
	schedule := &f.schedule
	if !f.canSearchDeferred() || !f.hasCapacity(shareBackground) {
		return
	}
	scanCount := len(f.workers) * stepScanCount
	if !f.isQuiet() {
		scanCount = min(scanCount, schedule.deferredScanCredit)
	}
	taskCount := 1 + scanCount/max(schedule.meanScanCounts[1], firstScanLimit/8)
	tasks := schedule.tasks[:0]
	for range min(taskCount, f.getCapacity(shareBackground), schedule.deferred.GetLength()) {
		tasks = append(tasks, task{queuedSearch: schedule.deferred.popSearch(false)})
	}
	firstNumber := f.cycles.getNextNumber()
	scanCount = f.runSearches(tasks, markDeferred, shareBackground)
	f.batch.deferredScanCount += scanCount
	if !f.isQuiet() {
		schedule.deferredScanCredit += cycleScanCredit*int(f.cycles.getNextNumber()-firstNumber) - scanCount
	}
}

// runSearches runs tasks, which had mark, queues those again that have not ended, and returns their work.
func (f *Finder) runSearches(tasks []task, mark searchMarks, share capacityShare) (scanCount int) {
	schedule, scanLimit, meanScanCount := &f.schedule, firstScanLimit, &f.schedule.meanScanCounts[0]
	if schedule.tasks = tasks; mark == markDeferred {
		scanLimit, meanScanCount = graph.MaxScanLimit, &schedule.meanScanCounts[1]
	}
	live := tasks[:0]
	for batch := range slices.Chunk(tasks, prefetchCount) {
		for _, next := range batch {
			if next.Creditor != compact.None {
				f.graph.PrefetchPair(&f.prefetcher, next.Pair)
			}
		}
		f.prefetcher.Flush()
		for _, next := range batch {
			if f.removeMark(next.search, mark) {
				live = append(live, next)
			}
		}
	}
	if len(live) == 0 {
		return 0
	}
	scanCount = f.runWorkers(live, scanLimit, share, len(live)*max(*meanScanCount, minTaskScanCount))
	*meanScanCount = (3**meanScanCount + scanCount/len(live)) / 4
	for _, done := range live {
		switch {
		case done.outcome == graph.OutcomeFound && mark == markQueued:
			f.queueSearch(done.search, done.amount)
		case done.outcome == graph.OutcomeFound || done.outcome == graph.OutcomeLimited && mark == markQueued:
			f.deferSearch(done.queuedSearch)
		case f.loadedLedgers != f.usableLedgers && f.addMark(done.search, markIncomplete):
			schedule.incomplete = append(schedule.incomplete, done.queuedSearch)
		}
	}
	return scanCount
}
