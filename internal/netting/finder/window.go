package finder

import (
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

const (
	// chainSpanMS is the time within which the debts of one chain are expected
	// to be seen. A longer netting window is spent on collecting batches.
	chainSpanMS = 500
	// A posting that adjoins another of the same amount is probably part of a
	// chain whose rest is late, so it waits for a second window. While a ledger
	// has been silent for stallMS, and as long again, it waits on. maxExtensionMS
	// bounds both, and covers a ledger's failover.
	maxExtensionMS = 1_500
	stallMS        = 400
	// burstDensity is the number of waiting postings for each participant from which
	// they form a backlog, in which a short cycle is no evidence of a chain.
	burstDensity = 2
	// maxBurstWaitMS bounds the wait for the end of a burst, beyond the window.
	maxBurstWaitMS = 1_000
	// burstGapMS without a posting ends a burst.
	burstGapMS = 100
	// A burst of minSlowBurstCount postings takes seconds to plan and settle. Postings whose parties owe
	// at most maxUnrelatedCount of them are no part of it, and do not wait for it.
	minSlowBurstCount = 50_000
	maxUnrelatedCount = 4
	// A ledger with minSparedPostingCount waiting postings gets about 30,000 a second.
	minSparedPostingCount = 10_000
)

// posting is an increase of a debt that waits for the netting window.
type posting struct {
	debt
	// isIndexed tells, for each direction, that windowState.index has the posting.
	isIndexed [2]bool
	// hasEqual is true once another posting has had the same amount. Only then is it indexed.
	hasEqual bool
	// hasNeighbor is true if a posting of the same amount precedes or follows it.
	hasNeighbor bool
	// isRepeated is true if the debt was positive before. It then is in the graph, or enters it with an earlier
	// posting, so this one links nothing. It is set when the posting leaves its ledger's queue.
	// See journal/decisions/repeated-postings.md.
	isRepeated bool
	// amount is 0 once a cycle of equal amounts has taken it.
	amount int64
	// originMS estimates when the posting reached its ledger. Counting from there,
	// the debts of a chain leave the window together although commit delays differ.
	originMS int64
}

type windowState struct {
	postings compact.Slab[posting]
	// queues holds the postings of each ledger, oldest first, and extensions those that wait beyond the window.
	queues     []compact.Queue[int32]
	extensions compact.Queue[int32]
	// index maps a participant and an amount to twice the index of a posting, plus 1 if the
	// participant is its creditor.
	index  compact.HashIndex
	recent recentAmounts
	// arrivals and chains decide whether the window applies.
	arrivals arrivalCounter
	chains   chainDetector
	// candidates holds the postings that may complete a cycle of equal amounts.
	candidates                fairQueue[int32]
	lastArrivalMS, stallEndMS int64
	// separatedAtMS is the time of the last linkUnrelatedPostings.
	separatedAtMS, importEndMS int64

	// Scratch memory.
	prefetcher compact.Prefetcher
	dueIndexes []int32
	dueDebts   []dueDebt
}

// addPostings starts the wait of the debts that inputs increase. It changes only the window and the release.
func (f *Finder) addPostings(inputs []*Input) {
	prefetcher, postings := &f.window.prefetcher, make([]*event, 0, prefetchCount)
	for _, input := range inputs {
		originMS := f.nowMS
		if !input.isHint {
			originMS -= f.config.Ledgers[input.ledger].CommitDelay.Milliseconds()
		}
		for batch := range slices.Chunk(input.events, prefetchCount) {
			f.window.reserveAmounts(len(batch))
			for index := range batch {
				switch e := &batch[index]; {
				case !e.isIncrease():
				case e.isReleased:
					f.releases.addDebt(debt{e.Pair, input.ledger}, e.debtChange, f.nowMS)
				default:
					bucket, _ := f.window.recent.findBucket(e.debtChange)
					compact.Prefetch(prefetcher, bucket)
					postings = append(postings, e)
				}
			}
			prefetcher.Flush()
			for _, e := range postings {
				f.addPosting(debt{e.Pair, input.ledger}, e.debtChange, originMS)
			}
			postings = postings[:0]
		}
	}
}

func (f *Finder) addPosting(changed debt, amount, originMS int64) {
	window := &f.window
	index := window.postings.Add(posting{debt: changed, amount: amount, originMS: originMS})
	window.queues[changed.ledger].Push(index)
	window.lastArrivalMS = f.nowMS
	f.observePosting(window.postings.Get(index))
	previous := window.recent.swapPosting(amount, index)
	if previous == compact.None {
		return
	}
	if earlier := window.postings.Get(previous); earlier.amount == amount && !earlier.hasEqual && previous != index {
		window.indexPosting(previous)
	}
	window.indexPosting(index)
}

// closeWindow adds the waiting postings to the graph once the oldest has waited for the netting window.
func (f *Finder) closeWindow() {
	window, windowMS := &f.window, f.getWindowMS()
	// Chains that wait for capacity stay whole: the general search would take several times the legs.
	extensionMS := f.getExtensionMS()
	window.dueIndexes = window.dueIndexes[:0]
	if window.candidates.GetLength() == 0 || f.exceedsOpenCount(window.extensions.GetLength()/2) {
		window.dueIndexes = window.takeDuePostings(window.dueIndexes, &window.extensions, f.nowMS-extensionMS)
	}
	oldestMS := int64(math.MaxInt64)
	f.spareBusiestLedger()
	for ledger := range window.queues {
		if queue := &window.queues[ledger]; queue.GetLength() > 0 {
			oldestMS = min(oldestMS, window.postings.Get(queue.Peek()).originMS)
		}
	}
	f.updateLag()
	f.updateHold()
	waitingCount, cutoffMS := f.estimateWaitingCount(), f.nowMS-f.getWindowLagMS()-min(windowMS, chainSpanMS)
	isBurst := waitingCount >= burstDensity*f.graph.GetParticipantCount() && f.isBatchSized(waitingCount) &&
		!window.arrivals.mayBeLate(waitingCount)
	isDue := oldestMS <= f.nowMS-f.getWindowLagMS()-windowMS
	if isDue && isBurst {
		isDue = f.nowMS >= min(window.lastArrivalMS+burstGapMS, oldestMS+windowMS+min(2*windowMS, maxBurstWaitMS))
		cutoffMS = f.nowMS
		if waitingCount >= minSlowBurstCount && (isDue || f.nowMS >= window.separatedAtMS+burstGapMS) {
			f.linkUnrelatedPostings()
		}
	}
	if extendedCount := len(window.dueIndexes); isDue {
		for ledger := range window.queues {
			start := len(window.dueIndexes)
			window.dueIndexes = window.takeDuePostings(window.dueIndexes, &window.queues[ledger], cutoffMS)
			for _, index := range window.dueIndexes[start:] {
				window.postings.Get(index).isRepeated = f.pending[ledger].repetitions.Pop()
			}
		}
		if !isBurst && windowMS > 0 {
			rest := slices.DeleteFunc(window.dueIndexes[extendedCount:], f.extendWait)
			window.dueIndexes = window.dueIndexes[:extendedCount+len(rest)]
		}
	}
	isBacklog := isDue && f.isWorthPlanning(len(window.dueIndexes), isBurst)
	f.linkPostings(window.dueIndexes, isBacklog)
}

// spareBusiestLedger moves a seventh of the legs of the ledger that limits a cluster to slower ones.
func (f *Finder) spareBusiestLedger() {
	f.sparedLedgers = 0
	for ledger, maxCount := 0, minSparedPostingCount; ledger < len(f.window.queues); ledger++ {
		if count := f.window.queues[ledger].GetLength(); count > maxCount {
			f.sparedLedgers, maxCount = graph.Ledger(ledger).AsSet(), count
		}
	}
}

// linkUnrelatedPostings adds the debts that are no part of a burst to the graph. Their postings stay queued.
func (f *Finder) linkUnrelatedPostings() {
	postings, counts := &f.window.postings, make([]int32, f.graph.GetParticipantCount())
	for index := range postings.GetSlotCount() {
		if waiting := postings.Get(index); waiting.amount > 0 {
			counts[waiting.Debtor]++
		}
	}
	for index := range postings.GetSlotCount() {
		waiting := postings.Get(index)
		if waiting.amount > 0 && counts[waiting.Debtor] <= maxUnrelatedCount &&
			counts[waiting.Creditor] <= maxUnrelatedCount &&
			f.getDebtAmount(waiting.debt) > 0 {
			f.linkDebt(waiting.debt, waiting.amount, false)
		}
	}
	f.window.separatedAtMS, f.window.importEndMS = f.nowMS, f.nowMS+maxImportMS
}

func (f *Finder) getExtensionMS() int64 {
	for index := range f.ledgers {
		if f.usableLedgers.Contains(graph.Ledger(index)) && f.nowMS-f.ledgers[index].heardAtMS > stallMS {
			f.window.stallEndMS = f.nowMS + stallMS
		}
	}
	if f.nowMS < f.window.stallEndMS {
		return maxExtensionMS
	}
	return min(f.config.NettingWindow.Milliseconds(), maxExtensionMS)
}

// takeDuePostings moves the postings up to cutoffMS from queue to indexes.
func (w *windowState) takeDuePostings(indexes []int32, queue *compact.Queue[int32], cutoffMS int64) []int32 {
	for queue.GetLength() > 0 && w.postings.Get(queue.Peek()).originMS <= cutoffMS {
		indexes = append(indexes, queue.Pop())
	}
	return indexes
}

// extendWait starts the second window of a posting that seems to be part of a chain, and reports whether it does.
func (f *Finder) extendWait(index int32) bool {
	extended := f.window.postings.Get(index)
	if !extended.hasNeighbor || extended.amount == 0 {
		return false
	}
	extended.originMS = f.nowMS
	f.window.extensions.Push(index)
	return true
}
