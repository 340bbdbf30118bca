package cervanev1

import (
	"cmp"
	"slices"
)

// Short names of the phases of a close.
const (
	DayBegun  = DayPhase_DAY_PHASE_BEGUN
	DayCutOff = DayPhase_DAY_PHASE_CUT_OFF
	DayFenced = DayPhase_DAY_PHASE_FENCED
	DayClosed = DayPhase_DAY_PHASE_CLOSED
)

// StandbyLedger leads the closes while ledger 1 is down.
const StandbyLedger = 2

// NewCloseProposal returns the proposal of day as the close after previousDate.
func NewCloseProposal(previousDate uint32, day *LedgerDay) *CloseProposal {
	return &CloseProposal{
		PreviousDate: previousDate, Date: day.Date, PayDue: day.PayDue, LedgerCount: day.LedgerCount, Actor: day.Actor,
	}
}

// IsReplacedBy reports whether a group that stores p, which may be nil, stores later instead.
func (p *CloseProposal) IsReplacedBy(later *CloseProposal) bool {
	return later != nil && (p == nil || later.PreviousDate > p.PreviousDate)
}

// SearchDate returns the index of the first day that is not before date, and whether it has that date.
func (s *DayState) SearchDate(date uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.GetDays(), date,
		func(day *LedgerDay, date uint32) int { return cmp.Compare(day.Date, date) })
}

// FindDay returns the day with date, or nil.
func (s *DayState) FindDay(date uint32) *LedgerDay {
	if index, isFound := s.SearchDate(date); isFound {
		return s.Days[index]
	}
	return nil
}

// FindPreviousDay returns the last day before date, or nil.
func (s *DayState) FindPreviousDay(date uint32) *LedgerDay {
	if index, _ := s.SearchDate(date); index > 0 {
		return s.Days[index-1]
	}
	return nil
}

// GetLastDay returns the latest day, or nil.
func (s *DayState) GetLastDay() *LedgerDay { return s.FindPreviousDay(^uint32(0)) }

// GetTimeZoneName returns, for ledgers 1 and 2, the name of the calendar's zone. It is empty for UTC.
func (s *DayState) GetTimeZoneName() string {
	if schedule := s.GetSchedule(); schedule != nil {
		return schedule.TimeZone
	}
	return s.GetUnscheduledTimeZone()
}

// NewDayCommand wraps command for a ledger.
func NewDayCommand(command *DayCommand) *LedgerCommand {
	return &LedgerCommand{Kind: &LedgerCommand_Day{Day: command}}
}

// NewAdvanceCommand returns the command that moves a day to the phase of day.
func NewAdvanceCommand(day *LedgerDay) *LedgerCommand {
	return NewDayCommand(&DayCommand{Kind: &DayCommand_Advance{Advance: day}})
}

// AwaitsLegs reports whether the cut-off waits for granted legs. d may be nil.
func (d *LegDrain) AwaitsLegs() bool {
	return d.GetCutOff() != nil || d.GetAwaitedFirstTimeoutMs() != 0
}
