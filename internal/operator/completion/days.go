package completion

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addLostDays tells the ledger which days it has lost, so that it keeps the funds of later legs from their payments.
func (c *completer) addLostDays(ctx context.Context) error {
	if !c.awaitsCompletion || c.version < machine.VersionWaitingLegs {
		return nil
	}
	days, err := c.listLostCutOffs(ctx)
	if err != nil {
		return err
	}
	var commands []*pb.CompletionCommand
	for _, day := range days {
		commands = append(commands, &pb.CompletionCommand{Kind: &pb.CompletionCommand_AddLostDay{AddLostDay: day}})
	}
	_, err = c.executeCommands(ctx, commands)
	return err
}

// repeatCutOffs cuts off each lost day that precedes the business date of one of lost or of a completed leg, unless one
// of lost waits in that day. The payments of the later days can then be repeated. It needs no other group.
func (c *completer) repeatCutOffs(ctx context.Context, lost []*lostCycle) error {
	state, err := readDayState(ctx, c.target)
	latestDate, waitingDate := state.GetCompletedBusinessDate(), uint32(math.MaxUint32)
	for _, cycle := range lost {
		date := cycle.claim.GetTerms().GetBusinessDate()
		if latestDate = max(latestDate, date); cycle.isWaiting() {
			waitingDate = min(waitingDate, date)
		}
	}
	for _, day := range state.GetLostDays() {
		// Each cut-off needs an entry of its own, whose cursor ends the day.
		if err == nil && day.Date < min(latestDate, waitingDate) {
			_, err = c.executeCommands(ctx, []*pb.CompletionCommand{{Kind: &pb.CompletionCommand_CutOffDay{CutOffDay: day}}})
		}
	}
	return err
}

func readDayState(ctx context.Context, ledger *groupclient.Ledger) (*pb.DayState, error) {
	result, err := queryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{}}}})
	return result.GetDay().GetState(), err
}

// listLostCutOffs returns, in order, the parameters of each day of the other ledgers that follows the target's last cut-off.
func (c *completer) listLostCutOffs(ctx context.Context) (days []*pb.LedgerDay, err error) {
	var lastCutOffDate uint32
	daysByDate := map[uint32]*pb.LedgerDay{}
	for _, ledger := range c.ledgers {
		state, err := readDayState(ctx, ledger)
		if err != nil {
			return nil, err
		}
		for _, day := range state.GetDays() {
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
