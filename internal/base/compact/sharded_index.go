package compact

import "iter"

const indexShardBits = 6

// ShardedIndex is a HashIndex for millions of elements. Its shards grow one at a time,
// which bounds the pause of one insertion. It needs all 64 bits of a hash. The zero value is ready.
type ShardedIndex struct {
	shards [1 << indexShardBits]HashIndex
}

func (s *ShardedIndex) getShard(hash uint64) *HashIndex { return &s.shards[hash>>(64-indexShardBits)] }

// Insert is HashIndex.Insert.
func (s *ShardedIndex) Insert(hash uint64, index int32) { s.getShard(hash).Insert(hash, index) }

// Remove is HashIndex.Remove.
func (s *ShardedIndex) Remove(hash uint64, index int32) { s.getShard(hash).Remove(hash, index) }

// Find is HashIndex.Find.
func (s *ShardedIndex) Find(hash uint64) iter.Seq[int32] { return s.getShard(hash).Find(hash) }

// FindFirst is HashIndex.FindFirst.
func (s *ShardedIndex) FindFirst(hash uint64) int32 { return s.getShard(hash).FindFirst(hash) }

// Prefetch is HashIndex.Prefetch.
func (s *ShardedIndex) Prefetch(prefetcher *Prefetcher, hash uint64) {
	s.getShard(hash).Prefetch(prefetcher, hash)
}
