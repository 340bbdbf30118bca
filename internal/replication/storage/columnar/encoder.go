package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	// A block waits for its claims until the stream is maxWaitMS or maxWaitingBytes ahead. 99% of claims follow
	// their locks within 450 ms, but later under load, when a missed one costs most. Both limits also bound what a
	// reader decodes for one block.
	maxWaitMS       = 2000
	maxWaitingBytes = 96 << 20
	// slotCount exceeds the cycles that a cluster starts in maxWaitMS.
	slotCount = 1 << 19
	// A submission number below minSlotNumber is shared by too many clients to select a slot.
	minSlotNumber = 1 << 16
	// A lock's position is the low bits of its block's number, and legIndexBits for its index.
	legIndexBits = 24
	// The claims among windowSize records have their secrets hashed, and their locks loaded, together.
	windowSize = 64
)

// Block is an encoded block, and the position of its last record.
type Block struct {
	Data       []byte
	LastCursor uint64
	LastTimeMS int64
}

// waitingBlock is encoded except for partHashes, in which later claims replace hashlocks.
type waitingBlock struct {
	Block
	hashes, secretBits []byte
	locks              []waitingLock
	// number counts the blocks of the Encoder, modulo maxDistance + 1.
	number                    byte
	dataBytes, unclaimedCount int
}

// waitingLock fits a cache line, which is all that a claim reads of its lock.
type waitingLock struct {
	lockState
	// fingerprint is the result of computeFingerprint until the lock is claimed, and then 0.
	fingerprint uint64
	swapIndex   int
}

// Encoder encodes the consecutive blocks of one stream. The zero value is ready.
type Encoder struct {
	waiting, spare []*waitingBlock
	waitingBytes   int
	nextNumber     byte
	// slots has the position of the first lock of recent swaps. A collision costs a claim its reference.
	slots [slotCount]uint32

	// The remaining fields are for the block that AddBlock encodes.
	records        section
	locks, claims  legSection
	opaque, buffer []byte
	scratch        huff0.Scratch
	parser         parser
	// hashlocks is parallel to parser.records.
	hashlocks  [windowSize]hash
	prefetcher compact.Prefetcher
}

// HasWaitingBlocks is false if no later block will refer to an earlier one.
func (e *Encoder) HasWaitingBlocks() bool { return len(e.waiting) > 0 }

// AddBlock encodes records, which must not be empty, as the next block. Their data must not change afterwards.
func (e *Encoder) AddBlock(records []Record) {
	block := e.startBlock(&records[len(records)-1])
	for _, record := range records {
		block.dataBytes += len(record.Data)
	}
	e.waitingBytes += block.dataBytes
	e.records.codeBlockHeader(&blockHeader{
		recordCount: uint64(len(records)), dataBytes: uint64(block.dataBytes), checksum: computeChecksum(records),
	})
	var previous Record
	for _, record := range records {
		e.records.codeRecordHeader(&record, &previous)
		e.addRecord(block, slices.Clip(record.Data), uint64(record.TimeMS))
		previous = record
	}
	for _, part := range [...]*section{&e.locks.section, &e.claims.section, &e.records} {
		e.buffer = part.appendColumns(e.buffer[:0], &e.scratch)
		block.Data = appendString(block.Data, e.buffer)
	}
	e.locks.resetSection()
	e.claims.resetSection()
	e.records.resetSection()
	for start := 0; start == 0 || start < len(e.opaque); start += maxOpaqueBytes {
		e.buffer = s2.Encode(e.buffer[:cap(e.buffer)], e.opaque[start:min(start+maxOpaqueBytes, len(e.opaque))])
		block.Data = appendString(block.Data, e.buffer)
	}
	e.opaque = e.opaque[:0]
}

func (e *Encoder) startBlock(last *Record) *waitingBlock {
	block := new(waitingBlock)
	if lastIndex := len(e.spare) - 1; lastIndex >= 0 {
		used := e.spare[lastIndex]
		block.Data, block.locks = used.Data[:0], used.locks[:0]
		block.hashes, block.secretBits = used.hashes[:0], used.secretBits[:0]
		e.spare = slices.Delete(e.spare, lastIndex, lastIndex+1)
	}
	block.number, block.LastCursor, block.LastTimeMS = e.nextNumber, last.Cursor, last.TimeMS
	e.waiting, e.nextNumber = append(e.waiting, block), e.nextNumber+1
	return block
}

func (e *Encoder) addRecord(block *waitingBlock, data []byte, timeMS uint64) {
	opaqueStart := 0
	for offset := skipBatchHeader(data); offset < len(data); {
		offset = e.parser.parseWindow(data, offset, timeMS)
		e.prepareClaims()
		for index := range e.parser.records {
			parsed := &e.parser.records[index]
			if len(block.locks) == 1<<legIndexBits {
				break
			}
			e.addOpaqueRun(data[opaqueStart:parsed.start])
			e.records.writeSymbol(columnRun, e.addParsed(block, parsed))
			opaqueStart = parsed.end
		}
	}
	e.addOpaqueRun(data[opaqueStart:])
	e.records.writeSymbol(columnRun, runEnd)
}

// prepareClaims sets the hashlock of each claim in the window, and prefetches its lock.
func (e *Encoder) prepareClaims() {
	var claims [windowSize]*parsedRecord
	count := 0
	for index := range e.parser.records {
		claim := &e.parser.records[index]
		if claim.isChange || !claim.isClaimed() {
			continue
		}
		if count > 0 && *claims[count-1].hash == *claim.hash {
			claim.hashlock = claims[count-1].hashlock
			continue
		}
		claim.hashlock, claims[count], count = &e.hashlocks[index], claim, count+1
		*claim.hashlock = sha256.Sum256(claim.hash[:])
	}
	for _, claim := range claims[:count] {
		if owner, firstIndex := e.findSwap(claim); owner != nil {
			compact.PrefetchRange(&e.prefetcher, owner.locks, firstIndex, firstIndex+2)
		}
	}
	e.prefetcher.Flush()
}

func (e *Encoder) addOpaqueRun(data []byte) {
	if len(data) > 0 {
		e.records.writeSymbol(columnRun, runOpaque)
		e.records.writeNumber(columnOpaqueSize, uint64(len(data)), 0)
		e.opaque = append(e.opaque, data...)
	}
}

// addParsed returns the run that holds parsed.
func (e *Encoder) addParsed(block *waitingBlock, parsed *parsedRecord) (run byte) {
	switch {
	case parsed.isChange:
		e.records.codeChange(&parsed.change, &parsed.obligations[0])
		return runChange
	case parsed.isClaimed() && e.addClaim(block, parsed):
		return runClaim
	}
	e.addLock(block, parsed)
	return runLock
}

// The seed is secret, so that a client cannot choose a claim that has the fingerprint of another lock.
var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint hashes what the claim of a leg takes from its lock. It is never 0.
func (e *Encoder) computeFingerprint(parsed *parsedRecord, hashlock *hash) uint64 {
	const headBytes = sha256.Size + 7*wordBytes
	fields := slices.Grow(e.buffer[:0], headBytes)[:headBytes]
	head := (*[headBytes]byte)(fields)
	*(*hash)(head[:]), *(*[wordBytes]byte)(head[sha256.Size:]) = *hashlock, parsed.ledgers
	binary.LittleEndian.PutUint64(head[40:], parsed.payer)
	binary.LittleEndian.PutUint64(head[48:], parsed.payee)
	binary.LittleEndian.PutUint64(head[56:], parsed.number)
	binary.LittleEndian.PutUint64(head[64:], parsed.amount)
	binary.LittleEndian.PutUint64(head[72:], parsed.timeoutMS)
	binary.LittleEndian.PutUint64(head[80:], parsed.lockedAtMS)
	for index := range parsed.obligations {
		allocation := &parsed.obligations[index]
		fields = binary.LittleEndian.AppendUint64(fields, allocation.amount)
		fields = append(append(fields, byte(len(allocation.id))), allocation.id...)
	}
	e.buffer = fields
	return max(maphash.Bytes(fingerprintSeed, fields), 1)
}

func (e *Encoder) addLock(block *waitingBlock, parsed *parsedRecord) {
	swapIndex := len(block.hashes)/sha256.Size - 1
	var isNewSwap byte
	if swapIndex < 0 || parsed.number != e.locks.terms.number || parsed.terms != e.locks.terms ||
		hasSecret(block.secretBits, swapIndex) || *parsed.hash != hash(block.hashes[swapIndex*sha256.Size:]) {
		*e.getSlot(parsed.number, parsed.hash) = uint32(block.number)<<legIndexBits | uint32(len(block.locks))
		block.hashes, isNewSwap = append(block.hashes, parsed.hash[:]...), 1
		swapIndex++
		if swapIndex%8 == 0 {
			block.secretBits = append(block.secretBits, 0)
		}
	}
	e.locks.codeLock(&parsed.leg, &isNewSwap, &parsed.terms, parsed.obligations)
	block.locks = append(block.locks, waitingLock{})
	lock := &block.locks[len(block.locks)-1]
	lock.setState(&parsed.leg, parsed.obligations)
	lock.swapIndex = swapIndex
	if !parsed.isClaimed() {
		lock.fingerprint = e.computeFingerprint(parsed, parsed.hash)
		block.unclaimedCount++
	}
}

// getSlot returns the slot of a swap. A finder numbers its submissions densely, which keeps their slots in cache.
func (e *Encoder) getSlot(number uint64, hashlock *hash) *uint32 {
	if number >= minSlotNumber {
		return &e.slots[number%slotCount]
	}
	return &e.slots[binary.LittleEndian.Uint32(hashlock[:])%slotCount]
}

// findSwap returns the block and the index that may have the first lock of the swap of claim, or nil.
func (e *Encoder) findSwap(claim *parsedRecord) (owner *waitingBlock, firstIndex int) {
	position := *e.getSlot(claim.number, claim.hashlock)
	blockIndex := int(byte(position>>legIndexBits) - e.waiting[0].number)
	if blockIndex >= len(e.waiting) {
		return nil, 0
	}
	return e.waiting[blockIndex], int(position % (1 << legIndexBits))
}

// findLock returns the block and the index of the lock of claim, or nil.
func (e *Encoder) findLock(claim *parsedRecord) (owner *waitingBlock, legIndex int) {
	owner, firstIndex := e.findSwap(claim)
	if owner == nil {
		return nil, 0
	}
	fingerprint := e.computeFingerprint(claim, claim.hashlock)
	for legIndex = firstIndex; legIndex < min(firstIndex+len(claim.ledgers), len(owner.locks)); legIndex++ {
		if owner.locks[legIndex].fingerprint == fingerprint {
			return owner, legIndex
		}
	}
	return nil, 0
}

// addClaim reports whether it has found the lock of claim, and has added a reference to it.
func (e *Encoder) addClaim(block *waitingBlock, claim *parsedRecord) bool {
	owner, legIndex := e.findLock(claim)
	if owner == nil {
		return false
	}
	lock := &owner.locks[legIndex]
	lock.fingerprint = 0
	owner.unclaimedCount--
	secret := *claim.hash
	*(*hash)(owner.hashes[lock.swapIndex*sha256.Size:]) = secret
	owner.secretBits[lock.swapIndex/8] |= 1 << (lock.swapIndex % 8)

	e.claims.codeLockReference(&lockReference{distance: block.number - owner.number, legIndex: uint64(legIndex)})
	e.claims.codeFlags(&claim.leg)
	e.claims.codeClaim(&claim.leg, claim.amount, claim.obligations, &lock.lockState)
	return true
}

func hasSecret(secretBits []byte, swapIndex int) bool {
	return secretBits[swapIndex/8]>>(swapIndex%8)&1 != 0
}

// TakeBlock removes the oldest waiting block if it has waited enough or isForced, and appends its data to buffer.
// After each AddBlock, the caller calls it until it returns false. The caller stores the blocks consecutively,
// and in one file until HasWaitingBlocks is false.
func (e *Encoder) TakeBlock(buffer []byte, isForced bool) (taken Block, isTaken bool) {
	if len(e.waiting) == 0 {
		return Block{}, false
	}
	block := e.waiting[0]
	if !isForced && block.unclaimedCount > 0 && e.waitingBytes <= maxWaitingBytes && len(e.waiting) <= maxDistance &&
		e.waiting[len(e.waiting)-1].LastTimeMS-block.LastTimeMS < maxWaitMS {
		return Block{}, false
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(block.hashes)+len(block.secretBits)))
	taken = block.Block
	taken.Data = append(append(append(buffer, block.hashes...), block.secretBits...), block.Data...)
	e.waiting, e.waitingBytes = slices.Delete(e.waiting, 0, 1), e.waitingBytes-block.dataBytes
	// The spare blocks cover the variation of the wait, and are freed as it shortens.
	if len(e.spare) <= len(e.waiting)+1 {
		e.spare = append(e.spare, block)
	}
	return taken, true
}
