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
	// In a large graph without hubs, ordinary searches would reach that limit and be repeated. It therefore rises
	// to scanLimitFactor times their mean, up to maxFirstScanLimit.
	scanLimitFactor, maxFirstScanLimit = 10, 50_000
	// A deferred search may scan about the whole graph, and at least minDeferredScanLimit arcs. With scarce funds it
	// could enumerate paths for seconds, so one that needs more goes to a sweep, which remembers where paths fail.
	minDeferredScanLimit = 1_000_000
	// stepScanCount is the work of one worker in one call of Plan.
	stepScanCount = 1_500_000
	// minTaskScanCount is the cost of a search apart from its scans.
	minTaskScanCount = 250
)

// capacityShare is the part of the in-flight limit, in eighths, up to which one kind of cycle starts.
// When the cluster slows down, the cycles that discharge less for each leg yield to the others.
type capacityShare int

const (
	// shareAll is for cycles of equal amounts, and for the few searches that every step reserves.
	shareAll    capacityShare = 8
	shareSearch capacityShare = 7
	// shareBackground is for a job's plan.
	shareBackground capacityShare = 6
	// shareImport is for the busy queue after a large burst.
	// More would only queue at the ledgers, ahead of other debts.
	shareImport capacityShare = 2
	// importAllowance is added to the limit of which an import has its share, up to shareBackground. A quarter of the
	// measured limit alone would shrink whenever cycles take over a quarter of Config.DrainTime, as with slow disks.
	importAllowance = 50_000

	// An import lasts maxImportMS from a large burst, while minImportCount searches or postings wait. It then continues
	// while those exceed the postings of lateImportPeriodCount periods, unless the rate is high and may need the capacity.
	minImportCount, maxImportMS, lateImportPeriodCount = 1_000, 30_000, 4

	// A backlog of maxBacklogCount searches takes about two seconds. Beyond it, large amounts go first again.
	minBacklogCount, maxBacklogCount = 1_000, 200_000

	reservedTaskCount = 32
	// oldestFirstInterval makes every fourth step start with the oldest searches and with the plan.
	oldestFirstInterval = 4
)

func (s capacityShare) computeCount(limit int) int { return (limit*int(s) + 7) / 8 }

func (f *Finder) getCapacity(share capacityShare) int {
	if !f.isActive {
		return 0
	}
	return f.getShareLimit(share) - f.cycles.inFlightCount
}

// getShareLimit returns the number of cycles in flight up to which those of share start.
func (f *Finder) getShareLimit(share capacityShare) int {
	limit := f.getInFlightLimit()
	if share == shareImport {
		allowance := min(limit+importAllowance, f.config.MaxInFlight)
		return min(shareImport.computeCount(allowance), shareBackground.computeCount(limit))
	}
	return share.computeCount(limit)
}

func (f *Finder) hasCapacity(share capacityShare) bool {
	return f.getCapacity(share) > 0
}

// HasWork reports whether Plan can make progress without new input or the passing of time.
func (f *Finder) HasWork() bool {
	share := shareSearch
	if f.schedule.isImporting && f.schedule.quiet.GetLength() == 0 {
		share = shareImport
	}
	return f.hasCapacity(share) && f.canSearchLimited() || f.canSearchDeferred() || f.canContinueSweep() ||
		f.hasCapacity(shareBackground) && f.canFollowPlan() || f.getReleaseStepCount() >= minReleaseStepCount
}

// IsWaitingForTime reports whether Plan may have something to do later, even if no input arrives.
func (f *Finder) IsWaitingForTime() bool {
	return f.hasWaitingDebts() || f.cycles.refusals.GetLength() > 0 ||
		f.isActive && (f.schedule.getLength() > 0 || f.batch.hasJob() || f.sweeps.hasWork() || len(f.batch.cycles) > 0 ||
			f.dustPass.getPendingCount() > 0)
}

// hasWaitingDebts reports whether the netting window has a posting, or a release has not ended.
func (f *Finder) hasWaitingDebts() bool {
	return f.window.postings.GetCount() > 0 || f.releases.receivedCount > 0
}

// SetTime advances the time at which the next inputs arrive. nowMS may have any origin and must not decrease.
func (f *Finder) SetTime(nowMS int64) {
	f.nowMS = nowMS
	f.window.arrivals.advanceTime(nowMS)
}

// Plan calls SetTime and returns new cycles to submit, which the caller may keep. It does
// a few milliseconds of work; call it again at once while HasWork is true, every 10 ms or
// so while inputs arrive or IsWaitingForTime is true, and otherwise every 100 ms.
func (f *Finder) Plan(nowMS int64) []Cycle {
	schedule := &f.schedule
	f.SetTime(nowMS)
	f.graph.RemoveEmptyPairs()
	f.dustPass.isStale = f.dustPass.isStale || f.cycles.inFlightCount > 0 || f.hasWaitingDebts()
	f.expireRefusals()
	f.expireCycles()
	f.renewDustAccounts()
	f.updateInheritedExposure()
	f.updateInFlightLimit()
	f.advanceBackOffs()
	f.maintainStandbyQueue()
	schedule.stepCount++
	if schedule.stepCount%oldestFirstInterval == 0 {
		f.runSearches(f.takeLimitedTasks(schedule.tasks[:0], shareAll, true))
		f.followPlan(shareAll, reservedTaskCount)
	}
	f.followLockedCycles()
	f.netMatchingCycles()
	f.closeWindow()
	f.continueRelease()
	f.updateImport()
	f.startJobIfDue()
	share := shareSearch
	if !f.hasCapacity(shareSearch) {
		share = shareAll
	}
	f.runSearches(f.takeLimitedTasks(f.takeDeferredTasks(schedule.tasks[:0]), share, false))
	f.continueSweep()
	f.followPlan(shareBackground, stepCycleCount)
	f.continueDustPass()
	f.selectLedgerProbes()
	f.pruneQueues()
	started := slices.Clone(f.cycles.started)
	f.cycles.started = f.cycles.started[:0]
	return started
}

// updateImport sets schedule.isImporting from the waiting postings and searches whose cycles it limits.
func (f *Finder) updateImport() {
	schedule := &f.schedule
	count := f.window.postings.GetCount() + schedule.busy.GetLength() + schedule.deferred.GetLength() +
		len(f.batch.unchecked) + len(f.sweeps.changes)
	if f.sweeps.isRunning {
		count += f.sweeps.changeCount
	}
	if f.nowMS < f.window.importEndMS {
		schedule.isImporting = count >= minImportCount
		return
	}
	schedule.isImporting = schedule.isImporting && !f.isRateHigh() &&
		count >= minImportCount+lateImportPeriodCount*f.window.arrivals.getRecentCount()
}

// canSearchLimited lets a plan have the graph to itself for a short time.
func (f *Finder) canSearchLimited() bool {
	return f.schedule.getLimitedCount() > 0 && (!f.batch.hasPlan() || f.nowMS >= f.batch.exclusiveUntilMS)
}

// getLimitedTaskCount returns the number of searches with a scan limit that fill a step.
func (f *Finder) getLimitedTaskCount() int {
	return len(f.workers) * stepScanCount / max(f.schedule.meanScanCounts[0], minTaskScanCount)
}

func (f *Finder) canSearchDeferred() bool {
	return f.schedule.deferred.GetLength() > 0 && !f.batch.holdsDeferredSearches(f.nowMS) &&
		f.hasCapacity(f.getDeferredShare())
}

func (f *Finder) getDeferredShare() capacityShare {
	if f.schedule.isImporting {
		return shareImport
	}
	return shareSearch
}

// takeLimitedTasks appends searches from the quiet and the busy queue in turns.
func (f *Finder) takeLimitedTasks(tasks []task, share capacityShare, takesOldest bool) []task {
	schedule, taskCount := &f.schedule, f.getLimitedTaskCount()
	if !f.canSearchLimited() {
		return tasks
	}
	if share == shareAll {
		taskCount = reservedTaskCount
	}
	// A short backlog drains in arrival order, or its small amounts would wait several times as long as the rest.
	if count := schedule.getLimitedCount(); count > max(taskCount, minBacklogCount) && count < maxBacklogCount {
		takesOldest = takesOldest || !schedule.isImporting
	}
	busyShare := share
	if schedule.isImporting {
		busyShare = shareImport
	}
	for turn := range min(taskCount, f.getCapacity(share)) {
		isBusyReady := schedule.busy.GetLength() > 0 && turn < f.getCapacity(busyShare)
		switch {
		case isBusyReady && (turn%2 == 1 || schedule.quiet.GetLength() == 0):
			tasks = append(tasks, task{queuedSearch: schedule.busy.popElement(takesOldest), share: busyShare})
		case schedule.quiet.GetLength() > 0:
			tasks = append(tasks, task{queuedSearch: schedule.quiet.popElement(takesOldest), share: share})
		default:
			return tasks
		}
	}
	return tasks
}

func (f *Finder) takeDeferredTasks(tasks []task) []task {
	schedule, scanCount := &f.schedule, len(f.workers)*stepScanCount/2
	if !f.canSearchDeferred() {
		return tasks
	}
	taskCount := 1 + scanCount/max(schedule.meanScanCounts[1], firstScanLimit/8)
	for range min(taskCount, f.getCapacity(f.getDeferredShare()), schedule.deferred.GetLength()) {
		next := schedule.deferred.popElement(false)
		tasks = append(tasks, task{queuedSearch: next, isDeferred: true, share: f.getDeferredShare()})
	}
	return tasks
}

// getClass returns the index of the task in schedule.meanScanCounts, and the mark that it has while it is queued.
func (t *task) getClass() (index int, mark searchMarks) {
	if t.isDeferred {
		return 1, markDeferred
	}
	return 0, markQueued
}

// runSearches runs tasks that have just left their queues.
func (f *Finder) runSearches(tasks []task) {
	f.schedule.tasks = tasks
	live, expectedScanCount := tasks[:0], 0
	for batch := range slices.Chunk(tasks, prefetchCount) {
		for index := range batch {
			pair := batch[index].Pair
			f.graph.PrefetchPair(&f.prefetcher, pair)
			compact.Prefetch(&f.prefetcher, &f.participants.queued[pair.Debtor])
			compact.Prefetch(&f.prefetcher, &f.participants.queued[max(pair.Creditor, 0)])
		}
		f.prefetcher.Flush()
		for _, next := range batch {
			class, mark := next.getClass()
			if !next.isDeferred {
				f.countQueued(next.search, -1)
			}
			if f.removeMark(next.search, mark) {
				live = append(live, next)
				expectedScanCount += max(f.schedule.meanScanCounts[class], minTaskScanCount)
			}
		}
	}
	if len(live) > 0 {
		f.runWorkers(live, expectedScanCount)
		f.finishTasks(live)
	}
}

func (f *Finder) queueSkipped(skipped *task) {
	if skipped.isDeferred {
		f.queueAlone(skipped.queuedSearch)
	} else {
		f.queueSearch(skipped.search, skipped.amount)
	}
}

// finishTasks accounts for the work of tasks, and queues those again that have not ended.
func (f *Finder) finishTasks(tasks []task) {
	schedule := &f.schedule
	var taskCounts, scanCounts, hubScanCounts [2]int
	var longCount, longHubScanCount int
	for index := range tasks {
		done := &tasks[index]
		if done.isSkipped {
			f.queueSkipped(done)
			continue
		}
		class, _ := done.getClass()
		taskCounts[class]++
		scanCounts[class] += done.scanCount
		hubScanCounts[class] += done.hubScanCount
		if done.isDeferred || done.isLong {
			longCount, longHubScanCount = longCount+1, longHubScanCount+done.hubScanCount
		}
		if done.isLong && !done.isDeferred {
			f.sweeps.deferredCount++
		}
		switch {
		case done.outcome == graph.OutcomeFound && !done.isDeferred:
			f.queueSearch(done.search, done.amount)
		case done.outcome == graph.OutcomeFound || done.outcome == graph.OutcomeLimited && !done.isDeferred:
			f.deferSearch(done.queuedSearch)
		case done.outcome == graph.OutcomeLimited:
			f.sweeps.addChange(done.search)
			f.sweeps.isRequired = true
		case f.loadedLedgers != f.usableLedgers && f.addMark(done.search, markIncomplete):
			schedule.incomplete = append(schedule.incomplete, done.queuedSearch)
		}
	}
	if longCount > 0 {
		f.sweeps.meanHubScanCount = (7*f.sweeps.meanHubScanCount + longHubScanCount/longCount) / 8
	}
	if taskCounts[0] > 0 {
		nonHubScanCount := (scanCounts[0] - hubScanCounts[0]) / taskCounts[0]
		schedule.meanNonHubScanCount = (7*schedule.meanNonHubScanCount + nonHubScanCount) / 8
	}
	for class, taskCount := range taskCounts {
		if taskCount > 0 {
			schedule.meanScanCounts[class] = (3*schedule.meanScanCounts[class] + scanCounts[class]/taskCount) / 4
		}
	}
}
