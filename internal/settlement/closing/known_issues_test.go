package closing_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// countRetainedDays closes 30 consecutive days without downLedger, which may be 0, and returns ledger 1's days of history.
func countRetainedDays(t *testing.T, downLedger uint32) int64 {
	f := newFixture(t)
	f.closeDay(monday)
	outage := f.startStandbyOutage(downLedger)
	for date := uint32(monday + 1); date <= monday+30; date++ {
		f.runUntil(int64(date) * swap.DayMS)
		require.NoError(t, closeDate(outage, date))
	}
	return (f.timeMS - f.getRetainedFromMS()) / swap.DayMS
}

// See journal/bugs/close/close-waits-for-ledger.md.
func TestKnownIssueHistoryIsBoundedWhileLedgerIsDown(t *testing.T) {
	if dayCount := countRetainedDays(t, 0); dayCount > 8 {
		t.Fatalf("without an outage, ledger=1 retains %d days of history, expected at most 8", dayCount)
	}
	var err error
	if dayCount := countRetainedDays(t, 2); dayCount > 8 {
		err = fmt.Errorf("ledger=1 retains %d days of history, expected at most 8", dayCount)
	}
	knownissue.ExpectFailure(t, "retains 30 days", err)
}

// getRetainedFromMS returns the start of the history that ledger 1 retains if no cycle is unfinished.
func (f *fixture) getRetainedFromMS() int64 {
	retain := &pb.RetainCommand{Shard: 1, ShardCount: 1, FirstTimeoutMs: f.timeMS}
	f.applyPayload(1, machine.RoleCoordinator, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		{Kind: &pb.LedgerCommand_Retain{Retain: retain}},
	}}))
	return f.ledgers[0].GetRetainedFromMS()
}

// See journal/decisions/close-without-a-ledger.md.
func TestKnownIssueFirstDayClosesWithoutALedgerOfItsCurrency(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(2)
	f.closer = closing.NewCloser(singleCurrencyEnvironment{outage}, "gateway-1")
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	var err error
	if phase := f.readCalendar().States[0].FindDay(monday).Phase; phase != pb.DayClosed {
		err = fmt.Errorf("ledger=1 has phase=%s, expected %s", phase, pb.DayClosed)
	}
	knownissue.ExpectFailure(t, "FENCED", err)
}

// See journal/decisions/close-drains-legs.md.
func TestKnownIssueLedgerInDoubtSharesCyclesWithAClosedOne(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(0)
	f.applyText(2, `set_paused {request_id: "pause" paused: true}`)
	f.lockLeg(1, "in doubt", 0, 30)
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	f.applyText(2, `set_paused {request_id: "resume" paused: false}`)
	var err error
	if state := f.lockLeg(2, "shared", slices.Min(outage.ledgerBusinessDates), 1); state != pb.LegLocked {
		err = fmt.Errorf("a funded leg on ledger=2 has state=%s, expected %s", state, pb.LegLocked)
	}
	knownissue.ExpectFailure(t, "REFUSED", err)
}

// Ledgers 1 and 2 cannot tell their common outage from a start with wrong clocks.
func TestKnownIssueScheduledCloseRunsAfterAnOutageOfAnHour(t *testing.T) {
	f := newScheduledFixture(t)
	f.restartAfterTimeGap(swap.DayMS)
	_, closeError := f.closer.AdvanceCloses(t.Context())
	var err error
	if len(f.readCalendar().ListDays()) == 0 {
		err = fmt.Errorf("no close has begun after its scheduled time, with error=%q", closeError.GetMessage())
	}
	knownissue.ExpectFailure(t, "day confirm-time", err)
}

// shardOutageEnvironment has a shard that is down too.
type shardOutageEnvironment struct{ *outageEnvironment }

var errShardDown = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the shard did not answer")

func (shardOutageEnvironment) QueryShard(context.Context, int, *pb.CoordinatorQuery) (*pb.CoordinatorQueryResult, *pb.Error) {
	return nil, errShardDown
}

func (shardOutageEnvironment) ExecuteOnShard(context.Context, int, *pb.CoordinatorRequest) *pb.Error {
	return errShardDown
}

// See journal/decisions/close-without-a-ledger.md.
func TestKnownIssueCloseBeginsWithoutLedger1AndShard1(t *testing.T) {
	f := newFixture(t)
	outage := shardOutageEnvironment{f.startStandbyOutage(1)}
	calendar, closeError := closing.ReadPartialCalendar(t.Context(), outage, monday)
	if closeError == nil {
		_, closeError = calendar.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: monday})
	}
	var err error
	if closeError != nil {
		err = closeError
	}
	knownissue.ExpectFailure(t, "did not answer", err)
}
