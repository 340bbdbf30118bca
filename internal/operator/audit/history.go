package audit

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// segmentBatchCount is the number of batches that share a digest. It trades the
// precision of a reported difference against 24 bytes for each segment.
const segmentBatchCount = 1024

// historySegment is the digest of the batches in [firstCursor, lastCursor].
type historySegment struct {
	firstCursor, lastCursor uint64
	digest                  fingerprint
}

// historyDigest detects that a second reading of a ledger's stream differs from
// the first, without keeping either.
type historyDigest struct {
	first, second historyReading
	// isReread is true once a second reading has begun, even with a heartbeat.
	isReread bool
}

type historyReading struct {
	segments   []historySegment
	batchCount int
}

func (r *historyReading) getCursor() uint64 {
	if len(r.segments) == 0 {
		return 0
	}
	return r.segments[len(r.segments)-1].lastCursor
}

func (r *historyReading) addBatch(header *pb.LedgerEventBatch, events [][]byte) {
	if r.batchCount%segmentBatchCount == 0 {
		r.segments = append(r.segments, historySegment{firstCursor: header.Cursor})
	}
	r.batchCount++
	segment := &r.segments[len(r.segments)-1]
	segment.lastCursor = header.Cursor
	digest := segment.digest.addNumber(header.Cursor).addNumber(header.PreviousCursor).
		addNumber(uint64(header.TimeMs)).addNumber(uint64(header.EscrowTotal))
	for _, event := range events {
		digest = digest.addNumber(uint64(hashBytes(event)))
	}
	segment.digest = digest
}

func (h *historyDigest) observeReread(header *pb.LedgerEventBatch, events [][]byte) {
	h.isReread = true
	if len(events) > 0 && header.Cursor <= h.first.getCursor() {
		h.second.addBatch(header, events)
	}
}

// findDifference returns the first segment that a second reading did not repeat.
func (h *historyDigest) findDifference() (segment historySegment, found bool) {
	if !h.isReread {
		return historySegment{}, false
	}
	for index, expected := range h.first.segments {
		if index >= len(h.second.segments) || h.second.segments[index] != expected {
			return expected, true
		}
	}
	return historySegment{}, false
}
