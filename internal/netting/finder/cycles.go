package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Cycle is a cycle that the finder has planned. Encoder turns it into a submission.
type Cycle struct {
	// Number counts the finder's cycles from 0.
	Number uint64
	Amount int64
	Route
}

// cycleRecord is a cycle that the finder has planned and not yet seen finished. It has 64 bytes.
type cycleRecord struct {
	amount int64
	Route
	// startedAtMS holds the low bits of the time.
	startedAtMS uint32
	// openHops holds the legs that are not claimed. It is empty once the cycle has finished.
	openHops hopSet
	// heldHops holds the legs that the view includes and the ledgers' figures do not.
	heldHops hopSet
	// exposedHops holds those of cashHops that count toward their payers' exposure.
	cashHops, exposedHops hopSet
	// Once isLocked, the open legs of roundedHops are left out of their accounts' committed funds.
	roundedHops                     hopSet
	isLocked, isRefused, isFromPlan bool
}

// findHop returns the open hop that payer pays, or an empty set.
func (c *cycleRecord) findHop(payer int32) hopSet {
	if hopIndex := slices.Index(c.GetPayers(), payer); hopIndex >= 0 {
		return getHop(hopIndex) & c.openHops
	}
	return 0
}

// setHeld subtracts hop from the view or stops doing so, by adding to change. With an empty hop, c may be nil.
func (c *cycleRecord) setHeld(hop hopSet, isHeld bool, change *figureChange) {
	if hop == 0 || c.heldHops&hop != 0 == isHeld {
		return
	}
	c.heldHops ^= hop
	amount := -c.amount
	if isHeld {
		amount = c.amount
	}
	change.debt -= amount
	if c.cashHops&hop != 0 {
		change.addGrant(amount)
	}
}

type cycleTable struct {
	// lockedNumbers holds the cycles that wait for followLockedCycles.
	lockedNumbers []uint64
	// Cycles are numbered in starting order. Those below oldestNumber have finished, and records holds the rest.
	oldestNumber  uint64
	records       compact.Queue[cycleRecord]
	inFlightCount int
	refusals      compact.Queue[refusalHold]
	// started collects the cycles of one call of Plan.
	started                                []Cycle
	settledCount, refusedCount, staleCount uint64
}

func (t *cycleTable) getNextNumber() uint64 {
	return t.oldestNumber + uint64(t.records.GetLength())
}

// findCycle returns the record with number, which may have finished, or nil. It is valid until a cycle starts.
func (t *cycleTable) findCycle(number uint64) *cycleRecord {
	if number < t.oldestNumber || number >= t.getNextNumber() {
		return nil
	}
	return t.records.Get(int(number - t.oldestNumber))
}

// startCycle plans amount on route, or less if a payer may decline to lock, and returns the planned
// amount. amount is positive and within the route's limits, of which debtLimit is the first.
func (f *Finder) startCycle(route *Route, amount, debtLimit int64) int64 {
	record := f.newCycleRecord(route)
	exposedHops, isProbe := f.assessRisk(route)
	record.exposedHops = exposedHops & record.cashHops
	if exposedHops == 0 {
		record.roundedHops = f.getRoundedHops(&record)
	}
	for hopIndex := range record.exposedHops.listHops() {
		amount = min(amount, f.getExposedCash(route.getDebt(hopIndex).getPayer()))
	}
	amount = f.limitToLockWindows(route, amount)
	if isProbe {
		amount = swap.ProbeAmount
	}
	record.amount = amount
	number := f.cycles.getNextNumber()
	for hopIndex := range int(route.HopCount) {
		f.openLeg(&record, hopIndex, debtLimit)
		if isProbe {
			f.startProbe(route.getDebt(hopIndex), number)
		}
	}
	f.addCycles(&record)
	return amount
}

func (f *Finder) newCycleRecord(route *Route) cycleRecord {
	return cycleRecord{
		Route: *route, startedAtMS: uint32(f.nowMS), openHops: getHop(int(route.HopCount)) - 1,
		cashHops: f.getCashHops(route),
	}
}

func (f *Finder) addCycle(record *cycleRecord) {
	t := &f.cycles
	f.awaitLocks(record, t.getNextNumber())
	t.started = append(t.started, Cycle{Number: t.getNextNumber(), Amount: record.amount, Route: record.Route})
	t.records.Push(*record)
	t.inFlightCount++
}

// holdNewLeg returns what starting the leg of hop changes.
func (c *cycleRecord) holdNewLeg(hop hopSet) (change figureChange) {
	if c.cashHops&hop == 0 {
		change.owed = c.amount
	}
	c.setHeld(hop, true, &change)
	return change
}

func (f *Finder) openLeg(record *cycleRecord, hopIndex int, debtLimit int64) {
	hop, paid := getHop(hopIndex), record.getDebt(hopIndex)
	payer, isExposed := paid.getPayer(), record.exposedHops&hop != 0
	if record.cashHops&hop != 0 && graph.IsDust(record.amount, debtLimit) &&
		(record.amount == f.getCash(payer) || isExposed && record.amount == f.getExposedCash(payer)) &&
		(f.getLimits(payer).escrowCap == 0 || graph.IsDust(f.getDustFunds(payer), debtLimit)) {
		f.countDust(payer, debtLimit)
	}
	if isExposed {
		f.addExposure(payer, record.amount)
	}
	f.applyLegChange(paid, record.holdNewLeg(hop))
}

// closeLeg ends an open leg, and adds the release of its hold to change. hop may be empty.
func (f *Finder) closeLeg(record *cycleRecord, hop hopSet, change *figureChange) {
	if hop == 0 {
		return
	}
	record.setHeld(hop, false, change)
	record.endRounding(hop, change)
	record.openHops &^= hop
	if record.cashHops&hop == 0 {
		change.owed -= record.amount
	}
	if record.exposedHops&hop != 0 {
		f.addExposure(record.getDebt(hop.getFirst()).getPayer(), -record.amount)
	}
}

// finishCycle forgets a cycle in flight, and frees whatever it still holds.
func (f *Finder) finishCycle(number uint64) {
	record := f.cycles.findCycle(number)
	f.cycles.inFlightCount--
	f.stopAwaitingLocks(record, number)
	if record.isFromPlan {
		f.batch.inFlightCount--
	}
	for record.openHops != 0 {
		var change figureChange
		hopIndex := record.openHops.getFirst()
		f.closeLeg(record, getHop(hopIndex), &change)
		f.applyLegChange(record.getDebt(hopIndex), change)
	}
	for hopIndex := 0; record.amount == swap.ProbeAmount && hopIndex < int(record.HopCount); hopIndex++ {
		f.finishProbe(record.Payers[hopIndex], number)
	}
}

// expireCycles finishes the cycles whose timeout has passed.
func (f *Finder) expireCycles() {
	for table := &f.cycles; table.records.GetLength() > 0; table.oldestNumber++ {
		if oldest := table.records.Get(0); oldest.openHops != 0 {
			if int64(uint32(f.nowMS)-oldest.startedAtMS) < f.config.CycleTimeout.Milliseconds() {
				return
			}
			f.finishCycle(table.oldestNumber)
		}
		table.records.Pop()
	}
}
