package streams

import (
	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// redactEvent removes from event what participant must not see: the counterparty's funds and token.
func redactEvent(event *pb.LedgerEvent, participant string) {
	event.Actor = redactActor(event, participant)
	contract.SetCycleID(event.GetLeg())
	switch transfer, leg := event.GetTransfer(), event.GetLeg(); {
	case transfer == nil && leg == nil:
	case transfer != nil && transfer.Payer == participant:
		transfer.PayeeBalance, transfer.HiddenParty = 0, pb.HiddenParty_HIDDEN_PARTY_PAYEE
	case transfer != nil:
		transfer.PayerBalance, transfer.HiddenParty = 0, pb.HiddenParty_HIDDEN_PARTY_PAYER
	case leg.Leg.Payer == participant:
		leg.PayeeBalance, leg.Credited, leg.HiddenParty = 0, 0, pb.HiddenParty_HIDDEN_PARTY_PAYEE
	default:
		leg.PayerBalance, leg.PayerReserved, leg.HiddenParty = 0, 0, pb.HiddenParty_HIDDEN_PARTY_PAYER
	}
}

// redactActor returns nil for a third party, which can claim a leg with the cycle's secret.
func redactActor(event *pb.LedgerEvent, participant string) *pb.Actor {
	actor := event.Actor
	if actor == nil || actor.Role == pb.ActorRole_ACTOR_ROLE_OPERATOR || actor.Subject == participant {
		return actor
	}
	first, second := event.GetParties()
	if event.GetLeg() != nil && actor.Subject != first && actor.Subject != second {
		return nil
	}
	return &pb.Actor{Subject: actor.Subject, Role: actor.Role}
}
