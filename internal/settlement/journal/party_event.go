package journal

import (
	"encoding/hex"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// AppendPartyEvent is AppendEvent for a record of KindLeg or KindObligation, as its party with the number account may see
// it: without the counterparty's funds and token. awaitsLock is true if a leg awaits that party's lock. It modifies
// reader.Actor. The result equals that of a gateway's redaction of the whole event, which TestRenderedEventEqualsRedactedEvent
// checks.
func (r *Renderer) AppendPartyEvent(buffer []byte, reader *Reader, account uint32) (_ []byte, awaitsLock bool) {
	reader.Actor = r.redactActor(reader, account)
	if reader.Kind != KindLeg {
		return r.AppendEvent(buffer, reader), false
	}
	leg, isPayer := &r.leg, account == reader.Payer
	reader.DecodeLeg(leg)
	reader.CompleteLeg(leg)
	hiddenParty := pb.HiddenParty_HIDDEN_PARTY_PAYER
	if isPayer {
		leg.PayeeBalance, leg.IsCredited, hiddenParty = 0, false, pb.HiddenParty_HIDDEN_PARTY_PAYEE
	} else {
		leg.PayerBalance, leg.PayerReserved = 0, 0
	}
	buffer, start := flat.StartLongField(appendEventPrefix(buffer, reader), field.LedgerEventLeg)
	var cycleID [2 * swap.SecretSize]byte
	hex.Encode(cycleID[:], leg.Terms.Hashlock[:])
	buffer = flat.AppendStringField(r.appendLegEvent(buffer, reader.TimeMS), field.LegEventCycleID, aliasString(cycleID[:]))
	return flat.FinishLongField(flat.AppendIntField(buffer, field.LegEventHiddenParty, hiddenParty), start), isPayer && leg.AwaitsPayer
}

// redactActor returns the zero value for a third party, which can claim a leg with the cycle's secret.
func (r *Renderer) redactActor(reader *Reader, account uint32) Actor {
	actor := reader.Actor
	if actor.Subject == "" || actor.IsOperator() || actor.Subject == r.Names.GetName(account) {
		return actor
	}
	if reader.Kind == KindLeg && actor.Subject != r.Names.GetName(reader.Payer) && actor.Subject != r.Names.GetName(reader.Payee) {
		return Actor{}
	}
	_, tokenID := actor.GetToken()
	// The role precedes the ID.
	actor.TokenID = actor.TokenID[:len(actor.TokenID)-len(tokenID)]
	return actor
}
