package audit

// escrowKey identifies the escrow of a MissedBound.
type escrowKey struct {
	cycleID  string
	legIndex uint32
}

// fateIndex tells from which time another leg has shown the fate of a late escrow.
type fateIndex struct {
	end     *historyEnd
	overdue map[escrowKey]MissedBound
}

func newFateIndex(overdue []MissedBound, end *historyEnd) *fateIndex {
	index := &fateIndex{end: end, overdue: map[escrowKey]MissedBound{}}
	for _, missed := range overdue {
		index.overdue[escrowKey{missed.CycleID, missed.LegIndex}] = missed
	}
	return index
}

// findInformedLedger returns a ledger that knew the fate of the escrow of missed, and that the escrow's own ledger
// could ask in time, or 0. A leg that is not in escrow after the first timeout is claimed, or proves that none is.
func (x *fateIndex) findInformedLedger(missed MissedBound) uint32 {
	// A late outcome has no cycle ID. A leg without an event in the audited period may still be in escrow.
	if missed.CycleID == "" || missed.FirstTimeoutMS < x.end.sinceMS {
		return 0
	}
	for legIndex, ledger := range missed.CycleLedgers {
		knownFromMS, isKnown := missed.BoundMS, x.end.ledgers[ledger-1].TimeMS > missed.BoundMS
		if other, isLate := x.overdue[escrowKey{missed.CycleID, uint32(legIndex)}]; isLate {
			knownFromMS, isKnown = other.ObservedAtMS, other.Resolved
		}
		// The inquiry is judged like a cycle of the two ledgers whose first timeout is that time.
		inquiry := missed
		inquiry.CycleLedgers, inquiry.FirstTimeoutMS = []uint32{missed.Ledger, ledger}, knownFromMS
		if isKnown && missed.ObservedAtMS > knownFromMS+recoveryMS && x.end.outages.explainDelay(inquiry, false) == "" {
			return ledger
		}
	}
	return 0
}
