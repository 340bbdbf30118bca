package cervanev1

import "testing"

// sizedItem is its index in the batch.
type sizedItem int32

func (sizedItem) SizeVT() int { return 40 }

func TestBatchOfAnySizeIsResumedAfterEachPart(t *testing.T) {
	for _, itemCount := range []int{maxItemCount, maxItemCount + 1, 2*maxItemCount + 7} {
		checkResumptions(t, itemCount)
	}
}

func checkResumptions(t *testing.T, itemCount int) {
	const batchCursor = 1<<44 + 5
	items := make([]sizedItem, itemCount)
	for index := range items {
		items[index] = sizedItem(index)
	}
	for name, testCase := range map[string]struct {
		cursor    uint64
		sentCount int
	}{
		"start of the batch": {cursor: batchCursor - 1},
		// Release 0.3.0 has issued such cursors.
		"offset of 12,736 items":    {cursor: 1<<63 | 398<<47 | (batchCursor - 1), sentCount: 12_736},
		"offset of 2,097,120 items": {cursor: 1<<63 | 65_535<<47 | (batchCursor - 1), sentCount: 2_097_120},
	} {
		for cursor, sentCount := testCase.cursor, testCase.sentCount; cursor != batchCursor; {
			var part []sizedItem
			part, cursor = CutBatch(DecodeCursor(cursor), batchCursor, items)
			if len(part) == 0 || int(part[0]) != sentCount || GetItemBytes(part...) > MaxStreamItemBytes {
				t.Fatalf("%s: the part after sent_count=%d starts with %v and has item_count=%d",
					name, sentCount, part[:min(len(part), 1)], len(part))
			}
			sentCount += len(part)
			if IsPartialCursor(cursor) != (sentCount < itemCount) {
				t.Fatalf("%s: cursor=%d after sent_count=%d of %d", name, cursor, sentCount, itemCount)
			}
		}
	}
}
