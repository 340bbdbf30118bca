package finder

import "slices"

// A short netting window saves legs or clears more only if postings form chains of equal amounts, may become a batch
// that is planned whole, or arrive so fast that those of one debt add up. Otherwise it only adds latency, and is
// skipped. See journal/decisions/adaptive-netting-window.md.
const (
	// arrivalPeriodMS is the default window. minHighRateCount postings in it are 14,000 a second. From that rate on,
	// the waiting postings also pace a takeover and show the busiest ledger.
	arrivalPeriodMS  = 350
	minHighRateCount = minPacedCount
	// The window applies from 1/batchLookAhead of the postings that would form a batch.
	batchLookAhead = 4
	// The steady rate is the median of steadyPeriodCount periods. A stall may have delayed maxLatePeriodCount of them.
	steadyPeriodCount, maxLatePeriodCount = 16, 60

	// The chain score decays by 1/chainMemoryCount with each posting. The window applies from a score of minChainScore,
	// which is 2% of the postings, until the score has fallen to half of that.
	chainMemoryCount = 512
	minChainScore    = 10
	chainSlotBits    = 14
)

// arrivalCounter counts the postings of consecutive periods.
type arrivalCounter struct {
	periodEndMS                 int64
	currentCount, previousCount int
	// pastCounts holds the counts of the last periods, newest first. A stall of the finder counts as one period.
	pastCounts [steadyPeriodCount]int
}

// advanceTime starts a new period if the current one has ended.
func (c *arrivalCounter) advanceTime(nowMS int64) {
	if nowMS < c.periodEndMS {
		return
	}
	copy(c.pastCounts[1:], c.pastCounts[:])
	c.pastCounts[0], c.previousCount, c.currentCount = c.currentCount, c.currentCount, 0
	if c.periodEndMS += arrivalPeriodMS; nowMS >= c.periodEndMS {
		c.periodEndMS, c.previousCount = nowMS+arrivalPeriodMS, 0
	}
}

// mayBeLate reports whether waitingCount postings may be those of a steady, high rate that a stall has delayed. They
// then are no burst: its plan would stop the sweeps for many seconds. See journal/bugs/netting/stall-as-burst.md.
func (c *arrivalCounter) mayBeLate(waitingCount int) bool {
	counts := c.pastCounts
	slices.Sort(counts[:])
	steadyCount := counts[steadyPeriodCount/2]
	return steadyCount >= minHighRateCount && waitingCount <= maxLatePeriodCount*steadyCount
}

func (c *arrivalCounter) getRecentCount() int { return max(c.currentCount, c.previousCount) }

// chainDetector estimates the share of the postings that adjoin a recent one of the same amount.
type chainDetector struct {
	// slots is a lossy table of the recent postings' amounts, with their debtors and with their creditors.
	slots     [1 << chainSlotBits]chainSlot
	score     float64
	hasChains bool
}

type chainSlot struct {
	// tag is odd in a used slot. postedAtMS holds the low bits of the time.
	tag, postedAtMS uint32
}

func (d *chainDetector) findSlot(party, direction int32, amount int64) (slot *chainSlot, tag uint32) {
	hash := mixBits(mixBits(uint64(amount)) + uint64(2*party+direction))
	return &d.slots[hash>>(64-chainSlotBits)], uint32(hash) | 1
}

func (d *chainDetector) observePosting(added *posting, nowMS int64) {
	var hasNeighbor bool
	for direction := range int32(2) {
		party := added.getParty(direction)
		slot, tag := d.findSlot(party, 1-direction, added.amount)
		hasNeighbor = hasNeighbor || slot.tag == tag && uint32(nowMS)-slot.postedAtMS <= maxExtensionMS
		slot, tag = d.findSlot(party, direction, added.amount)
		*slot = chainSlot{tag: tag, postedAtMS: uint32(nowMS)}
	}
	d.score -= d.score / chainMemoryCount
	if hasNeighbor {
		d.score++
	}
	d.hasChains = d.score >= minChainScore || d.hasChains && d.score >= minChainScore/2
}

// observePosting takes each posting that enters the window.
func (f *Finder) observePosting(added *posting) {
	f.window.arrivals.currentCount++
	// At a high rate the result is not needed.
	if !f.isRateHigh() {
		f.window.chains.observePosting(added, f.nowMS)
	}
}

func (f *Finder) isRateHigh() bool { return f.window.arrivals.getRecentCount() >= minHighRateCount }

// mayFormBatch anticipates isWorthPlanning for the recent postings.
func (f *Finder) mayFormBatch() bool {
	count := batchLookAhead * max(f.window.arrivals.getRecentCount(), f.estimateWaitingCount())
	return f.isBatchSized(count) &&
		(count >= burstDensity*f.graph.GetParticipantCount() || f.debts.getCount() <= maxQuickDebtCount)
}

// getWindowMS returns the netting window that applies now. One above chainSpanMS always does, because it collects batches.
func (f *Finder) getWindowMS() int64 {
	windowMS := f.config.NettingWindow.Milliseconds()
	if windowMS > chainSpanMS || f.window.chains.hasChains || f.isRateHigh() || f.mayFormBatch() {
		return windowMS
	}
	return 0
}
