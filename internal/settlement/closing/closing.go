// Package closing closes business days. It performs I/O only through an Environment.
//
// A close has no owner and no state but that of the groups, so any gateway continues it after any failure:
//
//  1. Two of ledger 1, ledger 2 and shard 1 decide the date. The lead ledger logs it, and then every ledger does. Each
//     pays its due debts, if that was asked for.
//  2. Each ledger logs its cut-off, which follows the end of its open legs if it pays. Then the shards date the new
//     cycles of those ledgers with the next day.
//  3. Once no shard has an undecided cycle of the day, or after a timeout, each ledger is fenced: it refuses new legs
//     of the day.
//  4. Once a ledger has no open leg of the day, its statements are built from its journal, stored and sealed.
//
// A cycle is whole in one day because its date is in its terms, and step 4 follows its last change on each ledger.
// That holds whatever the shards do; the wait in step 3 only keeps the fence from refusing cycles.
//
// A ledger may be down, or await its lost legs or one in doubt. The others then take these steps, and it takes them later.
// The lead ledger is ledger 1, or ledger 2 while ledger 1 is down. See journal/decisions/close-without-a-ledger.md.
package closing

import (
	"cmp"
	"context"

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

// BeginClose logs the close of request.Date with its PayDue and Actor, and reports whether that close is new.
// A Closer does the rest.
func BeginClose(ctx context.Context, environment Environment, request *pb.LedgerDay) (isNew bool, err *pb.Error) {
	calendar, err := ReadCalendar(ctx, environment, request.Date)
	if err != nil {
		return false, err
	}
	return calendar.BeginClose(ctx, environment, request)
}

// BeginClose is the function of that name for a calendar from request.Date or earlier, which may be partial.
func (c *Calendar) BeginClose(ctx context.Context, environment Environment, request *pb.LedgerDay) (isNew bool, err *pb.Error) {
	if err := c.checkClosable(); err != nil {
		return false, err
	}
	day := c.mergeDay(request.Date)
	if day.LedgerCount == 0 {
		if err := c.checkNewDate(request.Date); err != nil {
			return false, err
		}
		if err := c.checkPaymentsSupported(request.Date); request.PayDue && err != nil {
			return false, err
		}
		proposal := pb.NewCloseProposal(c.getLastDate(), request)
		proposal.LedgerCount = uint32(len(c.States))
		if day, isNew, err = c.beginProposedClose(ctx, environment, proposal); err != nil {
			return false, err
		}
		if day.Date != request.Date {
			return false, newUnavailableError("the close of date=%s has begun before that of date=%s",
				swap.FormatDate(day.Date), swap.FormatDate(request.Date))
		}
	}
	if day.PayDue != request.PayDue {
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
			"date=%s has been closed with pay_due=%t", swap.FormatDate(day.Date), day.PayDue)
	}
	return isNew, nil
}

// ReadBegunDay describes date after BeginClose has succeeded. Every error is UNAVAILABLE, because OVERLOADED would say
// that the call had no effect. Without allowPartial, it fails while the day lacks an absent ledger.
func ReadBegunDay(ctx context.Context, environment Environment, date uint32, allowPartial bool) (*pb.BusinessDay, *pb.Error) {
	calendar, err := ReadPartialCalendar(ctx, environment, date)
	if err == nil && (!allowPartial || len(calendar.ListPartialDays()) == 0 || calendar.leadLedger == 0) {
		err = calendar.CheckComplete()
	}
	if err != nil {
		return nil, newUnavailableError("the close of date=%s has begun, and the read of its phase failed with %v",
			swap.FormatDate(date), err)
	}
	day := calendar.ListPartialDays()[0]
	if !allowPartial && len(day.UnreachableLedgers) > 0 {
		return nil, newUnavailableError("the close of date=%s has begun, and continues without ledgers=%v until their lost legs are complete",
			day.Date, day.UnreachableLedgers)
	}
	return day, nil
}

func (c *Calendar) checkNewDate(date uint32) *pb.Error {
	// No date can follow a close, so a mistyped year must not pass. Tomorrow has begun in some time zones.
	switch tomorrow, lastDate := uint32(c.timeMS/swap.DayMS)+1, c.getLastDate(); {
	case date > tomorrow:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s, expected at most %s, which is tomorrow in UTC", swap.FormatDate(date), swap.FormatDate(tomorrow))
	case date <= lastDate:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"date=%s, expected a date after %s, the latest close", swap.FormatDate(date), swap.FormatDate(lastDate))
	case lastDate != 0 && c.mergeActiveDay(lastDate).Phase < pb.DayCutOff:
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
// It requires that the ledger has been announced to the earlier ones, so that every later close covers it from the start.
func CheckAddedLedger(ctx context.Context, environment Environment, number uint32) *pb.Error {
	calendar, err := ReadCalendar(ctx, environment, 0)
	if err != nil {
		return err
	}
	if err := calendar.publishTimeZone(ctx, environment, false); err != nil {
		return err
	}
	if proposal := calendar.findPendingProposal(); proposal != nil {
		return newUnavailableError("the close of date=%s has yet to begin", swap.FormatDate(proposal.Date))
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
