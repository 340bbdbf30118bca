package closing

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Calendar is every ledger's record of the days from one date on, and of the day before them.
type Calendar struct {
	// States is indexed by ledger - 1.
	States []*pb.DayState
	// UnreachableLedgers have not answered. Their states are nil, and they count in no phase.
	UnreachableLedgers []uint32
	// incompleteLedgers await their lost legs, and take no step of a close until then.
	incompleteLedgers []uint32
	// leasedLedgers have a day whose statements a gateway is building.
	leasedLedgers []uint32
	// awaitsTimelyLeg is set if a ledger's cut-off waits for a leg whose first timeout has not passed.
	awaitsTimelyLeg bool
	// leadLedger is ledger 1, or else the standby ledger if that has answered with a copy of the calendar, or else 0.
	leadLedger uint32
	// timeMS is the clock of the lead ledger, and standbyTimeMS that of the standby ledger, or 0.
	timeMS, standbyTimeMS int64
	// announcedLedgerCount is that of ledger 1.
	announcedLedgerCount uint32
	// completeFromMS has, for each ledger, the first timeout from which it has all of a cycle's history.
	completeFromMS []int64
	fromDate       uint32
	pausedCount    int
	// lossTimeMS is the latest loss_accepted_before_ms of ledgers 1 and 2.
	lossTimeMS int64
	// minVersion is the lowest version of the rules of the ledgers that have answered.
	minVersion uint32
}

// ReadCalendar needs every ledger, including those that a day covers and environment does not list yet.
func ReadCalendar(ctx context.Context, environment Environment, fromDate uint32) (*Calendar, *pb.Error) {
	calendar, err := ReadPartialCalendar(ctx, environment, fromDate)
	if err == nil {
		err = calendar.CheckComplete()
	}
	if err != nil {
		return nil, err
	}
	return calendar, nil
}

// ReadPartialCalendar is ReadCalendar that needs only one ledger to answer.
func ReadPartialCalendar(ctx context.Context, environment Environment, fromDate uint32) (*Calendar, *pb.Error) {
	calendar, err := readStates(ctx, environment, fromDate)
	for _, date := range calendar.listDates() {
		err = cmp.Or(err, checkLedgerCount(calendar.mergeDay(date), len(calendar.States)))
	}
	if calendar.countReachable() == 0 {
		err = cmp.Or(err, calendar.CheckComplete())
	}
	if err != nil {
		return nil, err
	}
	return calendar, nil
}

// CheckComplete fails if a ledger has not answered.
func (c *Calendar) CheckComplete() *pb.Error {
	if len(c.UnreachableLedgers) > 0 {
		return newUnavailableError("ledger=%d did not answer", c.UnreachableLedgers[0])
	}
	return nil
}

// checkClosable fails if a close cannot continue without the ledgers that have not answered.
func (c *Calendar) checkClosable() *pb.Error {
	switch err := c.CheckComplete(); {
	case c.leadLedger == 0:
		return newUnavailableError("%s, and no other ledger that answers has its calendar", err.Message)
	case err != nil && c.minVersion < machine.VersionLedgerBusinessDates:
		return newUnavailableError(`%s, and a close needs every ledger until "cervane cluster finish-upgrade"`, err.Message)
	}
	return nil
}

// GetLeadState returns the state that has the schedule, or nil.
func (c *Calendar) GetLeadState() *pb.DayState {
	if c.leadLedger == 0 {
		return nil
	}
	return c.States[c.leadLedger-1]
}

func (c *Calendar) isReachable(ledger uint32) bool {
	return !slices.Contains(c.UnreachableLedgers, ledger)
}

// hasSkipped reports whether ledger has begun a later day without date, which it then can never close. A ledger that has
// lost its data repeats closes from before an added ledger's first one.
func (c *Calendar) hasSkipped(ledger, date uint32) bool {
	state := c.States[ledger-1]
	return date >= c.fromDate && state.FindDay(date) == nil && state.GetLastDay().GetDate() > date
}

// isSkipped reports whether any ledger hasSkipped date, which then covers no further ledger.
func (c *Calendar) isSkipped(date uint32) bool {
	for index := range c.States {
		if c.hasSkipped(uint32(index+1), date) {
			return true
		}
	}
	return false
}

// isAbsent reports whether ledger takes no step of any close, because it is down or awaits its lost legs.
func (c *Calendar) isAbsent(ledger uint32) bool {
	return !c.isReachable(ledger) || slices.Contains(c.incompleteLedgers, ledger)
}

// listAbsentLedgers returns the absent ledgers that date covers, and that are not known to have closed it.
func (c *Calendar) listAbsentLedgers(date uint32) (ledgers []uint32) {
	for index, state := range c.States[:min(int(c.mergeDay(date).LedgerCount), len(c.States))] {
		if ledger := uint32(index + 1); c.isAbsent(ledger) && !c.hasSkipped(ledger, date) && state.FindDay(date).GetPhase() != pb.DayClosed {
			ledgers = append(ledgers, ledger)
		}
	}
	return ledgers
}

// isActive reports whether the close of date waits for ledger. It does not while the ledger is absent, or while an open
// leg has outlasted the drain before its cut-off of that date or an earlier one.
func (c *Calendar) isActive(ledger, date uint32) bool {
	last := c.States[ledger-1].GetLastDay()
	return !c.isAbsent(ledger) && !c.hasSkipped(ledger, date) &&
		(last.GetDrain().GetAwaitedFirstTimeoutMs() == 0 || last.Date > date)
}

// listActiveLedgers returns the ledgers up to ledgerCount for which isActive holds.
func (c *Calendar) listActiveLedgers(date, ledgerCount uint32) (ledgers []uint32) {
	for index := range min(ledgerCount, uint32(len(c.States))) {
		if c.isActive(index+1, date) {
			ledgers = append(ledgers, index+1)
		}
	}
	return ledgers
}

// findFirstLedger returns the ledger that takes each step of the close of date before the others: the lead ledger, or
// the first active one while that waits for a leg.
func (c *Calendar) findFirstLedger(date, ledgerCount uint32) uint32 {
	if active := c.listActiveLedgers(date, ledgerCount); len(active) > 0 && !c.isActive(c.leadLedger, date) {
		return active[0]
	}
	return c.leadLedger
}

// mergeActiveDay is mergeDay with the earliest phase of the active ledgers, if there is one.
func (c *Calendar) mergeActiveDay(date uint32) *pb.LedgerDay {
	merged := c.mergeDay(date)
	if active := c.listActiveLedgers(date, merged.LedgerCount); len(active) > 0 && int(merged.LedgerCount) <= len(c.States) {
		merged.Phase = pb.DayClosed
		for _, ledger := range active {
			merged.Phase = min(merged.Phase, c.States[ledger-1].FindDay(date).GetPhase())
		}
	}
	return merged
}

// hasStepInProgress reports whether a ledger awaits a timely leg, or an active one has yet to fence date or is having
// its statements built.
func (c *Calendar) hasStepInProgress(date, ledgerCount uint32) bool {
	return c.awaitsTimelyLeg || slices.ContainsFunc(c.listActiveLedgers(date, ledgerCount), func(ledger uint32) bool {
		phase := c.States[ledger-1].FindDay(date).GetPhase()
		return phase < pb.DayFenced || phase == pb.DayFenced && slices.Contains(c.leasedLedgers, ledger)
	})
}

func (c *Calendar) countReachable() int { return len(c.States) - len(c.UnreachableLedgers) }

// storeDay records the result of a command on a reachable ledger. Calls for different ledgers may be concurrent.
func (c *Calendar) storeDay(ledger uint32, day *pb.LedgerDay) {
	state := c.States[ledger-1]
	if index, isKnown := state.SearchDate(day.Date); isKnown {
		state.Days[index] = day
	} else {
		state.Days = slices.Insert(state.Days, index, day)
	}
}

func checkLedgerCount(day *pb.LedgerDay, knownCount int) *pb.Error {
	if int(day.LedgerCount) > knownCount {
		return newUnavailableError("date=%s covers %d ledgers, and this gateway knows %d",
			swap.FormatDate(day.Date), day.LedgerCount, knownCount)
	}
	return nil
}

// readStates also returns a calendar with an error, which is any failure but UNAVAILABLE.
func readStates(ctx context.Context, environment Environment, fromDate uint32) (*Calendar, *pb.Error) {
	results := make([]*pb.LedgerQueryResult, len(environment.ListLedgers()))
	query := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: fromDate}}
	err := forEachGroup(environment, len(results), len(results), func(ledger uint32) *pb.Error {
		result, err := queryDay(ctx, environment, ledger, query)
		if err == nil {
			results[ledger-1] = result
		} else if err.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			return nil
		}
		return err
	})
	calendar := &Calendar{
		announcedLedgerCount: results[0].GetDay().GetAnnouncedLedgerCount(), fromDate: fromDate, minVersion: math.MaxUint32,
	}
	for index, result := range results {
		calendar.States = append(calendar.States, result.GetDay().GetState())
		calendar.completeFromMS = append(calendar.completeFromMS, result.GetCompleteFromMs())
		if result == nil {
			calendar.UnreachableLedgers = append(calendar.UnreachableLedgers, uint32(index+1))
		} else {
			calendar.minVersion = min(calendar.minVersion, result.Day.GetVersion())
		}
		if calendar.leadLedger == 0 && result != nil && (index == 0 || result.Day.GetState().GetCalendarCopy() != nil) {
			calendar.leadLedger, calendar.timeMS = uint32(index+1), result.TimeMs
		}
		if index+1 == pb.StandbyLedger {
			calendar.standbyTimeMS = result.GetTimeMs()
		}
		if index < pb.StandbyLedger {
			calendar.lossTimeMS = max(calendar.lossTimeMS, result.GetLossAcceptedBeforeMs())
		}
		if result.GetDay().GetAwaitsCompletion() {
			calendar.incompleteLedgers = append(calendar.incompleteLedgers, uint32(index+1))
		}
		if slices.ContainsFunc(calendar.States[index].GetDays(), func(day *pb.LedgerDay) bool { return day.LeaseUntilMs > result.TimeMs }) {
			calendar.leasedLedgers = append(calendar.leasedLedgers, uint32(index+1))
		}
		if calendar.States[index].GetLastDay().GetDrain().GetAwaitedFirstTimeoutMs() > result.GetTimeMs() {
			calendar.awaitsTimelyLeg = true
		}
		if result.GetDay().GetIsPaused() {
			calendar.pausedCount++
		}
	}
	return calendar, err
}

// listDates returns the dates that any ledger knows, in order. After a restore, the ledgers may know different ones.
func (c *Calendar) listDates() (dates []uint32) {
	for _, state := range c.States {
		for _, day := range state.GetDays() {
			dates = append(dates, day.Date)
		}
	}
	slices.Sort(dates)
	return slices.Compact(dates)
}

func (c *Calendar) getLastDate() (date uint32) {
	date = c.GetLeadState().GetCalendarCopy().GetUncoveredDate()
	for _, state := range c.States {
		date = max(date, state.GetLastDay().GetDate())
	}
	return date
}

// mergeDay returns what the reachable ledgers have in common for date: the earliest phase, and the close's parameters.
func (c *Calendar) mergeDay(date uint32) *pb.LedgerDay {
	merged := &pb.LedgerDay{Date: date, Phase: pb.DayClosed}
	for _, state := range c.States {
		day := state.FindDay(date)
		merged.PayDue, merged.IsReapplied = merged.PayDue || day.GetPayDue(), merged.IsReapplied || day.GetIsReapplied()
		merged.LedgerCount, merged.Actor = max(merged.LedgerCount, day.GetLedgerCount()), cmp.Or(merged.Actor, day.GetActor())
		merged.CompleteFromMs = max(merged.CompleteFromMs, day.GetCompleteFromMs())
	}
	for index := range int(max(merged.LedgerCount, 1)) {
		if index == len(c.States) {
			merged.Phase = min(merged.Phase, pb.DayCutOff)
			break
		}
		if ledger := uint32(index + 1); c.isReachable(ledger) && !c.hasSkipped(ledger, date) {
			merged.Phase = min(merged.Phase, c.States[index].FindDay(date).GetPhase())
		}
	}
	// A fence follows every cut-off, except in a backup of release 0.3.0, whose ledgers are from different moments.
	isFenced := func(state *pb.DayState) bool { return state.FindDay(date).GetPhase() >= pb.DayFenced }
	if merged.Phase < pb.DayCutOff && slices.ContainsFunc(c.States, isFenced) {
		merged.IsReapplied = true
	}
	return merged
}

// ListDays describes the days from the calendar's first date on. It requires that every ledger has answered.
func (c *Calendar) ListDays() []*pb.BusinessDay { return c.listDays(false) }

// ListPartialDays is ListDays for any calendar. A day that lacks an absent ledger names it, and has the phase of the
// active ledgers.
func (c *Calendar) ListPartialDays() []*pb.BusinessDay { return c.listDays(true) }

func (c *Calendar) listDays(allowPartial bool) (days []*pb.BusinessDay) {
	var previousDate uint32
	for _, date := range c.listDates() {
		if date >= c.fromDate {
			days = append(days, c.describeDay(date, previousDate, allowPartial))
		}
		previousDate = date
	}
	return days
}

// isCutOffOnInitialLedgers reports whether every ledger that date covered at the lead ledger's cut-off has its own.
func (c *Calendar) isCutOffOnInitialLedgers(date uint32) bool {
	ledgerCount := int(c.GetLeadState().FindDay(date).GetCutOffLedgerCount())
	lacksCutOff := func(state *pb.DayState) bool { return state.FindDay(date).GetPhase() < pb.DayCutOff }
	return ledgerCount > 0 && !slices.ContainsFunc(c.States[:min(ledgerCount, len(c.States))], lacksCutOff)
}

func (c *Calendar) describeDay(date, previousDate uint32, allowPartial bool) *pb.BusinessDay {
	merged := c.mergeDay(date)
	var absentLedgers []uint32
	if allowPartial {
		absentLedgers = c.listAbsentLedgers(date)
	}
	if len(absentLedgers) > 0 {
		merged = c.mergeActiveDay(date)
	}
	if c.isCutOffOnInitialLedgers(date) {
		merged.Phase = max(merged.Phase, pb.DayCutOff)
	}
	described := &pb.BusinessDay{
		Date: swap.FormatDate(date), PreviousDate: swap.FormatDate(previousDate),
		Phase: max(merged.Phase, pb.DayBegun), PayDue: merged.PayDue, Actor: merged.Actor, UnreachableLedgers: absentLedgers,
		IsStalled: len(absentLedgers) > 0 && merged.Phase != pb.DayClosed && !c.hasStepInProgress(date, merged.LedgerCount),
	}
	for index, state := range c.States[:min(int(merged.LedgerCount), len(c.States))] {
		day := state.FindDay(date)
		described.Ledgers = append(described.Ledgers, &pb.BusinessDayLedger{
			Ledger: uint32(index + 1), Phase: day.GetPhase(),
			CutOffCursor: day.GetCutOffCursor(), CutOffAtMs: day.GetCutOffAtMs(),
			Totals: day.GetSeal().GetTotals(), IndexSha256: hex.EncodeToString(day.GetSeal().GetIndexSha256()),
			PreviousCutOffCursor: state.FindPreviousDay(date).GetCutOffCursor(),
			LastCursor:           day.GetSeal().GetLastCursor(), NextAfterCursor: day.GetSeal().GetNextAfterCursor(),
			IsMoved: day.GetSeal().GetIsMoved(),
		})
	}
	return described
}
