package closing_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// In each case, one ledger begins monday and fails before its cut-off. See journal/decisions/close-without-a-ledger.md.
func TestLostProposalGivesNoSecondClose(t *testing.T) {
	beginClose := func(outage *outageEnvironment) *pb.Error {
		calendar, err := closing.ReadPartialCalendar(outage.t.Context(), outage, monday)
		if err == nil {
			_, err = calendar.BeginClose(outage.t.Context(), outage, &pb.LedgerDay{Date: monday})
		}
		return err
	}
	beginMonday := func(outage *outageEnvironment) {
		if err := beginClose(outage); err != nil {
			outage.t.Fatal(err)
		}
	}
	testCases := map[string]func(outage *outageEnvironment){
		"ledger 2 loses the proposal": func(outage *outageEnvironment) {
			beginMonday(outage)
			outage.rollBackLedger(2)
			outage.lossTimesMS[2] = outage.timeMS
		},
		"shard 1 loses the decision": func(outage *outageEnvironment) {
			outage.downLedger = 2
			beginMonday(outage)
			outage.closeProposal, outage.shardLossTimeMS = nil, outage.timeMS
		},
		"only shard 1 keeps an earlier decision": func(outage *outageEnvironment) {
			outage.closeProposal = &pb.CloseProposal{Date: monday + 1, LedgerCount: 2, PayDue: true}
			outage.lossTimesMS[1] = outage.timeMS
			// The earlier decision may win.
			_ = beginClose(outage)
		},
	}
	for name, prepareLoss := range testCases {
		t.Run(name, func(t *testing.T) {
			outage := newFixture(t).startStandbyOutage(0)
			prepareLoss(outage)
			outage.downLedger = 1
			// A refusal is a correct result.
			_ = outage.closeReachableLedgers(monday + 1)
			outage.downLedger = 0
			if err := outage.advanceBeyondLedgerWait(); err != nil {
				t.Errorf("the closes fail with every ledger reachable: %s", err.Message)
			}
		})
	}
}

func TestCloseAfterTheFirstOneSinceALossNeedsOnlyOneLedger(t *testing.T) {
	f := newFixture(t)
	outage := f.startStandbyOutage(1)
	outage.lossTimesMS[2], outage.shardLossTimeMS = f.timeMS, f.timeMS
	requireErrorText(t, outage.closeReachableLedgers(monday), "accepted loss")
	f.timeMS++
	outage.endOutage()
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
	outage.downLedger = 1
	if err := outage.closeReachableLedgers(monday + 1); err != nil {
		t.Fatal(err)
	}
}

// grownShardEnvironment has a shard that knows the added ledger.
type grownShardEnvironment struct{ *outageEnvironment }

func (e grownShardEnvironment) ListLedgers() []*pb.LedgerDescription { return e.fixture.ListLedgers() }

func (e grownShardEnvironment) QueryShard(ctx context.Context, shard int, query *pb.CoordinatorQuery) (*pb.CoordinatorQueryResult, *pb.Error) {
	result, err := e.outageEnvironment.QueryShard(ctx, shard, query)
	result.Day.LedgerCount = 3
	return result, err
}

func TestLostDayIsClosedAgainWithoutALedgerThatWasAddedLater(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"unannounced": false, "announced": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.closeDay(monday - 1)
			f.addLedger()
			f.closeDay(monday)
			if f.rollBackLedger(1); isAnnounced {
				f.applyText(1, `announce_ledger: 3`)
			}
			f.closer = closing.NewCloser(grownShardEnvironment{&outageEnvironment{fixture: f}}, "gateway-1")
			f.advanceCloses()
			f.closeDay(monday + 1)
			days := f.readCalendar().ListDays()
			for _, day := range days {
				if day.Phase != pb.DayClosed {
					t.Errorf("day={%v}, expected a closed one", day)
				}
			}
			if !isAnnounced && len(days[0].Ledgers) != 2 {
				t.Errorf("day={%v}, expected the two ledgers of its first close", days[0])
			}
		})
	}
}
