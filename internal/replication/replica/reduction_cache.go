package replica

import (
	"sync"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reductionCache keeps the newest result of Hooks.ReduceRecord for one stream, because the active finder and each
// standby read a record at about the same time. It is safe for concurrent use.
type reductionCache struct {
	mutex      sync.Mutex
	cursor     uint64
	getReduced func() []byte
}

// reduceRecord returns reduce(record.Data), which the caller must not modify.
func (c *reductionCache) reduceRecord(record *pb.GroupRecord, reduce func([]byte) []byte) []byte {
	data := record.Data
	getReduced := sync.OnceValue(func() []byte { return reduce(data) })
	c.mutex.Lock()
	if record.Cursor > c.cursor {
		c.cursor, c.getReduced = record.Cursor, getReduced
	} else if record.Cursor == c.cursor {
		getReduced = c.getReduced
	}
	c.mutex.Unlock()
	return getReduced()
}
