package gateway

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// redactCycle empties the legs that the caller neither pays nor receives, and
// reports whether the caller may see the cycle at all.
func (c *caller) redactCycle(cycle *pb.Cycle) bool {
	if c.seesEverything() {
		return true
	}
	isOwnLeg := func(leg *pb.Leg) bool { return leg.Payer == c.claims.Subject || leg.Payee == c.claims.Subject }
	if !slices.ContainsFunc(cycle.Legs, isOwnLeg) {
		return false
	}
	// The blocking leg would tell which other participant lacks funds.
	if index := int(cycle.GetBlockingLegIndex()); index >= len(cycle.Legs) || cycle.Legs[index].Payer != c.claims.Subject {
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
		case cycle.Legs[status.LegIndex].Payer != c.claims.Subject:
			status.Reason = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
		}
	}
	return true
}

// redactEvent returns event without the counterparty's balance. It does not
// modify event, which the counterparty's streams share.
func redactEvent(event *pb.LedgerEvent, participant string) *pb.LedgerEvent {
	if event.GetTransfer() == nil && event.GetLeg() == nil {
		return event
	}
	event = proto.CloneOf(event)
	switch transfer, leg := event.GetTransfer(), event.GetLeg(); {
	case transfer != nil && transfer.Payer == participant:
		transfer.PayeeBalance = 0
	case transfer != nil:
		transfer.PayerBalance = 0
	case leg.Leg.Payer == participant:
		leg.PayeeBalance, leg.Credited = 0, 0
	default:
		leg.PayerBalance, leg.PayerReserved = 0, 0
	}
	return event
}

// redactExplanation keeps what names no third party.
func (c *caller) redactExplanation(explanation *pb.ObligationExplanation) *pb.ObligationExplanation {
	if c.seesEverything() {
		return explanation
	}
	redacted := &pb.ObligationExplanation{
		Cause:          explanation.Cause,
		Message:        strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(explanation.Cause.String(), "OPEN_CAUSE_")), "_", " "),
		BlockingLedger: explanation.BlockingLedger,
		HopCount:       explanation.HopCount,
		Remainder:      explanation.Remainder,
		Creditor:       explanation.Creditor,
	}
	if explanation.BlockingParticipant == c.claims.Subject {
		redacted.BlockingParticipant = c.claims.Subject
	}
	return redacted
}
