package closing_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// outageEnvironment has one idle shard, and its ledger 2 is down.
type outageEnvironment struct {
	*fixture
	businessDate uint32
}

var errLedgerDown = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=2 did not answer")

func (e *outageEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number == 2 {
		return nil, errLedgerDown
	}
	return e.fixture.QueryLedger(ctx, number, query)
}

func (e *outageEnvironment) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	if number == 2 {
		return nil, errLedgerDown
	}
	return e.fixture.ExecuteOnLedger(ctx, number, command)
}

func (*outageEnvironment) GetShardCount() int { return 1 }

func (e *outageEnvironment) QueryShard(
	context.Context, int, *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	return &pb.CoordinatorQueryResult{Day: &pb.ShardDayStatus{BusinessDate: e.businessDate, LedgerCount: 2}}, nil
}

func (e *outageEnvironment) ExecuteOnShard(_ context.Context, _ int, request *pb.CoordinatorRequest) *pb.Error {
	e.businessDate = max(e.businessDate, request.BusinessDate)
	return nil
}

// advanceClosesInOutage returns the shard's business date.
func (f *fixture) advanceClosesInOutage() uint32 {
	environment := &outageEnvironment{fixture: f}
	closer := closing.NewCloser(environment, "gateway-1")
	for range 10 {
		// Errors are expected, as long as the other groups progress.
		_, _ = closer.AdvanceCloses(f.t.Context())
	}
	return environment.businessDate
}

func TestKnownIssueNewFundsSettleAfterLedgerFailsAtCutOff(t *testing.T) {
	f := newFixture(t)
	f.applyText(2, `day {advance {date: 20822 ledger_count: 2}}`)
	f.applyText(1, `transfer {request_id: "early" payer: "alice" payee: "$issuer" amount: 100}`,
		`day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}`,
		`transfer {request_id: "late" payer: "$issuer" payee: "alice" amount: 50}`)
	reserve := buildReserve(1, "cycle", f.advanceClosesInOutage(), 50)
	reserve.Terms.Ledgers = [swap.MaxHops]uint8{1, 3}
	var err error
	if state := f.applySwapCommand(1, reserve); state != pb.LegLocked {
		err = fmt.Errorf("a funded leg on ledger=1 has state=%s, expected %s", state, pb.LegLocked)
	}
	knownissue.ExpectFailure(t, "has state=LEG_STATE_REFUSED", err)
}

func TestKnownIssueHistoryIsBoundedWhileLedgerIsDown(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	f.timeMS += 30 * swap.DayMS
	retain := &pb.RetainCommand{Shard: 1, ShardCount: 1, FirstTimeoutMs: f.timeMS}
	f.applyPayload(1, machine.RoleCoordinator, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		{Kind: &pb.LedgerCommand_Retain{Retain: retain}},
	}}))
	f.advanceClosesInOutage()
	var err error
	if dayCount := (f.timeMS - f.ledgers[0].GetRetainedFromMS()) / swap.DayMS; dayCount > 8 {
		err = fmt.Errorf("ledger=1 retains %d days of history, expected at most 8", dayCount)
	}
	knownissue.ExpectFailure(t, "retains 30 days", err)
}
