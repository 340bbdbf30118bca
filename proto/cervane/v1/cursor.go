package cervanev1

// A stream sends a batch above MaxStreamItemBytes in parts. The last part has the
// batch's cursor. Each other part has a partial cursor, which holds the batch's
// cursor and the number of its items that have been sent.
const (
	partialCursorFlag = 1 << 63
	cursorBits        = 47
	// partItemCount divides every offset, so that 16 bits address 2 million items.
	// This many of the largest item, a cycle of 8 legs with 64 allocations each, fit in a message.
	partItemCount = 32
)

// IsPartialCursor reports whether further parts of its batch follow the message with cursor.
func IsPartialCursor(cursor uint64) bool { return cursor&partialCursorFlag != 0 }

// StreamPosition is a decoded cursor: every batch up to AfterCursor has been
// sent, and the first ItemCount items of the batch at AfterCursor + 1.
type StreamPosition struct {
	AfterCursor uint64
	ItemCount   int
}

// DecodeCursor returns the position after the message with cursor.
func DecodeCursor(cursor uint64) StreamPosition {
	if !IsPartialCursor(cursor) {
		return StreamPosition{AfterCursor: cursor}
	}
	return StreamPosition{
		AfterCursor: cursor & (1<<cursorBits - 1),
		ItemCount:   int(cursor&^partialCursorFlag>>cursorBits) * partItemCount,
	}
}

// GetSentCount returns how many items of the batch at batchCursor precede the position.
func (p StreamPosition) GetSentCount(batchCursor uint64) int {
	if batchCursor != p.AfterCursor+1 {
		return 0
	}
	return p.ItemCount
}

// CutBatch returns the items and the cursor of the message that follows position,
// given all items of the first batch after position.AfterCursor.
func CutBatch[Item Sizer](position StreamPosition, batchCursor uint64, items []Item) (part []Item, cursor uint64) {
	sentCount := min(position.GetSentCount(batchCursor), len(items))
	part = items[sentCount:]
	count := CountFittingItems(part, MaxStreamItemBytes)
	if count == len(part) {
		return part, batchCursor
	}
	count -= count % partItemCount
	return part[:count], partialCursorFlag | uint64((sentCount+count)/partItemCount)<<cursorBits | (batchCursor - 1)
}
