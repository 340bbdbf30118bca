package closing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// requireStatements verifies the days from monday on, and compares alice's accounts
// with expected, each as "OPENING CHANGE... CLOSING" and then its unpaid debts.
func (f *fixture) requireStatements(expected ...string) {
	f.t.Helper()
	var dates, actual []string
	for _, day := range f.readCalendar().ListDays() {
		dates = append(dates, day.Date)
	}
	_, err := days.VerifyDays(f.t.Context(), f.readArchive, dates)
	require.NoError(f.t, err)
	for part, err := range archive.Source(f.readArchive).IterateStatements(f.t.Context(), dates, "alice") {
		require.NoError(f.t, err)
		text := fmt.Sprint(part.OpeningBalance)
		for _, entry := range part.Entries {
			text += fmt.Sprintf(" %+d%s", entry.BalanceChange, entry.Reference)
		}
		text += fmt.Sprint(" ", part.ClosingBalance)
		for _, debt := range part.Unpaid {
			text += fmt.Sprintf(" unpaid=%d%s", debt.Amount, debt.Reference)
		}
		actual = append(actual, text)
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("statements = %q, expected %q", actual, expected)
	}
}

func TestCycleAcrossTheCutOffIsInItsOwnDay(t *testing.T) {
	f := newFixture(t)
	for number := range uint32(2) {
		f.lockLeg(number+1, "old", 0, 30)
		f.lockLeg(number+1, "new", monday+1, 70)
	}
	// Each cycle has one claim on either side of the cut-off.
	f.claimLeg(2, "old")
	f.claimLeg(2, "new")
	f.closeDay(monday)
	if day := f.readCalendar().ListDays()[0]; day.Phase != pb.DayFenced || day.Ledgers[1].Phase != pb.DayClosed {
		t.Fatalf("day = {%v}, expected only ledger 1 to wait for its open leg", day)
	}
	// A later day also closes the debt, which was unpaid at the cut-off all the same.
	f.claimLeg(1, "new")
	f.applyText(1, `transfer {request_id: "late" payer: "$issuer" payee: "alice" amount: 5}`,
		`post {debtor: "alice" id: "late" creditor: "bob" amount: 9}`)
	f.claimLeg(1, "old")
	f.advanceCloses()
	f.closeDay(monday + 1)
	f.requireStatements(
		"0 +100 -30rent 70 unpaid=70rent", "0 +30 30 unpaid=70", "70 -70rent +5 5 unpaid=9", "30 +70 100")
}

func TestOpenLegDoesNotDelayTheNextCutOff(t *testing.T) {
	f := newFixture(t)
	f.lockLeg(1, "slow", 0, 30)
	f.lockLeg(2, "slow", 0, 30)
	f.closeDay(monday)
	f.applyText(1, `transfer {request_id: "second" payer: "$issuer" payee: "alice" amount: 2}`)
	f.closeDay(monday + 1)
	f.applyText(1, `transfer {request_id: "third" payer: "$issuer" payee: "alice" amount: 3}`)
	f.claimLeg(2, "slow")
	f.claimLeg(1, "slow")
	f.advanceCloses()
	f.requireStatements("0 +100 -30rent 70 unpaid=70rent", "0 +30 30 unpaid=70", "70 +2 72 unpaid=70rent",
		"30 30 unpaid=70")
}

func TestClosedDayAcceptsNoLeg(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	for date, expected := range map[uint32]pb.LegState{0: pb.LegRefused, monday: pb.LegRefused,
		monday + 1: pb.LegLocked} {
		if actual := f.lockLeg(1, fmt.Sprint("cycle-", date), date, 1); actual != expected {
			t.Errorf("a leg with business_date=%d has state=%s, expected %s", date, actual, expected)
		}
	}
}

func TestLegCannotSpendTheFundsOfALaterDay(t *testing.T) {
	for name, addLaterFunds := range map[string]func(f *fixture){
		"deposit": func(f *fixture) {
			f.applyText(1, `transfer {request_id: "late" payer: "$issuer" payee: "alice" amount: 50}`)
		},
		"receipt": func(f *fixture) {
			f.applyText(1, `transfer {request_id: "late" payer: "$issuer" payee: "bob" amount: 50}`,
				`post {debtor: "bob" id: "debt" creditor: "alice" amount: 50}`)
			reserve := buildReserve(2, "new", monday+1, 50)
			reserve.Terms.Ledgers = [swap.MaxHops]uint8{2, 1}
			f.applySwapCommand(1, reserve)
			f.claimLeg(1, "new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, `transfer {request_id: "early" payer: "alice" payee: "$issuer" amount: 80}`,
				`day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}`)
			addLaterFunds(f)
			f.restartLedger(1)
			for _, leg := range []struct {
				businessDate uint32
				amount       int64
				expected     pb.LegState
			}{{monday, 21, pb.LegRefused}, {monday, 20, pb.LegLocked}, {monday, 1, pb.LegRefused},
				{monday + 1, 50, pb.LegLocked}} {
				actual := f.lockLeg(1, fmt.Sprint("cycle-", leg.amount), leg.businessDate, leg.amount)
				if actual != leg.expected {
					t.Errorf("a leg with business_date=%d and amount=%d has state=%s, expected %s",
						leg.businessDate, leg.amount, actual, leg.expected)
				}
			}
		})
	}
}

func TestFirstDayLeavesOutCyclesThatHavePartlyExpired(t *testing.T) {
	f := newFixture(t)
	f.lockLeg(1, "old", 0, 30)
	f.lockLeg(2, "old", 0, 30)
	f.claimLeg(2, "old")
	f.timeMS += 40_000
	f.claimLeg(1, "old")
	for _, history := range f.histories {
		history.BeginEntry(f.index, f.timeMS, f.timeMS-1)
	}
	f.closeDay(monday)
	f.requireStatements("70 70 unpaid=70rent", "30 30 unpaid=70")
}

func TestAuditFindsHalfOfCycle(t *testing.T) {
	f := newFixture(t)
	f.lockLeg(1, "half", 0, 30)
	f.claimLeg(1, "half")
	f.closeDay(monday)
	_, err := days.VerifyDays(t.Context(), f.readArchive, []string{swap.FormatDate(monday)})
	if err == nil || !strings.Contains(err.Error(), "is not whole") {
		t.Errorf("VerifyDays returned %v, expected an error for the cycle", err)
	}
}

func TestHistoryExpiresAfterASingleClose(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	for _, step := range []struct {
		elapsedMS    int64
		expectedDate uint32
	}{
		{8*swap.DayMS - 1, monday}, {8 * swap.DayMS, monday + 6}, {15 * swap.DayMS, monday + 6},
		{16 * swap.DayMS, monday + 14},
	} {
		f.runUntil(startTimeMS + step.elapsedMS)
		f.applyText(1, fmt.Sprintf(`transfer {request_id: "%d" payer: "$issuer" payee: "alice" amount: 1}`, f.timeMS))
		f.advanceCloses()
		if f.closer.GetClosedDate() != step.expectedDate {
			t.Errorf("after %d ms, closed date = %d, expected %d",
				step.elapsedMS, f.closer.GetClosedDate(), step.expectedDate)
		}
	}
	retain := &pb.RetainCommand{Shard: 1, ShardCount: 1, FirstTimeoutMs: f.timeMS}
	f.applyPayload(1, machine.RoleCoordinator, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		{Kind: &pb.LedgerCommand_Retain{Retain: retain}},
	}}))
	if actual, expected := f.ledgers[0].GetRetainedFromMS(), startTimeMS+8*swap.DayMS; actual != expected {
		t.Errorf("GetRetainedFromMS() = %d, expected %d", actual, expected)
	}
}

// The audit compares a day's statements with these events. See journal/bugs/audit/audit-refuses-open-day.md.
func TestEventsOfTheLastClosedDayAreRetained(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	f.depositFunds(0, 1)
	f.timeMS += 8 * swap.DayMS
	f.depositFunds(0, 1)
	f.closeDay(monday + 8)
	if retainedFromMS := f.getRetainedFromMS(); retainedFromMS != startTimeMS {
		t.Errorf("the history is retained from time_ms=%d, expected %d", retainedFromMS, startTimeMS)
	}
}

// A ledger's horizon is 0 until a shard has told it what to retain.
func TestFirstDayExpiresAfterItsOwnCloseWithoutAHorizon(t *testing.T) {
	f := newFixture(t)
	f.depositFunds(0, 1)
	f.timeMS += 1000
	f.closeDay(monday)
	if retainedFromMS := f.getRetainedFromMS(); retainedFromMS <= startTimeMS {
		t.Errorf("the history is retained from time_ms=%d, expected above %d", retainedFromMS, startTimeMS)
	}
}
