package completion_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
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
	fundBob := func() {
		_, err := f.api.Transfer(t.Context(), &pb.TransferRequest{Ledger: 1, Payer: "carol", Payee: "bob", Amount: amount, RequestId: "funding"})
		require.NoError(t, err)
	}
	f.loseWrites([]string{"ledger-1"}, func() {
		if hasEarlierLeg {
			f.depositFunds(1, "erin", amount)
			f.settleCycle(f.postRing("earlier", both, "erin", "frank"))
		}
		date = f.closeDay(-2)
		f.settleCycle(f.postRing("first", both, "dave", "carol"))
		second := f.postRing("second", both, "bob", "alice")
		fundBob()
		f.settleCycle(second)
	})
	if report, err := completion.CompleteLegs(t.Context(), f.Access, 1); report == nil || err == nil {
		t.Fatalf("report=%+v and err=%v, expected a waiting leg", report, err)
	}
	if fundBob(); hasEarlierLeg {
		f.depositFunds(1, "erin", amount)
	}
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, err)
	return f.readClosingBalance("carol", date)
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

// The cut-off cannot precede the deposit that funds the earlier leg.
func TestKnownIssueTransferThatOvertakesALostDaysFundingFallsAfterItsCutOff(t *testing.T) {
	t.Parallel()
	var err error
	if balance := getRepeatedClosingBalance(t, true); balance != 0 {
		err = fmt.Errorf("closing_balance=%d, expected 0", balance)
	}
	knownissue.ExpectFailure(t, "closing_balance=-", err)
}
