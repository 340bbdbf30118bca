package gateway_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestPagesOfPaymentsAccountForTheSettledAmount(t *testing.T) {
	f := startFixture(t, shortHistory...)
	ctx := newTestContext(t)
	payAmount := func(amount int64) {
		_, err := f.operator.PayObligation(ctx, &pb.PayObligationRequest{
			Ledger: 1, Debtor: "debtor", Id: "loan", Amount: amount, RequestId: fmt.Sprint(amount),
		})
		requireNoError(t, err)
	}
	// Pages of one payment make each token carry the amount that remains unlisted.
	sumPages := func() (listedAmount, expiredAmount int64) {
		request := &pb.ListPaymentsRequest{Ledger: 1, Debtor: "debtor", Id: "loan", Limit: 1}
		for {
			page, err := f.operator.ListPayments(ctx, request)
			requireNoError(t, err)
			for _, payment := range page.Payments {
				listedAmount += payment.Amount
			}
			expiredAmount += page.ExpiredAmount
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return listedAmount, expiredAmount
			}
		}
	}
	f.applyWrites(t, newDeposit(1, "debtor", "funds", 1000), newDeposit(1, "creditor", "open", 1),
		newPost(1, "debtor", "loan", "creditor", 1000))
	payAmount(100)
	clustertest.WaitUntil(t, func() error {
		if listedAmount, expiredAmount := sumPages(); listedAmount != 0 || expiredAmount != 100 {
			return fmt.Errorf("listed_amount=%d and expired_amount=%d, expected 0 and 100", listedAmount, expiredAmount)
		}
		return nil
	})
	payAmount(20)
	payAmount(3)
	// On a slow machine these two may have expired as well.
	if listedAmount, expiredAmount := sumPages(); listedAmount+expiredAmount != 123 || expiredAmount < 100 {
		t.Errorf("listed_amount=%d and expired_amount=%d, expected 23 and 100", listedAmount, expiredAmount)
	}
}
