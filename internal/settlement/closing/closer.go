package closing

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxResumptionMS covers the calls of one command that resumes every ledger. A close pays nothing on a paused one.
	maxResumptionMS = 10_000
	// maxLedgerWaitMS after a ledger has first failed to answer, the closes continue without it.
	maxLedgerWaitMS = 5000
)

// Closer continues the closes that have begun, and begins the scheduled ones. It is not safe for concurrent use.
type Closer struct {
	environment Environment
	// name is unique among the gateways.
	name string
	// mover may be nil.
	mover Mover
	// Every day up to closedDate is known to be closed.
	closedDate uint32
	// sealDigests has the index digest of each ledger's last seal.
	sealDigests []string
	// partialSinceMS is when a ledger first failed to answer, on the lead ledger's clock, or 0 while all answer.
	partialSinceMS int64
	// partlyResumedAtMS is when awaitsResumption first saw a resumed ledger, on the lead ledger's clock, or 0.
	partlyResumedAtMS int64
	// hasReloadedTimeZone is true once the closer has compared the stored offsets with its machine's data.
	hasReloadedTimeZone bool
	// awaitsTimeConfirmation is true if the lead ledger last had an unconfirmed gap in its time.
	awaitsTimeConfirmation bool
	// failures is indexed by ledger - 1.
	failures []statementFailure
}

// NewCloser returns a closer, which does nothing until AdvanceCloses is called.
func NewCloser(environment Environment, name string) *Closer {
	return &Closer{environment: environment, name: name}
}

// GetClosedDate returns the last date that the closer has seen closed, or 0.
func (c *Closer) GetClosedDate() uint32 { return c.closedDate }

// GetClosedDigests concatenates the index digest of each ledger's last sealed day, which covers its earlier days. It
// changes with each seal, and when a ledger has lost one.
func (c *Closer) GetClosedDigests() string { return strings.Join(c.sealDigests, "") }

// AwaitsTimeConfirmation reports whether, at the last AdvanceCutOffs, dates closed only by a command.
func (c *Closer) AwaitsTimeConfirmation() bool { return c.awaitsTimeConfirmation }

// AdvanceCloses does what can be done without waiting, and reports whether a close is in progress.
// It is called periodically, also after an error.
func (c *Closer) AdvanceCloses(ctx context.Context) (isInProgress bool, err *pb.Error) {
	isInProgress, err = c.AdvanceCutOffs(ctx)
	// As in a gateway, a close that cannot begin delays no statements of an earlier day.
	if isBlocked := isInProgress && err != nil; !isBlocked && (isInProgress || err.GetRetryable()) {
		return isInProgress, err
	}
	hasUnfinishedStatements, statementErr := c.AdvanceStatements(ctx)
	return isInProgress || hasUnfinishedStatements, cmp.Or(statementErr, err)
}

// progress is the state of the closes on the reachable ledgers of one calendar.
type progress struct {
	calendar *Calendar
	unclosed []*pb.LedgerDay
	// uncut is the first day that a ledger has yet to cut off, or nil.
	uncut     *pb.LedgerDay
	hasCutOff bool
}

// checkReachability fails while the closes wait for the ledgers that calendar lacks.
func (c *Closer) checkReachability(calendar *Calendar) *pb.Error {
	err := calendar.CheckComplete()
	if err == nil {
		c.partialSinceMS = 0
		return nil
	}
	if c.partialSinceMS = cmp.Or(c.partialSinceMS, calendar.timeMS); calendar.timeMS >= c.partialSinceMS+maxLedgerWaitMS {
		return calendar.checkClosable()
	}
	return err
}

// readProgress returns only the calendar with an error.
func (c *Closer) readProgress(ctx context.Context) (p progress, err *pb.Error) {
	p.calendar, err = readStates(ctx, c.environment, c.closedDate+1)
	if err = cmp.Or(err, c.checkReachability(p.calendar)); err != nil {
		return p, err
	}
	// Each state includes the day before the requested date, so it shows a ledger that has lost a closed day.
	if c.closedDate != 0 && p.calendar.mergeDay(c.closedDate).Phase != pb.DayClosed {
		c.closedDate = 0
		return c.readProgress(ctx)
	}
	for _, date := range p.calendar.listDates() {
		day := p.calendar.mergeActiveDay(date)
		switch {
		case date <= c.closedDate:
		case day.Phase != pb.DayClosed || len(p.unclosed) > 0:
			p.unclosed = append(p.unclosed, day)
		case len(p.calendar.UnreachableLedgers) == 0 && p.calendar.mergeDay(date).Phase == pb.DayClosed:
			c.closedDate = date
		}
		p.hasCutOff = p.hasCutOff || day.Phase >= pb.DayCutOff
	}
	c.sealDigests = append(c.sealDigests, make([]string, max(len(p.calendar.States)-len(c.sealDigests), 0))...)
	for index, state := range p.calendar.States {
		if state != nil {
			c.sealDigests[index] = string(findLastSeal(state).GetIndexSha256())
		}
	}
	for _, day := range p.unclosed {
		if day.Phase < pb.DayCutOff || p.calendar.mayAddLedgers(day.Date) && int(day.LedgerCount) < len(p.calendar.States) {
			p.uncut = day
			break
		}
	}
	return p, nil
}

// mayAddLedgers reports whether date covers a ledger that is added now, because its cycles may use that ledger. Only
// ledger 1 extends a day, because its statements list the day's ledgers.
func (c *Calendar) mayAddLedgers(date uint32) bool {
	return !c.isSkipped(date) && c.leadLedger == 1 && c.isActive(1, date) && c.States[0].FindDay(date).GetPhase() < pb.DayFenced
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
	isPaused := calendar.pausedCount == calendar.countReachable()
	if proposal := calendar.findPendingProposal(); proposal != nil && !isPaused {
		_, _, err := calendar.beginProposedClose(ctx, c.environment, proposal)
		return true, err
	}
	lead := calendar.GetLeadState()
	date, scheduleErr := findDueDate(lead, calendar.timeMS)
	// A lead ledger that lacks the latest close cannot tell that the next is overdue.
	isKnownDue := lead.GetSchedule() != nil || !calendar.isAbsent(calendar.leadLedger)
	if date > calendar.getLastDate() && isKnownDue && !isPaused {
		if gap := lead.UnconfirmedTimeGap; gap != nil {
			return false, newTimeGapError(date, calendar.leadLedger, gap)
		}
		if err := calendar.checkStandbySchedule(ctx, c.environment); err != nil {
			return false, err
		}
		due := &pb.LedgerDay{Date: date, PayDue: scheduleErr == nil && lead.Schedule.GetPayDue()}
		_, err := calendar.BeginClose(ctx, c.environment, due)
		return true, err
	}
	return false, scheduleErr
}

// followCalendar takes a calendar that may be partial. After an error, its next call publishes the calendar again.
func (c *Closer) followCalendar(ctx context.Context, calendar *Calendar) {
	if lead := calendar.GetLeadState(); lead != nil {
		c.awaitsTimeConfirmation = lead.UnconfirmedTimeGap != nil
	}
	if calendar.leadLedger == 1 {
		calendar.confirmOutage(ctx, c.environment)
		_, _ = calendar.copyToStandby(ctx, c.environment)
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
	if !isRestored || calendar.pausedCount == calendar.countReachable() {
		c.partlyResumedAtMS = 0
		return isRestored
	}
	c.partlyResumedAtMS = cmp.Or(c.partlyResumedAtMS, calendar.timeMS)
	return day.PayDue && calendar.timeMS < c.partlyResumedAtMS+maxResumptionMS
}

// AdvanceStatements is the rest of AdvanceCloses. It waits while a day lacks its cut-off.
func (c *Closer) AdvanceStatements(ctx context.Context) (isInProgress bool, err *pb.Error) {
	p, err := c.readProgress(ctx)
	if err != nil || p.uncut != nil || !p.hasCutOff {
		return p.uncut != nil, err
	}
	// An added or restored group has missed the earlier closes.
	err = cmp.Or(c.retainOutcomes(ctx, p.calendar), c.raiseBusinessDates(ctx, p.calendar),
		c.retainHistories(ctx, p.calendar))
	if len(p.unclosed) == 0 {
		return false, err
	}
	return true, cmp.Or(c.finishDays(ctx, p.calendar, p.unclosed), err)
}

// forEachLedger calls run for each ledger that is active for day.
func (c *Closer) forEachLedger(calendar *Calendar, day *pb.LedgerDay, limit int, run func(ledger uint32) *pb.Error) *pb.Error {
	if err := checkLedgerCount(day, len(calendar.States)); err != nil {
		return err
	}
	return forEachGroup(c.environment, int(day.LedgerCount), limit, func(ledger uint32) *pb.Error {
		if !calendar.isActive(ledger, day.Date) {
			return nil
		}
		return run(ledger)
	})
}

func buildAdvance(day *pb.LedgerDay, phase pb.DayPhase) *pb.LedgerDay {
	return &pb.LedgerDay{
		Date: day.Date, Phase: phase, PayDue: day.PayDue, LedgerCount: day.LedgerCount,
		CompleteFromMs: day.CompleteFromMs, AllRefuseLaterLegs: day.AllRefuseLaterLegs, HasAbsentLedger: day.HasAbsentLedger,
	}
}

func (c *Closer) cutOffDay(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) *pb.Error {
	if calendar.awaitsDrains(day) {
		return c.raiseBusinessDates(ctx, calendar)
	}
	day, err := c.beginOnLeadLedger(ctx, calendar, day)
	if err != nil {
		return err
	}
	isCutOff := func(state *pb.DayState) bool { return state.FindDay(day.Date).GetPhase() >= pb.DayCutOff }
	hasAbsentLedger := func(state *pb.DayState) bool { return state.FindDay(day.Date).GetHasAbsentLedger() }
	// A ledger that begins after another's cut-off may hold funds of the next day, unless that cut-off has left it out.
	hasPayments := day.PayDue &&
		(!slices.ContainsFunc(calendar.States, isCutOff) || slices.ContainsFunc(calendar.States, hasAbsentLedger))
	if err := calendar.checkPaymentsSupported(day.Date); hasPayments && err != nil {
		return err
	}
	if day, err = c.beginOnLedgers(ctx, calendar, day, hasPayments); err != nil {
		return err
	}
	isPaying := func(state *pb.DayState) bool { return !isCutOff(state) && state.FindDay(day.Date).GetPaysAtCutOff() }
	if hasPayments || slices.ContainsFunc(calendar.States, isPaying) {
		if isFinished, err := c.payAcrossLedgers(ctx, calendar, day); !isFinished {
			return err
		}
	}
	err = c.forEachLedger(calendar, day, int(day.LedgerCount), func(ledger uint32) *pb.Error {
		cutOff := buildAdvance(day, pb.DayCutOff)
		cutOff.SkipsPayments = day.PayDue && !hasPayments
		return c.advanceToPhase(ctx, calendar, ledger, cutOff)
	})
	// The shards are last, so that no cycle of the next day funds a transfer of this one.
	return cmp.Or(err, c.raiseBusinessDates(ctx, calendar))
}

// awaitsDrains reports whether day has no active ledger, or one that drains its legs. The legs of moves would wait for
// that ledger, which makes its cut-off by itself.
func (c *Calendar) awaitsDrains(day *pb.LedgerDay) bool {
	active := c.listActiveLedgers(day.Date, day.LedgerCount)
	return len(active) == 0 || slices.ContainsFunc(active, func(ledger uint32) bool {
		return c.States[ledger-1].FindDay(day.Date).GetDrain().GetCutOff() != nil
	})
}

// beginOnLeadLedger returns the first ledger's record of day.
func (c *Closer) beginOnLeadLedger(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) (*pb.LedgerDay, *pb.Error) {
	begun := buildAdvance(day, pb.DayBegun)
	if calendar.mayAddLedgers(day.Date) {
		begun.LedgerCount = max(day.LedgerCount, uint32(len(calendar.States)))
	}
	command := pb.NewAdvanceCommand(begun)
	// Ledger 1 records the operator's action also for a close that has begun without it.
	if calendar.GetLeadState().FindDay(day.Date) == nil && day.Actor != nil {
		begun.Actor, command.GetDay().StoresAction = day.Actor, true
	}
	return c.executeOnLeadLedger(ctx, calendar, command)
}

// executeOnLeadLedger takes an advance, and returns the record of its day on the result of findFirstLedger.
func (c *Closer) executeOnLeadLedger(ctx context.Context, calendar *Calendar, command *pb.LedgerCommand) (*pb.LedgerDay, *pb.Error) {
	advance := command.GetDay().GetAdvance()
	first := calendar.findFirstLedger(advance.Date, advance.LedgerCount)
	result, err := c.environment.ExecuteOnLedger(ctx, first, command)
	if err != nil {
		return nil, err
	}
	day := result.GetDay().GetDay()
	if first != 1 {
		// Ledger 1 may have extended the day after the fence of the standby ledger.
		day.LedgerCount = max(day.LedgerCount, advance.LedgerCount)
	}
	return day, nil
}

// beginOnLedgers returns the parameters of day, with AllRefuseLaterLegs and HasAbsentLedger.
func (c *Closer) beginOnLedgers(
	ctx context.Context, calendar *Calendar, day *pb.LedgerDay, hasPayments bool,
) (*pb.LedgerDay, *pb.Error) {
	begun, refusesLaterLegs := buildAdvance(day, pb.DayBegun), make([]bool, day.LedgerCount)
	err := c.forEachLedger(calendar, day, int(day.LedgerCount), func(ledger uint32) *pb.Error {
		command := buildAdvance(day, pb.DayBegun)
		command.PaysAtCutOff = hasPayments
		result, err := c.environment.ExecuteOnLedger(ctx, ledger, pb.NewAdvanceCommand(command))
		refusesLaterLegs[ledger-1] = result.GetDay().GetRefusesLaterLegs()
		return err
	})
	begun.AllRefuseLaterLegs = !slices.Contains(refusesLaterLegs, false)
	begun.HasAbsentLedger = len(calendar.listActiveLedgers(day.Date, math.MaxUint32)) < len(calendar.States)
	return begun, err
}

// cutOffReachableLedgers completes the latest cut-off as far as a partial calendar allows. A ledger that has it keeps
// all later funds from the cycles of that day, so the shards must not wait for the ledger that has failed. Only
// cutOffDay starts a ledger's payments.
func (c *Closer) cutOffReachableLedgers(ctx context.Context, calendar *Calendar) *pb.Error {
	var latest *pb.LedgerDay
	for _, state := range calendar.States {
		for _, day := range state.GetDays() {
			if day.Date > latest.GetDate() && (day.AllRefuseLaterLegs || day.Phase >= pb.DayFenced) {
				latest = day
			}
		}
	}
	err := forEachGroup(c.environment, len(calendar.States), len(calendar.States), func(ledger uint32) *pb.Error {
		own := calendar.States[ledger-1].FindDay(latest.GetDate())
		if own.GetPhase() != pb.DayBegun || own.IsReapplied || own.PayDue && !own.PaysAtCutOff {
			return nil
		}
		return c.advanceToPhase(ctx, calendar, ledger, buildAdvance(latest, pb.DayCutOff))
	})
	return cmp.Or(err, c.raiseBusinessDates(ctx, calendar))
}

func (c *Closer) retainHistories(ctx context.Context, calendar *Calendar) *pb.Error {
	return forEachGroup(c.environment, len(calendar.States), 1, func(ledger uint32) (err *pb.Error) {
		if !calendar.isAbsent(ledger) && !calendar.States[ledger-1].GetRetainsHistory() {
			_, err = advanceDay(ctx, c.environment, ledger, &pb.LedgerDay{})
		}
		return err
	})
}
