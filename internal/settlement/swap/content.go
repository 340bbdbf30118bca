package swap

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MatchesSubmission reports whether cycle, of which some legs may be unknown,
// can be a rotation of submission. A requested move may have another provider and operator.
func MatchesSubmission(cycle *pb.Cycle, submission *pb.CycleSubmission) bool {
	return len(cycle.Legs) == 0 || findRotation(cycle, submission) >= 0
}

// CompleteLegs replaces the unknown legs of cycle with those of submission, if the others match it.
func CompleteLegs(cycle *pb.Cycle, submission *pb.CycleSubmission) {
	rotation := findRotation(cycle, submission)
	for index, leg := range cycle.Legs {
		switch other := cycle.Legs[(index+1)%len(cycle.Legs)]; {
		case rotation < 0 || !IsUnknownLeg(leg):
		case IsRequestedMove(submission) && !IsUnknownLeg(other):
			cycle.Legs[index] = InferCashLeg(leg.Ledger, other, other)
		default:
			cycle.Legs[index] = submission.Legs[(index+rotation)%len(cycle.Legs)]
		}
	}
}

// IsUnknownLeg reports whether leg, of a result of DeriveCycle, is in no view.
func IsUnknownLeg(leg *pb.Leg) bool { return leg.Payer == "" }

// IsRequestedMove reports whether a cycle or a submission, of which some legs may be unknown, is that of MoveFunds.
func IsRequestedMove(cycle interface{ GetLegs() []*pb.Leg }) bool {
	return slices.ContainsFunc(cycle.GetLegs(), isRequestedLeg)
}

func isRequestedLeg(leg *pb.Leg) bool {
	purpose := leg.GetPurpose()
	return purpose.GetPayerRole() == pb.MoveRole_MOVE_ROLE_REQUESTER || purpose.GetPayeeRole() == pb.MoveRole_MOVE_ROLE_REQUESTER
}

// findRotation returns the index in submission of leg 0 of cycle, or -1 if they differ.
func findRotation(cycle *pb.Cycle, submission *pb.CycleSubmission) int {
	legCount := len(submission.Legs)
	if cycle.Amount != submission.Amount || len(cycle.Legs) != legCount {
		return -1
	}
	for rotation := range legCount {
		matchCount := 0
		for matchCount < legCount &&
			matchesLeg(cycle.Legs[matchCount], submission.Legs[(matchCount+rotation)%legCount]) {
			matchCount++
		}
		if matchCount == legCount {
			return rotation
		}
	}
	return -1
}

func matchesLeg(known, submitted *pb.Leg) bool {
	if known.Ledger != submitted.Ledger {
		return false
	}
	if isRequestedLeg(submitted) && !IsUnknownLeg(known) {
		// The ID stands for the requester.
		return known.GetPurpose().GetPayerRole() == submitted.GetPurpose().PayerRole
	}
	return IsUnknownLeg(known) || known.Payer == submitted.Payer && known.Payee == submitted.Payee &&
		slices.EqualFunc(known.Allocations, submitted.Allocations, func(left, right *pb.Allocation) bool {
			return GetAllocationID(left) == GetAllocationID(right) && left.Amount == right.Amount
		})
}
