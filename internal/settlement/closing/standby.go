package closing

import (
	"cmp"
	"context"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PublishCalendar follows a change of the schedule or its zone, so that each reachable ledger applies the zone to the
// next post. Every Closer repeats it for the others. Unless isCopied, the caller must call InvalidateStandbySchedule.
func PublishCalendar(ctx context.Context, environment Environment) (isCopied bool, err *pb.Error) {
	current, readErr := readStates(ctx, environment, math.MaxUint32)
	zoneErr := current.publishTimeZone(ctx, environment, true)
	isCopied, err = current.copyToStandby(ctx, environment)
	return isCopied, cmp.Or(zoneErr, err, readErr, current.CheckComplete())
}

// InvalidateStandbySchedule keeps the standby ledger from closing a date by a schedule that ledger 1 has replaced.
func InvalidateStandbySchedule(ctx context.Context, environment Environment) *pb.Error {
	first, err := queryDay(ctx, environment, 1, &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: math.MaxUint32}})
	// Without the announcement, no copy has been made.
	if err == nil && first.Day.AnnouncedLedgerCount >= pb.StandbyLedger && first.Day.Version >= machine.VersionCloseProposals {
		err = environment.ExecuteOnShard(ctx, arbiterShard, &pb.CoordinatorRequest{ScheduleSetAtMs: first.Day.State.ScheduleSetAtMs})
	}
	if err != nil {
		return newUnavailableError("ledger 1 has stored the schedule, and neither ledger 2 nor shard 1 has confirmed it; "+
			"repeat the request: %s", err.Message)
	}
	return nil
}

// checkStandbySchedule fails if the lead ledger's schedule is an outdated copy.
func (c *Calendar) checkStandbySchedule(ctx context.Context, environment Environment) *pb.Error {
	if c.leadLedger != pb.StandbyLedger {
		return nil
	}
	status, err := readArbiter(ctx, environment)
	if err == nil && status.GetScheduleSetAtMs() > c.GetLeadState().ScheduleSetAtMs {
		return newUnavailableError("ledger=1 did not answer, and ledger 2 lacks its latest schedule; close the date by command")
	}
	return err
}

// maxClockDistanceMS exceeds the skew of two ledgers' clocks, and the time between their answers.
const maxClockDistanceMS = 30_000

// confirmOutage confirms a gap in ledger 1's time if the standby ledger has reached the same time without one. The gap
// is then an outage of ledger 1, and no start with wrong clocks.
func (c *Calendar) confirmOutage(ctx context.Context, environment Environment) {
	gap := c.States[0].GetUnconfirmedTimeGap()
	if gap == nil || c.standbyTimeMS < max(gap.UntilMs, c.timeMS-maxClockDistanceMS) {
		return
	}
	if standby := c.States[pb.StandbyLedger-1]; standby.GetUnconfirmedTimeGap() == nil && standby.GetCalendarCopy().GetConfirmedUntilMs() > 0 {
		confirmation := &pb.DayCommand_ConfirmTime{ConfirmTime: &pb.ConfirmTimeRequest{GapUntilMs: gap.UntilMs}}
		// The next calendar shows the effect.
		_, _ = environment.ExecuteOnLedger(ctx, 1, pb.NewDayCommand(&pb.DayCommand{Kind: confirmation}))
	}
}

// copyToStandby gives the standby ledger what it needs to lead the closes, and reports whether it has that.
func (c *Calendar) copyToStandby(ctx context.Context, environment Environment) (isCopied bool, err *pb.Error) {
	if len(c.States) < pb.StandbyLedger || !c.isReachable(1) || !c.isReachable(pb.StandbyLedger) ||
		c.minVersion < machine.VersionCloseProposals {
		return false, nil
	}
	if c.announcedLedgerCount < pb.StandbyLedger {
		// From now on, ledger 1 decides no close alone, even for a gateway that knows no other ledger.
		announcement := &pb.LedgerCommand{Kind: &pb.LedgerCommand_AnnounceLedger{AnnounceLedger: pb.StandbyLedger}}
		_, err := environment.ExecuteOnLedger(ctx, 1, announcement)
		return false, err
	}
	standby := c.States[pb.StandbyLedger-1]
	stored, current := standby.CalendarCopy, c.buildCalendarCopy()
	// The ledgers are read concurrently, so the stored copy may be the newer one.
	if current == nil || stored.GetScheduleSetAtMs() > c.timeMS {
		return false, nil
	}
	if proto.Equal(current, stored) {
		return true, nil
	}
	current.Revision++
	command := pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_StoreCalendarCopy{StoreCalendarCopy: current}})
	result, err := environment.ExecuteOnLedger(ctx, pb.StandbyLedger, command)
	return err == nil && !result.Duplicate, err
}

// buildCalendarCopy keeps the stored revision. It returns nil while the standby ledger, which has no copy yet, could
// miss a close that ledger 1 has decided alone.
func (c *Calendar) buildCalendarCopy() *pb.CalendarCopy {
	first, standby := c.States[0], c.States[pb.StandbyLedger-1]
	stored := standby.CalendarCopy
	current := &pb.CalendarCopy{
		Revision: stored.GetRevision(), Schedule: first.Schedule, ScheduleSetAtMs: first.ScheduleSetAtMs,
		UnscheduledTimeZone: first.UnscheduledTimeZone,
		UncoveredDate:       stored.GetUncoveredDate(), ConfirmedUntilMs: stored.GetConfirmedUntilMs(),
	}
	if gap := standby.UnconfirmedTimeGap; gap != nil && first.UnconfirmedTimeGap == nil && gap.UntilMs <= c.timeMS {
		current.ConfirmedUntilMs = gap.UntilMs
	}
	if stored != nil {
		// The standby ledger records its gaps since its first copy, so a positive value lets it vouch for each later one.
		if current.ConfirmedUntilMs == 0 && first.UnconfirmedTimeGap == nil {
			current.ConfirmedUntilMs = 1
		}
		return current
	}
	last := first.GetLastDay()
	switch {
	case c.findPendingProposal() != nil:
		return nil
	case last.GetPhase() >= pb.DayFenced && last.LedgerCount < pb.StandbyLedger:
		current.UncoveredDate = last.Date
	case last.GetDate() != standby.GetLastDay().GetDate():
		return nil
	}
	return current
}
