package compact

// PartitionCount is the number of the partitions of a PartitionedMap.
const PartitionCount = shardCount

// Partition is the index of one part of a PartitionedMap.
type Partition uint8

// SelectPartition returns the partition for the high 16 bits of hash. The last gets twice the share of the first.
func SelectPartition(hash uint64) Partition {
	return Partition(selectShard(hash))
}

// PartitionedMap is a Map whose user assigns each key to a partition.
// Goroutines may use different partitions concurrently. The zero value is empty.
type PartitionedMap[V any] struct {
	table Map[V]
}

// GetCount returns the number of keys in all partitions.
func (m *PartitionedMap[V]) GetCount() int { return m.table.GetCount() }

// Find is Map.Find.
func (m *PartitionedMap[V]) Find(partition Partition, key uint64) *V {
	return m.table.shards[partition].findValue(key, hashKey(key))
}

// Insert is Map.Insert.
func (m *PartitionedMap[V]) Insert(partition Partition, key uint64) *V {
	return m.table.shards[partition].insertKey(key, hashKey(key))
}

// Remove is Map.Remove.
func (m *PartitionedMap[V]) Remove(partition Partition, key uint64) {
	m.table.shards[partition].removeKey(key, hashKey(key))
}

// Prefetch is Map.Prefetch.
func (m *PartitionedMap[V]) Prefetch(prefetcher *Prefetcher, partition Partition, key uint64) {
	m.table.shards[partition].prefetchSlot(prefetcher, hashKey(key))
}
