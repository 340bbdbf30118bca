package finder_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The receipt of "large" funds cycles that take the cash of the partners that the dealer has not reached yet.
func TestDealerClearsItsQuoteWhileReceiptsCompeteForCash(t *testing.T) {
	const amount = 1_024
	for _, isSelfLocking := range []bool{false, true} {
		for _, partnerCount := range []int64{6, 512} {
			f := newFixture(t, newConfig())
			f.setSelfLocking("dealer", isSelfLocking)
			f.approveLock = func(*pb.CycleSubmission) bool { return true }
			f.postObligation(1, "dealer", "large", partnerCount*amount)
			f.postFunded(2, "large", "dealer", partnerCount*amount)
			for index := range partnerCount {
				partner := fmt.Sprint("p", index)
				f.postObligation(1, "dealer", partner, amount)
				f.postFunded(2, partner, "dealer", amount)
				f.postObligation(1, "large", partner, amount)
				f.postObligation(2, partner, "broker", amount)
			}
			f.postFunded(3, "broker", "large", partnerCount*amount)
			f.runUntilIdle()
			option := f.computeOptions(f.copyBook(), "dealer")[0]
			isThrottled := isSelfLocking && partnerCount > 6
			if actual := f.followOption("dealer", option); actual < option.Cleared ||
				!isThrottled && option.Cleared < option.Deposit*3/4 {
				t.Errorf("cleared=%d after %+v with partner_count=%d and self_locking=%t, "+
					"expected at least the quote, and a high one unless a lock window fills",
					actual, option, partnerCount, isSelfLocking)
			}
		}
	}
}
