package compact

// Map is a hash table with nonzero integer keys and inline values, so that an
// operation reads one cache line. A pointer to a value is valid until the next
// Insert or Remove. Its layout differs between processes, so it has no iterator.
// The zero value is empty.
type Map[V any] struct {
	shards [shardCount]mapShard[V]
}

type mapShard[V any] struct {
	slots []mapSlot[V]
	count int
}

type mapSlot[V any] struct {
	key   uint64
	value V
}

// GetCount returns the number of keys.
func (m *Map[V]) GetCount() int {
	count := 0
	for index := range m.shards {
		count += m.shards[index].count
	}
	return count
}

func hashKey(key uint64) uint64 {
	return HashPair(key, 0)
}

// Find returns the value of key, or nil.
func (m *Map[V]) Find(key uint64) *V {
	hash := hashKey(key)
	return m.shards[selectShard(hash)].findValue(key, hash)
}

// Insert returns the value of key, which it adds with the zero value if it is absent.
func (m *Map[V]) Insert(key uint64) *V {
	hash := hashKey(key)
	return m.shards[selectShard(hash)].insertKey(key, hash)
}

// Remove deletes a key that is present.
func (m *Map[V]) Remove(key uint64) {
	hash := hashKey(key)
	m.shards[selectShard(hash)].removeKey(key, hash)
}

// Clear removes every key, and keeps the memory.
func (m *Map[V]) Clear() {
	for index := range m.shards {
		if shard := &m.shards[index]; shard.count > 0 {
			clear(shard.slots)
			shard.count = 0
		}
	}
}

// Prefetch queues the cache line that an operation with key reads first. It may run concurrently with Remove.
func (m *Map[V]) Prefetch(prefetcher *Prefetcher, key uint64) {
	hash := hashKey(key)
	m.shards[selectShard(hash)].prefetchSlot(prefetcher, hash)
}

// findSlot returns the slot of key, or else the empty slot at which it belongs. The shard must have slots.
func (s *mapShard[V]) findSlot(key, hash uint64) int {
	mask := len(s.slots) - 1
	position := int(hash) & mask
	for s.slots[position].key != key && s.slots[position].key != 0 {
		position = (position + 1) & mask
	}
	return position
}

func (s *mapShard[V]) findValue(key, hash uint64) *V {
	for position := hash; s.slots != nil; position++ {
		switch slot := &s.slots[position&uint64(len(s.slots)-1)]; slot.key {
		case 0:
			return nil
		case key:
			return &slot.value
		}
	}
	return nil
}

func (s *mapShard[V]) insertKey(key, hash uint64) *V {
	if 8*(s.count+1) > 5*len(s.slots) {
		old := s.slots
		s.slots = make([]mapSlot[V], max(2*len(old), 8))
		for index := range old {
			if moved := &old[index]; moved.key != 0 {
				s.slots[s.findSlot(moved.key, hashKey(moved.key))] = *moved
			}
		}
	}
	slot := &s.slots[s.findSlot(key, hash)]
	if slot.key == 0 {
		slot.key = key
		s.count++
	}
	return &slot.value
}

func (s *mapShard[V]) removeKey(key, hash uint64) {
	slots, hole, mask := s.slots, s.findSlot(key, hash), len(s.slots)-1
	// Move back each later slot of the run that the hole would cut off from its home position.
	for position := (hole + 1) & mask; slots[position].key != 0; position = (position + 1) & mask {
		if home := int(hashKey(slots[position].key)); (position-home)&mask >= (position-hole)&mask {
			slots[hole], hole = slots[position], position
		}
	}
	slots[hole] = mapSlot[V]{}
	s.count--
}

func (s *mapShard[V]) prefetchSlot(prefetcher *Prefetcher, hash uint64) {
	if s.slots != nil {
		Prefetch(prefetcher, &s.slots[int(hash)&(len(s.slots)-1)])
	}
}
