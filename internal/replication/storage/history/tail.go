package history

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/replication/machine"
)

// tailLimit is the greatest size of a tail, and the greatest age of its records. A tail has at least
// Options.TailBytes, and every record that is in no segment yet.
type tailLimit struct {
	sizeBytes int
	ageMS     int64
}

var (
	defaultTailLimit = tailLimit{sizeBytes: 32 << 20, ageMS: 500}
	// pinnedTailLimit covers a subscriber of the busiest ledger that pauses for 4 s. From files it would catch up
	// slowly, and at the cost of a core of the group's leader.
	pinnedTailLimit = tailLimit{sizeBytes: 128 << 20, ageMS: 10_000}
)

// recordOverheadBytes is charged for each record in the tail on top of its data.
const recordOverheadBytes = 64

func getTailSize(held record) int { return cap(held.Data) + recordOverheadBytes }

// TailPin keeps the records that a subscriber has yet to read in memory, within pinnedTailLimit. It changes no answer.
type TailPin struct {
	history *History
	stream  machine.Stream
	cursor  atomic.Uint64
}

// PinTail returns a pin that keeps nothing before its first SetCursor. The caller releases it.
func (h *History) PinTail(stream machine.Stream) *TailPin {
	pin := &TailPin{history: h, stream: stream}
	pin.SetCursor(math.MaxUint64)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pins[stream] = append(h.pins[stream], pin)
	return pin
}

// SetCursor keeps the records after cursor, unless the first of them has already left the tail.
func (p *TailPin) SetCursor(cursor uint64) { p.cursor.Store(cursor) }

// Release removes the pin.
func (p *TailPin) Release() {
	h := p.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pins[p.stream] = slices.DeleteFunc(h.pins[p.stream], func(other *TailPin) bool { return other == p })
}

// trimTail removes the oldest records of a non-empty tail as far as its limits require.
func (w *streamWriter) trimTail(target *stream, minTailBytes int, pins []*TailPin) {
	pinnedCursor, newestTimeMS := uint64(math.MaxUint64), target.tail[len(target.tail)-1].TimeMS
	for _, pin := range pins {
		if cursor := pin.cursor.Load(); cursor >= target.tailBaseCursor {
			pinnedCursor = min(pinnedCursor, cursor)
		}
	}
	for w.tailBytes > minTailBytes && target.tail[0].Cursor <= target.writtenCursor {
		oldest, limit := target.tail[0], defaultTailLimit
		if oldest.Cursor > pinnedCursor {
			limit = pinnedTailLimit
		}
		if w.tailBytes <= limit.sizeBytes && newestTimeMS-oldest.TimeMS <= limit.ageMS {
			return
		}
		w.tailBytes -= getTailSize(oldest)
		target.tailBaseCursor, target.tail = oldest.Cursor, target.tail[1:]
	}
}
