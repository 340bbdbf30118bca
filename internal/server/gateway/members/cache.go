package members

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Cache holds names that were members at removalSequence. A miss says nothing.
//
// It stores 64-bit hashes with a secret seed, which takes a third of the memory
// accesses of comparing names. With the maximum of members, another name is a
// hit with probability 3e-13. See journal/decisions/member-registry.md.
type Cache struct {
	mutex  sync.RWMutex
	hashes compact.Map[struct{}]
	// removalSequence is pb.RegistryResult.removal_sequence.
	removalSequence uint64
	// removals holds the sequence of each name's latest removal that the ledgers or this gateway have reported.
	removals map[string]uint64
}

// hashName is never 0, as compact.Map requires.
func hashName(name string) uint64 { return max(compact.HashString(name), 1) }

// addNames ignores names that were read before a removal that the cache reflects.
func (c *Cache) addNames(removalSequence uint64, names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removalSequence < c.removalSequence {
		return
	}
	for _, name := range names {
		if c.removals[name] <= removalSequence {
			c.hashes.Insert(hashName(name))
		}
	}
}

// replaceNames takes over the entries of source, which must not be used again.
func (c *Cache) replaceNames(removalSequence uint64, source *Cache) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hashes, c.removalSequence = source.hashes, removalSequence
	for name := range c.removals {
		c.evictRemovedLocked(name)
	}
}

// AddRemoval makes a removal take effect without the registry.
func (c *Cache) AddRemoval(name string, removalSequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removalSequence <= c.removals[name] {
		return
	}
	if c.removals == nil {
		c.removals = map[string]uint64{}
	}
	c.removals[name] = removalSequence
	c.evictRemovedLocked(name)
}

// evictRemovedLocked keeps a name that was read after its removal, and so has been added again.
func (c *Cache) evictRemovedLocked(name string) {
	if c.removals[name] > c.removalSequence && c.hashes.Find(hashName(name)) != nil {
		c.hashes.Remove(hashName(name))
	}
}

// HasRemoval reports whether name has been removed. It may have been added again.
func (c *Cache) HasRemoval(name string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.removals[name] > 0
}

// MaxSelectedWrites is the greatest length of the argument of SelectPostsOfMembers.
const MaxSelectedWrites = 64

// SelectPostsOfMembers sets bit i if writes[i] is a post that names a cached debtor and a cached creditor.
// The cache misses of the look-ups overlap.
func (c *Cache) SelectPostsOfMembers(writes []*pb.Write) (selected uint64) {
	var hashes [MaxSelectedWrites][2]uint64
	var prefetcher compact.Prefetcher
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index, write := range writes {
		if post := write.GetPost(); post.GetDebtor() != "" && post.GetCreditor() != "" {
			hashes[index] = [2]uint64{hashName(post.Debtor), hashName(post.Creditor)}
			c.hashes.Prefetch(&prefetcher, hashes[index][0])
			c.hashes.Prefetch(&prefetcher, hashes[index][1])
		}
	}
	prefetcher.Flush()
	for index, pair := range hashes[:len(writes)] {
		if pair[0] != 0 && c.hashes.Find(pair[0]) != nil && c.hashes.Find(pair[1]) != nil {
			selected |= 1 << index
		}
	}
	return selected
}

// HasNames reports whether each of names is cached or empty.
func (c *Cache) HasNames(names ...string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, name := range names {
		if name != "" && c.hashes.Find(hashName(name)) == nil {
			return false
		}
	}
	return true
}
