package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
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

// isPartExplicit reports whether the part at partIndex is stored. Otherwise it sets the part.
func (o *obligation) isPartExplicit(partIndex int) bool {
	code := o.flags >> (2 * partIndex) & codeMask
	if code != codeExplicit {
		o.parts[partIndex] = uint64(code&codeReference) * o.amount
	}
	return code == codeExplicit
}

type change struct {
	debtor, creditor, nettableChange uint64
	action                           byte
}

// row parses the body of a journal record into fields or, if isWriting, appends the fields to data. Writing
// changes no field. Parsing accepts only what writing reproduces byte for byte.
type row struct {
	data      []byte
	offset    int
	isWriting bool
	hasFailed bool
}

func (r *row) hasEndedAt(offset int) bool { return !r.hasFailed && r.offset == offset }

func (r *row) codeByte(value *byte) {
	switch {
	case r.isWriting:
		r.data = append(r.data, *value)
	case r.offset < len(r.data):
		*value = r.data[r.offset]
		r.offset++
	default:
		r.hasFailed = true
	}
}

func (r *row) codeUint(value *uint64) {
	if r.isWriting {
		r.data = binary.AppendUvarint(r.data, *value)
	} else {
		r.readUints(unsafe.Slice(value, 1))
	}
}

func (r *row) codeUints(values []uint64) {
	if !r.isWriting {
		r.readUints(values)
		return
	}
	for _, value := range values {
		r.data = binary.AppendUvarint(r.data, value)
	}
}

// readUints decodes a varint of up to 8 bytes without a branch on its length, which varies at random.
func (r *row) readUints(values []uint64) {
	data, offset := r.data, r.offset
	for index := range values {
		word := uint64(math.MaxUint64)
		if offset+8 <= len(data) {
			word = binary.LittleEndian.Uint64(data[offset : offset+8])
		}
		lastBits := ^word & 0x8080808080808080
		lastShift := uint(bits.TrailingZeros64(lastBits)) & 56
		// The second condition is that of a last byte that only pads.
		word &= lastBits ^ (lastBits - 1)
		if lastBits == 0 || (word|1)>>lastShift == 0 {
			r.offset = offset
			r.readLongUint(&values[index])
			offset = r.offset
			continue
		}
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		values[index], offset = word&0x0fffffff|word>>32<<28, offset+int(lastShift/8)+1
	}
	r.offset = offset
}

func (r *row) readLongUint(value *uint64) {
	result, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 || size > 1 && r.data[r.offset+size-1] == 0 {
		r.hasFailed = true
		return
	}
	*value, r.offset = result, r.offset+size
}

// readBytes returns the next size bytes of a row that is not writing.
func (r *row) readBytes(size uint64) []byte {
	if size > uint64(len(r.data)-r.offset) {
		r.hasFailed = true
		return nil
	}
	r.offset += int(size)
	return r.data[r.offset-int(size) : r.offset]
}

func (r *row) codeFixed(value []byte) {
	if r.isWriting {
		r.data = append(r.data, value...)
	} else {
		copy(value, r.readBytes(uint64(len(value))))
	}
}

func (r *row) codeHash(value *hash) {
	if r.isWriting {
		r.data = append(r.data, value[:]...)
	} else if stored := r.readBytes(sha256.Size); stored != nil {
		*value = hash(stored)
	}
}

func (r *row) codeString(value *[]byte) {
	switch {
	case r.isWriting:
		r.data = append(binary.AppendUvarint(r.data, uint64(len(*value))), *value...)
	case r.offset < len(r.data) && r.data[r.offset] < 0x80:
		r.offset++
		*value = r.readBytes(uint64(r.data[r.offset-1]))
	default:
		var size uint64
		r.readLongUint(&size)
		*value = r.readBytes(size)
	}
}

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

// codeLeg covers a record of kindLeg up to its allocations.
func (r *row) codeLeg(l *leg, shared *terms, hashBytes *hash, timeMS uint64) {
	head := [...]uint64{l.payer, l.payee, shared.number}
	amounts := [...]uint64{shared.amount, l.payerBalance, l.payerReserved, l.payeeBalance}
	r.codeUints(head[:])
	r.codeByte(&l.states)
	r.codeByte(&l.position)
	r.codeByte(&l.cause)
	r.codeUints(amounts[:])
	r.codeHash(hashBytes)
	if !l.isClaimed() {
		r.codeUint(&l.nettableChange)
	}
	r.codeFixed(shared.ledgers[:l.getHopCount()])
	timeout, lockedAgeMS := encodeZigzag(shared.timeoutMS-timeMS), uint64(0)
	r.codeUint(&timeout)
	if l.position&flagLockedNow == 0 {
		lockedAgeMS = timeMS - shared.lockedAtMS
		r.codeUint(&lockedAgeMS)
	}
	if !r.isWriting {
		l.payer, l.payee, shared.number = head[0], head[1], head[2]
		shared.amount, l.payerBalance, l.payerReserved, l.payeeBalance = amounts[0], amounts[1], amounts[2], amounts[3]
		shared.timeoutMS, shared.lockedAtMS = timeMS+decodeZigzag(timeout), timeMS-lockedAgeMS
		r.hasFailed = r.hasFailed || l.position&flagLegExtra != 0 || l.getObligationCount() == maxShortCount
	}
}

// codeAllocations covers the rest of a record of kindLeg. The last allocation has what the others leave of amount.
func (r *row) codeAllocations(allocations []obligation, amount uint64) {
	for index := range allocations {
		allocation := &allocations[index]
		if index < len(allocations)-1 {
			r.codeUint(&allocation.amount)
			amount -= allocation.amount
		} else if !r.isWriting {
			allocation.amount = amount
		}
		r.codeObligation(allocation, false)
	}
}

// codeChange covers a record of kindObligation.
func (r *row) codeChange(c *change, changed *obligation) {
	r.codeUint(&c.debtor)
	r.codeUint(&c.creditor)
	r.codeByte(&c.action)
	r.codeUint(&changed.amount)
	r.codeUint(&c.nettableChange)
	r.codeObligation(changed, true)
	r.hasFailed = r.hasFailed || c.action&flagChangeExtra != 0
}

func (r *row) codeObligation(o *obligation, isComplete bool) {
	r.codeString(&o.id)
	r.codeByte(&o.flags)
	for partIndex := range o.parts {
		if o.flags>>(2*partIndex)&codeMask == codeExplicit {
			r.codeUint(&o.parts[partIndex])
		}
	}
	if isComplete || o.flags&flagClosed != 0 {
		r.codeUint(&o.sequence)
		r.codeUint(&o.ageMS)
	}
	if o.flags&flagObligationExtra != 0 {
		r.codeByte(&o.extraFlags)
		if o.extraFlags&flagPreviousPayment != 0 {
			r.codeUint(&o.paymentCursor)
		}
		if o.extraFlags&(flagAmended|flagAttributes) != 0 {
			r.codeSuffix(o)
		}
	}
	r.hasFailed = r.hasFailed || len(o.id) > math.MaxUint8
}

func (r *row) codeSuffix(o *obligation) {
	if r.isWriting {
		r.data = append(r.data, o.suffix...)
		return
	}
	var number uint64
	var text []byte
	start := r.offset
	if o.extraFlags&flagAmended != 0 {
		r.codeUint(&number)
		r.codeUint(&number)
	}
	if o.extraFlags&flagAttributes != 0 {
		r.codeUint(&number)
		r.codeUint(&number)
		r.codeString(&text)
		r.codeString(&text)
	}
	o.suffix, r.hasFailed = r.data[start:r.offset], r.hasFailed || r.offset-start > math.MaxUint8
}
