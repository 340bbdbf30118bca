package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

const (
	tombstoneKeyBytes = 15
	// A tombstone is its key, and then a bit for the index of each claimed leg.
	tombstoneBytes = tombstoneKeyBytes + 1
	// tombstoneBucketBits makes a bucket cover about a second of first timeouts.
	tombstoneBucketBits = 10
	// The last predictingBucketCount buckets size a new one. The ledgers' clocks differ, so the latest still grow.
	predictingBucketCount = 6
)

// tombstoneKey is the start of the hashlock of a swap whose legs were claimed at once, or
// the hash of the ID of a found cycle that ended otherwise. History has the details of both.
type tombstoneKey [tombstoneKeyBytes]byte

func buildEndedKey(submissionID string) (key tombstoneKey) {
	binary.LittleEndian.PutUint64(key[:], xxhash.Sum64String(submissionID))
	return key
}

func (k *tombstoneKey) getHash() uint64 { return binary.LittleEndian.Uint64(k[:]) }

// tombstoneSet remembers the swaps that have ended until their leases end, so that
// a new swap needs no look-up in history, and neither does a shard's repeated
// command. Buckets by first timeout keep the part in use small, and expire whole.
type tombstoneSet struct {
	// buckets is in ascending order of number.
	buckets []*tombstoneBucket
}

type tombstoneBucket struct {
	number, expiresAtMS int64
	// tombstones only grows, so a snapshot may share it.
	tombstones []byte
	// endedIndex has the tombstones without a claimed leg. They are few, so a probe seldom misses the cache.
	claimedIndex, endedIndex compact.HashIndex
}

func (s *tombstoneSet) findBucket(firstTimeoutMS int64) *tombstoneBucket {
	number := firstTimeoutMS >> tombstoneBucketBits
	for position := len(s.buckets) - 1; position >= 0 && s.buckets[position].number >= number; position-- {
		if bucket := s.buckets[position]; bucket.number == number {
			return bucket
		}
	}
	return nil
}

func (s *tombstoneSet) openBucket(firstTimeoutMS, leaseUntilMS int64) *tombstoneBucket {
	bucket := s.findBucket(firstTimeoutMS)
	if bucket == nil {
		bucket = &tombstoneBucket{number: firstTimeoutMS >> tombstoneBucketBits}
		position := len(s.buckets)
		for position > 0 && s.buckets[position-1].number > bucket.number {
			position--
		}
		if position == len(s.buckets) {
			bucket.reserveLike(s.buckets[max(position-predictingBucketCount, 0):])
		}
		s.buckets = slices.Insert(s.buckets, position, bucket)
	}
	bucket.expiresAtMS = max(bucket.expiresAtMS, leaseUntilMS)
	return bucket
}

// reserveLike prepares an empty bucket to grow as large as the largest of others.
func (b *tombstoneBucket) reserveLike(others []*tombstoneBucket) {
	size := 0
	for _, other := range others {
		size = max(size, len(other.tombstones))
	}
	size += size / 4
	b.tombstones = make([]byte, 0, size)
	b.claimedIndex.Reserve(size / tombstoneBytes)
}

func (b *tombstoneBucket) addTombstone(key *tombstoneKey, claimedLegs uint8) {
	index := &b.claimedIndex
	if claimedLegs == 0 {
		index = &b.endedIndex
	}
	index.Insert(key.getHash(), int32(len(b.tombstones)/tombstoneBytes))
	b.tombstones = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b.tombstones, key.getHash()),
		binary.LittleEndian.Uint64(key[7:])>>8|uint64(claimedLegs)<<56)
}

// findTombstone returns the tombstone of key in one of the bucket's indexes, or nil.
func (b *tombstoneBucket) findTombstone(index *compact.HashIndex, key *tombstoneKey) []byte {
	for position := range index.Find(key.getHash()) {
		if tombstone := b.tombstones[int(position)*tombstoneBytes:]; tombstoneKey(tombstone) == *key {
			return tombstone
		}
	}
	return nil
}

// findClaimedLegs returns a bit for the index of each claimed leg of a swap, or 0 without a tombstone.
func (b *tombstoneBucket) findClaimedLegs(hashlock *wire.Hash) uint8 {
	if tombstone := b.findTombstone(&b.claimedIndex, (*tombstoneKey)(hashlock[:])); tombstone != nil {
		return tombstone[tombstoneKeyBytes]
	}
	return 0
}

func (b *tombstoneBucket) hasEnded(submissionID string) bool {
	return !b.endedIndex.IsEmpty() && b.findTombstone(&b.endedIndex, new(buildEndedKey(submissionID))) != nil
}

func (s *tombstoneSet) addClaimed(terms *swapTerms, claimedLegs uint8) {
	s.openBucket(terms.firstTimeoutMS, terms.leaseUntilMS).addTombstone((*tombstoneKey)(terms.hashlock[:]), claimedLegs)
}

// addEnded does nothing for a client's submission, which is always looked up in history.
func (s *tombstoneSet) addEnded(submissionID string, firstTimeoutMS, leaseUntilMS int64) {
	if !isFinderID(submissionID) {
		return
	}
	if bucket := s.openBucket(firstTimeoutMS, leaseUntilMS); !bucket.hasEnded(submissionID) {
		bucket.addTombstone(new(buildEndedKey(submissionID)), 0)
	}
}

// findSwap returns a bit for the index of each leg of the swap of terms that was claimed, or 0 without a tombstone.
// mayHaveEnded is false only if the found cycle of terms has not ended here, or its lease has.
func (s *tombstoneSet) findSwap(terms *wire.Terms) (claimedLegs uint8, mayHaveEnded bool) {
	bucket := s.findBucket(terms.FirstTimeoutMS)
	if bucket == nil {
		return 0, false
	}
	claimedLegs = bucket.findClaimedLegs(&terms.Hashlock)
	return claimedLegs, claimedLegs != 0 || bucket.hasEnded(terms.SubmissionID)
}

// findClaimedLegs is findSwap for a swap whose first timeout is unknown.
func (s *tombstoneSet) findClaimedLegs(hashlock *wire.Hash) uint8 {
	for _, bucket := range slices.Backward(s.buckets) {
		if claimedLegs := bucket.findClaimedLegs(hashlock); claimedLegs != 0 {
			return claimedLegs
		}
	}
	return 0
}

func (s *tombstoneSet) removeExpired(timeMS int64) {
	s.buckets = slices.DeleteFunc(s.buckets, func(bucket *tombstoneBucket) bool { return bucket.expiresAtMS <= timeMS })
}
