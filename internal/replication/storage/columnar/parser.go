package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// failedOffset is beyond any data, so every read at it fails again.
const failedOffset = math.MaxInt / 2

// The functions of this file are the inverse of those of row.go, and accept only what those reproduce byte for byte.
// Each takes an offset in data, and returns the offset after what it has read, or failedOffset.

// parseUint decodes a varint of up to 8 bytes without a branch on its length, which varies at random.
func parseUint(data []byte, offset int) (value uint64, end int) {
	if uint(offset)+wordBytes > uint(len(data)) {
		return parseLongUint(data, offset)
	}
	word := binary.LittleEndian.Uint64(data[offset : offset+wordBytes : offset+wordBytes])
	lastBits := ^word & 0x8080808080808080
	if lastBits == 0 {
		return parseLongUint(data, offset)
	}
	lastShift := uint(bits.TrailingZeros64(lastBits)) & 56
	word &= lastBits ^ (lastBits - 1)
	if (word|1)>>lastShift == 0 {
		return 0, failedOffset // The last byte only pads.
	}
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28, offset + int(lastShift/8) + 1
}

func parseLongUint(data []byte, offset int) (value uint64, end int) {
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

// parsedRecord is a journal record of kindObligation or kindLeg.
type parsedRecord struct {
	// start and end are its offsets in the batch.
	start, end int
	isChange   bool
	change     change
	leg
	terms
	// hash is a claim's secret, or else the hashlock. hashlock is set for a claim.
	hash, hashlock *hash
	// obligations has the obligation of a change, or the allocations of a leg.
	obligations []obligation
}

// parser reads the records of a batch, a window at a time.
type parser struct {
	records     []parsedRecord
	obligations []obligation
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

// parseWindow replaces p.records with up to windowSize from offset on. It leaves out those that stay opaque.
func (p *parser) parseWindow(batch []byte, offset int, timeMS uint64) (end int) {
	p.records, p.obligations = slices.Grow(p.records[:0], windowSize), p.obligations[:0]
	for offset < len(batch) && len(p.records) < windowSize {
		kind := batch[offset]
		body, end := parseString(batch, offset+1)
		record := &p.records[:len(p.records)+1][len(p.records)]
		record.start, record.end, record.isChange = offset, end, kind == kindObligation
		offset = end
		if end == failedOffset {
			break
		}
		// The parts read beyond the body, so that they can load whole words.
		if kind == kindObligation && p.parseChange(batch, end-len(body), record) == end ||
			kind == kindLeg && p.parseLeg(batch, end-len(body), record, timeMS) == end {
			p.records = p.records[:len(p.records)+1]
		}
	}
	return offset
}

// allocateObligations returns count zero elements.
func (p *parser) allocateObligations(count int) []obligation {
	p.obligations = append(p.obligations, make([]obligation, count)...)
	return p.obligations[len(p.obligations)-count:]
}

func (p *parser) parseLeg(data []byte, offset int, r *parsedRecord, timeMS uint64) (end int) {
	r.payer, offset = parseUint(data, offset)
	r.payee, offset = parseUint(data, offset)
	r.number, offset = parseUint(data, offset)
	if offset+3 > len(data) {
		return failedOffset
	}
	r.states, r.position, r.cause = data[offset], data[offset+1], data[offset+2]
	r.amount, offset = parseUint(data, offset+3)
	r.payerBalance, offset = parseUint(data, offset)
	r.payerReserved, offset = parseUint(data, offset)
	r.payeeBalance, offset = parseUint(data, offset)
	if offset+sha256.Size > len(data) || r.position&flagLegExtra != 0 || r.getObligationCount() == maxShortCount {
		return failedOffset
	}
	r.hash, r.nettableChange, offset = (*hash)(data[offset:]), 0, offset+sha256.Size
	if !r.isClaimed() {
		r.nettableChange, offset = parseUint(data, offset)
	}
	// A leg that ends the batch within a word of its ledgers stays opaque.
	if offset+len(r.ledgers) > len(data) {
		return failedOffset
	}
	ledgers := binary.LittleEndian.Uint64(data[offset:]) & (math.MaxUint64 >> (64 - 8*r.getHopCount()))
	binary.LittleEndian.PutUint64(r.ledgers[:], ledgers)
	timeout, offset := parseUint(data, offset+r.getHopCount())
	var lockedAgeMS uint64
	if r.position&flagLockedNow == 0 {
		lockedAgeMS, offset = parseUint(data, offset)
	}
	r.timeoutMS, r.lockedAtMS = timeMS+decodeZigzag(timeout), timeMS-lockedAgeMS
	r.obligations = p.allocateObligations(r.getObligationCount())
	return parseAllocations(data, offset, r.obligations, r.amount)
}

func parseAllocations(data []byte, offset int, allocations []obligation, amount uint64) (end int) {
	for index := range allocations {
		allocation := &allocations[index]
		allocation.amount = amount
		if index < len(allocations)-1 {
			allocation.amount, offset = parseUint(data, offset)
			amount -= allocation.amount
		}
		offset = parseObligation(data, offset, allocation, false)
	}
	return offset
}

func (p *parser) parseChange(data []byte, offset int, r *parsedRecord) (end int) {
	c := &r.change
	r.obligations = p.allocateObligations(1)
	c.debtor, offset = parseUint(data, offset)
	c.creditor, offset = parseUint(data, offset)
	c.action, offset = parseByte(data, offset)
	r.obligations[0].amount, offset = parseUint(data, offset)
	c.nettableChange, offset = parseUint(data, offset)
	if c.action&flagChangeExtra != 0 {
		return failedOffset
	}
	return parseObligation(data, offset, &r.obligations[0], true)
}

func parseObligation(data []byte, offset int, o *obligation, isComplete bool) (end int) {
	o.id, offset = parseString(data, offset)
	o.flags, offset = parseByte(data, offset)
	if len(o.id) > math.MaxUint8 {
		return failedOffset
	}
	for partIndex := range o.parts {
		if o.flags>>(2*partIndex)&codeMask == codeExplicit {
			o.parts[partIndex], offset = parseUint(data, offset)
		}
	}
	if isComplete || o.flags&flagClosed != 0 {
		o.sequence, offset = parseUint(data, offset)
		o.ageMS, offset = parseUint(data, offset)
	}
	if o.flags&flagObligationExtra == 0 {
		return offset
	}
	o.extraFlags, offset = parseByte(data, offset)
	if o.extraFlags&flagPreviousPayment != 0 {
		o.paymentCursor, offset = parseUint(data, offset)
	}
	if o.extraFlags&(flagAmended|flagAttributes) == 0 {
		return offset
	}
	return parseSuffix(data, offset, o)
}

func parseSuffix(data []byte, start int, o *obligation) (end int) {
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
	o.suffix = data[start:end]
	return end
}
