package gateway

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

// memberCache holds names that are known to be members. Membership never ends,
// so an entry never becomes stale; a miss says nothing.
//
// It stores 64-bit hashes with a secret seed, which takes a third of the memory
// accesses of comparing names. With the maximum of members, another name is a
// hit with probability 3e-13. See journal/member-registry.md.
type memberCache struct {
	mutex  sync.RWMutex
	hashes map[uint64]struct{}
}

func (c *memberCache) addNames(names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hashes == nil {
		c.hashes = map[uint64]struct{}{}
	}
	for _, name := range names {
		c.hashes[compact.HashString(name)] = struct{}{}
	}
}

// hasNames reports whether each of names is cached or empty.
func (c *memberCache) hasNames(names ...string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, name := range names {
		if _, found := c.hashes[compact.HashString(name)]; !found && name != "" {
			return false
		}
	}
	return true
}
