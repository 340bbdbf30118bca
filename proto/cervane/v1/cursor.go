package cervanev1

import "iter"

// A stream sends a batch above MaxStreamItemBytes in parts. The last part has the
// batch's cursor. Each other part has a partial cursor, which holds the batch's
// cursor and the number of its items that have been sent. Its 16 bits suffice for a batch
// of maxItemCount items. In a larger one they count the parts instead, and partCountFlag is set.
const (
	partialCursorFlag = 1 << 63
	cursorBits        = 47
	// partCountFlag exceeds every log index.
	partCountFlag = 1 << (cursorBits - 1)
	// partItemCount divides every offset, so that 16 bits address 2 million items.
	// This many of the largest item, a cycle of 8 legs with 64 allocations each, fit in a message.
	partItemCount = 32
	maxItemCount  = 1 << 16 * partItemCount
)

// IsPartialCursor reports whether further parts of its batch follow the message with cursor.
func IsPartialCursor(cursor uint64) bool { return cursor&partialCursorFlag != 0 }

// GetBatchCursor returns the cursor of the whole batch of the message with cursor.
func GetBatchCursor(cursor uint64) uint64 {
	if IsPartialCursor(cursor) {
		return DecodeCursor(cursor).AfterCursor + 1
	}
	return cursor
}

// StreamPosition is a decoded cursor: every batch up to AfterCursor has been
// sent, and the first ItemCount items of the batch at AfterCursor + 1, or its
// first partCount parts, which have at least as many items.
type StreamPosition struct {
	AfterCursor uint64
	ItemCount   int
	partCount   int
}

// DecodeCursor returns the position after the message with cursor.
func DecodeCursor(cursor uint64) StreamPosition {
	if !IsPartialCursor(cursor) {
		return StreamPosition{AfterCursor: cursor}
	}
	count := int(cursor &^ partialCursorFlag >> cursorBits)
	position := StreamPosition{AfterCursor: cursor & (partCountFlag - 1), ItemCount: count * partItemCount}
	if cursor&partCountFlag != 0 {
		position.partCount = count
	}
	return position
}

// GetSentCount returns how many items of the batch at batchCursor precede the position, at least.
func (p StreamPosition) GetSentCount(batchCursor uint64) int {
	if batchCursor != p.AfterCursor+1 {
		return 0
	}
	return p.ItemCount
}

// CutBatch returns the items and the cursor of the message that follows position,
// given all items of the first batch after position.AfterCursor.
func CutBatch[Item Sizer](position StreamPosition, batchCursor uint64, items []Item) (part []Item, cursor uint64) {
	for part, cursor = range SplitBatch(position, batchCursor, items) {
		break
	}
	return part, cursor
}

// SplitBatch is CutBatch for every remaining message of the batch.
func SplitBatch[Item Sizer](position StreamPosition, batchCursor uint64, items []Item) iter.Seq2[[]Item, uint64] {
	return func(yield func([]Item, uint64) bool) {
		sentCount, sentPartCount := min(position.GetSentCount(batchCursor), len(items)), 0
		if sentCount > 0 {
			sentPartCount = position.partCount
		}
		// A part that is identified by its number must not depend on where the stream began.
		start, countsParts := sentCount, len(items) > maxItemCount
		if countsParts {
			start = 0
		}
		for partCount := 1; ; partCount++ {
			end := start + CountFittingItems(items[start:], MaxStreamItemBytes)
			if end == len(items) {
				yield(items[max(start, sentCount):], batchCursor)
				return
			}
			end -= (end - start) % partItemCount
			progress := uint64(end/partItemCount) << cursorBits
			if countsParts {
				progress = uint64(partCount)<<cursorBits | partCountFlag
			}
			isSent := countsParts && (partCount <= sentPartCount || end <= sentCount)
			if !isSent && !yield(items[max(start, sentCount):end], partialCursorFlag|progress|(batchCursor-1)) {
				return
			}
			start = end
		}
	}
}

// SplitPart divides the message of SplitBatch that follows position, and has items and cursor, into smaller ones of
// about maxBytes. It leaves whole a message of a batch whose cursors count parts.
func SplitPart[Item Sizer](position StreamPosition, cursor uint64, items []Item, maxBytes int) iter.Seq2[[]Item, uint64] {
	return func(yield func([]Item, uint64) bool) {
		batchCursor, end := GetBatchCursor(cursor), DecodeCursor(cursor)
		rest, sentCount := items, position.GetSentCount(batchCursor)
		isDivisible := maxBytes < MaxStreamItemBytes && end.partCount == 0 &&
			(sentCount == 0 || position.partCount == 0) && sentCount+len(items) <= maxItemCount
		for isDivisible {
			count := CountFittingItems(rest, maxBytes)
			if count == len(rest) || len(rest) <= partItemCount {
				break
			}
			count = max(count-count%partItemCount, partItemCount)
			sentCount += count
			if !yield(rest[:count], partialCursorFlag|uint64(sentCount/partItemCount)<<cursorBits|(batchCursor-1)) {
				return
			}
			rest = rest[count:]
		}
		yield(rest, cursor)
	}
}
