package completion_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// closeDay closes the date dayOffset days from today.
func (f *fixture) closeDay(dayOffset int) (date string) {
	f.t.Helper()
	date = time.Now().UTC().AddDate(0, 0, dayOffset).Format(time.DateOnly)
	require.NoError(f.t, f.runCommand("day", "close", date))
	return date
}

// getRepeatedClosingBalance loses a close, a later cycle that pays carol, and her transfer that funds a later leg. If
// hasEarlierLeg, a leg of the closed day waits for a lost deposit too. It returns carol's balance at the repeated close.
func getRepeatedClosingBalance(t *testing.T, hasEarlierLeg bool) int64 {
	f, both, date := startFixture(t), []uint32{1, 2}, ""
	f.depositFunds(1, "dave", amount)
	for _, participant := range []string{"carol", "alice", "frank"} {
		f.depositFunds(2, participant, amount)
	}
	f.closeDay(-4)
	f.loseWrites([]string{"ledger-1"}, func() {
		if hasEarlierLeg {
			f.depositFunds(1, "erin", amount)
			f.settleCycle(f.postRing("earlier", both, "erin", "frank"))
		}
		date = f.closeDay(-2)
		f.settleCycle(f.postRing("first", both, "dave", "carol"))
		second := f.postRing("second", both, "bob", "alice")
		require.NoError(t, f.transferToBob())
		f.settleCycle(second)
	})
	f.requireWaitingLeg()
	if hasEarlierLeg {
		// The cut-off cannot precede the deposit that funds the earlier leg, so the transfer has to wait for both.
		f.requireTransferAfterLostDay(date)
		f.depositFunds(1, "erin", amount)
		f.requireWaitingLeg()
	}
	require.NoError(t, f.transferToBob())
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, err)
	return f.readClosingBalance("carol", date)
}

func (f *fixture) transferToBob() error {
	_, err := f.api.Transfer(f.t.Context(), &pb.TransferRequest{Ledger: 1, Payer: "carol", Payee: "bob", Amount: amount, RequestId: "funding"})
	return err
}

func (f *fixture) requireWaitingLeg() {
	f.t.Helper()
	if report, err := completion.CompleteLegs(f.t.Context(), f.Access, 1); report == nil || err == nil {
		f.t.Fatalf("report=%+v and err=%v, expected a waiting leg", report, err)
	}
}

func (f *fixture) requireTransferAfterLostDay(date string) {
	f.t.Helper()
	if err := client.GetError(f.transferToBob()); err.GetCode() != pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED || !strings.Contains(err.Message, date) {
		f.t.Errorf("error=%v, expected PAYMENTS_SUSPENDED with date=%s", err, date)
	}
}

func (f *fixture) readClosingBalance(participant, date string) (balance int64) {
	clustertest.WaitUntil(f.t, func() error {
		statement, err := f.api.GetDayStatement(f.t.Context(), &pb.GetDayStatementRequest{Participant: participant, FromDate: date})
		for _, account := range statement.GetAccounts() {
			if account.Ledger == 1 {
				balance = account.ClosingBalance
			}
		}
		return err
	})
	return balance
}

func TestTransferThatALaterLegFundsFallsAfterTheRepeatedCutOff(t *testing.T) {
	t.Parallel()
	if balance := getRepeatedClosingBalance(t, false); balance != 0 {
		t.Errorf("closing_balance=%d, expected 0", balance)
	}
}

func TestTransferThatOvertakesALostDaysFundingFallsAfterItsCutOff(t *testing.T) {
	t.Parallel()
	if balance := getRepeatedClosingBalance(t, true); balance != 0 {
		t.Errorf("closing_balance=%d, expected 0", balance)
	}
}

// loseDayWithUnfundedLeg loses carol's deposit, her leg, the close of date, and a later leg that pays her.
func loseDayWithUnfundedLeg(t *testing.T) (f *fixture, date string) {
	f, both := startFixture(t), []uint32{1, 2}
	f.depositFunds(1, "dave", amount)
	f.depositFunds(1, "bob", 1)
	f.depositFunds(2, "carol", amount)
	f.depositFunds(2, "frank", amount)
	f.closeDay(-4)
	f.loseWrites([]string{"ledger-1"}, func() {
		f.depositFunds(1, "carol", amount)
		f.settleCycle(f.postRing("earlier", both, "carol", "frank"))
		date = f.closeDay(-2)
		f.settleCycle(f.postRing("later", both, "dave", "carol"))
	})
	f.requireWaitingLeg()
	return f, date
}

func TestLostLegSpendsNoFundsOfALaterDay(t *testing.T) {
	t.Parallel()
	f, date := loseDayWithUnfundedLeg(t)
	f.depositFunds(1, "carol", amount)
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, errors.Join(err, f.transferToBob()))
	if balance := f.readClosingBalance("carol", date); balance != 0 {
		t.Errorf("closing_balance=%d, expected 0", balance)
	}
}

func TestAbandonedCompletionCutsOffTheDaysBeforeItsLegs(t *testing.T) {
	t.Parallel()
	f, date := loseDayWithUnfundedLeg(t)
	require.NoError(t, errors.Join(completion.AbandonLegs(t.Context(), f.Access, 1), f.transferToBob()))
	if balance := f.readClosingBalance("carol", date); balance != 0 {
		t.Errorf("closing_balance=%d, expected 0", balance)
	}
}

func TestDayCommandsServeTheOtherLedgersWhileALegWaits(t *testing.T) {
	t.Parallel()
	f, lostDate := loseDayWithUnfundedLeg(t)
	requirePartial := func(expected string, arguments ...string) {
		t.Helper()
		err := f.runCommand(arguments...)
		if err == nil || !strings.Contains(err.Error(), "partial: it lacks ledgers=[1]") || !strings.Contains(err.Error(), expected) {
			t.Fatalf("arguments=%q have error=%v, expected a partial answer with %q", arguments, err, expected)
		}
	}
	requirePartial("CLOSED without ledgers [1]", "day", "list")
	requirePartial("\n2 ", "day", "preview")
	requirePartial(lostDate+",carol,2,", "day", "statement", "carol")
	date := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
	requirePartial("Closed "+date+" on ledgers [2]", "day", "close", date)
	requirePartial(date+",carol,2,", "day", "statement", "carol", "--date", date)
	requirePartial("date,ledger,currency", "day", "unpaid", date)
	// Without allow_partial, CLOSED is final. Ledger 1 has kept the first day.
	listed, err := f.api.ListDays(t.Context(), &pb.ListDaysRequest{})
	if err != nil || listed.Days[1].Phase == pb.DayClosed || len(listed.UnreachableLedgers) > 0 {
		t.Fatalf("ListDays = {%v}, %v; expected date=%s to be unclosed", listed, err, lostDate)
	}
	require.NoError(t, f.runCommand("day", "statement", "carol", "--date", listed.Days[0].Date))

	f.depositFunds(1, "carol", amount)
	_, err = completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, errors.Join(err, f.transferToBob()))
	require.NoError(t, f.runCommand("day", "close", date))
	require.NoError(t, f.runCommand("day", "list"))
}
