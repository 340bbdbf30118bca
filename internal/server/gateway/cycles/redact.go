package cycles

import (
	"slices"

	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// redactCycle empties the legs that the caller neither pays nor receives, and
// reports whether the caller may see the cycle at all.
func redactCycle(c *access.Caller, cycle *pb.Cycle) bool {
	isMembersMove := cycle.Actor != nil && swap.IsRequestedMove(cycle) &&
		!slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool { return leg.GetPurpose().GetOperator() != "" })
	if isMembersMove {
		// Release 0.5.0 has stored an operator's role for it.
		cycle.Actor.Role = pb.ActorRole_ACTOR_ROLE_PARTICIPANT
	}
	if c.SeesEverything() {
		return true
	}
	if isMembersMove && cycle.Actor.Subject != c.Claims.Subject {
		cycle.Actor.TokenId = ""
	}
	isOwnLeg := func(leg *pb.Leg) bool { return leg.Payer == c.Claims.Subject || leg.Payee == c.Claims.Subject }
	if !slices.ContainsFunc(cycle.Legs, isOwnLeg) {
		return false
	}
	// The blocking leg would tell which other participant lacks funds.
	if index := int(cycle.GetBlockingLegIndex()); index >= len(cycle.Legs) ||
		cycle.Legs[index].Payer != c.Claims.Subject {
		cycle.BlockingLegIndex = nil
	}
	for index, leg := range cycle.Legs {
		if !isOwnLeg(leg) {
			cycle.Legs[index] = &pb.Leg{}
		}
	}
	for index, status := range cycle.LegStatuses {
		switch {
		case int(status.LegIndex) >= len(cycle.Legs) || !isOwnLeg(cycle.Legs[status.LegIndex]):
			cycle.LegStatuses[index] = &pb.LegStatus{LegIndex: status.LegIndex}
		case cycle.Legs[status.LegIndex].Payer != c.Claims.Subject:
			status.Reason, status.PayerSuspended = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED, false
		default:
			status.PayeeSuspended = false
		}
	}
	return true
}
