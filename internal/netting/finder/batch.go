package finder

import (
	"github.com/cervane/cervane/internal/netting/graph"
)

const (
	// A job costs time in proportion to the whole graph, so it runs only when
	// the unsearched edges are 1/batchShare of it.
	batchShare = 8
	// sweepWorkRatio starts a sweep once the exhaustive searches since the last
	// job have cost this many times the edge count, which is more than a sweep costs.
	sweepWorkRatio = 200
	// maxPlanWaitMS bounds the time for which a plan has the graph to itself.
	// Searching edge by edge spoils the plan a little, but new debts must not wait for it.
	maxPlanWaitMS = 500
	// maxReceiptWaitMS bounds the wait of a plan's round for the round before it.
	maxReceiptWaitMS = 3_000
)

// Job is a computation on a copy of the graph, which can take seconds. It
// shares no memory with its finder, so the driver may run it on another goroutine.
//
// A planning job cuts the maximum circulation into cycles. A sweep only replaces
// the deferred edges by a smaller set that every cycle passes through.
type Job struct {
	isSweep     bool
	workerCount int
	// problems has one element for each currency.
	problems []jobProblem
	// deferred holds the edges that a sweep took from the queue.
	deferred []int32
}

type jobProblem struct {
	*graph.Problem
	edgeIndexes []int32
}

// JobResult is a part of a job's result. It refers to the network's edges.
type JobResult struct {
	cycles []graph.PlannedCycle
	// The last part has the edges that remain to be searched.
	isLast    bool
	unchecked []int32
}

// Run computes the job's result and passes it to emit in parts.
func (j *Job) Run(emit func(JobResult)) {
	last := JobResult{isLast: true}
	for _, problem := range j.problems {
		var unchecked []int32
		if j.isSweep {
			unchecked = graph.FindFeedbackEdges(problem.Problem)
		} else {
			unchecked = graph.ComputePlan(problem.Problem, j.workerCount, func(cycles []graph.PlannedCycle) {
				for index := range cycles {
					problem.renumberEdges(cycles[index].GetEdges())
				}
				emit(JobResult{cycles: cycles})
			})
		}
		problem.renumberEdges(unchecked)
		last.unchecked = append(last.unchecked, unchecked...)
	}
	if j.isSweep && len(j.deferred) < len(last.unchecked) {
		last.unchecked = j.deferred
	}
	emit(last)
}

func (p jobProblem) renumberEdges(edges []int32) {
	for position, edge := range edges {
		edges[position] = p.edgeIndexes[edge]
	}
}

// batchState tracks the one job that may run, and the plan that it produced.
type batchState struct {
	job         *Job
	isTaken     bool
	startedAtMS int64
	// cycles is the rest of the plan.
	cycles []graph.PlannedCycle
	// The next round starts when the flights below roundEndNumber have finished, or at roundDeadlineMS.
	roundEndNumber  uint64
	roundDeadlineMS int64
	deferredWork    int
}

// hasPlan reports whether a plan is being computed or followed.
func (b *batchState) hasPlan() bool {
	return b.job != nil && !b.job.isSweep || len(b.cycles) > 0
}

// canSearchPending reports whether edges that matured after the last job began may be searched.
func (f *Finder) canSearchPending() bool {
	return f.schedule.pending.getLength() > 0 && (!f.batch.hasPlan() || f.nowMS >= f.batch.startedAtMS+maxPlanWaitMS)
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
	f.batch.cycles = append(f.batch.cycles, result.cycles...)
	if result.isLast {
		f.batch.job, f.batch.isTaken, f.batch.deferredWork = nil, false, 0
	}
	for _, index := range result.unchecked {
		if capacity := f.network.GetEdge(index).Capacity; capacity > 0 {
			f.schedule.deferred.push(index, capacity)
		}
	}
}

// isBatchSized reports whether edgeCount unsearched edges justify a job.
func (f *Finder) isBatchSized(edgeCount int) bool {
	// Copying the graph also reads the unused slots and every participant.
	scanCost := (int(f.network.GetEdgeSlotCount()) + len(f.participants.names)) / batchShare
	return edgeCount > 1 && edgeCount*batchShare >= max(f.network.GetEdgeCount(), scanCost)
}

func (f *Finder) startJobIfDue() {
	if f.batch.job != nil || len(f.batch.cycles) > 0 {
		return
	}
	job := &Job{workerCount: f.config.WorkerCount}
	switch {
	case f.isBatchSized(f.schedule.pending.getLength()):
		f.schedule.pending, f.schedule.deferred, f.schedule.accounts = workQueue{}, workQueue{}, workQueue{}
	case f.schedule.deferred.getLength() > 0 && f.batch.deferredWork > sweepWorkRatio*int(f.network.GetEdgeSlotCount()):
		job.isSweep, job.deferred = true, f.schedule.deferred.takeAll()
	default:
		return
	}
	var copied graph.LedgerSet
	for ledger := range graph.Ledger(len(f.ledgers)) {
		if ledgers := f.getCycleLedgers(ledger); ledgers&^copied != 0 {
			copied |= ledgers
			problem, edgeIndexes := f.network.CopyProblem(ledgers)
			job.problems = append(job.problems, jobProblem{Problem: problem, edgeIndexes: edgeIndexes})
		}
	}
	f.batch.job, f.batch.startedAtMS = job, f.nowMS
}

func (f *Finder) isAwaitingReceipts() bool {
	return f.batch.cycles[0].NeedsReceipts && f.flights.oldestNumber < f.batch.roundEndNumber && f.nowMS < f.batch.roundDeadlineMS
}

// followPlan starts the plan's next few cycles, as far as the graph still allows each. It reports false if none is ready.
func (f *Finder) followPlan() bool {
	batch := &f.batch
	if len(batch.cycles) == 0 || f.isAwaitingReceipts() {
		return false
	}
	f.edges = f.edges[:0]
	for index := range min(prefetchCycleCount, len(batch.cycles)) {
		f.edges = append(f.edges, batch.cycles[index].GetEdges()...)
	}
	f.prefetchFlights(f.edges)
	for step := f.limitBatchSize(prefetchCycleCount); step > 0 && len(batch.cycles) > 0 && !f.isAwaitingReceipts(); step-- {
		planned := &batch.cycles[0]
		f.schedule.work += legWork
		var amount int64
		if f.isUsableCycle(&planned.Cycle) {
			amount = f.startFlight(&planned.Cycle, planned.Amount)
		}
		batch.roundEndNumber, batch.roundDeadlineMS = f.flights.getNextNumber(), f.nowMS+maxReceiptWaitMS
		// A leg's limit on allocations can split a planned cycle into several.
		if planned.Amount, planned.NeedsReceipts = planned.Amount-amount, false; amount == 0 || planned.Amount == 0 {
			batch.cycles = batch.cycles[1:]
		}
	}
	if len(batch.cycles) == 0 {
		batch.cycles = nil
	}
	return true
}

// isUsableCycle checks a planned cycle, whose edges may have been removed and their indexes reused.
func (f *Finder) isUsableCycle(cycle *graph.Cycle) bool {
	ledgers := f.getCycleLedgers(f.network.GetEdge(cycle.GetEdges()[0]).Ledger)
	for _, index := range cycle.GetEdges() {
		if !ledgers.Contains(f.network.GetEdge(index).Ledger) {
			return false
		}
	}
	return f.network.IsSimpleCycle(cycle) && !f.network.IsCycleBlocked(cycle)
}
