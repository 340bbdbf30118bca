package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxDuePerEntry keeps a date on which millions of debts fall due from stopping the ledger.
// The rest wait for the next entry.
const maxDuePerEntry = 20_000

// holdObligation sets or clears the hold of one party. New legs skip a held
// obligation, and those that have already reserved a part of it continue.
func (l *Ledger) holdObligation(command *pb.HoldObligationCommand) *pb.LedgerResult {
	flag := debts.FlagHeldByDebtor
	if command.Party != command.Debtor {
		flag = debts.FlagHeldByCreditor
		// Another participant's obligation is reported as missing, so that a participant learns nothing about it.
		if !l.isCreditor(command.Party, command.Debtor, command.Id) {
			return l.rejectMissing(command.Debtor, command.Id)
		}
	}
	parts := l.listChangeableParts(command.Debtor, command.Id)
	if len(parts) == 0 {
		if repeated := l.reportCompletedDebt(command.Debtor, command.Id); repeated != nil && !command.Held {
			return repeated
		}
		return l.rejectChange(command.Debtor, command.Id)
	}
	change := debts.Change{Action: pb.ObligationAction_OBLIGATION_ACTION_RELEASED, ClearedFlags: flag}
	if command.Held {
		change = debts.Change{Action: pb.ObligationAction_OBLIGATION_ACTION_HELD, SetFlags: flag}
	}
	change.Operator = command.Operator
	for _, part := range parts {
		if change.SetFlags == debts.FlagHeldByDebtor && !part.GetRecord().HasFlag(flag) {
			if rejection := l.checkDebtorHold(part); rejection != nil {
				// A deferred payment may yet pay the confirmed part.
				return cmp.Or(l.deferDebtChange(&l.waitingLegs.deferredHolds, command.Debtor, command.Id), rejection)
			}
		}
	}
	if flag == debts.FlagHeldByDebtor {
		if rejection := l.orderAfterDeferredHold(command, parts); rejection != nil {
			return rejection
		}
	}
	for _, part := range parts {
		if part.GetRecord().HasFlag(flag) != command.Held {
			l.changeObligation(part, change)
		}
	}
	return l.reportObligation(parts[0])
}

// markObligationsDue starts an entry before machine.VersionDeferredDebts.
func (l *Ledger) markObligationsDue() {
	if l.version >= machine.VersionDeferredDebts {
		return
	}
	for range maxDuePerEntry {
		due, isFound := l.getAllDebts().TakeDueObligation(l.timeMS)
		if !isFound {
			return
		}
		l.markObligationDue(due)
		l.submitFullBlock()
	}
}
