package finder

import (
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// UseEveryWorker makes even the smallest batch of searches run concurrently.
func (f *Finder) UseEveryWorker() {
	f.minWorkerScanCount = 1
}

// ForceSweeps gives every deferred search to a sweep, in which a participant with hubDegree neighbors is a hub.
func (f *Finder) ForceSweeps(hubDegree int32) {
	f.sweeps.isForced, f.sweeps.hubDegree = true, hubDegree
}

// AreSweepsEnabled reports whether the searches at hubs are left to sweeps.
func (f *Finder) AreSweepsEnabled() bool { return f.sweeps.isEnabled }

// GetPairCount returns the number of pairs in the graph.
func (f *Finder) GetPairCount() int { return f.graph.GetPairCount() }

// PaceEveryRelease treats a release of any size as a large one.
func (f *Finder) PaceEveryRelease() { f.releases.isForced = true }

// IsCover reports whether the job only lists pairs to search.
func (j *Job) IsCover() bool { return j.isCover }

// GetHeldObligationCount returns the number of obligations of which the finder has a record.
func (f *Finder) GetHeldObligationCount() int { return f.held.records.GetCount() }

// GetReservedObligationCount returns the number of held obligations that wait for the end of a leg.
func (f *Finder) GetReservedObligationCount() int { return len(f.held.reserved) }

// NewWithAccounts returns an active finder that has loaded ledger 1 with participantCount empty accounts.
func NewWithAccounts(config Config, participantCount int) *Finder {
	f := New(config)
	for range participantCount {
		f.addParticipant()
	}
	f.ledgers[0].isLoaded, f.loadedLedgers = true, 1
	f.updateUsable(0)
	f.SetActive(true)
	return f
}

// AddSearchedDebt adds a debt on ledger 1 and deposit to its debtor's funds, and queues no search.
func (f *Finder) AddSearchedDebt(debtor, creditor int32, amount, deposit int64) {
	pair := pairgraph.Pair{Debtor: debtor, Creditor: creditor}
	f.changeFigures(debt{Pair: pair}, &figureChange{debt: amount, free: deposit})
	f.graph.AddLedger(pair, 0)
}

// RestrictFunds records that the funds of payer on ledger 1 have circulated through debts of debtLimit, including
// its mutual debts with partners.
func (f *Finder) RestrictFunds(payer int32, debtLimit int64, partners ...int32) {
	for account := (graph.Account{Participant: payer}); f.getCash(account) > 0; {
		f.countDust(account, debtLimit)
	}
	for _, partner := range partners {
		pair := pairgraph.Pair{Debtor: payer, Creditor: partner}
		f.dustPass.usedLengths[debt{Pair: pair}] = ^uint64(0)
		f.dustPass.usedLengths[debt{Pair: pair.Reverse()}] = ^uint64(0)
	}
}

// GetQueueEntryCount returns the number of postings and searches that the finder stores.
func (f *Finder) GetQueueEntryCount() int {
	return int(f.GetStatus().PendingSearchCount) + len(f.schedule.incomplete) + f.window.candidates.GetLength()
}

// QueueEverySearch adds a debt on ledger 1 to each collection of searches, and then closes it if isClosed.
func (f *Finder) QueueEverySearch(debtor, creditor int32, isClosed bool) {
	queued := queuedSearch{search: search{debt{Pair: pairgraph.Pair{Debtor: debtor, Creditor: creditor}}}}
	f.queueSearch(queued.search, 1)
	f.queueAlone(queued)
	f.addMark(queued.search, markIncomplete)
	f.schedule.incomplete = append(f.schedule.incomplete, queued)
	for range 2 {
		f.sweeps.addChange(queued.search)
	}
	if isClosed {
		f.applyLegChange(queued.debt, figureChange{debt: -f.getDebtAmount(queued.debt)})
		f.graph.RemoveEmptyPairs()
	}
}

// PruneQueues runs the last part of Plan.
func (f *Finder) PruneQueues() { f.pruneQueues() }

// IsDustPassExhaustive reports whether the current dust pass continues its searches beyond dustScanLimit.
func (f *Finder) IsDustPassExhaustive() bool { return f.dustPass.isExhaustive }

// RunDustStep returns the cycles of one step of the dust pass at nowMS, after a ledger event if hasEvent.
func (f *Finder) RunDustStep(nowMS int64, hasEvent bool) []Cycle {
	f.nowMS, f.cycles.started, f.dustPass.isStale = nowMS, nil, f.dustPass.isStale || hasEvent
	f.continueDustPass()
	return f.cycles.started
}

// GetImportCapacity returns the number of further cycles that an import may start.
func (f *Finder) GetImportCapacity() int { return f.getCapacity(shareImport) }

// MaxStepScanCount is the work after which a worker starts no further search of one class.
const MaxStepScanCount = maxStepScanCount

// QueueDeferredSearch queues the search of a pair without a scan limit.
func (f *Finder) QueueDeferredSearch(debtor, creditor int32) {
	f.queueAlone(queuedSearch{search: search{debt{Pair: pairgraph.Pair{Debtor: debtor, Creditor: creditor}}}})
}

// RunDeferredSearches runs one step of them, and returns its work and the number of searches that are left.
func (f *Finder) RunDeferredSearches() (scanCount, queuedCount int) {
	f.runSearches(f.takeDeferredTasks(nil))
	for _, done := range f.schedule.tasks {
		scanCount += done.scanCount
	}
	return scanCount, f.schedule.deferred.GetLength()
}
