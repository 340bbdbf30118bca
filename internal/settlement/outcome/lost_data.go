package outcome

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lossMarginMS covers the interval between the locks of one attempt, and the distance of the ledgers' clocks.
const lossMarginMS = 10 * 60 * 1000

// mayRefundWrongly reports whether a copy of the derived refusal could refund an escrow on ledger although the cycle
// has a claim. A marker proves to a watcher that it has none, but a ledger that has lost its leg also yields a refusal.
func (d *derivation) mayRefundWrongly(ledger uint32) bool {
	var lossMS int64
	for _, other := range listLedgers(d.cycle) {
		lossMS = max(lossMS, d.views[other].LossAcceptedBeforeMS)
	}
	return slices.ContainsFunc(d.views[ledger].Record.GetSwaps(), func(attempt *pb.SwapRecord) bool {
		return slices.ContainsFunc(attempt.Legs, func(leg *pb.LegRecord) bool {
			return leg.Status.State == pb.LegLocked && leg.Status.LockedAtMs < lossMS+lossMarginMS
		})
	})
}
