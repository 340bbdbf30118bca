package finder

// A ledger reports a debt's amount as what one leg can carry, and the rest only after that leg's grant. For a busy debt it
// also reports a journal.Lookahead, whose amount the view includes. The cycles through such a debt are split into legs
// that the ledger can grant in any order. See journal/decisions/pair-window.md.

// lookaheadFilterBits sizes a filter that spares nearly every event and hop a look-up in the map.
const lookaheadFilterBits = 12

type lookahead struct{ amount, maxLegAmount int64 }

// lookaheadTable holds the lookaheads with a positive amount.
type lookaheadTable struct {
	records map[debt]lookahead
	// filterCounts counts the records by getFilterIndex.
	filterCounts [1 << lookaheadFilterBits]int32
}

func (d debt) getFilterIndex() uint32 {
	return (uint32(d.Debtor)*0x9e3779b1 + uint32(d.Creditor)) * 0x85ebca6b >> (32 - lookaheadFilterBits)
}

// getLookahead returns zeros if owed has none.
func (t *lookaheadTable) getLookahead(owed debt) lookahead {
	if len(t.records) == 0 || t.filterCounts[owed.getFilterIndex()] == 0 {
		return lookahead{}
	}
	return t.records[owed]
}

// setLookahead returns the change of the amount of owed.
func (t *lookaheadTable) setLookahead(owed debt, next lookahead) (debtChange int64) {
	previous := t.getLookahead(owed)
	if previous.amount > 0 {
		delete(t.records, owed)
		t.filterCounts[owed.getFilterIndex()]--
	}
	if next.amount > 0 {
		t.records[owed] = next
		t.filterCounts[owed.getFilterIndex()]++
	}
	return next.amount - previous.amount
}

// followEvent returns the change of the amount of changed that e causes through its lookahead. A grant moves a part of that
// into the amount that the ledger reports. Any other change of the obligations makes it invalid.
func (t *lookaheadTable) followEvent(changed debt, e *event) (debtChange int64) {
	rest := t.getLookahead(changed)
	switch {
	case rest.amount == 0:
		return 0
	case e.kind == kindLegGranted:
		rest.amount -= min(max(e.amount+e.debtChange, 0), rest.amount)
	default:
		rest.amount = 0
	}
	return t.setLookahead(changed, rest)
}

// countParts returns the number of cycles into which amount on route must be split.
func (t *lookaheadTable) countParts(route *Route, amount int64) int64 {
	partCount := int64(1)
	for hopIndex := 0; len(t.records) > 0 && hopIndex < int(route.HopCount); hopIndex++ {
		if limit := t.getLookahead(route.getDebt(hopIndex)).maxLegAmount; limit > 0 {
			partCount = max(partCount, (amount+limit-1)/limit)
		}
	}
	return partCount
}

// limitToLockWindows returns as much of amount on route as the lock windows of its payers have parts for.
func (f *Finder) limitToLockWindows(route *Route, amount int64) int64 {
	partCount := f.lookaheads.countParts(route, amount)
	allowedCount := partCount
	for hopIndex := 0; partCount > 1 && hopIndex < int(route.HopCount); hopIndex++ {
		if payer := route.Payers[hopIndex]; f.participants.selfLocking[payer].Contains(route.Ledgers[hopIndex]) {
			window := f.getLockWindow(payer)
			allowedCount = min(allowedCount, max(int64(window.limit)+1-int64(window.awaitedCount), 1))
		}
	}
	if allowedCount == partCount {
		return amount
	}
	return amount / partCount * allowedCount
}

// addCycles numbers the cycle of record, whose legs the view holds already, or else each of its parts.
func (f *Finder) addCycles(record *cycleRecord) {
	for partCount := f.lookaheads.countParts(&record.Route, record.amount); partCount > 1; partCount-- {
		part := *record
		part.amount /= partCount
		record.amount -= part.amount
		f.addCycle(&part)
	}
	f.addCycle(record)
}
