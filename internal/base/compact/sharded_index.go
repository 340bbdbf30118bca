package compact

import "iter"

// shardCount splits a large hash table into parts that grow one at a time, which bounds the pause of one insertion.
const shardCount = 64

// selectShard gives the last shard twice the share of the first. Equal shards would all double within a few
// thousand insertions; these do so at evenly spread sizes of the table. It uses the high 16 bits of hash.
func selectShard(hash uint64) uint64 {
	// For x from 0 to 1, x(4-x)/3 also runs from 0 to 1, and its slope halves.
	x := hash >> 48
	return x * (4<<16 - x) * (1 << 16 * shardCount / 3) >> 48 % shardCount
}

// ShardedIndex is a BucketIndex for millions of elements. It needs all 64 bits of a hash. The zero value is ready.
type ShardedIndex struct {
	shards [shardCount]BucketIndex
}

func (s *ShardedIndex) getShard(hash uint64) *BucketIndex { return &s.shards[selectShard(hash)] }

// Insert is BucketIndex.Insert.
func (s *ShardedIndex) Insert(hash uint64, index int32) { s.getShard(hash).Insert(hash, index) }

// Remove is BucketIndex.Remove.
func (s *ShardedIndex) Remove(hash uint64, index int32) { s.getShard(hash).Remove(hash, index) }

// Find is BucketIndex.Find.
func (s *ShardedIndex) Find(hash uint64) iter.Seq[int32] { return s.getShard(hash).Find(hash) }

// FindFirst is BucketIndex.FindFirst.
func (s *ShardedIndex) FindFirst(hash uint64) int32 { return s.getShard(hash).FindFirst(hash) }

// Prefetch is BucketIndex.Prefetch.
func (s *ShardedIndex) Prefetch(prefetcher *Prefetcher, hash uint64) {
	s.getShard(hash).Prefetch(prefetcher, hash)
}
