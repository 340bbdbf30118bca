// Package closing closes business days. It performs I/O only through an Environment.
//
// A close has no owner and no state but that of the groups, so any gateway continues it after any failure:
//
//  1. Ledger 1 logs the date, and then every ledger does. Each pays its due debts, if that was asked for.
//  2. Each ledger logs its cut-off, and then the shards date new cycles with the next day. If a ledger fails
//     meanwhile, they do so without it, and it refuses those cycles until it has its cut-off.
//  3. Once no shard has an undecided cycle of the day, or after a timeout, each ledger is fenced: it refuses new legs
//     of the day.
//  4. Once a ledger has no open leg of the day, its statements are built from its journal, stored and sealed.
//
// A cycle is whole in one day because its date is in its terms, and step 4 follows its last change on each ledger.
// That holds whatever the shards do; the wait in step 3 only keeps the fence from refusing cycles.
package closing

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Environment connects a Closer to the groups, which are numbered from 1. A call returns a group's rejection as its
// error, and fails if the group does not answer in time. Queries are linearizable.
type Environment interface {
	ListLedgers() []*pb.LedgerDescription
	GetShardCount() int
	QueryLedger(ctx context.Context, ledger uint32, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error)
	ExecuteOnLedger(ctx context.Context, ledger uint32, command *pb.LedgerCommand) (*pb.LedgerResult, *pb.Error)
	QueryShard(ctx context.Context, shard int, query *pb.CoordinatorQuery) (*pb.CoordinatorQueryResult, *pb.Error)
	ExecuteOnShard(ctx context.Context, shard int, request *pb.CoordinatorRequest) *pb.Error
	CreateSortFile() (extsort.File, error)
	// RunConcurrently calls run for each index below taskCount, at most limit at once, and waits for all.
	RunConcurrently(taskCount, limit int, run func(index int))
}

// forEachGroup calls run with the numbers from 1 to count, and returns the first error.
func forEachGroup(environment Environment, count, limit int, run func(number uint32) *pb.Error) *pb.Error {
	errs := make([]*pb.Error, count)
	environment.RunConcurrently(count, limit, func(index int) { errs[index] = run(uint32(index + 1)) })
	return cmp.Or(errs...)
}

func queryDay(
	ctx context.Context, environment Environment, ledger uint32, query *pb.DayQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	return environment.QueryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}})
}

func newUnavailableError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

// Calendar is every ledger's record of the days from one date on, and of the day before them.
type Calendar struct {
	// States is indexed by ledger - 1.
	States []*pb.DayState
	// timeMS is the clock of ledger 1.
	timeMS int64
	// completeFromMS is the first timeout from which every ledger has all of a cycle's history.
	completeFromMS int64
	fromDate       uint32
	pausedCount    int
	// minVersion is the lowest version of the rules of the ledgers that have answered.
	minVersion uint32
}

// ReadCalendar needs every ledger, including those that a day covers and environment does not list yet.
func ReadCalendar(ctx context.Context, environment Environment, fromDate uint32) (*Calendar, *pb.Error) {
	calendar, err := readPartialCalendar(ctx, environment, fromDate)
	if err != nil {
		return nil, err
	}
	for _, date := range calendar.listDates() {
		if err := checkLedgerCount(calendar.mergeDay(date), len(calendar.States)); err != nil {
			return nil, err
		}
	}
	return calendar, nil
}

func checkLedgerCount(day *pb.LedgerDay, knownCount int) *pb.Error {
	if int(day.LedgerCount) > knownCount {
		return newUnavailableError("date=%s covers %d ledgers, and this gateway knows %d",
			swap.FormatDate(day.Date), day.LedgerCount, knownCount)
	}
	return nil
}

// readPartialCalendar also returns a calendar with an error. The state of a ledger that has not answered is nil.
func readPartialCalendar(ctx context.Context, environment Environment, fromDate uint32) (*Calendar, *pb.Error) {
	results := make([]*pb.LedgerQueryResult, len(environment.ListLedgers()))
	query := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: fromDate}}
	err := forEachGroup(environment, len(results), len(results), func(ledger uint32) (err *pb.Error) {
		results[ledger-1], err = queryDay(ctx, environment, ledger, query)
		return err
	})
	calendar := &Calendar{timeMS: results[0].GetTimeMs(), fromDate: fromDate, minVersion: math.MaxUint32}
	for _, result := range results {
		calendar.States = append(calendar.States, result.GetDay().GetState())
		calendar.completeFromMS = max(calendar.completeFromMS, result.GetCompleteFromMs())
		if result != nil {
			calendar.minVersion = min(calendar.minVersion, result.Day.GetVersion())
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
	for _, state := range c.States {
		date = max(date, state.GetLastDay().GetDate())
	}
	return date
}

// mergeDay returns what all ledgers have in common for date: the earliest phase, and the close's parameters.
func (c *Calendar) mergeDay(date uint32) *pb.LedgerDay {
	merged := &pb.LedgerDay{Date: date, Phase: pb.DayClosed}
	for _, state := range c.States {
		day := state.FindDay(date)
		merged.PayDue, merged.IsReapplied = merged.PayDue || day.GetPayDue(), merged.IsReapplied || day.GetIsReapplied()
		merged.LedgerCount = max(merged.LedgerCount, day.GetLedgerCount())
		merged.CompleteFromMs = max(merged.CompleteFromMs, day.GetCompleteFromMs())
	}
	for index := range int(max(merged.LedgerCount, 1)) {
		if index == len(c.States) {
			merged.Phase = min(merged.Phase, pb.DayCutOff)
			break
		}
		merged.Phase = min(merged.Phase, c.States[index].FindDay(date).GetPhase())
	}
	// A fence follows every cut-off, except in a backup of release 0.3.0, whose ledgers are from different moments.
	isFenced := func(state *pb.DayState) bool { return state.FindDay(date).GetPhase() >= pb.DayFenced }
	if merged.Phase < pb.DayCutOff && slices.ContainsFunc(c.States, isFenced) {
		merged.IsReapplied = true
	}
	return merged
}

// ListDays describes the days from the calendar's first date on.
func (c *Calendar) ListDays() (days []*pb.BusinessDay) {
	var previousDate uint32
	for _, date := range c.listDates() {
		if date >= c.fromDate {
			days = append(days, c.describeDay(date, previousDate))
		}
		previousDate = date
	}
	return days
}

// isCutOffOnInitialLedgers reports whether every ledger that date covered at the cut-off of ledger 1 has its own.
func (c *Calendar) isCutOffOnInitialLedgers(date uint32) bool {
	ledgerCount := int(c.States[0].FindDay(date).GetCutOffLedgerCount())
	lacksCutOff := func(state *pb.DayState) bool { return state.FindDay(date).GetPhase() < pb.DayCutOff }
	return ledgerCount > 0 && !slices.ContainsFunc(c.States[:min(ledgerCount, len(c.States))], lacksCutOff)
}

func (c *Calendar) describeDay(date, previousDate uint32) *pb.BusinessDay {
	merged := c.mergeDay(date)
	if c.isCutOffOnInitialLedgers(date) {
		merged.Phase = max(merged.Phase, pb.DayCutOff)
	}
	described := &pb.BusinessDay{
		Date: swap.FormatDate(date), PreviousDate: swap.FormatDate(previousDate),
		Phase: max(merged.Phase, pb.DayBegun), PayDue: merged.PayDue, Actor: c.States[0].FindDay(date).GetActor(),
	}
	for index, state := range c.States[:min(int(merged.LedgerCount), len(c.States))] {
		day := state.FindDay(date)
		described.Ledgers = append(described.Ledgers, &pb.BusinessDayLedger{
			Ledger: uint32(index + 1), Phase: day.GetPhase(),
			CutOffCursor: day.GetCutOffCursor(), CutOffAtMs: day.GetCutOffAtMs(),
			Totals: day.GetSeal().GetTotals(), IndexSha256: hex.EncodeToString(day.GetSeal().GetIndexSha256()),
			PreviousCutOffCursor: state.FindPreviousDay(date).GetCutOffCursor(),
			LastCursor:           day.GetSeal().GetLastCursor(), NextAfterCursor: day.GetSeal().GetNextAfterCursor(),
		})
	}
	return described
}

// BeginClose logs the close of request.Date with its PayDue and Actor, and reports whether that close is new.
// A Closer does the rest.
func BeginClose(ctx context.Context, environment Environment, request *pb.LedgerDay) (isNew bool, err *pb.Error) {
	calendar, err := ReadCalendar(ctx, environment, request.Date)
	if err != nil {
		return false, err
	}
	day := calendar.mergeDay(request.Date)
	if day.LedgerCount == 0 {
		if err := calendar.checkNewDate(request.Date); err != nil {
			return false, err
		}
		if err := calendar.checkPaymentsSupported(request.Date); request.PayDue && err != nil {
			return false, err
		}
		command := pb.NewAdvanceCommand(&pb.LedgerDay{
			Date: request.Date, Phase: pb.DayBegun, PayDue: request.PayDue, Actor: request.Actor,
			LedgerCount: uint32(len(calendar.States)),
		})
		command.GetDay().StoresAction = true
		result, err := environment.ExecuteOnLedger(ctx, 1, command)
		if err != nil {
			return false, err
		}
		day, isNew = result.GetDay().GetDay(), !result.Duplicate
	}
	if day.PayDue != request.PayDue {
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
			"date=%s has been closed with pay_due=%t", swap.FormatDate(day.Date), day.PayDue)
	}
	return isNew, nil
}

// ReadBegunDay describes date after BeginClose has succeeded. Every error is UNAVAILABLE, because OVERLOADED would say
// that the call had no effect.
func ReadBegunDay(ctx context.Context, environment Environment, date uint32) (*pb.BusinessDay, *pb.Error) {
	calendar, err := ReadCalendar(ctx, environment, date)
	if err != nil {
		return nil, newUnavailableError("the close of date=%s has begun, and the read of its phase failed with %v",
			swap.FormatDate(date), err)
	}
	return calendar.ListDays()[0], nil
}

func (c *Calendar) checkNewDate(date uint32) *pb.Error {
	// No date can follow a close, so a mistyped year must not pass. Tomorrow has begun in some time zones.
	switch tomorrow, lastDate := uint32(c.timeMS/swap.DayMS)+1, c.getLastDate(); {
	case date > tomorrow:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s, expected at most %s, which is tomorrow in UTC", swap.FormatDate(date), swap.FormatDate(tomorrow))
	case date < lastDate:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s, expected a date after %s, the latest close", swap.FormatDate(date), swap.FormatDate(lastDate))
	case lastDate != 0 && c.mergeDay(lastDate).Phase < pb.DayCutOff:
		return newUnavailableError("the close of date=%s has yet to reach its cut-off", swap.FormatDate(lastDate))
	}
	return nil
}

// advanceDay returns the ledger's record of the day after the command.
func advanceDay(
	ctx context.Context, environment Environment, ledger uint32, day *pb.LedgerDay,
) (*pb.LedgerDay, *pb.Error) {
	result, err := environment.ExecuteOnLedger(ctx, ledger, pb.NewAdvanceCommand(day))
	return result.GetDay().GetDay(), err
}

// CheckAddedLedger fails while the added ledger with number must accept no write: until each close has either cut it
// off, or been fenced without it. Otherwise a cycle of the next day could fund one of its transfers of the closing day.
// It also gives the ledger the calendar's time zone.
// It requires that the ledger has been announced to ledger 1, so that every later close covers it from the start.
func CheckAddedLedger(ctx context.Context, environment Environment, number uint32) *pb.Error {
	calendar, err := ReadCalendar(ctx, environment, 0)
	if err != nil {
		return err
	}
	if err := calendar.publishTimeZone(ctx, environment, false); err != nil {
		return err
	}
	for _, date := range calendar.listDates() {
		day := calendar.mergeDay(date)
		if day.Phase < pb.DayFenced && calendar.States[number-1].FindDay(date).GetPhase() < pb.DayCutOff {
			return newUnavailableError("date=%s has yet to reach its cut-off on ledger=%d",
				swap.FormatDate(date), number)
		}
	}
	return nil
}
