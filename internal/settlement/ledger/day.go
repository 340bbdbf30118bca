package ledger

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// dayLeaseMS is how long a silent gateway keeps another from writing a day's statements.
const dayLeaseMS = 15_000

// applyDayCommand executes one step of a close. Package closing describes the steps.
func (l *Ledger) applyDayCommand(command *pb.LedgerCommand) *pb.LedgerResult {
	if l.version < machine.VersionBusinessDays {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d closes no day until all of its members are upgraded", l.config.ID)
	}
	advance := command.GetDay().GetAdvance()
	isProposal := advance != nil && command.GetDay().ProposedAfterDate != nil && l.version >= machine.VersionCloseProposals &&
		!l.hasBegunAfter(command.GetDay().GetProposedAfterDate(), advance.Date)
	// A fence would refuse the lost legs of its day. A proposal changes no day, and the other ledgers' closes need it.
	if l.awaitsCompletion && (!isProposal || l.version < machine.VersionWaitingLegs) {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d closes no day until an operator has completed its lost legs", l.config.ID)
	}
	switch kind := command.GetDay().GetKind().(type) {
	case *pb.DayCommand_Advance:
		if isProposal {
			return l.proposeClose(pb.NewCloseProposal(command.GetDay().GetProposedAfterDate(), advance))
		}
		return l.advanceDay(kind.Advance, command.GetDay().StoresAction)
	case *pb.DayCommand_PayDue:
		if l.version < machine.VersionClosePaymentRounds {
			return l.payListedDebts(kind.PayDue)
		}
		return l.requestPaymentRound(kind.PayDue)
	case *pb.DayCommand_StoreBlocks:
		return l.storeBlocks(kind.StoreBlocks)
	case *pb.DayCommand_Seal:
		return l.sealDay(kind.Seal)
	case *pb.DayCommand_MarkMoved:
		if l.version >= machine.VersionMovedDays {
			return l.markDayMoved(kind.MarkMoved)
		}
	case *pb.DayCommand_SetSchedule:
		return l.setSchedule(command)
	case *pb.DayCommand_StoreTimeZone:
		if l.version >= machine.VersionCalendarTimeZone {
			return l.storeTimeZone(kind.StoreTimeZone)
		}
	case *pb.DayCommand_StoreCalendarCopy:
		if l.version >= machine.VersionCloseProposals {
			return l.storeCalendarCopy(kind.StoreCalendarCopy)
		}
	case *pb.DayCommand_ConfirmTime:
		if l.version >= machine.VersionTimeGapConfirmation {
			return l.confirmTimeGap(kind.ConfirmTime.GetGapUntilMs())
		}
	case *pb.DayCommand_ConfirmActions:
		if l.version >= machine.VersionDayActions {
			return l.confirmDayActions(kind.ConfirmActions)
		}
	case *pb.DayCommand_EndReapplication:
		if l.version >= machine.VersionEndReapplication {
			return l.endReapplication()
		}
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "DayCommand has no known kind")
}

// replaceDayState returns a copy of the state to modify. Queries and snapshots share the previous one, and its days.
func (l *Ledger) replaceDayState() *pb.DayState {
	previous := l.days
	l.days = &pb.DayState{
		Days: slices.Clone(previous.GetDays()), MinBusinessDate: previous.GetMinBusinessDate(),
		ArchiveCursor: previous.GetArchiveCursor(), RetainsHistory: previous.GetRetainsHistory(),
		Schedule: previous.GetSchedule(), ScheduleSetAtMs: previous.GetScheduleSetAtMs(),
		UnrecordedActions: previous.GetUnrecordedActions(), LastActionBatchId: previous.GetLastActionBatchId(),
		TimeZone: previous.GetTimeZone(), UnscheduledTimeZone: previous.GetUnscheduledTimeZone(),
		UnconfirmedTimeGap: previous.GetUnconfirmedTimeGap(), MovedArchiveCursor: previous.GetMovedArchiveCursor(),
		CloseProposal: previous.GetCloseProposal(), CalendarCopy: previous.GetCalendarCopy(),
		AwaitedClose: previous.GetAwaitedClose(), LostDays: previous.GetLostDays(), CompletedBusinessDate: previous.GetCompletedBusinessDate(),
	}
	return l.days
}

// replaceDay returns a copy of a known day to modify.
func (l *Ledger) replaceDay(date uint32) *pb.LedgerDay {
	days := l.replaceDayState().Days
	index, _ := l.days.SearchDate(date)
	days[index] = proto.CloneOf(days[index])
	return days[index]
}

func (l *Ledger) advanceDay(command *pb.LedgerDay, storesAction bool) *pb.LedgerResult {
	if !l.days.GetRetainsHistory() {
		l.replaceDayState().RetainsHistory = true
	}
	if command.Date == 0 {
		return &pb.LedgerResult{}
	}
	if l.days.FindDay(command.Date) == nil {
		if rejection := l.addDay(command, storesAction); rejection != nil {
			return rejection
		}
	}
	day := l.replaceDay(command.Date)
	previousPhase := day.Phase
	if previousPhase < pb.DayCutOff && day.PayDue && l.version >= machine.VersionCloseDebtQueue {
		day.PaysAtCutOff = day.PaysAtCutOff || command.PaysAtCutOff ||
			l.version >= machine.VersionDrainedCutOff && command.Phase >= pb.DayCutOff && !command.SkipsPayments
		// A repeated cut-off follows the repetition of its payments.
		switch {
		case !day.PaysAtCutOff || command.Phase < pb.DayCutOff || command.IsReapplied:
		case l.version >= machine.VersionClosePaymentRounds:
			l.round = roundRequest{date: day.Date, cutOff: command}
			command = proto.CloneOf(command)
			command.Phase = pb.DayBegun
		default:
			if rejection := l.payBeforeCutOff(day.Date); rejection != nil {
				return rejection
			}
		}
	}
	l.moveDayToPhase(day, command)
	if command.LeaseHolder != "" && day.Phase == pb.DayFenced &&
		(day.LeaseHolder == command.LeaseHolder || day.LeaseUntilMs <= l.timeMS) {
		day.LeaseHolder, day.LeaseUntilMs = command.LeaseHolder, l.timeMS+dayLeaseMS
	}
	result := &pb.DayResult{Day: day, RefusesLaterLegs: l.version >= machine.VersionLaterLegRefusal}
	return &pb.LedgerResult{Duplicate: day.Phase == previousPhase, Day: result}
}

// moveDayToPhase takes a result of replaceDay. It never lowers the phase.
func (l *Ledger) moveDayToPhase(day, command *pb.LedgerDay) {
	previousPhase := day.Phase
	if previousPhase < pb.DayFenced {
		day.LedgerCount = max(day.LedgerCount, command.LedgerCount)
		day.CompleteFromMs = max(day.CompleteFromMs, command.CompleteFromMs)
	}
	day.Phase = max(day.Phase, min(command.Phase, pb.DayFenced), pb.DayBegun)
	if previousPhase < pb.DayCutOff && day.Phase >= pb.DayCutOff {
		day.CutOffCursor, day.CutOffAtMs, day.PostedCount = l.cursor, l.timeMS, l.debts.GetLastSequence()
		day.Drain = nil
		l.removeLostDays(day.Date)
		day.AllRefuseLaterLegs = command.AllRefuseLaterLegs && l.version >= machine.VersionLaterLegRefusal
		day.HasAbsentLedger = command.HasAbsentLedger && l.version >= machine.VersionLedgerBusinessDates
		if l.version >= machine.VersionCutOffLedgerCount {
			day.CutOffLedgerCount = day.LedgerCount
		}
		// Release 0.4.0 repeated the cut-off from this record after a restore.
		l.emitRequest(pb.NewAdvanceCommand(&pb.LedgerDay{
			Date: day.Date, Phase: pb.DayCutOff, PayDue: day.PayDue, LedgerCount: day.LedgerCount, IsReapplied: true,
			Actor: day.Actor,
		}))
	}
	if day.Phase >= pb.DayFenced {
		day.UnpaidDebtors = nil
		l.fenceDay(day.Date)
	}
}

func (l *Ledger) addDay(command *pb.LedgerDay, storesAction bool) *pb.LedgerResult {
	switch last := l.days.GetLastDay(); {
	case command.Date < last.GetDate():
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s, expected a date after %s, the latest close",
			swap.FormatDate(command.Date), swap.FormatDate(last.Date))
	case last.GetPhase() == pb.DayBegun:
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"date=%s has yet to reach its cut-off on ledger=%d", swap.FormatDate(last.Date), l.config.ID)
	}
	day := &pb.LedgerDay{Date: command.Date, PayDue: command.PayDue, IsReapplied: command.IsReapplied}
	day.Actor = proto.CloneOf(command.Actor)
	if l.config.ID == 1 && !command.IsReapplied {
		// An announced ledger may accept writes before the command's gateway knows of it.
		day.LedgerCount = l.inheritance.announcedLedgerCount
	}
	state := l.replaceDayState()
	state.Days = append(state.Days, day)
	if day.PayDue {
		l.awaitClose(day.Date, l.timeMS)
	}
	if storesAction || command.IsReapplied {
		l.addCloseAction(day)
	}
	return nil
}

// endReapplication applies a command that only release 0.4.0 sent.
func (l *Ledger) endReapplication() *pb.LedgerResult {
	for _, day := range l.days.GetDays() {
		if day.IsReapplied && day.Phase < pb.DayFenced {
			l.replaceDay(day.Date).HasEndedReapplication = true
		}
	}
	return accepted
}

func (l *Ledger) storeBlocks(command *pb.StoreBlocksCommand) *pb.LedgerResult {
	if phase := l.days.FindDay(command.Date).GetPhase(); phase != pb.DayFenced || l.days.ArchiveCursor == l.cursor {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"another gateway writes date=%s on ledger=%d, which has phase=%s",
			swap.FormatDate(command.Date), l.config.ID, phase)
	}
	l.replaceDay(command.Date).LeaseUntilMs = l.timeMS + dayLeaseMS
	l.days.ArchiveCursor = l.cursor
	l.history.Append(machine.StreamArchive, bytes.Clone(command.Record))
	return &pb.LedgerResult{Day: &pb.DayResult{RecordCursor: l.cursor}}
}

// sealDay accepts the first seal of a day, and the days in order.
func (l *Ledger) sealDay(seal *pb.DaySeal) *pb.LedgerResult {
	index, _ := l.days.SearchDate(seal.Date)
	switch phase := l.days.FindDay(seal.Date).GetPhase(); {
	case phase == pb.DayClosed:
		return &pb.LedgerResult{Duplicate: true}
	case phase != pb.DayFenced || index > 0 && l.days.Days[index-1].Phase != pb.DayClosed:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s has phase=%s on ledger=%d, expected %s and no earlier open day",
			swap.FormatDate(seal.Date), phase, l.config.ID, pb.DayFenced)
	}
	day := l.replaceDay(seal.Date)
	day.Phase, day.Seal, day.LeaseHolder, day.LeaseUntilMs = pb.DayClosed, seal, "", 0
	return &pb.LedgerResult{}
}

// getUnarchivedFromMS returns the time from which the statements of a later close need the history.
func (l *Ledger) getUnarchivedFromMS() int64 {
	if !l.days.GetRetainsHistory() {
		return math.MaxInt64
	}
	for _, day := range slices.Backward(l.days.Days) {
		if day.Seal != nil {
			return day.Seal.NextFromMs
		}
	}
	return 0
}

// getDayRetentionFromMS returns pb.LedgerStatus.day_retention_from_ms.
func (l *Ledger) getDayRetentionFromMS() int64 {
	if !l.days.GetRetainsHistory() {
		return -1
	}
	return l.getUnarchivedFromMS()
}
