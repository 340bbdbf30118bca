package finder

import (
	"math"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

const (
	// A job costs time in proportion to the whole graph, so debts are planned
	// together only if they are 1/batchShare of it.
	batchShare = 8
	// A plan of up to maxQuickDebtCount debts takes milliseconds.
	maxQuickDebtCount = 2_000
	// maxPlanWaitMS is the time for which a small plan has the graph to itself.
	// Searching pair by pair spoils the plan a little, but new debts must not wait for it.
	maxPlanWaitMS = 500
	// maxSolverWaitMS is the time for which deferred searches wait for a plan's first cycles. A million debts on long
	// cycles, such as a restarted finder may load, take the solver half a minute.
	maxSolverWaitMS = 2_000
	// From minSampledBacklogCount loaded debts on, a plan is computed only if 1/batchShare of backlogSampleCount pairs lie
	// on cycles. Otherwise a finder has netted them before, and the solver would spend minutes on cycles that are too long.
	minSampledBacklogCount, backlogSampleCount = 50_000, 256
	sampleScanLimit                            = 100_000
	// maxReceiptWaitMS bounds the wait of a plan's round for the round before it.
	maxReceiptWaitMS = 3_000
	// maxBacklogAgeMS is how long a standby keeps a backlog for planning. By then the active finder has netted it.
	maxBacklogAgeMS = 3_000
	// A plan takes at most 1/planShare of Config.MaxInFlight. More would only queue at the ledgers, ahead of new debts.
	planShare = 5
	// stepCycleCount is the number of a plan's cycles that one call of Plan starts.
	stepCycleCount = 2_048
	// stepUncheckedCount is the number of a job's searches that one call of Plan queues.
	stepUncheckedCount = 16_384
)

// batchState tracks the one job that may run, and its result.
type batchState struct {
	// backlogCount counts the debts that have entered the graph without a search, the last at backlogAtMS.
	backlogCount int
	backlogAtMS  int64
	// isBacklogLoaded tells that some of them are from a ledger's open state.
	isBacklogLoaded bool
	// needsCover is true if a cycle may contain no queued search.
	// wasIncomplete is true if that will be so when a ledger returns.
	needsCover, wasIncomplete bool

	job     *Job
	isTaken bool
	// exclusiveUntilMS ends the time for which a plan has the graph to itself.
	exclusiveUntilMS int64
	// From solverLateAtMS until it has a result, the job holds no deferred search back.
	solverLateAtMS int64
	// unchecked holds the searches that wait for the deferred queue: a job's result.
	unchecked []queuedSearch
	// cycles is the rest of the plan.
	cycles []plannedCycle
	// inFlightCount counts the cycles of plans that have not finished.
	inFlightCount int
	// The next round starts when the cycles below roundEndNumber have finished, or at roundDeadlineMS.
	roundEndNumber  uint64
	roundDeadlineMS int64
}

// hasJob reports whether a job is due or running, or its searches are not all queued.
func (b *batchState) hasJob() bool {
	return b.job != nil || b.backlogCount > 0 || b.needsCover || len(b.unchecked) > 0
}

// hasPlan reports whether a plan is being computed or followed.
func (b *batchState) hasPlan() bool {
	return b.job != nil && b.job.sweep == nil && !b.job.isCover || len(b.cycles) > 0
}

// holdsDeferredSearches is hasPlan, unless the plan's solver is late.
func (b *batchState) holdsDeferredSearches(nowMS int64) bool {
	return b.hasPlan() && nowMS < b.solverLateAtMS
}

// TakeJob returns a job that the driver must run, or nil. Call it after each Plan.
func (f *Finder) TakeJob() *Job {
	if f.batch.job == nil || f.batch.isTaken {
		return nil
	}
	f.batch.isTaken = true
	return f.batch.job
}

// ApplyJobResult accepts the next part of the result of the running job.
func (f *Finder) ApplyJobResult(result JobResult) {
	batch := &f.batch
	batch.cycles = append(batch.cycles, result.cycles...)
	batch.solverLateAtMS = math.MaxInt64
	if !result.isLast {
		return
	}
	if batch.job.sweep != nil {
		f.startSweepItems()
	}
	batch.job, batch.isTaken, batch.unchecked = nil, false, append(batch.unchecked, result.unchecked...)
}

// addToBacklog adds a debt to the graph, and leaves its cycles to the next job.
func (f *Finder) addToBacklog(added debt) {
	f.graph.AddLedger(added.Pair, added.ledger)
	f.batch.backlogCount++
	f.batch.backlogAtMS = f.nowMS
}

// finishLoading makes a ledger usable. A job that ran during the loading has left its debts out.
func (f *Finder) finishLoading(ledger graph.Ledger) {
	f.batch.backlogAtMS, f.batch.isBacklogLoaded = f.nowMS, f.batch.backlogCount > 0
	f.updateUsable(ledger)
}

// isBatchSized reports whether debtCount unsearched debts justify a planning job.
func (f *Finder) isBatchSized(debtCount int) bool {
	// Copying the graph also reads every participant.
	return debtCount > 1 && debtCount*batchShare >= max(f.debts.getCount(), f.graph.GetParticipantCount()/batchShare)
}

// isWorthPlanning reports whether postingCount postings, which leave the window together, should wait for
// a plan. In a steady stream with a short window they should not, even if a stall has made them many.
func (f *Finder) isWorthPlanning(postingCount int, isBurst bool) bool {
	isBatch := isBurst || f.config.NettingWindow.Milliseconds() > chainSpanMS || f.debts.getCount() <= maxQuickDebtCount
	return isBatch && f.isActive && f.batch.job == nil && len(f.batch.cycles) == 0 && f.isBatchSized(postingCount)
}

// isBacklogNetted reports whether the backlog is large and loaded, and few of its debts lie on a fundable cycle.
func (f *Finder) isBacklogNetted() bool {
	if !f.batch.isBacklogLoaded || f.batch.backlogCount < minSampledBacklogCount {
		return false
	}
	pairs, searcher, cyclicCount := f.graph.CopyPairs(), f.workers[0].searcher, 0
	for index := 0; index < backlogSampleCount && len(pairs) > 0; index++ {
		pair := pairs[index*len(pairs)/backlogSampleCount]
		ledgers := f.graph.GetLedgers(pair)
		query := pairgraph.Query{
			First: pair, FirstLedgers: ledgers, Ledgers: f.getCycleLedgers(ledgers.GetFirst()), ScanLimit: sampleScanLimit,
		}
		if searcher.FindCycle(query) == graph.OutcomeFound {
			cyclicCount++
		}
	}
	return cyclicCount*batchShare < backlogSampleCount
}

func (f *Finder) startJobIfDue() {
	batch := &f.batch
	if batch.backlogCount > 0 && !f.isActive && f.nowMS > batch.backlogAtMS+maxBacklogAgeMS {
		batch.backlogCount, batch.isBacklogLoaded, batch.needsCover = 0, false, true
	}
	if !f.isActive || batch.job != nil || len(batch.cycles) > 0 {
		return
	}
	job := &Job{workerCount: f.config.WorkerCount}
	switch {
	case f.isBatchSized(batch.backlogCount) && !f.isBacklogNetted():
		for rest := f.usableLedgers; rest != 0; rest &^= f.getCycleLedgers(rest.GetFirst()) {
			job.problems = append(job.problems, f.copyProblem(f.getCycleLedgers(rest.GetFirst())))
		}
		batch.wasIncomplete, batch.unchecked = f.usableLedgers.GetCount() < len(f.ledgers), nil
	case batch.backlogCount > 0 ||
		batch.needsCover && f.schedule.getLimitedCount() < reservedTaskCount && !f.isTakingOver():
		job.isCover, job.participantCount, job.pairs = true, f.graph.GetParticipantCount(), f.graph.CopyPairs()
		batch.wasIncomplete = batch.wasIncomplete || f.loadedLedgers.GetCount() < len(f.ledgers)
		batch.unchecked = nil
	default:
		f.queueUnchecked()
		batch.job = f.chooseSweep()
		return
	}
	batch.exclusiveUntilMS, batch.solverLateAtMS = f.nowMS, f.nowMS+maxSolverWaitMS
	if batch.backlogCount < minSlowBurstCount {
		batch.exclusiveUntilMS += maxPlanWaitMS
	}
	batch.job, batch.backlogCount, batch.isBacklogLoaded, batch.needsCover = job, 0, false, false
	// No sweep starts beside this job. Unless it is a cover, which is short, new debts need their own searches.
	f.sweeps.isEnabled = f.sweeps.isEnabled && job.isCover
}

func (f *Finder) queueUnchecked() {
	count := min(len(f.batch.unchecked), stepUncheckedCount)
	for _, added := range f.batch.unchecked[:count] {
		f.deferSearch(added)
	}
	f.batch.unchecked = f.batch.unchecked[count:]
	if len(f.batch.unchecked) == 0 {
		f.batch.unchecked = nil
	}
}

func (f *Finder) canFollowPlan() bool {
	batch := &f.batch
	return len(batch.cycles) > 0 && planShare*batch.inFlightCount < f.config.MaxInFlight &&
		(!batch.cycles[0].needsReceipts || f.cycles.oldestNumber >= batch.roundEndNumber ||
			f.nowMS >= batch.roundDeadlineMS)
}

// followPlan starts the plan's next cycles, as far as the graph still allows each.
func (f *Finder) followPlan(share capacityShare, maxCount int) {
	batch := &f.batch
	for step := 0; step < maxCount && f.hasCapacity(share) && f.canFollowPlan(); step++ {
		if step%prefetchCount == 0 {
			f.prefetchPlan(batch.cycles[:min(prefetchCount, len(batch.cycles))])
		}
		planned := &batch.cycles[0]
		debtLimit, cashLimit := f.getRouteLimits(&planned.Route)
		if amount := min(debtLimit, cashLimit, planned.amount); amount > 0 {
			number := f.cycles.getNextNumber()
			for f.startCycle(&planned.Route, amount, debtLimit); number < f.cycles.getNextNumber(); number++ {
				f.cycles.findCycle(number).isFromPlan = true
				batch.inFlightCount++
			}
		}
		batch.roundEndNumber, batch.roundDeadlineMS = f.cycles.getNextNumber(), f.nowMS+maxReceiptWaitMS
		batch.cycles = batch.cycles[1:]
		if len(batch.cycles) == 0 {
			batch.cycles = nil
		}
	}
}

func (f *Finder) prefetchPlan(cycles []plannedCycle) {
	for index := range cycles {
		for hopIndex := range int(cycles[index].HopCount) {
			hop := cycles[index].getDebt(hopIndex)
			f.prefetchDebt(&f.prefetcher, hop)
			f.graph.PrefetchPair(&f.prefetcher, hop.Pair)
		}
	}
	f.prefetcher.Flush()
}
