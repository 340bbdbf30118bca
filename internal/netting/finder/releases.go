package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
)

// A ledger releases its debts when their value date comes, and millions can share one date. They wait outside the
// graph, where they make no search dearer, and enter it only as fast as new postings leave time and capacity.
// See journal/decisions/released-debts.md.
const (
	// releaseGapMS without a released debt ends a release. It exceeds the spread of the standard commit delays.
	releaseGapMS = 300
	// A release of up to maxPostedReleaseCount debts, or among up to maxDenseParticipantCount participants, enters the
	// netting window as a whole, after at most maxCollectionMS. It can then be planned together.
	maxPostedReleaseCount    = 100_000
	maxDenseParticipantCount = 5_000
	maxCollectionMS          = 5_000
	// Cycles of a larger release start while those in flight finish within two commit delays and releaseDelayMS, or are
	// fewer than minReleaseInFlightCount. New postings queue behind them at the ledgers.
	releaseDelayMS          = 400
	minReleaseInFlightCount = 1_000
	// minReleaseStepCount debts are linked in a step even so, while there is any capacity.
	minReleaseStepCount = 32
	// No debts are linked while maxReleaseChangeCount searches wait for a sweep.
	maxReleaseChangeCount = 50_000
	// A standby leaves a larger release unlinked for standbyReleaseDelayMS, so that a takeover continues in order.
	standbyReleaseDelayMS = 120_000
)

type releasedDebt struct {
	debt
	amount int64
}

// releaseState holds the released debts that are in neither the netting window nor the graph.
type releaseState struct {
	// queue yields large amounts first, which clears a fifth more value than their order of arrival.
	queue graph.SizeQueue[releasedDebt]
	// receivedCount debts have arrived from firstAtMS to lastAtMS.
	receivedCount       int
	firstAtMS, lastAtMS int64
	// isPaced is true from when a release has proved too large for the window until its end.
	isPaced bool
	// isForced lets tests pace every release.
	isForced bool
	// linked is scratch memory.
	linked []dueDebt
}

func (s *releaseState) addDebt(released debt, amount, nowMS int64) {
	if s.receivedCount == 0 {
		s.firstAtMS = nowMS
	}
	s.queue.Push(releasedDebt{released, amount}, amount)
	s.receivedCount, s.lastAtMS = s.receivedCount+1, nowMS
}

func (s *releaseState) isArriving(nowMS int64) bool { return nowMS < s.lastAtMS+releaseGapMS }

// continueRelease moves released debts to the netting window or to the graph.
func (f *Finder) continueRelease() {
	state := &f.releases
	if state.receivedCount == 0 {
		return
	}
	state.isPaced = state.isPaced || state.isForced ||
		state.receivedCount > maxPostedReleaseCount && f.graph.GetParticipantCount() > maxDenseParticipantCount
	switch {
	case state.isPaced:
		f.linkReleasedDebts(max(f.getReleaseStepCount(), min(minReleaseStepCount, f.getCapacity(shareBackground))))
	case !state.isArriving(f.nowMS) || f.nowMS >= state.firstAtMS+maxCollectionMS:
		for state.queue.GetLength() > 0 {
			released := state.queue.PopOldest()
			f.window.reserveAmounts(1)
			f.addPosting(released.debt, released.amount, f.nowMS)
			f.pending[released.ledger].repetitions.Push(false)
		}
		state.receivedCount = 0
	}
	if state.queue.GetLength() == 0 && !state.isArriving(f.nowMS) {
		*state = releaseState{isForced: state.isForced}
	}
}

// getLinkableCount keeps back the smaller half of a release until all of it has arrived.
func (f *Finder) getLinkableCount() int {
	state := &f.releases
	switch {
	case !state.isPaced || !f.isActive && f.nowMS < state.lastAtMS+standbyReleaseDelayMS:
		return 0
	case state.isArriving(f.nowMS):
		return max(state.queue.GetLength()-state.receivedCount/2, 0)
	}
	return state.queue.GetLength()
}

// getReleaseStepCount returns the number of released debts whose searches and cycles would delay no other debt.
func (f *Finder) getReleaseStepCount() int {
	linkableCount := f.getLinkableCount()
	if linkableCount == 0 || !f.isActive {
		return min(linkableCount, stepUncheckedCount)
	}
	if f.batch.hasPlan() || len(f.sweeps.changes) >= maxReleaseChangeCount {
		return 0
	}
	var maxDelayMS int64
	for _, ledger := range f.config.Ledgers {
		maxDelayMS = max(maxDelayMS, ledger.CommitDelay.Milliseconds())
	}
	inFlightLimit := minReleaseInFlightCount + f.congestion.meter.CountFinishedSince(f.nowMS-2*maxDelayMS-releaseDelayMS)
	capacity := min(inFlightLimit-f.cycles.inFlightCount, f.getCapacity(shareBackground))
	return max(min(linkableCount, min(capacity, f.getLimitedTaskCount(), stepUncheckedCount)-f.schedule.getLength()), 0)
}

func (f *Finder) linkReleasedDebts(count int) {
	state := &f.releases
	state.linked = state.linked[:0]
	for range min(count, f.getLinkableCount()) {
		state.linked = append(state.linked, dueDebt{debt: state.queue.PopLargest().debt})
	}
	for batch := range slices.Chunk(state.linked, prefetchCount) {
		f.linkDebts(batch)
	}
}
