package gateway

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

// memberCache holds names that are known to be members. Membership never ends,
// so a hit is always right; a miss says nothing.
type memberCache struct {
	mutex sync.RWMutex
	names compact.StringSet
}

func (c *memberCache) addNames(names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range names {
		c.names.AddString(name)
	}
}

// hasNames reports whether each of names is cached or empty.
func (c *memberCache) hasNames(names ...string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, name := range names {
		if name != "" && c.names.FindString(name) == compact.None {
			return false
		}
	}
	return true
}
