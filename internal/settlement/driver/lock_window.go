package driver

import "github.com/cervane/cervane/internal/base/compact"

// maxAwaitedLocks is about what the SDK's agent locks in one round trip. A larger burst would exceed lock_timeout.
const maxAwaitedLocks = 2_000

// enterLockWindows reports whether c may begin its reservations. A client's cycle waits, while it holds nothing (S1),
// until each of its known self-locking payers has fewer than maxAwaitedLocks undecided ones. A finder has its own windows.
func (d *Driver) enterLockWindows(c *cycle) bool {
	if c.selfLockingLegs == 0 || c.digest == 0 || c.record.NoWait || c.lockWindowKeys != nil || c.requested[taskReserve] != 0 {
		return true
	}
	var keys []uint64
	for legs := c.selfLockingLegs; legs != 0; legs &= legs - 1 {
		key := compact.HashString(d.getSubmission(&c.record).Legs[legs.GetFirst()].Payer)
		if d.awaitedLockCounts[key] >= maxAwaitedLocks {
			return false
		}
		keys = append(keys, key)
	}
	for _, key := range keys {
		d.awaitedLockCounts[key]++
	}
	c.lockWindowKeys = keys
	return true
}

// leaveLockWindows follows the decision of c.
func (d *Driver) leaveLockWindows(c *cycle) {
	for _, key := range c.lockWindowKeys {
		if d.awaitedLockCounts[key]--; d.awaitedLockCounts[key] == 0 {
			delete(d.awaitedLockCounts, key)
		}
	}
	c.lockWindowKeys = nil
}
