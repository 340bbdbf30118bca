package swaps

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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

// TombstoneSet remembers the swaps that have ended until their leases end, so that
// a new swap needs no look-up in history, and neither does a shard's repeated
// command. Buckets by first timeout keep the part in use small, and expire whole.
type TombstoneSet struct {
	// buckets is in ascending order of number.
	buckets []*tombstoneBucket
}

type tombstoneBucket struct {
	number, expiresAtMS int64
	// tombstones only grows, so a snapshot may share it.
	tombstones []byte
	// endedIndex has the tombstones without a claimed leg. They are few, so a probe seldom misses the cache.
	claimedIndex, endedIndex compact.BucketIndex
}

func (s *TombstoneSet) findBucket(firstTimeoutMS int64) *tombstoneBucket {
	number := firstTimeoutMS >> tombstoneBucketBits
	for position := len(s.buckets) - 1; position >= 0 && s.buckets[position].number >= number; position-- {
		if bucket := s.buckets[position]; bucket.number == number {
			return bucket
		}
	}
	return nil
}

func (s *TombstoneSet) openBucket(firstTimeoutMS, leaseUntilMS int64) *tombstoneBucket {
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

// findTombstone returns the oldest tombstone of key in one of the bucket's indexes, or nil.
func (b *tombstoneBucket) findTombstone(index *compact.BucketIndex, key *tombstoneKey) (oldest []byte) {
	for position := range index.Find(key.getHash()) {
		if tombstone := b.tombstones[int(position)*tombstoneBytes:]; tombstoneKey(tombstone) == *key && len(tombstone) > len(oldest) {
			oldest = tombstone
		}
	}
	return oldest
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

// AddClaimed takes a bit for the index of each claimed leg.
func (s *TombstoneSet) AddClaimed(terms *Terms, claimedLegs uint8) {
	s.openBucket(terms.FirstTimeoutMS, terms.LeaseUntilMS).addTombstone((*tombstoneKey)(terms.Hashlock[:]), claimedLegs)
}

// AddEnded does nothing for a client's submission, which is always looked up in history.
func (s *TombstoneSet) AddEnded(submissionID string, firstTimeoutMS, leaseUntilMS int64) {
	if !IsFinderID(submissionID) {
		return
	}
	if bucket := s.openBucket(firstTimeoutMS, leaseUntilMS); !bucket.hasEnded(submissionID) {
		bucket.addTombstone(new(buildEndedKey(submissionID)), 0)
	}
}

// FindSwap returns a bit for the index of each leg of the swap of terms that was claimed, or 0 without a tombstone.
// mayHaveEnded is false only if the found cycle of terms has not ended here, or its lease has.
func (s *TombstoneSet) FindSwap(terms *wire.Terms) (claimedLegs uint8, mayHaveEnded bool) {
	bucket := s.findBucket(terms.FirstTimeoutMS)
	if bucket == nil {
		return 0, false
	}
	claimedLegs = bucket.findClaimedLegs(&terms.Hashlock)
	return claimedLegs, claimedLegs != 0 || bucket.hasEnded(terms.SubmissionID)
}

// FindClaimedLegs is findSwap for a swap whose first timeout is unknown.
func (s *TombstoneSet) FindClaimedLegs(hashlock *wire.Hash) uint8 {
	for _, bucket := range slices.Backward(s.buckets) {
		if claimedLegs := bucket.findClaimedLegs(hashlock); claimedLegs != 0 {
			return claimedLegs
		}
	}
	return 0
}

// RemoveExpired removes the buckets in which every lease has ended at timeMS.
func (s *TombstoneSet) RemoveExpired(timeMS int64) {
	s.buckets = slices.DeleteFunc(s.buckets, func(bucket *tombstoneBucket) bool { return bucket.expiresAtMS <= timeMS })
}

// IsFinderID reports whether a finder, and not a client, has submitted the cycle.
func IsFinderID(submissionID string) bool { return strings.HasPrefix(submissionID, swap.FinderPrefix) }

// LoadBucket adds an element of the result of EncodeBuckets.
func (s *TombstoneSet) LoadBucket(message *pb.TombstoneBucket) error {
	if len(message.Tombstones)%tombstoneBytes != 0 {
		return fmt.Errorf("tombstones have %d bytes, expected a multiple of %d",
			len(message.Tombstones), tombstoneBytes)
	}
	bucket := s.openBucket(message.Number<<tombstoneBucketBits, message.ExpiresAtMs)
	for tombstone := range slices.Chunk(message.Tombstones, tombstoneBytes) {
		bucket.addTombstone((*tombstoneKey)(tombstone), tombstone[tombstoneKeyBytes])
	}
	return nil
}

// EncodeBuckets returns messages that stay valid, and copies no tombstone.
func (s *TombstoneSet) EncodeBuckets() (messages []*pb.TombstoneBucket) {
	for _, bucket := range s.buckets {
		messages = append(messages,
			&pb.TombstoneBucket{Number: bucket.number, ExpiresAtMs: bucket.expiresAtMS, Tombstones: bucket.tombstones})
	}
	return messages
}
