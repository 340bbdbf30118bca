package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

const (
	// A block waits for its claims until the stream is maxWaitMS or maxWaitingBytes ahead. 99% of claims follow
	// their locks within 450 ms. Both limits also bound what a reader decodes for one block.
	maxWaitMS       = 600
	maxWaitingBytes = 32 << 20
	// slotCount exceeds the cycles that a cluster starts in maxWaitMS.
	slotCount = 1 << 17
	// A submission number below minSlotNumber is shared by too many clients to select a slot.
	minSlotNumber = 1 << 16
	// A lock's position is the low bits of its block's number, and legIndexBits for its index.
	legIndexBits = 24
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

// parsedLeg is a record of kindLeg.
type parsedLeg struct {
	leg
	terms
	hash        hash
	allocations [maxShortCount]obligation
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
	parsed         parsedLeg
	// hashlock is the SHA-256 of secret if isHashed.
	secret, hashlock hash
	isHashed         bool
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
		e.addRecord(block, record.Data, uint64(record.TimeMS))
		previous = record
	}
	for _, part := range [...]*section{&e.locks.section, &e.claims.section, &e.records} {
		e.buffer = part.appendColumns(e.buffer[:0], &e.scratch)
		block.Data = appendPart(block.Data, e.buffer)
	}
	e.locks.resetSection()
	e.claims.resetSection()
	e.records.resetSection()
	e.buffer = s2.Encode(e.buffer[:cap(e.buffer)], e.opaque)
	block.Data = appendPart(block.Data, e.buffer)
	e.opaque, e.parsed = e.opaque[:0], parsedLeg{}
}

func appendPart(buffer, part []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(part))), part...)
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
	source, opaqueStart := row{data: data, offset: min(1, len(data)), hasFailed: !IsJournalBatch(data)}, 0
	for range headerFieldCount {
		source.codeUint(new(uint64))
	}
	for !source.hasFailed && source.offset < len(data) {
		start := source.offset
		var kind byte
		var body []byte
		source.codeByte(&kind)
		source.codeString(&body)
		if source.hasFailed {
			break
		}
		// The row extends beyond the body, so that it can load whole words.
		run, bodyRow := runOpaque, row{data: data[source.offset-len(body):]}
		switch kind {
		case kindObligation:
			// A change shares its section with the runs, so the preceding run is added first.
			e.addOpaqueRun(data[opaqueStart:start])
			opaqueStart, run = start, e.addChange(&bodyRow, len(body))
		case kindLeg:
			run = e.addLeg(block, &bodyRow, len(body), timeMS)
			if run != runOpaque {
				e.addOpaqueRun(data[opaqueStart:start])
			}
		}
		if run != runOpaque {
			e.records.writeSymbol(columnRun, run)
			opaqueStart = source.offset
		}
	}
	e.addOpaqueRun(data[opaqueStart:])
	e.records.writeSymbol(columnRun, runEnd)
}

func (e *Encoder) addOpaqueRun(data []byte) {
	if len(data) > 0 {
		e.records.writeSymbol(columnRun, runOpaque)
		e.records.writeNumber(columnOpaqueSize, uint64(len(data)), 0)
		e.opaque = append(e.opaque, data...)
	}
}

// addChange returns the run that holds a body of size bytes. For runOpaque it has added nothing.
func (e *Encoder) addChange(source *row, size int) (run byte) {
	var parsed change
	var changed obligation
	source.codeChange(&parsed, &changed)
	if !source.hasEndedAt(size) {
		return runOpaque
	}
	e.records.codeChange(&parsed, &changed)
	return runChange
}

// addLeg is like addChange.
func (e *Encoder) addLeg(block *waitingBlock, source *row, size int, timeMS uint64) (run byte) {
	parsed := &e.parsed
	parsed.leg, parsed.terms = leg{}, terms{}
	source.codeLeg(&parsed.leg, &parsed.terms, &parsed.hash, timeMS)
	allocations := parsed.allocations[:parsed.getObligationCount()]
	source.codeAllocations(allocations, parsed.amount)
	switch {
	case !source.hasEndedAt(size) || len(block.locks) == 1<<legIndexBits:
		return runOpaque
	case parsed.isClaimed() && e.addClaim(block, allocations):
		return runClaim
	}
	e.addLock(block, allocations)
	return runLock
}

// The seed is secret, so that a client cannot choose a claim that has the fingerprint of another lock.
var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint hashes what the claim of e.parsed takes from its lock. It is never 0.
func (e *Encoder) computeFingerprint(hashlock *hash, allocations []obligation) uint64 {
	parsed := &e.parsed
	fields := append(append(e.buffer[:0], hashlock[:]...), parsed.ledgers[:]...)
	for _, value := range [...]uint64{
		parsed.payer, parsed.payee, parsed.number, parsed.amount, parsed.timeoutMS, parsed.lockedAtMS,
	} {
		fields = binary.LittleEndian.AppendUint64(fields, value)
	}
	for index := range allocations {
		allocation := &allocations[index]
		fields = binary.LittleEndian.AppendUint64(fields, allocation.amount)
		fields = append(append(fields, byte(len(allocation.id))), allocation.id...)
	}
	e.buffer = fields
	return max(maphash.Bytes(fingerprintSeed, fields), 1)
}

func (e *Encoder) addLock(block *waitingBlock, allocations []obligation) {
	parsed, swapIndex := &e.parsed, len(block.hashes)/sha256.Size-1
	var isNewSwap byte
	if swapIndex < 0 || parsed.terms != e.locks.terms || hasSecret(block.secretBits, swapIndex) ||
		parsed.hash != hash(block.hashes[swapIndex*sha256.Size:]) {
		*e.getSlot(&parsed.hash) = uint32(block.number)<<legIndexBits | uint32(len(block.locks))
		block.hashes, isNewSwap = append(block.hashes, parsed.hash[:]...), 1
		swapIndex++
		if swapIndex%8 == 0 {
			block.secretBits = append(block.secretBits, 0)
		}
	}
	e.locks.codeLock(&parsed.leg, &isNewSwap, &parsed.terms, allocations)
	lock := waitingLock{lockState: getLockState(&parsed.leg, allocations), swapIndex: swapIndex}
	if !parsed.isClaimed() {
		lock.fingerprint = e.computeFingerprint(&parsed.hash, allocations)
		block.unclaimedCount++
	}
	block.locks = append(block.locks, lock)
}

// getSlot returns the slot of e.parsed. A finder numbers its submissions densely, which keeps their slots in cache.
func (e *Encoder) getSlot(hashlock *hash) *uint32 {
	if e.parsed.number >= minSlotNumber {
		return &e.slots[e.parsed.number%slotCount]
	}
	return &e.slots[binary.LittleEndian.Uint32(hashlock[:])%slotCount]
}

// findLock returns the block and the index of the lock that e.parsed claims, or nil.
func (e *Encoder) findLock(allocations []obligation) (owner *waitingBlock, legIndex int) {
	position := *e.getSlot(&e.hashlock)
	blockIndex, firstIndex := int(byte(position>>legIndexBits)-e.waiting[0].number), int(position%(1<<legIndexBits))
	if blockIndex >= len(e.waiting) {
		return nil, 0
	}
	owner, fingerprint := e.waiting[blockIndex], e.computeFingerprint(&e.hashlock, allocations)
	for legIndex = firstIndex; legIndex < min(firstIndex+len(e.parsed.ledgers), len(owner.locks)); legIndex++ {
		if owner.locks[legIndex].fingerprint == fingerprint {
			return owner, legIndex
		}
	}
	return nil, 0
}

// addClaim reports whether it has found the lock of e.parsed, and has added a reference to it.
func (e *Encoder) addClaim(block *waitingBlock, allocations []obligation) bool {
	claim := &e.parsed
	if !e.isHashed || claim.hash != e.secret {
		e.secret, e.hashlock, e.isHashed = claim.hash, sha256.Sum256(claim.hash[:]), true
	}
	owner, legIndex := e.findLock(allocations)
	if owner == nil {
		return false
	}
	lock := &owner.locks[legIndex]
	lock.fingerprint = 0
	owner.unclaimedCount--
	*(*hash)(owner.hashes[lock.swapIndex*sha256.Size:]) = claim.hash
	owner.secretBits[lock.swapIndex/8] |= 1 << (lock.swapIndex % 8)

	e.claims.codeLockReference(&lockReference{distance: block.number - owner.number, legIndex: uint64(legIndex)})
	e.claims.codeFlags(&claim.leg)
	e.claims.codeClaim(&claim.leg, claim.amount, allocations, &lock.lockState)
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
