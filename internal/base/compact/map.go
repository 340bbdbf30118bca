package compact

// Map is a hash table with nonzero integer keys and inline values, so that an
// operation reads one cache line. A pointer to a value is valid until the next
// Insert or Remove. Its layout differs between processes, so it has no iterator.
// The zero value is empty.
type Map[V any] struct {
	shards [shardCount]mapShard[V]
	count  int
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
	return m.count
}

func (m *Map[V]) hashKey(key uint64) uint64 {
	return HashPair(key, 0)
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

// Find returns the value of key, or nil.
func (m *Map[V]) Find(key uint64) *V {
	hash := m.hashKey(key)
	if shard := &m.shards[selectShard(hash)]; shard.slots != nil {
		if slot := &shard.slots[shard.findSlot(key, hash)]; slot.key != 0 {
			return &slot.value
		}
	}
	return nil
}

// Insert returns the value of key, which it adds with the zero value if it is absent.
func (m *Map[V]) Insert(key uint64) *V {
	hash := m.hashKey(key)
	shard := &m.shards[selectShard(hash)]
	if 8*(shard.count+1) > 5*len(shard.slots) {
		old := shard.slots
		shard.slots = make([]mapSlot[V], max(2*len(old), 8))
		for index := range old {
			if moved := &old[index]; moved.key != 0 {
				shard.slots[shard.findSlot(moved.key, m.hashKey(moved.key))] = *moved
			}
		}
	}
	slot := &shard.slots[shard.findSlot(key, hash)]
	if slot.key == 0 {
		slot.key = key
		shard.count++
		m.count++
	}
	return &slot.value
}

// Remove deletes a key that is present.
func (m *Map[V]) Remove(key uint64) {
	hash := m.hashKey(key)
	shard := &m.shards[selectShard(hash)]
	slots, hole, mask := shard.slots, shard.findSlot(key, hash), len(shard.slots)-1
	// Move back each later slot of the run that the hole would cut off from its home position.
	for position := (hole + 1) & mask; slots[position].key != 0; position = (position + 1) & mask {
		if home := int(m.hashKey(slots[position].key)); (position-home)&mask >= (position-hole)&mask {
			slots[hole], hole = slots[position], position
		}
	}
	slots[hole] = mapSlot[V]{}
	shard.count--
	m.count--
}

// Prefetch queues the cache line that an operation with key reads first. It may run concurrently with Remove.
func (m *Map[V]) Prefetch(prefetcher *Prefetcher, key uint64) {
	hash := m.hashKey(key)
	if slots := m.shards[selectShard(hash)].slots; slots != nil {
		Prefetch(prefetcher, &slots[int(hash)&(len(slots)-1)])
	}
}
