package audit

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// fingerprint stands for a tuple of IDs. Maps keyed by fingerprints hold no
// pointers, so the garbage collector never scans the millions of open
// obligations. Among n live keys, a collision has probability n^2 / 2^65.
type fingerprint uint64

func (f fingerprint) addNumber(number uint64) fingerprint {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return fingerprint((bits.RotateLeft64(uint64(f), 31) ^ number) * oddMultiplier)
}

func (f fingerprint) addText(text string) fingerprint {
	return f.addNumber(xxhash.Sum64String(text))
}

func hashText(text string) fingerprint {
	return fingerprint(xxhash.Sum64String(text))
}

// recentMap remembers between capacity and 2 x capacity of the latest entries.
type recentMap[Value any] struct {
	capacity          int
	current, previous map[fingerprint]Value
}

func newRecentMap[Value any](capacity int) recentMap[Value] {
	return recentMap[Value]{capacity: capacity, current: map[fingerprint]Value{}}
}

func (m *recentMap[Value]) get(key fingerprint) (Value, bool) {
	if value, found := m.current[key]; found {
		return value, true
	}
	value, found := m.previous[key]
	return value, found
}

func (m *recentMap[Value]) put(key fingerprint, value Value) {
	if len(m.current) >= m.capacity {
		// A cleared and reused map keeps splitting its tables, so its memory grows.
		m.current, m.previous = make(map[fingerprint]Value, m.capacity), m.current
	}
	m.current[key] = value
}
