package audit

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A segment, the batches that share a digest, has at most segmentBatchCount batches within segmentDurationMS. These
// trade the precision of a reported difference against 40 bytes for each segment.
const (
	segmentBatchCount = 1024
	segmentDurationMS = 60_000
)

// historySegment is the digest of the batches in [firstCursor, lastCursor].
type historySegment struct {
	firstCursor, lastCursor uint64
	firstTimeMS             int64
	batchCount              int
	digest                  fingerprint
}

// historyDigest detects that a second reading of a ledger's stream differs from
// the first, without keeping either.
type historyDigest struct {
	first  historyReading
	second historyReading `checkpoint:"-"`
	// isReread is true once a second reading has begun, even with a heartbeat.
	isReread bool `checkpoint:"-"`
}

type historyReading struct {
	segments []historySegment
}

// removeSegments forgets the segments that start before horizonMS, which cannot be read again.
func (r *historyReading) removeSegments(horizonMS int64) {
	for len(r.segments) > 0 && r.segments[0].firstTimeMS < horizonMS {
		r.segments = r.segments[1:]
	}
}

// GetRereadRange returns the first and the last cursor that a second reading of ledger must cover, or 0 and 0.
func (a *Auditor) GetRereadRange(ledger uint32) (firstCursor, lastCursor uint64) {
	a.withLedger(ledger, func(l *ledgerAudit) {
		if reading := &l.history.first; len(reading.segments) > 0 {
			firstCursor, lastCursor = reading.segments[0].firstCursor, reading.getCursor()
		}
	})
	return firstCursor, lastCursor
}

func (r *historyReading) getCursor() uint64 {
	if len(r.segments) == 0 {
		return 0
	}
	return r.segments[len(r.segments)-1].lastCursor
}

func (r *historyReading) addBatch(header *pb.LedgerEventBatch, events [][]byte) {
	if last := len(r.segments) - 1; last < 0 || r.segments[last].batchCount == segmentBatchCount ||
		header.TimeMs >= r.segments[last].firstTimeMS+segmentDurationMS {
		r.segments = append(r.segments, historySegment{firstCursor: header.Cursor, firstTimeMS: header.TimeMs})
	}
	segment := &r.segments[len(r.segments)-1]
	segment.lastCursor = header.Cursor
	segment.batchCount++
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
