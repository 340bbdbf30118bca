// Package columnar compresses blocks of a ledger's journal batches, and [AppendMessageBlock] those of the messages
// between nodes, without loss. It performs no I/O.
//
// An Encoder parses the records of legs and obligations, predicts each field from earlier records, and stores the
// differences in Huffman-coded columns. Any other bytes are opaque, and are compressed with S2.
//
// A claim repeats the terms of its lock, and the lock's hashlock is the SHA-256 of the claim's secret. An Encoder
// therefore holds a block back until its locks are claimed. The block then stores the secret in place of the
// hashlock, and the claim refers to the lock. Decoding a block needs the locks of the blocks that it refers to.
//
// The layouts are stored formats, independent of package journal: a batch that they do not match only compresses less.
// See journal/decisions/columnar-history.md and codec-cpu-time.md.
package columnar

import (
	"errors"
	"hash/crc32"
)

// ErrMalformed reports a block that no Encoder has written.
var ErrMalformed = errors.New("columnar block is malformed")

const (
	// formatBatch and headerFieldCount varints start a journal batch.
	formatBatch      = 2
	headerFieldCount = 7
	// maxPreallocatedBytes bounds what a malformed size of the output can allocate. A larger output grows as it is
	// decoded, because nothing bounds a record.
	maxPreallocatedBytes = 1 << 30
	// maxOpaqueBytes is the size at which the opaque bytes continue in a further part. S2 takes less than 4 GiB.
	maxOpaqueBytes = 256 << 20
	// maxDistance is the greatest number of blocks from a lock to the claim that refers to it.
	maxDistance = 255
)

// A block is these parts, each after its size.
const (
	// partHashes has 32 bytes for each swap of partLocks, and then one bit for each: whether they are its secret.
	partHashes = iota
	// partLocks is the section of the legs that are not in partClaims.
	partLocks
	// partClaims is the section of the claims that refer to a lock.
	partClaims
	// partRecords is the section of the cursors, the order of the runs, and the changes of obligations.
	partRecords
	// partOpaque is repeated up to the end of the block.
	partOpaque
	partCount
)

// A record is a sequence of runs. Each is opaque bytes, or one record of a journal batch.
const (
	runEnd byte = iota
	runOpaque
	runChange
	runLock
	runClaim
)

// Record is one element of a stream.
type Record struct {
	Cursor uint64
	TimeMS int64
	Data   []byte
}

// IsJournalBatch reports whether data starts like the records that this package compresses well.
func IsJournalBatch(data []byte) bool { return len(data) > 0 && data[0] == formatBatch }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(records []Record) uint64 {
	var checksum uint32
	for _, record := range records {
		checksum = crc32.Update(checksum, castagnoliTable, record.Data)
	}
	return uint64(checksum)
}

// blockHeader starts partRecords.
type blockHeader struct {
	recordCount, dataBytes, checksum uint64
}

func (s *sectionWriter) writeBlockHeader(header blockHeader) {
	s.reserveUnits(1)
	s.writeNumber(columnHeader, header.recordCount)
	s.writeNumber(columnHeader, header.dataBytes)
	s.writeNumber(columnHeader, header.checksum)
}

func (s *section) readBlockHeader(header *blockHeader) {
	header.recordCount = s.readNumber(columnHeader)
	header.dataBytes = s.readNumber(columnHeader)
	header.checksum = s.readNumber(columnHeader)
}

func (s *sectionWriter) writeRecordHeader(record, previous *Record) {
	s.reserveUnits(1)
	s.writeDifference(columnHeader, record.Cursor, previous.Cursor)
	s.writeDifference(columnHeader, uint64(record.TimeMS), uint64(previous.TimeMS))
}

func (s *section) readRecordHeader(record, previous *Record) {
	record.Cursor = s.readDifference(columnHeader, previous.Cursor)
	record.TimeMS = int64(s.readDifference(columnHeader, uint64(previous.TimeMS)))
}
