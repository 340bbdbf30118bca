package history

import (
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
)

// A segment has spansPerSegment spans of 8 MiB. A ledger's span then decodes to about 25 MiB.
const spansPerSegment = 16

// SpanID identifies a Span within one process. The records of a span never change, but the last span grows.
type SpanID struct {
	fileNumber uint64
	index      int64
}

// Span is a range of consecutive blocks of StreamEvents, in one segment.
type Span struct {
	ID SpanID
	// The span has the records after AfterCursor up to LastCursor, in StoredBytes.
	AfterCursor, LastCursor uint64
	StoredBytes             int64
}

// Location describes where a record of StreamEvents is stored.
type Location struct {
	Span
	BlockOffset, BlockBytes int64
	// RemainingBytes of the span start with that block.
	RemainingBytes    int64
	IsColumnarJournal bool
	// IsInMemory is true if the record is also in the stream's tail.
	IsInMemory bool
	// HorizonMS is the result of GetHorizonMS.
	HorizonMS int64
}

// GetSpanBytes returns the stored size from which a span takes no further block.
func (r Reader) GetSpanBytes() int64 { return max(r.history.options.SegmentBytes/spansPerSegment, 1) }

// GetStoredCursor returns the last cursor of StreamEvents that has reached a segment.
func (r Reader) GetStoredCursor() uint64 {
	r.history.mutex.RLock()
	defer r.history.mutex.RUnlock()
	source := &r.history.streams[machine.StreamEvents]
	if len(source.segments) == 0 {
		return source.deletedCursor
	}
	return source.segments[len(source.segments)-1].getLastCursor()
}

// LocateNextRecord finds the first record of StreamEvents after afterCursor, without I/O. isStored is false if no
// segment has it, or if ReadRecords would refuse afterCursor for another reason than the horizon.
func (r Reader) LocateNextRecord(afterCursor uint64) (location Location, isStored bool) {
	h := r.history
	if h.getFailure() != nil || h.checkCursorSurvived(afterCursor) != nil {
		return location, false
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	source := &h.streams[machine.StreamEvents]
	segmentIndex := sort.Search(len(source.segments), func(index int) bool {
		return source.segments[index].getLastCursor() > afterCursor
	})
	if afterCursor < source.deletedCursor || segmentIndex == len(source.segments) {
		return location, false
	}
	stored, spanBytes := &source.segments[segmentIndex], r.GetSpanBytes()
	blockIndex, _ := slices.BinarySearch(stored.lastCursors, afterCursor+1)
	blockOffset := stored.offsets[blockIndex]
	spanIndex := blockOffset / spanBytes
	firstIndex, _ := slices.BinarySearch(stored.offsets, spanIndex*spanBytes)
	endIndex, _ := slices.BinarySearch(stored.offsets, (spanIndex+1)*spanBytes)
	span := Span{
		ID:          SpanID{stored.file.GetNumber(), spanIndex},
		AfterCursor: source.deletedCursor, LastCursor: stored.lastCursors[endIndex-1],
		StoredBytes: getBlockEnd(stored.offsets, endIndex-1, stored.size) - stored.offsets[firstIndex],
	}
	if firstIndex > 0 {
		span.AfterCursor = stored.lastCursors[firstIndex-1]
	} else if segmentIndex > 0 {
		span.AfterCursor = source.segments[segmentIndex-1].getLastCursor()
	}
	return Location{
		Span: span, BlockOffset: blockOffset, BlockBytes: getBlockEnd(stored.offsets, blockIndex, stored.size) - blockOffset,
		RemainingBytes: stored.offsets[firstIndex] + span.StoredBytes - blockOffset, IsColumnarJournal: stored.kind == segmentJournal,
		IsInMemory: afterCursor >= source.tailBaseCursor, HorizonMS: h.applied.horizonMS,
	}, true
}
