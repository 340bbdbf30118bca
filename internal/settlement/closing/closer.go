package closing

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxConcurrentLedgers bounds the memory and the cores that a close takes from its gateway.
	maxConcurrentLedgers = 2
	// maxShardWaitMS after the cut-off, a day is fenced without its shards. It is twice the default first timeout.
	maxShardWaitMS = 60_000
	// maxResumptionMS covers the calls of one command that resumes every ledger. A close pays nothing on a paused one.
	maxResumptionMS = 10_000
)

// Closer continues the closes that have begun, and begins the scheduled ones. It is not safe for concurrent use.
type Closer struct {
	environment Environment
	// name is unique among the gateways.
	name string
	// Every day up to closedDate is known to be closed.
	closedDate uint32
	// closedDigests is the result of GetClosedDigests.
	closedDigests string
	// partlyResumedAtMS is when awaitsResumption first saw a resumed ledger, on the clock of ledger 1, or 0.
	partlyResumedAtMS int64
	// hasReloadedTimeZone is true once the closer has compared the stored offsets with its machine's data.
	hasReloadedTimeZone bool
	// awaitsTimeConfirmation is true if ledger 1 last had an unconfirmed gap in its time.
	awaitsTimeConfirmation bool
	// failures is indexed by ledger - 1.
	failures []statementFailure
}

// statementFailure is an error that is not retryable. The closer does not build the statements of date again.
type statementFailure struct {
	date uint32
	err  *pb.Error
}

// NewCloser returns a closer, which does nothing until AdvanceCloses is called.
func NewCloser(environment Environment, name string) *Closer {
	return &Closer{environment: environment, name: name}
}

// GetClosedDate returns the last date that the closer has seen closed, or 0.
func (c *Closer) GetClosedDate() uint32 { return c.closedDate }

// GetClosedDigests concatenates the index digests of GetClosedDate, each of which covers the ledger's earlier days. It
// changes with each closed day, and when a ledger has lost one.
func (c *Closer) GetClosedDigests() string { return c.closedDigests }

// AwaitsTimeConfirmation reports whether, at the last AdvanceCutOffs, dates closed only by a command.
func (c *Closer) AwaitsTimeConfirmation() bool { return c.awaitsTimeConfirmation }

// AdvanceCloses does what can be done without waiting, and reports whether a close is in progress.
// It is called periodically, also after an error.
func (c *Closer) AdvanceCloses(ctx context.Context) (isInProgress bool, err *pb.Error) {
	isInProgress, err = c.AdvanceCutOffs(ctx)
	if isInProgress || err.GetRetryable() {
		return isInProgress, err
	}
	isInProgress, statementErr := c.AdvanceStatements(ctx)
	return isInProgress, cmp.Or(statementErr, err)
}

// progress is the state of the closes in one calendar.
type progress struct {
	calendar *Calendar
	unclosed []*pb.LedgerDay
	// uncut is the first day that a ledger has yet to cut off, or nil.
	uncut      *pb.LedgerDay
	cutOffDate uint32
}

// readProgress returns only a partial calendar with an error.
func (c *Closer) readProgress(ctx context.Context) (p progress, err *pb.Error) {
	p.calendar, err = readPartialCalendar(ctx, c.environment, c.closedDate+1)
	if err != nil {
		return p, err
	}
	// Each state includes the day before the requested date, so it shows a ledger that has lost a closed day.
	if c.closedDate != 0 && p.calendar.mergeDay(c.closedDate).Phase != pb.DayClosed {
		c.closedDate = 0
		return c.readProgress(ctx)
	}
	for _, date := range p.calendar.listDates() {
		day := p.calendar.mergeDay(date)
		if day.Phase == pb.DayClosed && len(p.unclosed) == 0 {
			c.closedDate = max(c.closedDate, date)
		} else if date > c.closedDate {
			p.unclosed = append(p.unclosed, day)
		}
		if day.Phase >= pb.DayCutOff {
			p.cutOffDate = date
		}
	}
	c.closedDigests = ""
	for _, state := range p.calendar.States {
		c.closedDigests += string(state.FindDay(c.closedDate).GetSeal().GetIndexSha256())
	}
	for _, day := range p.unclosed {
		// A day covers the ledgers that are added before it is fenced, because its cycles may use them.
		isFenced := p.calendar.States[0].FindDay(day.Date).GetPhase() >= pb.DayFenced
		if day.Phase < pb.DayCutOff || !isFenced && int(day.LedgerCount) < len(p.calendar.States) {
			p.uncut = day
			break
		}
	}
	return p, nil
}

// AdvanceCutOffs is the part of AdvanceCloses that begins the scheduled closes and cuts days off. With a closer of
// its own, it waits neither for an unreachable shard nor for the statements of an earlier day.
func (c *Closer) AdvanceCutOffs(ctx context.Context) (isInProgress bool, err *pb.Error) {
	p, err := c.readProgress(ctx)
	calendar := p.calendar
	c.followCalendar(ctx, calendar)
	if err != nil {
		return false, cmp.Or(err, c.cutOffReachableLedgers(ctx, calendar))
	}
	if p.uncut != nil {
		if c.awaitsResumption(calendar, p.uncut) {
			return true, nil
		}
		return true, c.cutOffDay(ctx, calendar, p.uncut)
	}
	// A restored cluster is paused until an operator has checked it.
	date, scheduleErr := findDueDate(calendar.States[0], calendar.timeMS)
	if date > calendar.getLastDate() && calendar.pausedCount < len(calendar.States) {
		if gap := calendar.States[0].UnconfirmedTimeGap; gap != nil {
			return false, newTimeGapError(date, gap)
		}
		due := &pb.LedgerDay{Date: date, PayDue: scheduleErr == nil && calendar.States[0].Schedule.GetPayDue()}
		_, err := BeginClose(ctx, c.environment, due)
		return true, err
	}
	return false, scheduleErr
}

// followCalendar takes a calendar that may be partial. After an error, its next call publishes the time zone again.
func (c *Closer) followCalendar(ctx context.Context, calendar *Calendar) {
	if first := calendar.States[0]; first != nil {
		c.awaitsTimeConfirmation = first.UnconfirmedTimeGap != nil
		// Only a new gateway can have newer time-zone data. Gateways with different data would otherwise take turns.
		if calendar.publishTimeZone(ctx, c.environment, !c.hasReloadedTimeZone) == nil {
			c.hasReloadedTimeZone = true
		}
	}
}

// awaitsResumption reports whether day, which a backup holds without its cut-off, waits for an operator to resume the
// restored ledgers. It continues without those that stay paused.
func (c *Closer) awaitsResumption(calendar *Calendar, day *pb.LedgerDay) bool {
	isRestored := day.IsReapplied && day.Phase < pb.DayCutOff && calendar.pausedCount > 0
	if !isRestored || calendar.pausedCount == len(calendar.States) {
		c.partlyResumedAtMS = 0
		return isRestored
	}
	c.partlyResumedAtMS = cmp.Or(c.partlyResumedAtMS, calendar.timeMS)
	return day.PayDue && calendar.timeMS < c.partlyResumedAtMS+maxResumptionMS
}

// AdvanceStatements is the rest of AdvanceCloses. It waits while a day lacks its cut-off.
func (c *Closer) AdvanceStatements(ctx context.Context) (isInProgress bool, err *pb.Error) {
	p, err := c.readProgress(ctx)
	if err != nil || p.uncut != nil || p.cutOffDate == 0 {
		return p.uncut != nil, err
	}
	// An added or restored group has missed the earlier closes.
	err = cmp.Or(c.retainOutcomes(ctx, p.calendar), c.raiseBusinessDates(ctx, p.cutOffDate),
		c.retainHistories(ctx, p.calendar))
	if len(p.unclosed) == 0 {
		return false, err
	}
	return true, cmp.Or(c.finishDay(ctx, p.calendar, p.unclosed[0]), err)
}

func (c *Closer) forEachLedger(day *pb.LedgerDay, limit int, run func(ledger uint32) *pb.Error) *pb.Error {
	if err := checkLedgerCount(day, len(c.environment.ListLedgers())); err != nil {
		return err
	}
	return forEachGroup(c.environment, int(day.LedgerCount), limit, run)
}

// advanceLedgers moves every ledger of day to phase. Ledger 1 must have decided the day's parameters.
func (c *Closer) advanceLedgers(ctx context.Context, day *pb.LedgerDay, phase pb.DayPhase) *pb.Error {
	return c.forEachLedger(day, int(day.LedgerCount), func(ledger uint32) *pb.Error {
		return c.advanceToPhase(ctx, ledger, day, phase)
	})
}

func buildAdvance(day *pb.LedgerDay, phase pb.DayPhase) *pb.LedgerDay {
	return &pb.LedgerDay{
		Date: day.Date, Phase: phase, PayDue: day.PayDue, LedgerCount: day.LedgerCount,
		CompleteFromMs: day.CompleteFromMs, AllRefuseLaterLegs: day.AllRefuseLaterLegs,
	}
}

func (c *Closer) cutOffDay(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) *pb.Error {
	day.LedgerCount = max(day.LedgerCount, uint32(len(calendar.States)))
	day, err := advanceDay(ctx, c.environment, 1, buildAdvance(day, pb.DayBegun))
	if err != nil {
		return err
	}
	isCutOff := func(state *pb.DayState) bool { return state.FindDay(day.Date).GetPhase() >= pb.DayCutOff }
	hasPayments := day.PayDue && !slices.ContainsFunc(calendar.States, isCutOff)
	if err := calendar.checkPaymentsSupported(day.Date); hasPayments && err != nil {
		return err
	}
	if day, err = c.beginOnLedgers(ctx, day, hasPayments); err != nil {
		return err
	}
	if hasPayments {
		pay := func(ledger uint32) *pb.Error { return c.payDueDebts(ctx, ledger, day.Date) }
		if err := c.forEachLedger(day, int(day.LedgerCount), pay); err != nil {
			return err
		}
	}
	// The shards are last, so that no cycle of the next day funds a transfer of this one.
	if err := c.advanceLedgers(ctx, day, pb.DayCutOff); err != nil {
		return err
	}
	return c.raiseBusinessDates(ctx, day.Date)
}

// beginOnLedgers returns the parameters of day, with AllRefuseLaterLegs.
func (c *Closer) beginOnLedgers(ctx context.Context, day *pb.LedgerDay, hasPayments bool) (*pb.LedgerDay, *pb.Error) {
	begun, refusesLaterLegs := buildAdvance(day, pb.DayBegun), make([]bool, day.LedgerCount)
	err := c.forEachLedger(day, int(day.LedgerCount), func(ledger uint32) *pb.Error {
		command := buildAdvance(day, pb.DayBegun)
		command.PaysAtCutOff = hasPayments
		result, err := c.environment.ExecuteOnLedger(ctx, ledger, pb.NewAdvanceCommand(command))
		refusesLaterLegs[ledger-1] = result.GetDay().GetRefusesLaterLegs()
		return err
	})
	begun.AllRefuseLaterLegs = !slices.Contains(refusesLaterLegs, false)
	return begun, err
}

// cutOffReachableLedgers completes the latest cut-off as far as a partial calendar allows. A ledger that has it keeps
// all later funds from the cycles of that day, so the shards must not wait for the ledger that has failed.
func (c *Closer) cutOffReachableLedgers(ctx context.Context, calendar *Calendar) *pb.Error {
	var latest *pb.LedgerDay
	for _, state := range calendar.States {
		for _, day := range state.GetDays() {
			if day.Date > latest.GetDate() && (day.AllRefuseLaterLegs || day.Phase >= pb.DayFenced) {
				latest = day
			}
		}
	}
	if latest == nil {
		return nil
	}
	err := forEachGroup(c.environment, len(calendar.States), len(calendar.States), func(ledger uint32) (err *pb.Error) {
		if own := calendar.States[ledger-1].FindDay(latest.Date); own.GetPhase() == pb.DayBegun && !own.IsReapplied {
			err = c.advanceToPhase(ctx, ledger, latest, pb.DayCutOff)
		}
		return err
	})
	return cmp.Or(err, c.raiseBusinessDates(ctx, latest.Date))
}

func (c *Closer) forEachShard(ctx context.Context, date uint32, run func(int, *pb.ShardDayStatus) *pb.Error) *pb.Error {
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{UndecidedUntilDate: date}}
	shardCount := c.environment.GetShardCount()
	return forEachGroup(c.environment, shardCount, shardCount, func(shard uint32) *pb.Error {
		result, err := c.environment.QueryShard(ctx, int(shard), query)
		if err != nil {
			return err
		}
		return run(int(shard), result.Day)
	})
}

// raiseBusinessDates makes each shard date its new cycles after cutOffDate.
func (c *Closer) raiseBusinessDates(ctx context.Context, cutOffDate uint32) *pb.Error {
	return c.forEachShard(ctx, 0, func(shard int, status *pb.ShardDayStatus) *pb.Error {
		if status.GetBusinessDate() > cutOffDate {
			return nil
		}
		return c.environment.ExecuteOnShard(ctx, shard, &pb.CoordinatorRequest{BusinessDate: cutOffDate + 1})
	})
}

func (c *Closer) retainHistories(ctx context.Context, calendar *Calendar) *pb.Error {
	return forEachGroup(c.environment, len(calendar.States), 1, func(ledger uint32) (err *pb.Error) {
		if !calendar.States[ledger-1].GetRetainsHistory() {
			_, err = advanceDay(ctx, c.environment, ledger, &pb.LedgerDay{})
		}
		return err
	})
}

// finishDay requires that calendar was read after the day's cut-off, and that the earlier days are closed.
func (c *Closer) finishDay(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) *pb.Error {
	if day.Phase < pb.DayFenced {
		return c.fenceDay(ctx, calendar, day)
	}
	c.failures = append(c.failures, make([]statementFailure, max(int(day.LedgerCount)-len(c.failures), 0))...)
	return c.forEachLedger(day, maxConcurrentLedgers, func(ledger uint32) *pb.Error {
		state, failure := calendar.States[ledger-1], &c.failures[ledger-1]
		if state.FindDay(day.Date).GetPhase() == pb.DayClosed {
			return nil
		}
		if failure.date == day.Date {
			return failure.err
		}
		query := &pb.DayQuery{Kind: &pb.DayQuery_OpenLegsDate{OpenLegsDate: day.Date}}
		result, err := queryDay(ctx, c.environment, ledger, query)
		if err != nil || result.Day.GetHasOpenLegs() {
			return err
		}
		lease := buildAdvance(day, pb.DayFenced)
		lease.LeaseHolder = c.name
		leased, err := advanceDay(ctx, c.environment, ledger, lease)
		if err != nil || leased.LeaseHolder != c.name {
			return err
		}
		err = c.writeStatements(ctx, ledger, leased, state.FindPreviousDay(day.Date))
		if err != nil && !err.Retryable {
			err = pb.NewError(err.Code, "the statements of date=%s and ledger=%d are not built again until the "+
				"gateway restarts: %s", swap.FormatDate(day.Date), ledger, err.Message)
			*failure = statementFailure{date: day.Date, err: err}
		}
		return err
	})
}

func (c *Closer) fenceDay(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) *pb.Error {
	if first := calendar.States[0].FindDay(day.Date); first.GetPhase() < pb.DayFenced {
		if calendar.timeMS < first.GetCutOffAtMs()+maxShardWaitMS {
			if isWaiting, err := c.hasUndecidedCycles(ctx, day); isWaiting || err != nil {
				return err
			}
		}
		if calendar.States[0].FindPreviousDay(day.Date) == nil {
			// A positive value marks the first day, also if no ledger has a horizon yet.
			day.CompleteFromMs = max(day.CompleteFromMs, calendar.completeFromMS, 1)
		}
	}
	day, err := advanceDay(ctx, c.environment, 1, buildAdvance(day, pb.DayFenced))
	if err != nil {
		return err
	}
	return c.advanceLedgers(ctx, day, pb.DayFenced)
}

// hasUndecidedCycles reports whether a shard may still reserve a leg of day, or knows a ledger that day lacks.
func (c *Closer) hasUndecidedCycles(ctx context.Context, day *pb.LedgerDay) (bool, *pb.Error) {
	isUndecided := make([]bool, c.environment.GetShardCount())
	err := c.forEachShard(ctx, day.Date, func(shard int, status *pb.ShardDayStatus) *pb.Error {
		isUndecided[shard-1] = status.GetBusinessDate() <= day.Date || status.HasUndecidedCycles ||
			status.LedgerCount > day.LedgerCount
		return nil
	})
	return slices.Contains(isUndecided, true), err
}
