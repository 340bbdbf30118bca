package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/calendar"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// setSchedule executes pb.DayCommand.set_schedule.
func (l *Ledger) setSchedule(command *pb.LedgerCommand) *pb.LedgerResult {
	request := command.GetDay().GetSetSchedule()
	storesAction := command.GetDay().StoresAction || l.getReapplication(command) != nil
	if l.version >= machine.VersionDayActions {
		command.GetDay().StoresAction = false
	}
	return l.applyOnce(command, func() *pb.LedgerResult {
		state := l.replaceDayState()
		if l.version >= machine.VersionCalendarTimeZone {
			state.UnscheduledTimeZone = cmp.Or(request.TimeZone, state.GetTimeZoneName())
		}
		state.Schedule, state.ScheduleSetAtMs = request.Schedule, l.timeMS
		if storesAction {
			l.addOperatorAction(swap.DescribeSchedule(request))
		}
		return &pb.LedgerResult{}
	})
}

// storeTimeZone ignores a zone that a later revision has replaced. Open obligations keep their due times.
func (l *Ledger) storeTimeZone(zone *pb.TimeZone) *pb.LedgerResult {
	if zone.GetRevision() <= l.days.GetTimeZone().GetRevision() {
		return &pb.LedgerResult{Duplicate: true}
	}
	l.replaceDayState().TimeZone = zone
	return accepted
}

// hasBegunAfter reports whether date is the first day after previousDate. If a later day counted as the decision on a
// proposal, the other ledger would skip the days between.
func (l *Ledger) hasBegunAfter(previousDate, date uint32) bool {
	return l.days.FindDay(date) != nil && l.days.FindPreviousDay(date).GetDate() <= previousDate
}

// proposeClose answers with the first proposal for the previous date. Package closing describes the decision.
func (l *Ledger) proposeClose(proposal *pb.CloseProposal) *pb.LedgerResult {
	stored := l.days.GetCloseProposal()
	if lastDate := max(l.days.GetLastDay().GetDate(), stored.GetPreviousDate()); lastDate > proposal.PreviousDate {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the close of date=%s has begun before that of date=%s",
			swap.FormatDate(lastDate), swap.FormatDate(proposal.Date))
	}
	isNew := stored.IsReplacedBy(proposal)
	if isNew {
		stored = proto.CloneOf(proposal)
		// An announced ledger may accept writes before the proposal's gateway knows of it.
		stored.LedgerCount = max(stored.LedgerCount, l.inheritance.announcedLedgerCount)
		l.replaceDayState().CloseProposal = stored
	}
	return &pb.LedgerResult{Duplicate: !isNew, Day: &pb.DayResult{Proposal: stored}}
}

// storeCalendarCopy ignores a copy that a later revision has replaced.
func (l *Ledger) storeCalendarCopy(calendarCopy *pb.CalendarCopy) *pb.LedgerResult {
	if calendarCopy.GetRevision() <= l.days.GetCalendarCopy().GetRevision() {
		return &pb.LedgerResult{Duplicate: true}
	}
	state := l.replaceDayState()
	state.CalendarCopy = proto.CloneOf(calendarCopy)
	if state.UnconfirmedTimeGap.GetUntilMs() <= calendarCopy.ConfirmedUntilMs {
		state.UnconfirmedTimeGap = nil
	}
	return accepted
}

// getDueTimeMS returns the time at which valueDate starts in the calendar's zone.
func (l *Ledger) getDueTimeMS(valueDate uint32) int64 {
	return calendar.ConvertLocalTime(l.days.GetTimeZone(), valueDate, 0)
}

// recordTimeGap runs before the ledger's time advances to timeMS. A gap may be a start with every clock ahead, and
// a close that the schedule then begins could not be undone.
func (l *Ledger) recordTimeGap(timeMS int64) {
	if machine.GetTimeGapMS(l.timeMS, timeMS) == 0 || l.version < machine.VersionTimeGapConfirmation ||
		l.config.ID > pb.StandbyLedger || l.days == nil {
		return
	}
	fromMS := cmp.Or(l.days.UnconfirmedTimeGap.GetFromMs(), l.timeMS)
	l.replaceDayState().UnconfirmedTimeGap = &pb.TimeGap{FromMs: fromMS, UntilMs: timeMS}
}

// confirmTimeGap confirms only the gap that ends at untilMS, so that a delayed repetition confirms no later one.
func (l *Ledger) confirmTimeGap(untilMS int64) *pb.LedgerResult {
	switch gap := l.days.GetUnconfirmedTimeGap(); {
	case gap == nil:
		return &pb.LedgerResult{Duplicate: true}
	case gap.UntilMs != untilMS:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"gap_until_ms=%d, expected %d, the end of the unconfirmed gap", untilMS, gap.UntilMs)
	default:
		l.replaceDayState().UnconfirmedTimeGap = nil
		l.addOperatorAction(swap.DescribeTimeConfirmation(gap))
		return &pb.LedgerResult{}
	}
}
