package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// checkRelease passes the value dates up to lastDate. It returns an error if more debts enter the memory
// than estimatedCount, for which the gateway has kept room.
func (f *fixture) checkRelease(lastDate, estimatedCount int64) error {
	deferredCount := f.ledger.GetStatus().DeferredObligationCount
	f.advanceTo(lastDate * swap.DayMS)
	if releasedCount := int64(deferredCount - f.ledger.GetStatus().DeferredObligationCount); releasedCount > estimatedCount {
		return fmt.Errorf("%d debts have entered the memory, expected at most the estimate of %d", releasedCount, estimatedCount)
	}
	return nil
}

func TestKnownIssueEstimateOfAReleaseCoversDebtsThatStayOpen(t *testing.T) {
	t.Parallel()
	checkDates := func(lastDate uint32) error {
		f := newFundedFixture(t)
		for date := uint32(10); date <= lastDate; date++ {
			f.postForDate(date, 10)
		}
		estimatedCount, _ := f.ledger.EstimateRelease()
		return f.checkRelease(int64(lastDate), estimatedCount)
	}
	require.NoError(t, checkDates(10))
	knownissue.ExpectFailure(t, "50 debts have entered the memory", checkDates(14))
}

func TestKnownIssueAmendmentAddsNoDebtToTheBusiestDayDuringAFutureShortage(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.postForDate(10, 10)
	f.postForDate(11, 4)
	estimatedCount, _ := f.ledger.EstimateRelease()
	short := f.asOperator("olga")
	short.header.HasFutureShortage = true
	short.expectWrite(&pb.PostCommand{Debtor: "alice", Id: "new", Creditor: "bob", Amount: 1, ValueDate: 10}, pb.ErrorCode_ERROR_CODE_OVERLOADED)
	short.sendWrite(&pb.AmendCommand{RequestId: "amend", Debtor: "alice", Id: "11-0", ValueDate: 10})
	knownissue.ExpectFailure(t, "11 debts have entered the memory", f.checkRelease(10, estimatedCount))
}
