package swap

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MatchesSubmission reports whether cycle, of which some legs may be unknown,
// can be a rotation of submission.
func MatchesSubmission(cycle *pb.Cycle, submission *pb.CycleSubmission) bool {
	legCount := len(submission.Legs)
	if len(cycle.Legs) == 0 {
		return true
	}
	if cycle.Amount != submission.Amount || len(cycle.Legs) != legCount {
		return false
	}
	for rotation := range legCount {
		matchCount := 0
		for matchCount < legCount &&
			matchesLeg(cycle.Legs[matchCount], submission.Legs[(matchCount+rotation)%legCount]) {
			matchCount++
		}
		if matchCount == legCount {
			return true
		}
	}
	return false
}

func matchesLeg(known, submitted *pb.Leg) bool {
	if known.Ledger != submitted.Ledger {
		return false
	}
	return known.Payer == "" || known.Payer == submitted.Payer && known.Payee == submitted.Payee &&
		slices.EqualFunc(known.Allocations, submitted.Allocations, func(left, right *pb.Allocation) bool {
			return left.ObligationId == right.ObligationId && left.Amount == right.Amount
		})
}
