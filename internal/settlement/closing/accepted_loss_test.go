package closing_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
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

// acceptLoss makes a ledger await its lost legs.
func (f *fixture) acceptLoss(number uint32) {
	f.index++
	f.histories[number-1].Apply(f.ledgers[number-1], &machine.Entry{Index: f.index, Version: f.version, TimeMS: f.timeMS, FollowsLoss: true})
}

func TestOtherLedgersCloseWhileOneAwaitsItsLostLegs(t *testing.T) {
	for lostLedger := uint32(1); lostLedger <= 2; lostLedger++ {
		t.Run(fmt.Sprint("ledger=", lostLedger), func(t *testing.T) {
			f := newFixture(t)
			outage := f.startStandbyOutage(0)
			require.NoError(t, closeDate(outage, monday-1))
			f.rollBackLedger(lostLedger)
			f.acceptLoss(lostLedger)
			expected := []pb.DayPhase{pb.DayClosed, pb.DayClosed}
			expected[lostLedger-1] = dayUnknown
			for _, date := range []uint32{monday, monday + 1} {
				require.NoError(t, closeDate(outage, date))
				f.requireLedgerPhases(date, expected...)
			}
			if day := f.readCalendar().States[2-lostLedger].FindDay(monday); day.CompleteFromMs != 0 {
				t.Errorf("complete_from_ms=%d, expected 0 after the cluster's first day", day.CompleteFromMs)
			}
			f.applyText(lostLedger, `completion {finish: true}`)
			outage.endOutage()
			outage.endOutage()
			f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayClosed)
		})
	}
}

func closeDate(outage *outageEnvironment, date uint32) error {
	if err := outage.closeReachableLedgers(date); err != nil {
		return err
	}
	return nil
}

func TestLedgerOfVersion7StoresNoProposalWhileItAwaitsItsLostLegs(t *testing.T) {
	f := newFixtureWithVersion(t, machine.VersionWaitingLegs-1)
	outage := f.startStandbyOutage(0)
	f.acceptLoss(1)
	requireErrorText(t, outage.closeReachableLedgers(monday), "closes no day")
}
