package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// recordMissedLock notes that the payer of a released leg let lock_timeout pass.
// The ledger keeps this for the finders, which lose their state in a restart.
// Only found cycles count, because an operator chooses to submit the others.
func (l *Ledger) recordMissedLock(state *swapState, missed *leg) {
	if !isFinderID(l.swaps.getSubmissionID(state)) {
		return
	}
	payer := l.getAccount(missed.payer)
	history := swap.MissHistory{Count: uint32(payer.missCount), LastAtMS: payer.missedAtMS}
	if state.amount > swap.ProbeAmount {
		history = history.AddMiss(l.timeMS)
	}
	if gapMS := history.LastAtMS - payer.missedAtMS; gapMS > 0 && payer.missCount > 0 &&
		l.version >= machine.VersionEarlierMisses {
		payer.earlierMisses = payer.earlierMisses.AddMiss(gapMS)
	}
	payer.missCount, payer.missedAtMS = uint8(history.Count), history.LastAtMS
	payer.hasLockRecord, payer.isUnresponsive = true, true
	l.emitAccount(missed.payer, false)
}

// clearMissedLocks lets an operator end a back-off, as after an outage that
// was not the participant's fault. The time tells the finders of the reset.
func (l *Ledger) clearMissedLocks(target *account) {
	if target.hasLockRecord {
		target.missCount, target.missedAtMS, target.earlierMisses = 0, l.timeMS, swap.EarlierMisses{}
	}
}
