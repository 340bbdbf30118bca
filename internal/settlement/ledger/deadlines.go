package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkExtension returns a rejection unless the ledger can accept a valid post with attributes.
func (l *Ledger) checkExtension(attributes *wire.Attributes) *pb.LedgerResult {
	switch {
	case attributes.Extension == "":
		return nil
	case l.version < machine.VersionObligationExtensions:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"ledger=%d logs version %d, which has no urgent and no deadline_ms", l.config.ID, l.version)
	}
	return checkDeadline(attributes.Extension, attributes.ValueDate, cmp.Or(attributes.DueAtMS, l.getDueTimeMS(attributes.ValueDate)))
}

// checkDeadline refuses a valueDate, which starts at dueAtMS, with which a debt would certainly miss its deadline.
func checkDeadline(extension wire.Extension, valueDate uint32, dueAtMS int64) *pb.LedgerResult {
	fields := extension.DecodeFields()
	if fields.GetDeadlineMs() == 0 || fields.DeadlineMissed || dueAtMS < fields.DeadlineMs {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"value_date=%q starts at due_at_ms=%d, expected a time before deadline_ms=%d",
		swap.FormatDate(valueDate), dueAtMS, fields.DeadlineMs)
}

// markMissedDeadlines precedes the requests of an entry, so that a late payment does not hide a missed deadline.
// It also follows a release of deferred obligations.
func (l *Ledger) markMissedDeadlines() {
	l.hasDeadlineBacklog = false
	if !l.getAllDebts().HasDeadlineBefore(l.timeMS) {
		return
	}
	for range maxDuePerEntry {
		late, isFound := l.getAllDebts().TakeLateObligation(l.timeMS)
		if !isFound {
			return
		}
		l.markDeadlineIfMissed(late)
		l.submitFullBlock()
	}
	l.hasDeadlineBacklog = true
}

// markDeadlineBeforeChange precedes each change that could close source before markMissedDeadlines has reached it.
func (l *Ledger) markDeadlineBeforeChange(source debts.Ref) {
	if l.version >= machine.VersionDeadlineBeforeChange && !source.GetRecord().HasFlag(debts.FlagCancelRequested) {
		l.markDeadlineIfMissed(source)
	}
}

func (l *Ledger) markDeadlineIfMissed(source debts.Ref) {
	extension := source.GetAttributes().Extension
	if fields := extension.DecodeFields(); fields.GetDeadlineMs() == 0 || fields.DeadlineMs >= l.timeMS || fields.DeadlineMissed {
		return
	}
	// A deadline follows its debt's due time, and so does its event.
	if source.GetRecord().HasFlag(debts.FlagNotDue) {
		l.markObligationDue(source)
	}
	l.changeObligation(source, debts.Change{
		Action:    pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED,
		Extension: extension.ModifyFields(func(fields *pb.Obligation) { fields.DeadlineMissed = true }),
	})
	l.totals.missedDeadlineCount++
}
