package audit

import (
	"iter"
	"math/bits"
)

const minTableSize = 16

// table is a hash table with linear probing. Unlike a Go map, it finds a value
// with one cache miss, and prefetchKeys overlaps the misses of many look-ups.
// The zero value is empty. A pointer to a value is valid until the next insertion or removal.
type table[Value any] struct {
	slots []tableSlot[Value]
	count int
	// prefetchSum keeps the compiler from removing the loads of prefetchKeys.
	prefetchSum fingerprint
}

type tableSlot[Value any] struct {
	value Value
	// key is 0 in an empty slot. The fingerprints 0 and 1 are both stored as 1.
	key fingerprint
}

func (t *table[Value]) getHomeIndex(key fingerprint) int {
	index, _ := bits.Mul64(uint64(key), uint64(len(t.slots)))
	return int(index)
}

// findIndex returns the slot that holds key, or the empty one at which its probe ends.
func (t *table[Value]) findIndex(key fingerprint) int {
	key = max(key, 1)
	index := t.getHomeIndex(key)
	for t.slots[index].key != key && t.slots[index].key != 0 {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// findValue returns nil if key is absent.
func (t *table[Value]) findValue(key fingerprint) *Value {
	if t.count == 0 {
		return nil
	}
	if slot := &t.slots[t.findIndex(key)]; slot.key != 0 {
		return &slot.value
	}
	return nil
}

// getValue returns the zero value if key is absent.
func (t *table[Value]) getValue(key fingerprint) (value Value, found bool) {
	if stored := t.findValue(key); stored != nil {
		return *stored, true
	}
	return value, false
}

// findOrAddValue inserts the zero value if key is absent.
func (t *table[Value]) findOrAddValue(key fingerprint) (value *Value, isNew bool) {
	if 8*t.count >= 5*len(t.slots) {
		t.doubleSize()
	}
	slot := &t.slots[t.findIndex(key)]
	isNew = slot.key == 0
	if isNew {
		slot.key = max(key, 1)
		t.count++
	}
	return &slot.value, isNew
}

func (t *table[Value]) putValue(key fingerprint, value Value) {
	stored, _ := t.findOrAddValue(key)
	*stored = value
}

func (t *table[Value]) doubleSize() {
	previous := t.slots
	t.slots = make([]tableSlot[Value], max(2*len(previous), minTableSize))
	// A fresh page that is read before it is written faults twice. Unlike this loop, clear
	// cannot be preempted, and would stop the whole process at the next garbage collection.
	for index := range t.slots {
		t.slots[index].key = 0
	}
	for _, slot := range previous {
		if slot.key != 0 {
			t.slots[t.findIndex(slot.key)] = slot
		}
	}
}

// removeKey shifts the rest of the probe sequence back, so that no tombstone remains.
func (t *table[Value]) removeKey(key fingerprint) {
	if t.count == 0 {
		return
	}
	gap, mask := t.findIndex(key), len(t.slots)-1
	if t.slots[gap].key == 0 {
		return
	}
	for index := (gap + 1) & mask; t.slots[index].key != 0; index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.slots[index].key))&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = tableSlot[Value]{}
	t.count--
}

func (t *table[Value]) iterateEntries() iter.Seq2[fingerprint, *Value] {
	return func(yield func(fingerprint, *Value) bool) {
		for index := range t.slots {
			if slot := &t.slots[index]; slot.key != 0 && !yield(slot.key, &slot.value) {
				return
			}
		}
	}
}

// prefetchKeys loads the home slot of each key and its neighbours. No load depends on another.
func (t *table[Value]) prefetchKeys(keys []fingerprint) {
	var sum fingerprint
	for _, key := range keys {
		sum += t.loadSlots(key)
	}
	t.prefetchSum = sum
}

func (t *table[Value]) loadSlots(key fingerprint) (sum fingerprint) {
	if len(t.slots) == 0 {
		return 0
	}
	index, mask := t.getHomeIndex(key), len(t.slots)-1
	return t.slots[(index-1)&mask].key + t.slots[index].key + t.slots[(index+1)&mask].key
}
