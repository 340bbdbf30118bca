package closing_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDebtPostedInEntryOfCutOffIsUnpaid(t *testing.T) {
	f := newFixture(t)
	request := &pb.LedgerRequest{}
	require.NoError(t, prototext.Unmarshal([]byte(`
		commands {day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}}
		commands {post {debtor: "alice" id: "same entry" creditor: "bob" amount: 7}}`), request))
	f.applyPayload(1, machine.RoleGateway, pb.Encode(request))
	f.applyText(1, `post {debtor: "alice" id: "next entry" creditor: "bob" amount: 8}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent unpaid=7", "0 0 unpaid=100")
}

func TestDebtCancelledInFlightKeepsReferenceAndUnpaidRow(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `pay_obligation {request_id: "before" debtor: "alice" id: "debt" amount: 10}`)
	reserve := buildReserve(1, "refused", 0, 30)
	reserve.Lock = false
	f.applySwapCommand(1, reserve)
	f.closeDay(monday)
	f.applyText(1, `pay_obligation {request_id: "after" debtor: "alice" id: "debt" amount: 20}`,
		`cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`)
	f.applySwapCommand(1, &wire.Command{
		Kind: wire.CommandCancel, Terms: reserve.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT,
	})
	f.advanceCloses()
	f.requireStatements("0 +100 -10rent 90 unpaid=20rent", "0 0 unpaid=100")
}

// largeIndexEnvironment has a currency code that makes each index exceed one command.
type largeIndexEnvironment struct{ interceptingEnvironment }

const maxCommandBytes = 8 << 20

func (e largeIndexEnvironment) ListLedgers() []*pb.LedgerDescription {
	ledgers := e.fixture.ListLedgers()
	for _, description := range ledgers {
		description.Currency = strings.Repeat("X", maxCommandBytes)
	}
	return ledgers
}

func TestDayWithIndexAboveCommandLimitCloses(t *testing.T) {
	f := newFixture(t)
	checkSize := func(_ uint32, command *pb.DayCommand) *pb.Error {
		if size := command.SizeVT(); size > maxCommandBytes {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "the command has %d bytes", size)
		}
		return nil
	}
	f.closer = closing.NewCloser(largeIndexEnvironment{interceptingEnvironment{f, checkSize}}, "gateway-1")
	f.closeDay(monday)
	f.requireStatements("0 +100 100 unpaid=100rent", "0 0 unpaid=100")
}

func TestStatementsAreBuiltAgainOnlyAfterRetryableError(t *testing.T) {
	const roundCount = 10
	for code, isRepeated := range map[pb.ErrorCode]bool{
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE: false, pb.ErrorCode_ERROR_CODE_UNAVAILABLE: true,
	} {
		f, storeCount := newFixture(t), 0
		f.applyText(1, `day {advance {date: 20822 ledger_count: 2}}`)
		closer := closing.NewCloser(interceptingEnvironment{f, func(number uint32, command *pb.DayCommand) *pb.Error {
			if number == 1 && command.GetStoreBlocks() != nil {
				storeCount++
				return pb.NewError(code, "injected")
			}
			return nil
		}}, "gateway-1")
		var err *pb.Error
		for range roundCount {
			_, err = closer.AdvanceCloses(t.Context())
		}
		if err.GetCode() != code || storeCount > 1 != isRepeated {
			t.Errorf("code=%s: error=%v after store_count=%d, expected is_repeated=%t", code, err, storeCount, isRepeated)
		}
		// Another closer stands for a gateway that has restarted.
		f.advanceCloses()
		f.requireStatements("0 +100 100 unpaid=100rent", "0 0 unpaid=100")
	}
}

func TestStatementsAreBuiltOnceTheCauseOfAnErrorHasEnded(t *testing.T) {
	f, injected := newFixture(t), pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "the disk is full")
	f.applyText(1, `day {advance {date: 20822 ledger_count: 2}}`)
	f.closer = closing.NewCloser(interceptingEnvironment{f, func(_ uint32, command *pb.DayCommand) *pb.Error {
		if command.GetStoreBlocks() != nil {
			return injected
		}
		return nil
	}}, "gateway-1")
	for range 10 {
		_, _ = f.closer.AdvanceCloses(t.Context())
	}
	injected = nil
	f.runUntil(f.timeMS + 5*60_000)
	f.advanceCloses()
	f.requireLedgerPhases(monday, pb.DayClosed, pb.DayClosed)
}

// silentShardEnvironment has one shard, whose queries time out and take the ledgers' clocks 5 s forward.
type silentShardEnvironment struct{ *fixture }

func (silentShardEnvironment) GetShardCount() int { return 1 }

func (e silentShardEnvironment) QueryShard(
	context.Context, int, *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	e.timeMS += 5000
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the shard did not answer")
}

func TestScheduledCutOffDoesNotWaitForShard(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday - 1)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "00:01"}}}`)
	closer := closing.NewCloser(silentShardEnvironment{f}, "gateway-1")
	const dueAtMS, intervalMS = startTimeMS + 60_000, 1000
	for f.timeMS = dueAtMS - intervalMS; f.timeMS < dueAtMS+10*intervalMS; {
		f.applyText(1, `day {advance {}}`)
		if isInProgress, _ := closer.AdvanceCutOffs(t.Context()); !isInProgress {
			f.timeMS += intervalMS
		}
	}
	if actual := f.readCalendar().States[0].FindDay(monday).GetCutOffAtMs(); actual != dueAtMS {
		t.Errorf("cut_off_at_ms=%d, expected %d", actual, dueAtMS)
	}
}

func TestDebtSettledByLaterDayKeepsItsHold(t *testing.T) {
	// An empty holder leaves the debt without a hold.
	for _, holder := range []string{"alice", "bob", ""} {
		for _, isPaidByLeg := range []bool{false, true} {
			t.Run(fmt.Sprintf("holder=%s,is_paid_by_leg=%t", holder, isPaidByLeg), func(t *testing.T) {
				f := newFixture(t)
				_, beginError := closing.BeginClose(t.Context(), f, &pb.LedgerDay{Date: monday})
				_, cutOffError := f.closer.AdvanceCutOffs(t.Context())
				if beginError != nil || cutOffError != nil {
					t.Fatal(beginError, cutOffError)
				}
				if isPaidByLeg {
					f.lockLeg(1, "later", monday+1, 100)
				}
				if holder != "" {
					f.applyText(1, fmt.Sprintf(
						`hold_obligation {request_id: "hold" debtor: "alice" id: "debt" party: %q held: true}`, holder))
				}
				if isPaidByLeg {
					f.claimLeg(1, "later")
				} else {
					f.applyText(1, `pay_obligation {request_id: "pay" debtor: "alice" id: "debt" amount: 100}`)
				}
				f.advanceCloses()
				var unpaid []*pb.UnpaidDebt
				dates := []string{swap.FormatDate(monday)}
				for part, err := range archive.Source(f.readArchive).IterateStatements(t.Context(), dates, "alice") {
					require.NoError(t, err)
					unpaid = append(unpaid, part.Unpaid...)
				}
				if len(unpaid) != 2 || unpaid[0].Amount != 100 || unpaid[0].IsHeld != (holder != "") {
					t.Errorf("unpaid=%v, expected 2 debts, the first with amount=100 and is_held=%t", unpaid, holder != "")
				}
			})
		}
	}
}

// Ledger 1 writes the time index record of second 1 at 1100 ms, and ledger 2 only with its leg of the cycle.
func TestFirstDayHasWholeCyclesAtEveryHorizon(t *testing.T) {
	for _, testCase := range []struct {
		horizonMS, cycleTimeMS int64
		expectedCycleCount     uint64
	}{
		{1000, 1500, 1}, {1101, 1500, 0}, {1500, 1500, 0}, {1101, 1999, 0}, {1501, 1500, 0},
		{1101, 2000, 1}, {2000, 2000, 1},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			f := newFixture(t)
			f.timeMS = startTimeMS + 1100
			f.applyText(1, `transfer {request_id: "c" payer: "$issuer" payee: "alice" amount: 1}`)
			f.timeMS = startTimeMS + testCase.cycleTimeMS
			for number := uint32(1); number <= 2; number++ {
				f.lockLeg(number, "cycle", 0, 30)
				f.claimLeg(number, "cycle")
			}
			f.timeMS += 40_000
			for _, history := range f.histories {
				history.BeginEntry(f.index, f.timeMS, startTimeMS+testCase.horizonMS)
			}
			f.closeDay(monday)
			report, err := days.VerifyDays(t.Context(), f.readArchive, []string{swap.FormatDate(monday)})
			require.NoError(t, err)
			if report.CycleCount != testCase.expectedCycleCount {
				t.Errorf("CycleCount = %d, expected %d", report.CycleCount, testCase.expectedCycleCount)
			}
		})
	}
}
