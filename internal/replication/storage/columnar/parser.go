package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
)

// failedOffset is beyond any data, so every read at it fails again.
const failedOffset = math.MaxInt / 2

// The functions of this file are the inverse of those of row.go, and accept only what those reproduce byte for byte.
// Each takes an offset in data, and returns the offset after what it has read, or failedOffset.

// parseUint accepts only the shortest form.
func parseUint(data []byte, offset int) (value uint64, end int) {
	value, size := binary.Uvarint(data[min(offset, len(data)):])
	if size <= 0 || size > 1 && data[offset+size-1] == 0 {
		return 0, failedOffset
	}
	return value, offset + size
}

func parseByte(data []byte, offset int) (value byte, end int) {
	if uint(offset) >= uint(len(data)) {
		return 0, failedOffset
	}
	return data[offset], offset + 1
}

func parseBytes(data []byte, offset int, size uint64) (value []byte, end int) {
	if offset > len(data) || size > uint64(len(data)-offset) {
		return nil, failedOffset
	}
	return data[offset : offset+int(size)], offset + int(size)
}

// parseString reads bytes that follow their size.
func parseString(data []byte, offset int) (value []byte, end int) {
	if uint(offset) < uint(len(data)) && data[offset] < 0x80 {
		return parseBytes(data, offset+1, uint64(data[offset]))
	}
	size, offset := parseUint(data, offset)
	return parseBytes(data, offset, size)
}

// parsedObligation is an obligation without pointers.
type parsedObligation struct {
	id, suffix                     span
	amount                         uint64
	parts                          amountParts
	sequence, ageMS, paymentCursor uint64
	flags, extraFlags              byte
}

// parsedLeg is a journal record of kindLeg.
type parsedLeg struct {
	leg
	terms
	// hash is a claim's secret, or else the hashlock.
	hash        hash
	allocations [maxShortCount]parsedObligation
}

func (l *parsedLeg) getAllocations() []parsedObligation {
	return l.allocations[:l.getObligationCount()]
}

// parser reads one record at a time from a buffer with slackBytes. Its methods may read beyond the record, but each
// starts within it. They return the offset after what they have read, which the caller compares with the record's end.
type parser struct {
	data []byte
	// end is that of the record.
	end int
	// hasFailed is set by a field that the decoder would not reproduce.
	hasFailed bool
	leg       parsedLeg
	change    change
	changed   parsedObligation
}

// skipBatchHeader returns the offset of the first record of batch.
func skipBatchHeader(batch []byte) (offset int) {
	if !IsJournalBatch(batch) {
		return failedOffset
	}
	offset = 1
	for range headerFieldCount {
		_, offset = parseUint(batch, offset)
	}
	return offset
}

// parseUint takes and returns an offset in w. No caller reads enough varints from one window to wrap it around.
func (p *parser) parseUint(w *window, offset uint8) (value uint64, end uint8) {
	value, lastIndex := decodeVarint(w.loadWord(offset))
	if value < minVarints[lastIndex] {
		return p.parseLongUint(w, offset)
	}
	return value, offset + uint8(lastIndex) + 1
}

// parseShortUint is a faster parseUint for a varint that seldom exceeds 4 bytes.
func (p *parser) parseShortUint(w *window, offset uint8) (value uint64, end uint8) {
	word := uint32(w.loadWord(offset))
	lastBits := ^word & (continuationBits >> 32)
	lastIndex := bits.TrailingZeros32(lastBits) >> 3
	word &= (lastBits - 1) &^ (continuationBits >> 32)
	word -= word & 0x7f007f00 >> 1
	value = uint64(uint32(uint16(word)) | word>>16<<14)
	if value < minVarints[lastIndex] {
		return p.parseLongUint(w, offset)
	}
	return value, offset + uint8(lastIndex) + 1
}

//go:noinline
func (p *parser) parseLongUint(w *window, offset uint8) (value uint64, end uint8) {
	value, size := parseUint(w[offset:], 0)
	if size == failedOffset {
		p.hasFailed = true
		return 0, offset
	}
	return value, offset + uint8(size)
}

// parseLeg fills p.leg from the body at start, and reports whether the decoder reproduces that.
func (p *parser) parseLeg(start, end int, timeMS uint64) (isValid bool) {
	r, w := &p.leg, getWindow(p.data, start)
	var offset uint8
	p.end, p.hasFailed = end, false
	r.payer, offset = p.parseShortUint(w, 0)
	r.payee, offset = p.parseShortUint(w, offset)
	r.number, offset = p.parseShortUint(w, offset)
	r.states, r.position, r.cause = w[offset], w[offset+1], w[offset+2]
	if r.position&flagLegExtra != 0 || r.getObligationCount() == maxShortCount {
		return false
	}
	r.amount, offset = p.parseUint(w, offset+3)
	r.payerBalance, offset = p.parseUint(w, offset)
	r.payerReserved, offset = p.parseUint(w, offset)
	r.payeeBalance, offset = p.parseUint(w, offset)
	copyHash(&r.hash, (*hash)(w[offset:]))
	offset += sha256.Size
	if !r.isClaimed() {
		r.nettableChange, offset = p.parseUint(w, offset)
	}
	binary.LittleEndian.PutUint64(r.ledgers[:], w.loadWord(offset)&pairMasks[r.getHopCount()][0])
	timeout, offset := p.parseShortUint(w, offset+uint8(r.getHopCount()))
	r.timeoutMS, r.lockedAtMS = timeMS+decodeZigzag(timeout), timeMS
	if r.position&flagLockedNow == 0 {
		var lockedAgeMS uint64
		lockedAgeMS, offset = p.parseShortUint(w, offset)
		r.lockedAtMS -= lockedAgeMS
	}
	return p.parseAllocations(start+int(offset), r.getAllocations(), r.amount) == end && !p.hasFailed
}

func (p *parser) parseAllocations(offset int, allocations []parsedObligation, amount uint64) (end int) {
	for index := range allocations {
		allocation := &allocations[index]
		allocation.amount = amount
		if index < len(allocations)-1 && offset < p.end {
			var size uint8
			allocation.amount, size = p.parseUint(getWindow(p.data, offset), 0)
			amount, offset = amount-allocation.amount, offset+int(size)
		}
		offset = p.parseObligation(offset, allocation, false)
	}
	return offset
}

// parseChange is parseLeg for p.change and p.changed.
func (p *parser) parseChange(start, end int) (isValid bool) {
	c, w := &p.change, getWindow(p.data, start)
	var offset uint8
	p.end, p.hasFailed = end, false
	c.debtor, offset = p.parseShortUint(w, 0)
	c.creditor, offset = p.parseShortUint(w, offset)
	c.action = w[offset]
	p.changed.amount, offset = p.parseUint(w, offset+1)
	c.nettableChange, offset = p.parseUint(w, offset)
	return c.action&flagChangeExtra == 0 && p.parseObligation(start+int(offset), &p.changed, true) == end && !p.hasFailed
}

func (p *parser) parseObligation(start int, o *parsedObligation, isComplete bool) (end int) {
	if start >= p.end {
		return failedOffset
	}
	o.id = span{start: start + 1, size: int(p.data[start])}
	if o.id.size >= 0x80 {
		// The second byte of the size must be its highest bit.
		o.id.start, p.hasFailed = start+2, p.hasFailed || p.data[start+1] != 1
	}
	start = o.id.start + o.id.size
	w, offset := getWindow(p.data, start), uint8(1)
	flags := w[0]
	o.flags, o.parts[0] = flags, getImpliedPart(flags, 0, o.amount)
	o.parts[1], o.parts[2] = getImpliedPart(flags, 1, o.amount), getImpliedPart(flags, 2, o.amount)
	if isPartExplicit(flags, 0) {
		o.parts[0], offset = p.parseUint(w, offset)
	}
	if isPartExplicit(flags, 1) {
		o.parts[1], offset = p.parseUint(w, offset)
	}
	if isPartExplicit(flags, 2) {
		o.parts[2], offset = p.parseUint(w, offset)
	}
	if isComplete || flags&flagClosed != 0 {
		o.sequence, offset = p.parseShortUint(w, offset)
		o.ageMS, offset = p.parseShortUint(w, offset)
	}
	if flags&flagObligationExtra == 0 {
		return start + int(offset)
	}
	o.extraFlags, offset = w[offset], offset+1
	if o.extraFlags&flagPreviousPayment != 0 {
		o.paymentCursor, offset = p.parseShortUint(w, offset)
	}
	if o.extraFlags&(flagAmended|flagAttributes) == 0 {
		return start + int(offset)
	}
	return parseSuffix(p.data[:p.end], start+int(offset), o)
}

func parseSuffix(data []byte, start int, o *parsedObligation) (end int) {
	end = start
	if o.extraFlags&flagAmended != 0 {
		_, end = parseUint(data, end)
		_, end = parseUint(data, end)
	}
	if o.extraFlags&flagAttributes != 0 {
		var valueDate uint64
		valueDate, end = parseUint(data, end)
		_, end = parseUint(data, end)
		_, end = parseString(data, end)
		_, end = parseString(data, end)
		if valueDate > math.MaxUint32 {
			// That announces a wire.Extension.
			_, end = parseString(data, end)
		}
	}
	if end == failedOffset || end-start > math.MaxUint8 {
		return failedOffset
	}
	o.suffix = span{start: start, size: end - start}
	return end
}
