package closing

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxConcurrentLedgers bounds the memory and the cores that a close takes from its gateway.
	maxConcurrentLedgers = 2
	// maxShardWaitMS after the cut-off, a day is fenced without its shards. It is twice the default first timeout.
	maxShardWaitMS = 60_000
	// initialRetryDelayMS follows an error such as a full disk. It doubles with each further one, because an attempt may
	// store blocks, which stay in the archive.
	initialRetryDelayMS = 5 * 60_000
	// unknownHorizon is a result of listHorizons.
	unknownHorizon = math.MaxInt64
)

// statementFailure keeps the closer from building the statements of date again: until retryAtMS after err, which
// is not retryable, or else until awaitedLedger has a known horizon.
type statementFailure struct {
	date, awaitedLedger     uint32
	retryAtMS, retryDelayMS int64
	err                     *pb.Error
}

// finishDays fences the first of unclosed that needs it, and has each ledger seal its next day. It requires that
// calendar was read after their cut-offs.
func (c *Closer) finishDays(ctx context.Context, calendar *Calendar, unclosed []*pb.LedgerDay) (err *pb.Error) {
	fenced := unclosed
	if index := slices.IndexFunc(unclosed, func(day *pb.LedgerDay) bool { return day.Phase < pb.DayFenced }); index >= 0 {
		fenced, err = unclosed[:index], c.fenceDay(ctx, calendar, unclosed[index])
	}
	if len(fenced) == 0 {
		return err
	}
	c.failures = append(c.failures, make([]statementFailure, max(len(calendar.States)-len(c.failures), 0))...)
	// A ledger that is not active for a later day still seals the first.
	covered := &pb.LedgerDay{Date: fenced[0].Date, LedgerCount: fenced[len(fenced)-1].LedgerCount}
	return cmp.Or(c.forEachLedger(calendar, covered, maxConcurrentLedgers, func(ledger uint32) *pb.Error {
		for _, day := range fenced {
			if own := calendar.States[ledger-1].FindDay(day.Date); own.GetPhase() == pb.DayFenced {
				return c.sealDay(ctx, calendar, ledger, own)
			}
		}
		return nil
	}), err)
}

func (c *Closer) fenceDay(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) *pb.Error {
	lead := calendar.GetLeadState()
	if first := calendar.States[calendar.findFirstLedger(day.Date, day.LedgerCount)-1].FindDay(day.Date); first.GetPhase() < pb.DayFenced {
		if calendar.timeMS < first.GetCutOffAtMs()+maxShardWaitMS {
			if isWaiting, err := c.hasUndecidedCycles(ctx, calendar, day); isWaiting || err != nil {
				return err
			}
		}
		// The lead ledger may have lost the earlier days.
		hasPreviousDay := func(state *pb.DayState) bool { return state.FindPreviousDay(day.Date) != nil }
		if !slices.ContainsFunc(calendar.States, hasPreviousDay) && lead.CalendarCopy.GetUncoveredDate() == 0 {
			// A positive value marks the first day, also if no ledger has a horizon yet.
			day.CompleteFromMs = max(day.CompleteFromMs, slices.Max(calendar.completeFromMS), 1)
		}
	}
	day, err := c.executeOnLeadLedger(ctx, calendar, pb.NewAdvanceCommand(buildAdvance(day, pb.DayFenced)))
	if err != nil {
		return err
	}
	return c.forEachLedger(calendar, day, int(day.LedgerCount), func(ledger uint32) *pb.Error {
		fence := buildAdvance(day, pb.DayFenced)
		if day.CompleteFromMs > 0 && calendar.minVersion >= machine.VersionLedgerBusinessDates {
			// A ledger that was down may have less history than the others.
			fence.CompleteFromMs = max(day.CompleteFromMs, calendar.completeFromMS[ledger-1])
		}
		return c.advanceToPhase(ctx, calendar, ledger, fence)
	})
}

// listHorizons returns, indexed by ledger - 1, the first timeout from which the statements of day have a cycle of each
// ledger. The ledgers of a currency use the latest of theirs, so on the cluster's first day it is unknownHorizon until
// all of them are fenced.
func (c *Closer) listHorizons(calendar *Calendar, day *pb.LedgerDay) []int64 {
	descriptions := c.environment.ListLedgers()
	horizonsMS := make([]int64, len(descriptions))
	if day.CompleteFromMs == 0 {
		return horizonsMS
	}
	byCurrency := map[string]int64{}
	for index, state := range calendar.States[:day.LedgerCount] {
		if calendar.hasSkipped(uint32(index+1), day.Date) {
			continue
		}
		horizonMS, currency := int64(unknownHorizon), descriptions[index].Currency
		if other := state.FindDay(day.Date); other.GetPhase() >= pb.DayFenced {
			horizonMS = other.CompleteFromMs
		}
		byCurrency[currency] = max(byCurrency[currency], horizonMS)
	}
	for index, description := range descriptions {
		horizonsMS[index] = byCurrency[description.Currency]
	}
	return horizonsMS
}

// sealDay takes the ledger's record of its first day that is not closed. It does nothing while that has an open leg.
func (c *Closer) sealDay(ctx context.Context, calendar *Calendar, ledger uint32, day *pb.LedgerDay) *pb.Error {
	failure, horizonsMS := &c.failures[ledger-1], c.listHorizons(calendar, day)
	if failure.date == day.Date &&
		(calendar.timeMS < failure.retryAtMS || failure.awaitedLedger != 0 && horizonsMS[failure.awaitedLedger-1] == unknownHorizon) {
		return failure.err
	}
	if horizonsMS[ledger-1] == unknownHorizon {
		return nil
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
	awaitedLedger, err := c.writeStatements(ctx, ledger, leased, calendar.States[ledger-1].FindPreviousDay(day.Date), horizonsMS)
	if awaitedLedger != 0 {
		*failure = statementFailure{date: day.Date, awaitedLedger: awaitedLedger}
	}
	if err != nil && !err.Retryable {
		delayMS := int64(initialRetryDelayMS)
		if failure.date == day.Date {
			delayMS = max(delayMS, 2*failure.retryDelayMS)
		}
		err = pb.NewError(err.Code, "the statements of date=%s and ledger=%d are built again after %d minutes or a restart of the gateway: %s",
			swap.FormatDate(day.Date), ledger, delayMS/60_000, err.Message)
		*failure = statementFailure{date: day.Date, retryAtMS: calendar.timeMS + delayMS, retryDelayMS: delayMS, err: err}
	}
	return err
}

// findLastSeal returns nil if state has no closed day.
func findLastSeal(state *pb.DayState) *pb.DaySeal {
	for _, day := range slices.Backward(state.GetDays()) {
		if day.Seal != nil {
			return day.Seal
		}
	}
	return nil
}
