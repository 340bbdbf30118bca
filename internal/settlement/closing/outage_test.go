package closing_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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

// failLedgerAtCutOff closes monday until ledger 2 fails, at its command with phase.
func (f *fixture) failLedgerAtCutOff(phase pb.DayPhase) {
	f.applyText(1, `day {advance {date: 20822 ledger_count: 2}}`)
	intercept := func(number uint32, command *pb.DayCommand) *pb.Error {
		if number == 2 && command.GetAdvance().GetPhase() == phase {
			return errLedgerDown
		}
		return nil
	}
	if _, err := closing.NewCloser(interceptingEnvironment{f, intercept}, "").AdvanceCloses(f.t.Context()); err == nil {
		f.t.Fatal("AdvanceCloses has succeeded, expected the error of ledger 2")
	}
}

func TestNewFundsSettleAfterLedgerFailsAtCutOff(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `transfer {request_id: "early" payer: "alice" payee: "$issuer" amount: 100}`)
	f.failLedgerAtCutOff(pb.DayCutOff)
	f.applyText(1, `transfer {request_id: "late" payer: "$issuer" payee: "alice" amount: 50}`)
	businessDate := f.advanceClosesInOutage()
	reserve := buildReserve(1, "cycle", businessDate, 50)
	reserve.Terms.Ledgers = [swap.MaxHops]uint8{1, 3}
	if state := f.applySwapCommand(1, reserve); state != pb.LegLocked {
		t.Errorf("a funded leg on ledger=1 has state=%s, expected %s", state, pb.LegLocked)
	}
	if state := f.lockLeg(2, "before the cut-off", businessDate, 1); state != pb.LegRefused {
		t.Errorf("before its cut-off, ledger=2 gives state=%s, expected %s", state, pb.LegRefused)
	}
	f.advanceCloses()
	if state := f.lockLeg(2, "after the cut-off", businessDate, 1); state != pb.LegLocked {
		t.Errorf("after its cut-off, ledger=2 gives state=%s, expected %s", state, pb.LegLocked)
	}
}

func TestShardKeepsItsDateIfFailedLedgerHasNotBegun(t *testing.T) {
	f := newFixture(t)
	f.failLedgerAtCutOff(pb.DayBegun)
	if businessDate := f.advanceClosesInOutage(); businessDate != 0 {
		t.Errorf("business_date=%d, expected 0", businessDate)
	}
}

// overloadedEnvironment refuses every query of a ledger.
type overloadedEnvironment struct{ *fixture }

func (overloadedEnvironment) QueryLedger(context.Context, uint32, *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the ledger is overloaded")
}

func TestFailedReadOfBegunDayIsUnavailable(t *testing.T) {
	_, err := closing.ReadBegunDay(t.Context(), overloadedEnvironment{newFixture(t)}, monday)
	if expected := pb.ErrorCode_ERROR_CODE_UNAVAILABLE; err.GetCode() != expected {
		t.Errorf("error=%v, expected code=%s", err, expected)
	}
}

// The fixture's close has no shard, so the outage's shard has missed the cut-off and the fence.
func TestShardThatMissedFenceGetsItsDateWhileLedgerIsDown(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	if businessDate := f.advanceClosesInOutage(); businessDate != monday+1 {
		t.Errorf("business_date=%d, expected %d", businessDate, monday+1)
	}
}
