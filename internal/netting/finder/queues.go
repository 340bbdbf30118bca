package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/netting/sweep"
)

const (
	// oldestPopInterval makes every fourth pop take the oldest search, so that
	// small amounts are delayed under overload but never starve.
	oldestPopInterval = 4
	// maxQuietCount is the most searches that the participants of a quiet search have queued.
	maxQuietCount = 2
	// standbyRetentionMS is how long a standby keeps a search for its takeover. It
	// includes the lag, and covers the lease and a sweep. The active finder has done the older ones.
	standbyRetentionMS = 1_000
)

// search looks for the cycles through a pair, on any of its ledgers. If the
// creditor is compact.None, it looks for those that one account pays into.
type search struct {
	debt
}

func newAccountSearch(account graph.Account) search {
	return search{debt{pairgraph.Pair{Debtor: account.Participant, Creditor: compact.None}, account.Ledger}}
}

// searchMarks tells which collections hold the search of a pair or an account. Each holds it at most once.
type searchMarks = pairgraph.Marks

const (
	markQueued searchMarks = 1 << iota
	markDeferred
	markIncomplete
)

type queuedSearch struct {
	search
	amount int64
}

// fairQueue yields large amounts first.
type fairQueue[T any] struct {
	graph.SizeQueue[T]
	popCount int
}

func (q *fairQueue[T]) popElement(takesOldest bool) T {
	q.popCount++
	if takesOldest || q.popCount%oldestPopInterval == 0 {
		return q.PopOldest()
	}
	return q.PopLargest()
}

// schedule holds the searches that are due.
type schedule struct {
	// quiet and busy hold the searches with a scan limit, and get equal turns. A search is
	// quiet if few others concern its participants, so a bulk import does not delay the other firms.
	quiet, busy fairQueue[queuedSearch]
	// deferred holds the searches that have reached that limit, or that a job has left.
	deferred fairQueue[queuedSearch]
	// incomplete holds the searches that ran without a ledger, until one becomes usable.
	incomplete []queuedSearch
	// standby replaces quiet and busy in a standby.
	standby compact.Queue[standbySearch]

	// isImporting limits the busy queue to shareImport.
	isImporting bool

	stepCount int
	// meanScanCounts is a moving average of the cost of one search, with and without a scan limit.
	meanScanCounts [2]int
	// meanNonHubScanCount is the part of the first that is not spent at hubs.
	meanNonHubScanCount int
	tasks               []task
}

type standbySearch struct {
	queuedSearch
	queuedAtMS int64
}

func (s *schedule) getLimitedCount() int {
	return s.quiet.GetLength() + s.busy.GetLength()
}

func (s *schedule) getLength() int {
	return s.getLimitedCount() + s.deferred.GetLength() + s.standby.GetLength()
}

// addMark reports false if marked has mark already, or is a pair without a ledger.
func (f *Finder) addMark(marked search, mark searchMarks) bool {
	if marked.Creditor != compact.None {
		return f.graph.AddMark(marked.Pair, mark)
	}
	record := f.getAccount(marked.getPayer())
	if record.marks&mark != 0 {
		return false
	}
	record.marks |= mark
	f.participants.queued[marked.Debtor].accountCount++
	return true
}

// removeMark reports false if marked is a pair that has lost its ledgers.
func (f *Finder) removeMark(marked search, mark searchMarks) bool {
	if marked.Creditor != compact.None {
		return f.graph.RemoveMark(marked.Pair, mark)
	}
	f.getAccount(marked.getPayer()).marks &^= mark
	f.participants.queued[marked.Debtor].accountCount--
	return true
}

// countQueued adds change to the counts of a search's participants, and returns the larger count.
func (f *Finder) countQueued(counted search, change int32) int32 {
	debtor := &f.participants.queued[counted.Debtor]
	debtor.pairCount += change
	if counted.Creditor == compact.None {
		return debtor.pairCount
	}
	creditor := &f.participants.queued[counted.Creditor]
	creditor.pairCount += change
	return max(debtor.pairCount, creditor.pairCount)
}

// queueSearch schedules a search with a scan limit. amount is its priority.
func (f *Finder) queueSearch(added search, amount int64) {
	if !f.isActive {
		f.schedule.standby.Push(standbySearch{queuedSearch{added, amount}, f.nowMS})
		return
	}
	if added.Creditor == compact.None && f.batch.hasPlan() {
		// The plan's later rounds rely on the receipts of its earlier ones.
		f.deferSearch(queuedSearch{added, amount})
		return
	}
	if !f.addMark(added, markQueued) {
		return
	}
	queue := &f.schedule.busy
	if f.countQueued(added, 1) <= maxQuietCount {
		queue = &f.schedule.quiet
	}
	queue.Push(queuedSearch{added, amount}, amount)
}

// deferSearch schedules a search that has reached its first limit.
func (f *Finder) deferSearch(deferred queuedSearch) {
	if f.sweeps.isEnabled {
		f.sweeps.addChange(deferred.search)
	} else if f.queueAlone(deferred) {
		f.sweeps.deferredCount++
	}
}

// queueAlone is deferSearch outside any sweep. It reports false if the search is queued already, or needless.
func (f *Finder) queueAlone(deferred queuedSearch) bool {
	isAdded := f.addMark(deferred.search, markDeferred)
	if isAdded {
		f.schedule.deferred.Push(deferred, deferred.amount)
	}
	return isAdded
}

// repeatIncompleteSearches follows the return of a ledger. Every cycle that it makes
// fundable contains a pair or an account whose search has not run with that ledger.
func (f *Finder) repeatIncompleteSearches() {
	for _, repeated := range f.schedule.incomplete {
		if f.removeMark(repeated.search, markIncomplete) {
			f.queueSearch(repeated.search, repeated.amount)
		}
	}
	f.schedule.incomplete = nil
	f.batch.needsCover = f.batch.needsCover || f.batch.wasIncomplete
	f.batch.wasIncomplete = false
}

// maintainStandbyQueue queues the recent searches after a takeover, and leaves the older ones to a cover.
func (f *Finder) maintainStandbyQueue() {
	f.enableSweepsAtTakeover()
	for standby := &f.schedule.standby; standby.GetLength() > 0; standby.Pop() {
		switch oldest := standby.Get(0); {
		case f.isActive:
			f.queueSearch(oldest.search, oldest.amount)
		case oldest.queuedAtMS+standbyRetentionMS-f.takeover.lagMS < f.nowMS:
			f.batch.needsCover = true
		default:
			return
		}
	}
}

// pruneQueues removes the entries of closed debts, which count toward no ledger's limit. It scans a collection only
// once that has twice the entries that the open debts and the accounts can need.
func (f *Finder) pruneQueues() {
	schedule, window := &f.schedule, &f.window
	maxCount := 2 * (f.debts.getCount() + f.graph.GetParticipantCount()*len(f.ledgers))
	if schedule.getLimitedCount() > maxCount {
		for _, queue := range []*fairQueue[queuedSearch]{&schedule.quiet, &schedule.busy} {
			queue.DeleteFunc(func(queued queuedSearch) bool { return f.unmarkIfClosed(queued.search, markQueued) })
		}
	}
	if schedule.deferred.GetLength() > maxCount {
		schedule.deferred.DeleteFunc(func(queued queuedSearch) bool {
			return f.unmarkIfClosed(queued.search, markDeferred)
		})
	}
	if len(schedule.incomplete) > maxCount {
		schedule.incomplete = slices.DeleteFunc(schedule.incomplete, func(queued queuedSearch) bool {
			return f.unmarkIfClosed(queued.search, markIncomplete)
		})
	}
	if len(f.sweeps.changes) > maxCount {
		counts := map[sweep.Change]int{}
		f.sweeps.changes = slices.DeleteFunc(f.sweeps.changes, func(change sweep.Change) bool {
			counts[change]++
			return counts[change] > 1 || f.isClosedPair(change.Pair)
		})
	}
	if window.candidates.GetLength() > 2*window.postings.GetCount() {
		// A later posting can have the index of a removed one.
		counts := map[int32]int{}
		window.candidates.DeleteFunc(func(index int32) bool {
			counts[index]++
			return counts[index] > 1 || window.postings.Get(index).amount == 0
		})
	}
}

// isClosedPair reports whether pair has no ledger. It is false for the pair of an account's search.
func (f *Finder) isClosedPair(pair pairgraph.Pair) bool {
	return pair.Creditor != compact.None && f.graph.GetLedgers(pair) == 0
}

// unmarkIfClosed reports whether queued is the search of a closed pair, and if so removes its mark.
func (f *Finder) unmarkIfClosed(queued search, mark searchMarks) bool {
	if !f.isClosedPair(queued.Pair) {
		return false
	}
	if mark == markQueued {
		f.countQueued(queued, -1)
	}
	f.removeMark(queued, mark)
	return true
}
