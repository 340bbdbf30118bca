package columnar

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// Locks is the part of a block that its own and later claims refer to. It is immutable.
type Locks struct {
	legs        []decodedLock
	terms       []terms
	allocations []obligation
	// hashes and secretBits are the two halves of partHashes.
	hashes, secretBits []byte
}

type decodedLock struct {
	leg
	swapIndex, firstAllocationIndex uint32
}

func (l *Locks) getAllocations(lock *decodedLock) []obligation {
	return l.allocations[lock.firstAllocationIndex:][:lock.getObligationCount()]
}

func (l *Locks) getHash(lock *decodedLock) *hash {
	return (*hash)(l.hashes[int(lock.swapIndex)*sha256.Size:])
}

// decoder holds the state of one call.
type decoder struct {
	records     section
	claims      legSection
	scratch     huff0.Scratch
	allocations [maxShortCount]obligation
	// opaque has been read up to opaqueOffset.
	opaque       []byte
	opaqueOffset int
	// output collects the data of all records, and body the current journal record.
	output, body []byte
	// outputBytes is the size of the complete output.
	outputBytes uint64
	// referenced holds the results of getLocks by distance.
	referenced    [maxDistance + 1]*Locks
	getLocks      func(distance int) (*Locks, error)
	nextLockIndex int
	// hashlock is the SHA-256 of secret, unless that is nil.
	secret   *hash
	hashlock hash
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

func (d *decoder) release() {
	d.records.resetSection()
	d.claims.resetSection()
	clear(d.allocations[:])
	clear(d.referenced[:])
	d.output, d.getLocks, d.nextLockIndex, d.secret = nil, nil, 0, nil
	decoderPool.Put(d)
}

// splitParts leaves the sizes in partOpaque.
func splitParts(block []byte) (parts [partCount][]byte, isValid bool) {
	offset := 0
	for index := range partOpaque {
		parts[index], offset = parseString(block, offset)
	}
	if offset >= len(block) {
		return parts, false
	}
	parts[partOpaque] = block[offset:]
	return parts, true
}

// DecodeLocks returns the locks of a block. They do not alias it.
func DecodeLocks(block []byte) (*Locks, error) {
	d := decoderPool.Get().(*decoder)
	defer d.release()
	parts, isValid := splitParts(block)
	source, hashes := &d.claims, parts[partHashes]
	source.loadColumns(parts[partLocks], &d.scratch)
	if !isValid || source.hasFailed {
		return nil, ErrMalformed
	}
	legCount := len(source.symbols[columnStates])
	locks := &Locks{
		legs: make([]decodedLock, legCount), terms: make([]terms, 0, len(hashes)/sha256.Size),
		allocations: make([]obligation, len(source.symbols[columnFlags])+maxShortCount),
	}
	allocationCount := 0
	for index := 0; index < legCount && !source.hasFailed; index++ {
		var isNewSwap byte
		var shared terms
		lock := &locks.legs[index]
		source.readLock(&lock.leg, &isNewSwap, &shared, locks.allocations[allocationCount:])
		if isNewSwap != 0 {
			locks.terms = append(locks.terms, shared)
		}
		lock.swapIndex, lock.firstAllocationIndex = uint32(len(locks.terms)-1), uint32(allocationCount)
		allocationCount += lock.getObligationCount()
		source.hasFailed = source.hasFailed || len(locks.terms) == 0
	}
	hashBytes := len(locks.terms) * sha256.Size
	if source.hasFailed || len(hashes) != hashBytes+(len(locks.terms)+7)/8 {
		return nil, ErrMalformed
	}
	hashes = bytes.Clone(hashes)
	locks.hashes, locks.secretBits = hashes[:hashBytes], hashes[hashBytes:]
	return locks, nil
}

// DecodeRecords returns the records of a block, which do not alias it. getLocks returns the result of DecodeLocks
// for the block that is distance blocks earlier, or for block itself at distance 0.
func DecodeRecords(block []byte, getLocks func(distance int) (*Locks, error)) ([]Record, error) {
	d := decoderPool.Get().(*decoder)
	defer d.release()
	d.getLocks = getLocks
	header, isValid := d.loadBlock(block)
	if !isValid {
		return nil, ErrMalformed
	}
	d.output, d.outputBytes = make([]byte, 0, min(header.dataBytes, maxPreallocatedBytes)), header.dataBytes
	records := make([]Record, header.recordCount)
	var previous Record
	for index := range records {
		record, start := &records[index], len(d.output)
		d.records.readRecordHeader(record, &previous)
		if err := d.decodeRuns(uint64(record.TimeMS)); err != nil {
			return nil, err
		}
		record.Data, previous = d.output[start:len(d.output):len(d.output)], *record
	}
	if computeChecksum(records) != header.checksum {
		return nil, ErrMalformed
	}
	return records, nil
}

func (d *decoder) loadBlock(block []byte) (header blockHeader, isValid bool) {
	parts, isValid := splitParts(block)
	d.claims.loadColumns(parts[partClaims], &d.scratch)
	d.records.loadColumns(parts[partRecords], &d.scratch)
	if !isValid || d.claims.hasFailed || d.records.hasFailed {
		return header, false
	}
	d.records.readBlockHeader(&header)
	return header, header.recordCount <= uint64(len(d.records.symbols[columnRun])) &&
		d.loadOpaque(parts[partOpaque], header.dataBytes)
}

func (d *decoder) loadOpaque(stored []byte, maxBytes uint64) (isValid bool) {
	d.opaque, d.opaqueOffset = d.opaque[:0], 0
	for offset := 0; offset != len(stored); {
		var part []byte
		part, offset = parseString(stored, offset)
		size, err := s2.DecodedLen(part)
		end := len(d.opaque) + size
		if offset == failedOffset || err != nil || uint64(end) > maxBytes {
			return false
		}
		d.opaque = slices.Grow(d.opaque, size)[:end]
		if _, err := s2.Decode(d.opaque[end-size:], part); err != nil {
			return false
		}
	}
	return true
}

// decodeRuns appends the data of one record to output.
func (d *decoder) decodeRuns(timeMS uint64) (err error) {
	for err == nil && !d.records.hasFailed && !d.claims.hasFailed && d.opaqueOffset != failedOffset {
		switch d.records.readSymbol(columnRun) {
		case runEnd:
			if !d.records.hasFailed {
				return nil
			}
		case runOpaque:
			size := d.records.readNumber(columnOpaqueSize)
			run, end := parseBytes(d.opaque, d.opaqueOffset, size)
			d.output, d.opaqueOffset = append(d.output, run...), end
		case runChange:
			var decoded change
			var changed obligation
			d.records.readChange(&decoded, &changed)
			d.body = appendChange(d.body[:0], &decoded, &changed)
			d.appendBody(kindObligation)
		case runLock:
			err = d.decodeLock(timeMS)
		case runClaim:
			err = d.decodeClaim(timeMS)
		default:
			err = ErrMalformed
		}
	}
	if err == nil {
		err = ErrMalformed
	}
	return err
}

func (d *decoder) appendBody(kind byte) {
	if uint64(len(d.output)+len(d.body)) > d.outputBytes {
		d.records.hasFailed = true
		return
	}
	d.output = appendString(append(d.output, kind), d.body)
}

func (d *decoder) findLock(reference lockReference) (lock *decodedLock, locks *Locks, err error) {
	locks = d.referenced[reference.distance]
	if locks == nil {
		locks, err = d.getLocks(int(reference.distance))
		if err != nil {
			return nil, nil, err
		}
		d.referenced[reference.distance] = locks
	}
	if reference.legIndex >= uint64(len(locks.legs)) {
		return nil, nil, ErrMalformed
	}
	return &locks.legs[reference.legIndex], locks, nil
}

func (d *decoder) decodeLock(timeMS uint64) error {
	lock, locks, err := d.findLock(lockReference{legIndex: uint64(d.nextLockIndex)})
	d.nextLockIndex++
	if err != nil {
		return err
	}
	shared, hashlock := &locks.terms[lock.swapIndex], locks.getHash(lock)
	if hasSecret(locks.secretBits, int(lock.swapIndex)) {
		if d.secret != hashlock {
			d.secret, d.hashlock = hashlock, sha256.Sum256(hashlock[:])
		}
		hashlock = &d.hashlock
	}
	d.body = appendLeg(d.body[:0], &lock.leg, shared, hashlock, locks.getAllocations(lock), timeMS)
	d.appendBody(kindLeg)
	return nil
}

func (d *decoder) decodeClaim(timeMS uint64) error {
	var reference lockReference
	d.claims.readLockReference(&reference)
	lock, locks, err := d.findLock(reference)
	if err != nil {
		return err
	}
	claim := leg{payer: lock.payer, payee: lock.payee}
	d.claims.readFlags(&claim)
	if claim.getObligationCount() != lock.getObligationCount() {
		return ErrMalformed
	}
	shared, allocations := &locks.terms[lock.swapIndex], append(d.allocations[:0], locks.getAllocations(lock)...)
	locked := lockState{payerBalance: lock.payerBalance, payeeBalance: lock.payeeBalance}
	if len(allocations) > 0 {
		locked.parts = allocations[len(allocations)-1].parts
	}
	d.claims.readClaim(&claim, shared.amount, allocations, &locked)
	d.body = appendLeg(d.body[:0], &claim, shared, locks.getHash(lock), allocations, timeMS)
	d.appendBody(kindLeg)
	return nil
}
