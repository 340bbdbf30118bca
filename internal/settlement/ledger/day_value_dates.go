package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/calendar"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A paying close that is due before midnight can reach its cut-off after it. Until then, the ledger neither releases
// nor pays the debts of the next value date, which would take the funds of the closing date's debts.

// maxCloseDelayMS after its scheduled time, or after the ledger's restart, a close that has not begun delays no debt.
const maxCloseDelayMS = 5 * 60_000

// updateAwaitedClose runs at the start of an entry, after the ledger's time has advanced from previousTimeMS.
func (l *Ledger) updateAwaitedClose(previousTimeMS int64) {
	// Every scheduled time is a whole second.
	if zone := l.days.GetTimeZone(); zone.GetPayingSchedule() != nil && l.timeMS/1000 != previousTimeMS/1000 {
		l.awaitClose(calendar.FindScheduledDate(zone.PayingSchedule, zone, previousTimeMS+1, l.timeMS), previousTimeMS)
	}
	awaited := l.days.GetAwaitedClose()
	if awaited == nil {
		return
	}
	isAwaited := l.timeMS < awaited.UntilMs && l.days.GetTimeZone().GetPayingSchedule() != nil
	if last := l.days.GetLastDay(); last.GetDate() >= awaited.Date {
		// A leg in doubt can last as long as an outage.
		isAwaited = last.Date == awaited.Date && last.Phase == pb.DayBegun && last.Drain.GetAwaitedFirstTimeoutMs() == 0
	}
	if !isAwaited {
		l.replaceDayState().AwaitedClose = nil
		l.intraday.pending.AddSet(l.intraday.debtors)
	}
}

// awaitClose takes the date of a paying close, or 0. It does nothing if the next value date had started at startedUntilMS,
// because a release cannot be undone.
func (l *Ledger) awaitClose(date uint32, startedUntilMS int64) {
	nextDueAtMS := l.getDueTimeMS(date + 1)
	if l.version >= machine.VersionAwaitedCloses && date > l.days.GetAwaitedClose().GetDate() && nextDueAtMS > startedUntilMS {
		l.replaceDayState().AwaitedClose = &pb.AwaitedClose{Date: date, UntilMs: l.timeMS + maxCloseDelayMS, NextDueAtMs: nextDueAtMS}
	}
}

// awaitsClose reports whether source waits for the cut-off of an earlier date.
func (l *Ledger) awaitsClose(source debts.Ref) bool {
	awaited := l.days.GetAwaitedClose()
	return awaited != nil && source.GetAttributes().ValueDate > awaited.Date
}

// getReleaseTimeMS returns the latest due time whose obligations may become nettable. It never decreases.
func (l *Ledger) getReleaseTimeMS() int64 {
	if awaited := l.days.GetAwaitedClose(); awaited != nil {
		return min(l.timeMS, awaited.NextDueAtMs-1)
	}
	return l.timeMS
}
