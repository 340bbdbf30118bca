package closing_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// outageEnvironment has one idle shard, and one ledger that is down.
type outageEnvironment struct {
	*fixture
	downLedger uint32
	// shardVersion is 0 for a shard of the previous release. ledgerBusinessDates has the last request's.
	businessDate, shardVersion uint32
	ledgerBusinessDates        []uint32
	closeProposal              *pb.CloseProposal
	scheduleSetAtMS            int64
	// lossTimesMS is indexed by ledger.
	lossTimesMS     [4]int64
	shardLossTimeMS int64
}

var errLedgerDown = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the ledger did not answer")

func (e *outageEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number == e.downLedger {
		return nil, errLedgerDown
	}
	result, err := e.fixture.QueryLedger(ctx, number, query)
	result.LossAcceptedBeforeMs = e.lossTimesMS[number]
	return result, err
}

func (e *outageEnvironment) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	if number == e.downLedger {
		return nil, errLedgerDown
	}
	return e.fixture.ExecuteOnLedger(ctx, number, command)
}

func (*outageEnvironment) GetShardCount() int { return 1 }

func (e *outageEnvironment) QueryShard(
	context.Context, int, *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	return &pb.CoordinatorQueryResult{Day: &pb.ShardDayStatus{
		BusinessDate: e.businessDate, LedgerBusinessDates: e.ledgerBusinessDates, LedgerCount: 2, Version: e.shardVersion,
		CloseProposal: e.closeProposal, ScheduleSetAtMs: e.scheduleSetAtMS, LossAcceptedBeforeMs: e.shardLossTimeMS,
	}}, nil
}

func (e *outageEnvironment) ExecuteOnShard(_ context.Context, _ int, request *pb.CoordinatorRequest) *pb.Error {
	if e.closeProposal.IsReplacedBy(request.CloseProposal) {
		e.closeProposal = request.CloseProposal
	}
	e.scheduleSetAtMS = max(e.scheduleSetAtMS, request.ScheduleSetAtMs)
	if request.BusinessDate != 0 {
		e.businessDate, e.ledgerBusinessDates = max(e.businessDate, request.BusinessDate), request.LedgerBusinessDates
	}
	return nil
}

// advanceClosesInOutage returns the shard's business date.
func (f *fixture) advanceClosesInOutage() uint32 {
	environment := &outageEnvironment{fixture: f, downLedger: 2}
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
	_, err := closing.ReadBegunDay(t.Context(), overloadedEnvironment{newFixture(t)}, monday, true)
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

// ListLedgers gives each ledger its own currency.
func (e *outageEnvironment) ListLedgers() []*pb.LedgerDescription {
	return []*pb.LedgerDescription{{Ledger: 1, Currency: "USD"}, {Ledger: 2, Currency: "CHF"}}
}

// startOutage makes the fixture's closer lose downLedger.
func (f *fixture) startOutage(downLedger uint32) *outageEnvironment {
	environment := &outageEnvironment{fixture: f, downLedger: downLedger, shardVersion: machine.NewestVersion}
	f.closer = closing.NewCloser(environment, "gateway-1")
	return environment
}

// closeReachableLedgers begins the close of date with payments, and advances it beyond the wait for a ledger.
func (e *outageEnvironment) closeReachableLedgers(date uint32) *pb.Error {
	calendar, err := closing.ReadPartialCalendar(e.t.Context(), e, date)
	if err == nil {
		_, err = calendar.BeginClose(e.t.Context(), e, &pb.LedgerDay{Date: date, PayDue: true})
	}
	if err != nil {
		return err
	}
	return e.advanceBeyondLedgerWait()
}

// advanceBeyondLedgerWait returns the error of the closer's last step.
func (e *outageEnvironment) advanceBeyondLedgerWait() (err *pb.Error) {
	for range 10 {
		e.runUntil(e.timeMS + 2000)
		_, err = e.closer.AdvanceCloses(e.t.Context())
	}
	return err
}

func (f *fixture) requireLedgerPhases(date uint32, expected ...pb.DayPhase) {
	f.t.Helper()
	for index, state := range f.readCalendar().States {
		if actual := state.FindDay(date).GetPhase(); actual != expected[index] {
			f.t.Fatalf("date=%d has phase=%s on ledger=%d, expected %s", date, actual, index+1, expected[index])
		}
	}
}

func TestLedgerThatWasDownClosesAndPaysAfterTheOthers(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(2)
	for _, date := range []uint32{monday, monday + 1} {
		if err := outage.closeReachableLedgers(date); err != nil {
			t.Fatal(err)
		}
		f.requireLedgerPhases(date, pb.DayClosed, pb.DayPhase_DAY_PHASE_UNSPECIFIED)
	}
	if actual, expected := outage.ledgerBusinessDates, []uint32{monday + 2, 0}; !slices.Equal(actual, expected) ||
		f.closer.GetClosedDate() != 0 {
		t.Errorf("ledger_business_dates=%v and closed_date=%d, expected %v and 0", actual, f.closer.GetClosedDate(), expected)
	}
	outage.downLedger = 0
	f.advanceCloses()
	if actual := outage.ledgerBusinessDates; actual[1] != monday+2 || f.closer.GetClosedDate() != monday+1 {
		t.Errorf("ledger_business_dates=%v and closed_date=%d, expected %d and %d", actual, f.closer.GetClosedDate(),
			monday+2, monday+1)
	}
	f.requireStatements("0 +100 -100rent 0", "0 +100 100", "0 0", "100 100")
}

func TestCloseWithoutALedgerIsRefusedBeforeTheUpgrade(t *testing.T) {
	f := newFixtureWithVersion(t, machine.VersionLedgerBusinessDates-1)
	if err := f.startOutage(2).closeReachableLedgers(monday); !strings.Contains(err.GetMessage(), "every ledger until") {
		t.Errorf("error=%v, expected one that asks for the upgrade", err)
	}
}

func TestFirstDayWaitsForEveryLedgerOfItsCurrency(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(2)
	f.closer = closing.NewCloser(singleCurrencyEnvironment{outage}, "gateway-1")
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	f.requireLedgerPhases(monday, pb.DayFenced, pb.DayPhase_DAY_PHASE_UNSPECIFIED)
	outage.downLedger = 0
	f.advanceCloses()
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
	outage.downLedger = 2
	if err := outage.closeReachableLedgers(monday + 1); err != nil {
		t.Fatal(err)
	}
	f.requireLedgerPhases(monday+1, pb.DayClosed, pb.DayPhase_DAY_PHASE_UNSPECIFIED)
}

type singleCurrencyEnvironment struct{ *outageEnvironment }

func (e singleCurrencyEnvironment) ListLedgers() []*pb.LedgerDescription {
	return e.fixture.ListLedgers()
}

func TestHistorySinceAnOutageIsKeptUntilTheLedgerHasClosed(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday - 1)
	outage := f.startOutage(2)
	for date := uint32(monday); date < monday+3; date++ {
		f.runUntil(int64(date+1) * swap.DayMS)
		if err := outage.closeReachableLedgers(date); err != nil {
			t.Fatal(err)
		}
	}
	if fromMS := f.getRetainedFromMS(); fromMS > startTimeMS {
		t.Errorf("ledger=1 retains history from %d, expected at most %d", fromMS, startTimeMS)
	}
	outage.downLedger = 0
	f.advanceCloses()
	f.closeDay(monday + 3)
	if fromMS := f.getRetainedFromMS(); fromMS <= startTimeMS {
		t.Errorf("after the outage, ledger=1 retains history from %d, expected more than %d", fromMS, startTimeMS)
	}
}

// A new closer has a partial calendar, in which only ledger 2 has a cut-off.
func TestLedgerThatFailedAfterBeginningPaysBeforeItsCutOff(t *testing.T) {
	for _, version := range []uint8{machine.VersionClosePaymentRounds, machine.NewestVersion} {
		f := newFixtureWithVersion(t, version)
		outage := f.startStandbyOutage(0)
		if _, err := closing.BeginClose(t.Context(), outage, &pb.LedgerDay{Date: monday, PayDue: true}); err != nil {
			t.Fatal(err)
		}
		outage.downLedger = 1
		if err := outage.advanceBeyondLedgerWait(); err != nil {
			t.Fatal(err)
		}
		outage.downLedger = 0
		_, _ = closing.NewCloser(silentThirdLedgerEnvironment{outage}, "gateway-2").AdvanceCloses(t.Context())
		f.advanceCloses()
		f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
		f.requireOpenDebts(1)
	}
}

// silentThirdLedgerEnvironment lists a third ledger, which never answers.
type silentThirdLedgerEnvironment struct{ *outageEnvironment }

func (e silentThirdLedgerEnvironment) ListLedgers() []*pb.LedgerDescription {
	return append(e.outageEnvironment.ListLedgers(), &pb.LedgerDescription{Ledger: 3, Currency: "EUR"})
}

func (e silentThirdLedgerEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number == 3 {
		return nil, errLedgerDown
	}
	return e.outageEnvironment.QueryLedger(ctx, number, query)
}

// Ledger 2 loses the cycle's history during its outage. Each ledger has its own currency.
func TestFirstDayOmitsCycleThatExpiredOnLedgerOfAnotherCurrency(t *testing.T) {
	f := newFixture(t)
	f.lockLeg(1, "cycle", 0, 30)
	f.lockLeg(2, "cycle", 0, 30)
	f.claimLeg(1, "cycle")
	f.claimLeg(2, "cycle")
	outage := f.startOutage(2)
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	f.requireLedgerPhases(monday, pb.DayFenced, pb.DayPhase_DAY_PHASE_UNSPECIFIED)
	outage.downLedger = 0
	f.closer = closing.NewCloser(expiredHistoryEnvironment{outage}, "gateway-1")
	f.advanceCloses()
	f.requireStatements("-30 +100 -70rent 0", "30 +70 100")
}

// expiredHistoryEnvironment reports that ledger 2 has no complete history of the cycles of buildReserve.
type expiredHistoryEnvironment struct{ *outageEnvironment }

func (e expiredHistoryEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := e.outageEnvironment.QueryLedger(ctx, number, query)
	if err == nil && number == 2 {
		result.CompleteFromMs = startTimeMS + 30_001
	}
	return result, err
}
