package finder

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// Workers start the cycles that they find concurrently. The lock of a participant guards its accounts, its debts and
// their arcs. A cycle of ample payers changes nothing else, and gets its number afterwards. Any other cycle also takes
// commitState.mutex, which guards the rest of the finder. See journal/decisions/concurrent-commits.md.
const (
	payerLockCount = 1 << 16
	// payerLockStride is odd, and puts the locks of consecutive participants in different cache lines.
	payerLockStride = 33
	// spinAttemptCount attempts to take a lock last far longer than a running thread holds it.
	spinAttemptCount = 20_000
)

type commitState struct {
	// payerLocks is nil in a finder with one worker. A lock is 1 while it is held.
	payerLocks *[payerLockCount]atomic.Uint32
	// isConcurrent is true while several workers run.
	isConcurrent bool
	_            compact.CacheLinePad
	// inFlightCount replaces that of cycleTable meanwhile.
	inFlightCount atomic.Int64
	_             compact.CacheLinePad
	mutex         sync.Mutex
	_             compact.CacheLinePad
}

// workerCommits holds what a worker's concurrent commits leave to the planning goroutine.
type workerCommits struct {
	cycles []cycleRecord
	// emptiedDebts are 0, and still in their tables. emptiedPairs have lost their last ledger.
	emptiedDebts []debt
	emptiedPairs []pairgraph.Pair
}

// runCommittingWorkers is runOnEach for workers that call commitRoute.
func (f *Finder) runCommittingWorkers(workers []*worker, run func(*worker)) {
	state := &f.commits
	state.isConcurrent, f.debts.keepsZeros = len(workers) > 1, len(workers) > 1
	if state.isConcurrent && state.payerLocks == nil {
		state.payerLocks = new([payerLockCount]atomic.Uint32)
	}
	state.inFlightCount.Store(int64(f.cycles.inFlightCount))
	runOnEach(workers, run)
	state.isConcurrent, f.debts.keepsZeros = false, false
	for _, w := range workers {
		f.finishCommits(&w.commits)
	}
}

func (f *Finder) finishCommits(commits *workerCommits) {
	for index := range commits.cycles {
		f.addCycles(&commits.cycles[index])
	}
	for batch := range slices.Chunk(commits.emptiedDebts, prefetchCount) {
		for _, emptied := range batch {
			f.debts.prefetchAmount(&f.prefetcher, emptied)
		}
		f.prefetcher.FlushForWriting()
		for _, emptied := range batch {
			f.debts.addAmount(emptied, 0)
		}
	}
	for _, pair := range commits.emptiedPairs {
		f.graph.QueueEmptyPair(pair)
	}
	*commits = workerCommits{commits.cycles[:0], commits.emptiedDebts[:0], commits.emptiedPairs[:0]}
}

// commitRoute is startWidestCycle for a worker, if share has the capacity.
func (w *worker) commitRoute(route *Route, choices *ledgerChoices, share capacityShare) (isStarted, hasCapacity bool) {
	f, state := w.finder, &w.finder.commits
	if !state.isConcurrent {
		hasCapacity = f.hasCapacity(share)
		return hasCapacity && f.startWidestCycle(route, choices), hasCapacity
	}
	hasCapacity = state.inFlightCount.Add(1) <= int64(f.getShareLimit(share))
	if hasCapacity {
		state.lockPayers(&route.Path)
		isStarted = w.startLockedCycle(route, choices)
		state.unlockPayers(route.GetPayers())
	}
	if !isStarted {
		state.inFlightCount.Add(-1)
	}
	return isStarted, hasCapacity
}

// startLockedCycle is startWidestCycle while the worker holds the locks of the payers.
func (w *worker) startLockedCycle(route *Route, choices *ledgerChoices) (isStarted bool) {
	f := w.finder
	f.widenRoute(route, *choices)
	record, isAmple := f.newAmpleRecord(route)
	if !isAmple {
		spinUntil(f.commits.mutex.TryLock)
		isStarted = f.startFundedCycle(route, choices)
		f.commits.mutex.Unlock()
		for hopIndex := 0; isStarted && hopIndex < int(route.HopCount); hopIndex++ {
			if paid := route.getDebt(hopIndex); f.getDebtAmount(paid) == 0 {
				w.commits.emptiedDebts = append(w.commits.emptiedDebts, paid)
			}
		}
		return isStarted
	}
	if record.amount == 0 {
		return false
	}
	for hopIndex := range int(route.HopCount) {
		paid, change := route.getDebt(hopIndex), record.holdNewLeg(getHop(hopIndex))
		if _, after := f.changeFigures(paid, &change); after == 0 {
			w.commits.emptiedDebts = append(w.commits.emptiedDebts, paid)
			if f.graph.ClearLedger(paid.Pair, paid.ledger) {
				w.commits.emptiedPairs = append(w.commits.emptiedPairs, paid.Pair)
			}
		}
	}
	w.commits.cycles = append(w.commits.cycles, record)
	return true
}

// newAmpleRecord returns the cycle on route, whose amount may be 0, if its payers are ample: each has a mandate, and
// pays by set-off or has funds for all of its debts. No order of such cycles exhausts an account.
func (f *Finder) newAmpleRecord(route *Route) (record cycleRecord, isAmple bool) {
	record = f.newCycleRecord(route)
	for hopIndex, participant := range route.GetPayers() {
		if _, mayDecline := f.participants.selfLocking[participant]; mayDecline {
			return record, false
		}
		if record.cashHops&getHop(hopIndex) != 0 {
			if payer := f.getAccount(route.getDebt(hopIndex).getPayer()); payer.hasLimits || !payer.coversDebts(payer.free) {
				return record, false
			}
		}
	}
	record.amount, _ = f.getLimitsExcept(route, record.cashHops)
	return record, true
}

func (s *commitState) getPayerLock(participant int32) *atomic.Uint32 {
	return &s.payerLocks[uint32(participant)*payerLockStride%payerLockCount]
}

// prefetchLocks queues the locks of the payers of path.
func (s *commitState) prefetchLocks(prefetcher *compact.Prefetcher, path *pairgraph.Path) {
	for hopIndex := 0; s.isConcurrent && hopIndex < int(path.HopCount); hopIndex++ {
		compact.Prefetch(prefetcher, s.getPayerLock(path.Payers[hopIndex]))
	}
}

// lockPayers holds no lock while it waits for one, and so cannot deadlock.
func (s *commitState) lockPayers(path *pairgraph.Path) {
	payers := path.GetPayers()
	for index := 0; index < len(payers); index++ {
		if lock := s.getPayerLock(payers[index]); !lock.CompareAndSwap(0, 1) && !sharesLock(payers, index) {
			s.unlockPayers(payers[:index])
			spinUntil(func() bool { return lock.Load() == 0 })
			index = -1
		}
	}
}

func (s *commitState) unlockPayers(payers []int32) {
	for index, payer := range payers {
		if !sharesLock(payers, index) {
			s.getPayerLock(payer).Store(0)
		}
	}
}

// sharesLock reports whether the payer at index has the lock of an earlier one.
func sharesLock(payers []int32, index int) bool {
	return slices.ContainsFunc(payers[:index], func(payer int32) bool { return (payer-payers[index])%payerLockCount == 0 })
}

// spinUntil never parks the goroutine. A lock is held for microseconds, and a parked worker
// waits far longer: it becomes runnable on the thread of the holder, which goes on searching.
func spinUntil(isDone func() bool) {
	for attemptCount := 1; !isDone(); attemptCount++ {
		if attemptCount%spinAttemptCount == 0 {
			runtime.Gosched()
			threads.YieldCore()
		}
	}
}

// startWidestCycle starts a cycle on route or, if cash limits that, on the best of choices. It reports whether it has.
func (f *Finder) startWidestCycle(route *Route, choices *ledgerChoices) bool {
	f.widenRoute(route, *choices)
	return f.startFundedCycle(route, choices)
}

// startFundedCycle is startWidestCycle after widenRoute.
func (f *Finder) startFundedCycle(route *Route, choices *ledgerChoices) bool {
	debtLimit, cashLimit := f.getRouteLimits(route)
	if cashLimit < debtLimit {
		*route = f.chooseWidestLedgers(&route.Path, choices)
		debtLimit, cashLimit = f.getRouteLimits(route)
	}
	amount := min(debtLimit, cashLimit)
	if amount > 0 {
		f.startCycle(route, amount, debtLimit)
	}
	return amount > 0
}
