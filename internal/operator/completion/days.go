package completion

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// repeatCutOffs cuts off each day that precedes the business date of one of lost, unless a leg of that day waits. A
// repeated transfer would otherwise fall into that day, and could spend the funds of a later leg.
func (c *completer) repeatCutOffs(ctx context.Context, lost []*lostCycle) error {
	latestDate, waitingDate := uint32(0), uint32(math.MaxUint32)
	for _, cycle := range lost {
		date := cycle.claim.GetTerms().GetBusinessDate()
		if latestDate = max(latestDate, date); cycle.isWaiting() {
			waitingDate = min(waitingDate, date)
		}
	}
	if !c.awaitsCompletion || c.version < machine.VersionWaitingLegs || latestDate == 0 {
		return nil
	}
	days, err := c.listLostCutOffs(ctx)
	for _, day := range days {
		// Each cut-off needs an entry of its own, whose cursor ends the day.
		if err == nil && day.Date < min(latestDate, waitingDate) {
			_, err = c.executeCommands(ctx, []*pb.CompletionCommand{{Kind: &pb.CompletionCommand_CutOffDay{CutOffDay: day}}})
		}
	}
	return err
}

// listLostCutOffs returns, in order, the parameters of each day of the other ledgers that follows the target's last cut-off.
func (c *completer) listLostCutOffs(ctx context.Context) (days []*pb.LedgerDay, err error) {
	var lastCutOffDate uint32
	daysByDate := map[uint32]*pb.LedgerDay{}
	for _, ledger := range c.ledgers {
		result, err := queryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{}}}})
		if err != nil {
			return nil, err
		}
		for _, day := range result.Day.GetState().GetDays() {
			if ledger == c.target && day.Phase >= pb.DayCutOff {
				lastCutOffDate = day.Date
			}
			merged := cmp.Or(daysByDate[day.Date], &pb.LedgerDay{Date: day.Date})
			merged.PayDue, merged.Actor = merged.PayDue || day.PayDue, cmp.Or(merged.Actor, day.Actor)
			merged.LedgerCount, merged.CompleteFromMs = max(merged.LedgerCount, day.LedgerCount), max(merged.CompleteFromMs, day.CompleteFromMs)
			daysByDate[day.Date] = merged
		}
	}
	for _, date := range slices.Sorted(maps.Keys(daysByDate)) {
		if day := daysByDate[date]; date > lastCutOffDate && day.LedgerCount >= c.target.Number {
			days = append(days, day)
		}
	}
	return days, nil
}
