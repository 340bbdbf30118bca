package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// chunkSize is the number of events that are decoded, and whose state is prefetched, before they are checked.
const chunkSize = 32

// The fields of LedgerEvent's oneof that the audit checks.
const (
	fieldObligation = field.LedgerEventObligation
	fieldTransfer   = field.LedgerEventTransfer
	fieldLeg        = field.LedgerEventLeg
	fieldAccount    = field.LedgerEventAccount
	fieldTrade      = field.LedgerEventTrade
	// fieldActor precedes them.
	fieldActor = field.LedgerEventActor
)

// decodedEvent is a reusable LedgerEvent. Its strings point into the encoded batch, so a check copies what it keeps.
type decodedEvent struct {
	// field selects the valid one of the messages below, or is 0.
	field protowire.Number
	// err is why the event could not be decoded.
	err             error
	leg             legEvent
	obligationEvent pb.ObligationEvent
	obligation      pb.Obligation
	transfer        pb.TransferEvent
	account         pb.Account
	// actor is decoded only with a transfer.
	actor pb.Actor
	// encoded is the whole event.
	encoded []byte
}

// legEvent is a reusable LegEvent with the fingerprints that its checks need.
type legEvent struct {
	pb.LegEvent
	terms   pb.SwapTerms
	leg     pb.Leg
	status  pb.LegStatus
	encoded []byte

	// key stands for the hashlock and the leg index.
	key, payer, payee, hashlock fingerprint
	// digest covers the leg and its terms.
	submissionKey, termsDigest, digest fingerprint
	// isClaimedWithSecret is true if the leg is claimed with the preimage of its hashlock.
	isClaimedWithSecret bool
	// obligationKeys has one entry for each allocation.
	obligationKeys []fingerprint
}

// chunkKeys collects the keys that the checks of one chunk will look up.
type chunkKeys struct {
	accounts, obligations, legs, writes []fingerprint
}

func (e *decodedEvent) decodeEvent(encoded []byte, keys *chunkKeys) error {
	var body, actor []byte
	e.field, e.encoded = 0, encoded
	err := pb.VisitFields(encoded, func(field protowire.Number, value []byte) error {
		if e.field, body = field, value; field == fieldActor {
			actor = value
		}
		return nil
	})
	if err != nil {
		return err
	}
	switch e.field {
	case fieldLeg:
		err = e.leg.decodeEvent(body)
		keys.legs = append(keys.legs, e.leg.key)
		keys.obligations = append(keys.obligations, e.leg.obligationKeys...)
		keys.accounts = append(keys.accounts, e.leg.payer)
		if e.leg.status.State == pb.LegState_LEG_STATE_CLAIMED {
			keys.accounts = append(keys.accounts, e.leg.payee)
		}
	case fieldObligation:
		e.obligation, e.obligationEvent = pb.Obligation{}, pb.ObligationEvent{Obligation: &e.obligation}
		err = e.obligationEvent.UnmarshalVTUnsafe(body)
		keys.obligations = append(keys.obligations, getObligationKey(e.obligation.Debtor, e.obligation.Id))
		keys.writes = append(keys.writes, getObligationWrite(&e.obligationEvent).getFingerprint())
	case fieldTransfer:
		e.transfer, e.actor = pb.TransferEvent{}, pb.Actor{}
		err = errors.Join(e.transfer.UnmarshalVTUnsafe(body), e.actor.UnmarshalVTUnsafe(actor))
		keys.accounts = append(keys.accounts, hashText(e.transfer.Payer), hashText(e.transfer.Payee))
		keys.writes = append(keys.writes, getTransferWrite(&e.transfer).getFingerprint())
	case fieldAccount:
		e.account = pb.Account{}
		err = e.account.UnmarshalVTUnsafe(body)
	}
	return err
}

func (e *legEvent) decodeEvent(encoded []byte) error {
	// ResetVT keeps the elements of lists. It would return the nested messages to a pool.
	e.Terms, e.Leg = nil, nil
	e.ResetVT()
	e.terms.ResetVT()
	e.leg.ResetVT()
	e.status = pb.LegStatus{}
	e.Terms, e.Leg, e.Status, e.encoded = &e.terms, &e.leg, &e.status, encoded
	err := e.UnmarshalVTUnsafe(encoded)

	e.payer, e.payee, e.hashlock = hashText(e.leg.Payer), hashText(e.leg.Payee), hashBytes(e.terms.Hashlock)
	e.key = e.hashlock.addNumber(uint64(e.status.LegIndex))
	e.obligationKeys = e.obligationKeys[:0]
	for _, allocation := range e.leg.Allocations {
		e.obligationKeys = append(e.obligationKeys, e.payer.addText(allocation.ObligationId))
	}
	e.submissionKey = hashText(e.terms.SubmissionId)
	e.termsDigest = e.hashTerms()
	e.digest = e.termsDigest.addNumber(uint64(e.hashLeg()))
	e.isClaimedWithSecret = e.status.State == pb.LegState_LEG_STATE_CLAIMED && isPreimage(e.Secret, e.terms.Hashlock)
	return err
}

func isPreimage(secret, hashlock []byte) bool {
	digest := sha256.Sum256(secret)
	return bytes.Equal(digest[:], hashlock)
}

// hashTerms returns a digest of every field of the event's terms.
func (e *legEvent) hashTerms() fingerprint {
	terms := e.Terms
	digest := e.hashAmounts(e.hashlock).addNumber(uint64(e.submissionKey)).addNumber(uint64(terms.Attempt)).
		addNumber(uint64(terms.FirstTimeoutMs)).addNumber(uint64(terms.StaggerMs)).
		addNumber(uint64(terms.LeaseUntilMs)).addFlag(terms.RefundGuard).addNumber(uint64(terms.BusinessDate))
	for _, ledger := range terms.Ledgers {
		digest = digest.addNumber(uint64(ledger))
	}
	return digest
}

// hashLeg returns a digest of every field of the event's leg.
func (e *legEvent) hashLeg() fingerprint {
	digest := e.payer.addNumber(uint64(e.payee)).addNumber(uint64(e.Leg.Ledger)).addFlag(e.Leg.SetOff)
	for index, allocation := range e.Leg.Allocations {
		digest = digest.addNumber(uint64(e.obligationKeys[index])).addNumber(uint64(allocation.Amount))
	}
	return digest
}
