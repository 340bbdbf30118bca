package swap

import pb "github.com/cervane/cervane/proto/cervane/v1"

// ListClaimTimeoutsMS returns GetClaimTimeoutMS for each leg of cycle, or nil if it has no schedule.
// A leg of which only the ledger is known counts as set off if assumesSetOff is true and it can be.
func ListClaimTimeoutsMS(cycle *pb.Cycle, refundGuard, assumesSetOff bool) (timeoutsMS []int64) {
	if cycle.FirstTimeoutMs == 0 {
		return nil
	}
	terms := &pb.SwapTerms{FirstTimeoutMs: cycle.FirstTimeoutMs, StaggerMs: cycle.StaggerMs, RefundGuard: refundGuard}
	for _, leg := range cycle.Legs {
		terms.Ledgers = append(terms.Ledgers, leg.Ledger)
	}
	for index, leg := range cycle.Legs {
		timeoutsMS = append(timeoutsMS, GetClaimTimeoutMS(terms, index, leg.SetOff || leg.Payer == "" && assumesSetOff))
	}
	return timeoutsMS
}
