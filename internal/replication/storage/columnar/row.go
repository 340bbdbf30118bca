package columnar

import (
	"crypto/sha256"
	"encoding/binary"
)

// The values below are those of journal batches of formatBatch.
const (
	kindObligation, kindLeg = 1, 2

	stateMask, stateClaimed = 7, 4
	indexMask               = 7
	flagLockedNow           = 1 << 6
	flagLegExtra            = 1 << 7
	maxShortCount           = 31
	flagChangeExtra         = 1 << 7

	codeReference, codeExplicit, codeMask = 1, 2, 3
	flagClosed, flagObligationExtra       = 1 << 6, 1 << 7

	flagPreviousPayment, flagAmended, flagAttributes = 1 << 0, 1 << 1, 1 << 5
)

type hash = [sha256.Size]byte

// terms are the fields that the legs of a swap share. Times are absolute, so a lock and its claim have equal terms.
type terms struct {
	number, amount, timeoutMS, lockedAtMS uint64
	ledgers                               [8]byte
}

type leg struct {
	payer, payee                              uint64
	payerBalance, payerReserved, payeeBalance uint64
	nettableChange                            uint64
	states, position, cause                   byte
}

func (l *leg) isClaimed() bool { return l.states&stateMask == stateClaimed }

func (l *leg) getHopCount() int { return int(l.position>>3&indexMask) + 1 }

func (l *leg) getObligationCount() int { return int(l.cause >> 3) }

// amountParts are the pending, settled and free amounts of an obligation.
type amountParts = [3]uint64

type obligation struct {
	// suffix holds the fields of an amendment and the attributes, unparsed.
	id, suffix []byte
	// amount is that of the allocation or the change.
	amount                         uint64
	parts                          amountParts
	sequence, ageMS, paymentCursor uint64
	flags, extraFlags              byte
}

// isPartExplicit reports whether an obligation with flags stores the part at partIndex.
func isPartExplicit(flags byte, partIndex uint) bool {
	return flags>>(2*partIndex)&codeMask == codeExplicit
}

// getImpliedPart returns a part that is not explicit.
func getImpliedPart(flags byte, partIndex uint, amount uint64) uint64 {
	return uint64(flags>>(2*partIndex)&codeReference) * amount
}

// setImpliedPart sets the part at partIndex, and reports whether that is its value. Otherwise the part is explicit.
func (o *obligation) setImpliedPart(partIndex uint) bool {
	o.parts[partIndex] = getImpliedPart(o.flags, partIndex, o.amount)
	return !isPartExplicit(o.flags, partIndex)
}

type change struct {
	debtor, creditor, nettableChange uint64
	action                           byte
}

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendString(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// appendLeg appends the body of a record of kindLeg. The last allocation has what the others leave of the amount.
func appendLeg(body []byte, l *leg, shared *terms, hashBytes *hash, allocations []obligation, timeMS uint64) []byte {
	body = append(appendUints(body, l.payer, l.payee, shared.number), l.states, l.position, l.cause)
	body = append(appendUints(body, shared.amount, l.payerBalance, l.payerReserved, l.payeeBalance), hashBytes[:]...)
	if !l.isClaimed() {
		body = appendUints(body, l.nettableChange)
	}
	body = appendUints(append(body, shared.ledgers[:l.getHopCount()]...), encodeZigzag(shared.timeoutMS-timeMS))
	if l.position&flagLockedNow == 0 {
		body = appendUints(body, timeMS-shared.lockedAtMS)
	}
	for index := range allocations {
		if index < len(allocations)-1 {
			body = appendUints(body, allocations[index].amount)
		}
		body = appendObligation(body, &allocations[index], false)
	}
	return body
}

// appendChange appends the body of a record of kindObligation.
func appendChange(body []byte, c *change, changed *obligation) []byte {
	body = append(appendUints(body, c.debtor, c.creditor), c.action)
	return appendObligation(appendUints(body, changed.amount, c.nettableChange), changed, true)
}

func appendObligation(body []byte, o *obligation, isComplete bool) []byte {
	body = append(appendString(body, o.id), o.flags)
	for partIndex, part := range &o.parts {
		if isPartExplicit(o.flags, uint(partIndex)) {
			body = appendUints(body, part)
		}
	}
	if isComplete || o.flags&flagClosed != 0 {
		body = appendUints(body, o.sequence, o.ageMS)
	}
	if o.flags&flagObligationExtra == 0 {
		return body
	}
	body = append(body, o.extraFlags)
	if o.extraFlags&flagPreviousPayment != 0 {
		body = appendUints(body, o.paymentCursor)
	}
	if o.extraFlags&(flagAmended|flagAttributes) != 0 {
		body = append(body, o.suffix...)
	}
	return body
}
