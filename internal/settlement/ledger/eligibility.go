package ledger

import (
	"slices"
	"sort"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxDuePerEntry keeps a date on which millions of debts fall due from stopping the ledger.
// The rest wait for the next entry.
const maxDuePerEntry = 20_000

// holdObligation sets or clears the hold of one party. New legs skip a held
// obligation, and those that have already reserved a part of it continue.
func (l *Ledger) holdObligation(command *pb.HoldObligationCommand) *pb.LedgerResult {
	flag := flagHeldByDebtor
	if command.Party != command.Debtor {
		flag = flagHeldByCreditor
		// Another participant's obligation is reported as missing, so that a participant learns nothing about it.
		if !l.isCreditor(command.Party, command.Debtor, command.Id) {
			return l.rejectMissing(command.Debtor, command.Id)
		}
	}
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		return l.rejectChange(command.Debtor, command.Id)
	}
	if target.hasFlag(flag) != command.Held {
		change := obligationChange{action: pb.ObligationAction_OBLIGATION_ACTION_RELEASED, operator: command.Operator}
		if command.Held {
			change.action = pb.ObligationAction_OBLIGATION_ACTION_HELD
		}
		change.nettableChange = l.changeObligation(found, func() { target.flags ^= flag })
		l.emitObligation(found, change)
	}
	return l.reportObligation(found)
}

// scheduleDueTime adds the timer of an obligation with flagNotDue.
func (t *obligationTable) scheduleDueTime(index int32) {
	// The timer of an obligation that closes early or gets another date stays until such timers could be the majority.
	if len(t.dueTimers) > 2*t.openCount {
		t.dueTimers = slices.DeleteFunc(t.dueTimers, func(candidate timer) bool { return !t.isCurrent(candidate) })
		// A date that was amended and restored has two timers. A sorted slice is a heap.
		sort.Sort(&t.dueTimers)
		t.dueTimers = slices.Compact(t.dueTimers)
	}
	t.dueTimers.pushTimer(t.buildDueTimer(index))
}

func (t *obligationTable) buildDueTimer(index int32) timer {
	source := t.records.Get(index)
	return timer{atMS: source.getAttributes(t.texts.Get(source.text)).DueAtMS, sequence: source.sequence, index: index}
}

func (t *obligationTable) isCurrent(candidate timer) bool {
	source := t.records.Get(candidate.index)
	return source.sequence == candidate.sequence && !source.hasFlag(flagClosed) && source.hasFlag(flagNotDue) &&
		t.buildDueTimer(candidate.index) == candidate
}

// findDueTimer returns the earliest current timer up to timeMS, or nil. It removes the outdated ones before that.
func (t *obligationTable) findDueTimer(timeMS int64) *timer {
	for ; len(t.dueTimers) > 0 && t.dueTimers[0].atMS <= timeMS; t.dueTimers.popTimer() {
		if t.isCurrent(t.dueTimers[0]) {
			return &t.dueTimers[0]
		}
	}
	return nil
}

// takeDueObligation returns the next obligation that is due and has flagNotDue.
func (l *Ledger) takeDueObligation() (due obligationRef, isFound bool) {
	var earliest *timer
	for number := range int32(partitionCount) {
		debts := l.getDebts(number)
		candidate := debts.obligations.findDueTimer(l.timeMS)
		if candidate != nil && (earliest == nil || candidate.isBefore(earliest)) {
			earliest, due.debts = candidate, debts
		}
	}
	if earliest != nil {
		due.index = due.debts.obligations.dueTimers.popTimer().index
	}
	return due, earliest != nil
}

// markObligationsDue tells the finders of each obligation whose due time has come. That is no public event.
func (l *Ledger) markObligationsDue() {
	for range maxDuePerEntry {
		due, isFound := l.takeDueObligation()
		if !isFound {
			return
		}
		nettableChange := l.changeObligation(due, func() { due.modifyRecord().flags &^= flagNotDue })
		if nettableChange != 0 {
			l.emitObligation(due, obligationChange{nettableChange: nettableChange})
		}
		l.submitFullBlock()
	}
}

// hasUnmarkedDueObligations reports whether maxDuePerEntry has left flagNotDue on an obligation that is due.
func (l *Ledger) hasUnmarkedDueObligations() bool {
	for number := range int32(partitionCount) {
		if l.getDebts(number).obligations.findDueTimer(l.timeMS) != nil {
			return true
		}
	}
	return false
}
