package finder

import (
	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// An agent locks a limited number of legs in each second. A backlog that started at once would miss the
// lock timeout, back the participant off and grow. So each participant without a mandate has a lock window: a
// limit on the planned cycles that await its lock. A miss costs up to minutes, so the window follows the
// delay of the locks and shrinks before one occurs. See journal/decisions/lock-window.md.
const (
	// A window starts with firstLockRate cycles for each second of Config.LockTimeout.
	firstLockRate = 16
	// minLockWindow also follows a miss.
	minLockWindow = advice.MinLockWindow
	// The target for a lock's time in the agent's queue is this share of the time that is available for it.
	targetQueueShare = 1.0 / 3
	// A lock without such time adds maxWindowGrowth cycles. One at the timeout removes twice as many.
	maxWindowGrowth = 0.5
	// One ledger's locks can be late while most are prompt. So a lock beyond lateQueueShare multiplies
	// the limit by lateLockFactor, unless its cycle was planned before the last such reduction.
	lateQueueShare, lateLockFactor = 0.5, 0.7
	// A full window opens again at this share of its limit, so that one search starts many cycles.
	reopeningShare = 0.875
)

type lockWindow struct {
	limit        float64
	awaitedCount int
	isFull       bool
	// The cycles below busyEndNumber were planned before the last time that half of the window was in use.
	busyEndNumber uint64
	// The cycles below reducedEndNumber were planned before the last reduction for a late lock.
	reducedEndNumber uint64
	// baseDelayMS is the delay of the agent's locks without a queue, less the commit delay.
	baseDelayMS int64
}

// awaitedCycle is a cycle in flight with payers that lock for themselves.
type awaitedCycle struct {
	number uint64
	// awaitedHops holds those of selfLockingHops that count toward their payers' windows.
	selfLockingHops, awaitedHops hopSet
	// unqueuedHops holds those that were planned while their payers had almost nothing else to lock.
	unqueuedHops hopSet
	// lockedHops holds those that were locked in any attempt.
	lockedHops  hopSet
	grantedAtMS [swap.MaxHops]int64
}

type lockWindowTable struct {
	windows map[int32]*lockWindow
	cycles  map[uint64]*awaitedCycle
}

func newLockWindowTable() lockWindowTable {
	return lockWindowTable{windows: map[int32]*lockWindow{}, cycles: map[uint64]*awaitedCycle{}}
}

func (f *Finder) getLockWindow(participant int32) *lockWindow {
	window := f.lockWindows.windows[participant]
	if window == nil {
		window = &lockWindow{limit: max(firstLockRate*f.config.LockTimeout.Seconds(), minLockWindow)}
		f.lockWindows.windows[participant] = window
	}
	return window
}

// getThrottledLedgers returns the ledgers on which participant gets no new cycle because its window is full.
func (f *Finder) getThrottledLedgers(participant int32) graph.LedgerSet {
	if window := f.lockWindows.windows[participant]; window != nil && window.isFull {
		return f.participants.selfLocking[participant]
	}
	return 0
}

// awaitLocks counts a new cycle toward the windows of its payers.
func (f *Finder) awaitLocks(record *cycleRecord, number uint64) {
	if len(f.participants.selfLocking) == 0 {
		return
	}
	var selfLockingHops hopSet
	for hopIndex, payer := range record.GetPayers() {
		if f.participants.selfLocking[payer].Contains(record.Ledgers[hopIndex]) {
			selfLockingHops |= getHop(hopIndex)
		}
	}
	if selfLockingHops == 0 {
		return
	}
	awaited := &awaitedCycle{number: number, selfLockingHops: selfLockingHops}
	f.lockWindows.cycles[number] = awaited
	for hopIndex := range selfLockingHops.listHops() {
		window := f.getLockWindow(record.Payers[hopIndex])
		if window.awaitedCount < minLockWindow/2 {
			awaited.unqueuedHops |= getHop(hopIndex)
		}
		if float64(2*window.awaitedCount) >= window.limit {
			window.busyEndNumber = number + 1
		}
	}
	f.setAwaited(record, awaited, selfLockingHops)
}

// setAwaited replaces the awaited hops of a cycle, and updates the windows of their payers.
func (f *Finder) setAwaited(record *cycleRecord, awaited *awaitedCycle, hops hopSet) {
	for hopIndex := range (hops ^ awaited.awaitedHops).listHops() {
		window := f.getLockWindow(record.Payers[hopIndex])
		if hops&getHop(hopIndex) != 0 {
			window.awaitedCount++
		} else {
			window.awaitedCount--
		}
		f.refreshLockWindow(record.Payers[hopIndex], window)
	}
	awaited.awaitedHops = hops
}

func (f *Finder) refreshLockWindow(participant int32, window *lockWindow) {
	threshold := window.limit
	if window.isFull {
		threshold *= reopeningShare
	}
	if isFull := float64(window.awaitedCount) >= threshold; isFull != window.isFull {
		window.isFull = isFull
		f.updateBlocked(participant)
	}
}

// followAwaitedLeg applies the transition e of the leg at hop of one of this finder's cycles.
func (f *Finder) followAwaitedLeg(record *cycleRecord, hop hopSet, e *event) {
	awaited := f.lockWindows.cycles[e.number]
	if awaited == nil {
		return
	}
	switch hopIndex := hop.getFirst(); {
	case e.kind == kindLegGranted:
		awaited.grantedAtMS[hopIndex] = f.nowMS
	case e.kind == kindLegReturned:
		// Another attempt needs another lock.
		f.setAwaited(record, awaited, awaited.awaitedHops|hop&awaited.selfLockingHops)
	case e.kind == kindLegLocked && awaited.awaitedHops&hop != 0:
		f.resizeLockWindow(record, awaited, hopIndex)
		awaited.lockedHops |= hop
		f.setAwaited(record, awaited, awaited.awaitedHops&^hop)
	}
}

// resizeLockWindow follows a payer's lock. Its agent could act once both of its legs were granted.
func (f *Finder) resizeLockWindow(record *cycleRecord, awaited *awaitedCycle, hopIndex int) {
	incomingIndex := (hopIndex + int(record.HopCount) - 1) % int(record.HopCount)
	window := f.getLockWindow(record.Payers[hopIndex])
	commitDelayMS := f.config.Ledgers[record.Ledgers[hopIndex]].CommitDelay.Milliseconds()
	delayMS := max(f.nowMS-max(awaited.grantedAtMS[hopIndex], awaited.grantedAtMS[incomingIndex])-commitDelayMS, 0)
	if delayMS < window.baseDelayMS || awaited.unqueuedHops&getHop(hopIndex) != 0 {
		window.baseDelayMS = delayMS
	}
	availableMS := max(f.config.LockTimeout.Milliseconds()-commitDelayMS-window.baseDelayMS, 1)
	queueShare := min(float64(delayMS-window.baseDelayMS)/float64(availableMS), 1)
	change := maxWindowGrowth * (1 - queueShare/targetQueueShare)
	if awaited.number >= window.busyEndNumber || awaited.lockedHops&getHop(hopIndex) != 0 {
		// Prompt locks tell nothing about a limit that is far from reached, and count once for each cycle.
		change = min(change, 0)
	}
	if queueShare > lateQueueShare && awaited.number >= window.reducedEndNumber {
		change, window.reducedEndNumber = (lateLockFactor-1)*window.limit, f.cycles.getNextNumber()
	}
	window.limit = max(window.limit+change, minLockWindow)
}

// stopAwaitingLocks follows the end of a cycle.
func (f *Finder) stopAwaitingLocks(record *cycleRecord, number uint64) {
	if awaited := f.lockWindows.cycles[number]; awaited != nil {
		f.setAwaited(record, awaited, 0)
		delete(f.lockWindows.cycles, number)
	}
}

// resetLockWindow follows a miss.
func (f *Finder) resetLockWindow(participant int32) {
	window := f.getLockWindow(participant)
	window.limit = minLockWindow
	f.refreshLockWindow(participant, window)
}

// ignoreLockWindows shows the cycles that only wait for a window to a reader of the graph, until it calls restore.
func (f *Finder) ignoreLockWindows() (restore func()) {
	var throttled []int32
	for participant, window := range f.lockWindows.windows {
		if window.isFull {
			throttled = append(throttled, participant)
			f.setBlocked(participant, f.getExcludedLedgers(participant))
		}
	}
	return func() {
		for _, participant := range throttled {
			f.updateBlocked(participant)
		}
	}
}
