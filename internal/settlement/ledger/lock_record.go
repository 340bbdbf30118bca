package ledger

import (
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordMissedLock notes that the payer of a released leg let lock_timeout pass.
// The ledger keeps this for the finders, which lose their state in a restart.
// Only found cycles count, because an operator chooses to submit the others.
func (l *Ledger) recordMissedLock(missed *leg) {
	payer, terms := l.getAccount(missed.payer), missed.swap.terms
	if !strings.HasPrefix(terms.SubmissionId, swap.FinderPrefix) {
		return
	}
	history := swap.MissHistory{Count: payer.lockRecord.GetMissCount(), LastAtMS: payer.lockRecord.GetMissedAtMs()}
	if terms.Amount > swap.ProbeAmount {
		history = history.AddMiss(l.timeMS)
	}
	payer.lockRecord = &pb.LockRecord{MissCount: history.Count, MissedAtMs: history.LastAtMS, Unresponsive: true}
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: payer.fillMessage(&pb.Account{}, l.config.ID)}}, payer)
}

func (a *account) markResponsive() {
	if record := a.lockRecord; record.GetUnresponsive() {
		a.lockRecord = &pb.LockRecord{MissCount: record.MissCount, MissedAtMs: record.MissedAtMs}
	}
}

// clearMissedLocks lets an operator end an exclusion, as after an outage that
// was not the participant's fault. The time tells the finders of the reset.
func (l *Ledger) clearMissedLocks(target *account) {
	if target.lockRecord != nil {
		target.lockRecord = &pb.LockRecord{MissedAtMs: l.timeMS}
	}
}
