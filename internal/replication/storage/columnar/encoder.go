package columnar

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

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
	// A claim prefetches the lock that is prefetchDistance after its own, because claims follow the order of locks.
	prefetchDistance = 8
	// maxReusedBytes keeps one large block from retaining its buffer.
	maxReusedBytes = 16 << 20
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
	opaque, buffer []byte
	parser         parser
	// hashlock is the SHA-256 of secret, if hasSecret.
	secret, hashlock hash
	hasSecret        bool
	prefetcher       compact.Prefetcher
	huffman          huffmanEncoder
	records          sectionWriter
	locks, claims    legSectionWriter
}

// HasWaitingBlocks is false if no later block will refer to an earlier one.
func (e *Encoder) HasWaitingBlocks() bool { return len(e.waiting) > 0 }

// AddBlock encodes records, which must not be empty, as the next block.
func (e *Encoder) AddBlock(records []Record) {
	block, data := e.startBlock(&records[len(records)-1]), e.parser.data[:0]
	for _, record := range records {
		data = append(data, record.Data...)
	}
	block.dataBytes = len(data)
	e.waitingBytes += block.dataBytes
	e.setData(append(data, make([]byte, slackBytes)...))
	e.records.writeBlockHeader(blockHeader{
		recordCount: uint64(len(records)), dataBytes: uint64(block.dataBytes), checksum: computeChecksum(records),
	})
	var previous Record
	start := 0
	for _, record := range records {
		e.records.writeRecordHeader(&record, &previous)
		e.addRecord(block, start, start+len(record.Data), uint64(record.TimeMS))
		previous, start = record, start+len(record.Data)
	}
	for _, part := range [...]*columnWriter{&e.locks.columnWriter, &e.claims.columnWriter, &e.records.columnWriter} {
		e.buffer = part.takeColumns(e.buffer[:0], &e.huffman)
		block.Data = appendString(block.Data, e.buffer)
	}
	if block.dataBytes > maxReusedBytes {
		e.setData(nil)
	}
	for start := 0; start == 0 || start < len(e.opaque); start += maxOpaqueBytes {
		e.buffer = s2.Encode(e.buffer[:cap(e.buffer)], e.opaque[start:min(start+maxOpaqueBytes, len(e.opaque))])
		block.Data = appendString(block.Data, e.buffer)
	}
	e.opaque = e.opaque[:0]
}

// setData begins the sections of a block whose records are in data.
func (e *Encoder) setData(data []byte) {
	e.parser.data = data
	e.records.beginSection(data)
	e.locks.beginSection(data)
	e.claims.beginSection(data)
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

// addRecord adds the record from start to end in the block's buffer.
func (e *Encoder) addRecord(block *waitingBlock, start, end int, timeMS uint64) {
	data, opaqueStart := e.parser.data[:end], start
	for offset := start + skipBatchHeader(data[start:]); offset < end && len(block.locks) < 1<<legIndexBits; {
		body, bodyEnd := parseString(data, offset+1)
		kind, bodyStart := data[offset], bodyEnd-len(body)
		if bodyEnd == failedOffset {
			break
		}
		if kind == kindLeg && e.parser.parseLeg(bodyStart, bodyEnd, timeMS) ||
			kind == kindObligation && e.parser.parseChange(bodyStart, bodyEnd) {
			e.records.reserveUnits(2)
			if opaqueStart < offset {
				e.addOpaqueRun(data[opaqueStart:offset])
			}
			e.records.writeSymbol(columnRun, e.addParsed(block, kind))
			opaqueStart = bodyEnd
		}
		offset = bodyEnd
	}
	e.records.reserveUnits(1)
	if opaqueStart < end {
		e.addOpaqueRun(data[opaqueStart:])
	}
	e.records.writeSymbol(columnRun, runEnd)
}

func (e *Encoder) addOpaqueRun(data []byte) {
	e.records.writeSymbol(columnRun, runOpaque)
	e.records.writeNumber(columnOpaqueSize, uint64(len(data)))
	e.opaque = append(e.opaque, data...)
}

// addParsed returns the run that holds the parser's record.
func (e *Encoder) addParsed(block *waitingBlock, kind byte) (run byte) {
	switch parsed := &e.parser.leg; {
	case kind == kindObligation:
		e.records.writeChange(&e.parser.change, &e.parser.changed)
		return runChange
	case parsed.isClaimed() && e.addClaim(block, parsed):
		return runClaim
	default:
		e.addLock(block, parsed)
		return runLock
	}
}

// The keys are secret, so that a client cannot choose a claim that has the fingerprint of another lock.
var fingerprintKeys = func() (keys [16]uint64) {
	for index := range keys {
		keys[index] = rand.Uint64()
	}
	return keys
}()

// mixWords is the step of wyhash, with the two keys from keyIndex on.
func mixWords(left, right uint64, keyIndex int) uint64 {
	high, low := bits.Mul64(left^fingerprintKeys[keyIndex], right^fingerprintKeys[keyIndex+1])
	return high ^ low
}

// computeFingerprint hashes what the claim of a leg takes from its lock. It is never 0.
func (e *Encoder) computeFingerprint(parsed *parsedLeg, hashlock *hash) uint64 {
	first, second := (*wordPair)(hashlock[:]).loadWords()
	third, fourth := (*wordPair)(hashlock[pairBytes:]).loadWords()
	sum := mixWords(first, second, 0) + mixWords(third, fourth, 2) + mixWords(parsed.payer, parsed.payee, 4) +
		mixWords(parsed.number, parsed.amount, 6) + mixWords(parsed.timeoutMS, parsed.lockedAtMS, 8) +
		mixWords(binary.LittleEndian.Uint64(parsed.ledgers[:]), uint64(parsed.getObligationCount()), 10)
	allocations := parsed.getAllocations()
	for index := range allocations {
		id := allocations[index].id
		sum = mixWords(allocations[index].amount, sum, 12) + uint64(id.size)
		for offset := 0; offset < id.size; offset += pairBytes {
			low, high := getPair(e.parser.data, id.start+offset).loadPrefix(id.size - offset)
			sum = mixWords(low, high^mixWords(sum, 0, 12), 14)
		}
	}
	return max(sum, 1)
}

func (e *Encoder) addLock(block *waitingBlock, parsed *parsedLeg) {
	swapIndex := len(block.hashes)/sha256.Size - 1
	var isNewSwap byte
	if swapIndex < 0 || parsed.number != e.locks.terms.number || parsed.terms != e.locks.terms ||
		hasSecret(block.secretBits, swapIndex) || !isEqualHash(&parsed.hash, (*hash)(block.hashes[swapIndex*sha256.Size:])) {
		*e.getSlot(parsed.number, &parsed.hash) = uint32(block.number)<<legIndexBits | uint32(len(block.locks))
		block.hashes, isNewSwap = append(block.hashes, parsed.hash[:]...), 1
		swapIndex++
		if swapIndex%8 == 0 {
			block.secretBits = append(block.secretBits, 0)
		}
	}
	e.locks.writeLock(parsed, isNewSwap)
	block.locks = append(block.locks, waitingLock{})
	lock := &block.locks[len(block.locks)-1]
	lock.payerBalance, lock.payeeBalance, lock.swapIndex = parsed.payerBalance, parsed.payeeBalance, swapIndex
	if allocations := parsed.getAllocations(); len(allocations) > 0 {
		last := &allocations[len(allocations)-1].parts
		lock.parts[0], lock.parts[1], lock.parts[2] = last[0], last[1], last[2]
	}
	if !parsed.isClaimed() {
		lock.fingerprint = e.computeFingerprint(parsed, &parsed.hash)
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

// findSwap returns the block and the index that may have the first lock of a swap, or nil.
func (e *Encoder) findSwap(number uint64, hashlock *hash) (owner *waitingBlock, firstIndex int) {
	position := *e.getSlot(number, hashlock)
	blockIndex := int(byte(position>>legIndexBits) - e.waiting[0].number)
	if blockIndex >= len(e.waiting) {
		return nil, 0
	}
	return e.waiting[blockIndex], int(position % (1 << legIndexBits))
}

// findLock returns the block and the index of the lock of claim, or nil.
func (e *Encoder) findLock(claim *parsedLeg) (owner *waitingBlock, legIndex int) {
	if !e.hasSecret || !isEqualHash(&claim.hash, &e.secret) {
		copyHash(&e.secret, &claim.hash)
		e.hashlock, e.hasSecret = sha256.Sum256(e.secret[:]), true
	}
	owner, firstIndex := e.findSwap(claim.number, &e.hashlock)
	if owner == nil {
		return nil, 0
	}
	compact.PrefetchRange(&e.prefetcher, owner.locks, firstIndex+prefetchDistance, firstIndex+prefetchDistance+1)
	e.prefetcher.Flush()
	fingerprint := e.computeFingerprint(claim, &e.hashlock)
	for legIndex = firstIndex; legIndex < min(firstIndex+len(claim.ledgers), len(owner.locks)); legIndex++ {
		if owner.locks[legIndex].fingerprint == fingerprint {
			return owner, legIndex
		}
	}
	return nil, 0
}

// addClaim reports whether it has found the lock of claim, and has added a reference to it.
func (e *Encoder) addClaim(block *waitingBlock, claim *parsedLeg) bool {
	owner, legIndex := e.findLock(claim)
	if owner == nil {
		return false
	}
	lock := &owner.locks[legIndex]
	lock.fingerprint = 0
	owner.unclaimedCount--
	copyHash((*hash)(owner.hashes[lock.swapIndex*sha256.Size:]), &claim.hash)
	owner.secretBits[uint(lock.swapIndex)/8] |= 1 << (uint(lock.swapIndex) % 8)
	e.claims.writeClaim(claim, lockReference{distance: block.number - owner.number, legIndex: uint64(legIndex)}, &lock.lockState)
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
