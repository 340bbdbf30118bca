package audit

import (
	"slices"

	"github.com/cespare/xxhash/v2"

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
	buffer   []byte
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

func (h *historyDigest) addBatch(reading *historyReading, batch *pb.LedgerEventBatch) {
	if reading.batchCount%segmentBatchCount == 0 {
		reading.segments = append(reading.segments, historySegment{firstCursor: batch.Cursor})
	}
	reading.batchCount++
	size := batch.SizeVT()
	h.buffer = slices.Grow(h.buffer[:0], size)[:size]
	_, _ = batch.MarshalToSizedBufferVT(h.buffer) // See pb.Encode: it has no failing path.
	segment := &reading.segments[len(reading.segments)-1]
	segment.lastCursor = batch.Cursor
	segment.digest = segment.digest.addNumber(xxhash.Sum64(h.buffer))
}

func (h *historyDigest) observeFirst(batch *pb.LedgerEventBatch) {
	h.addBatch(&h.first, batch)
}

func (h *historyDigest) observeReread(batch *pb.LedgerEventBatch) {
	h.isReread = true
	if len(batch.Events) > 0 && batch.Cursor <= h.first.getCursor() {
		h.addBatch(&h.second, batch)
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
