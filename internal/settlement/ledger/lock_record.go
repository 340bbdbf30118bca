package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// recordMissedLock notes that the payer of a released leg let lock_timeout pass.
// The ledger keeps this for the finders, which lose their state in a restart.
// Only found cycles count, because an operator chooses to submit the others.
func (l *Ledger) recordMissedLock(state *swaps.Swap, missed *swaps.Leg) {
	if !swaps.IsFinderID(l.swaps.GetSubmissionID(state)) {
		return
	}
	payer := l.accounts.ModifyAccount(missed.Payer)
	history := swap.MissHistory{Count: uint32(payer.MissCount), LastAtMS: payer.MissedAtMS}
	if state.Amount > swap.ProbeAmount {
		history = history.AddMiss(l.timeMS)
	}
	if gapMS := history.LastAtMS - payer.MissedAtMS; gapMS > 0 && payer.MissCount > 0 &&
		l.version >= machine.VersionEarlierMisses {
		payer.EarlierMisses = payer.EarlierMisses.AddMiss(gapMS)
	}
	payer.MissCount, payer.MissedAtMS = uint8(history.Count), history.LastAtMS
	payer.HasLockRecord, payer.IsUnresponsive = true, true
	l.emitAccount(missed.Payer, false)
}

// clearMissedLocks lets an operator end a back-off, as after an outage that
// was not the participant's fault. The time tells the finders of the reset.
func (l *Ledger) clearMissedLocks(target *accounts.Account) {
	if target.HasLockRecord {
		target.MissCount, target.MissedAtMS, target.EarlierMisses = 0, l.timeMS, swap.EarlierMisses{}
	}
}
