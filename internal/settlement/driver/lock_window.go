package driver

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// maxAwaitedLocks is about what the SDK's agent locks in one round trip. A larger burst would exceed lock_timeout.
const maxAwaitedLocks = 2_000

// enterLockWindows reports whether c may begin its reservations. A client's cycle waits, while it holds nothing (S1),
// until each of its known self-locking payers has fewer than maxAwaitedLocks unlocked legs. A finder has its own windows.
func (d *Driver) enterLockWindows(c *cycle) bool {
	if c.selfLockingLegs == 0 || c.digest == 0 || c.record.NoWait || c.lockWindowKeys != nil || c.requested[taskReserve] != 0 {
		return true
	}
	keys := new([swap.MaxHops]uint64)
	for legs := c.selfLockingLegs; legs != 0; legs &= legs - 1 {
		key := compact.HashString(d.getSubmission(&c.record).Legs[legs.GetFirst()].Payer)
		if d.awaitedLockCounts[key] >= maxAwaitedLocks {
			return false
		}
		keys[legs.GetFirst()] = key
	}
	for legs := c.selfLockingLegs; legs != 0; legs &= legs - 1 {
		d.awaitedLockCounts[keys[legs.GetFirst()]]++
	}
	c.lockWindowKeys, c.lockWindowLegs = keys, c.selfLockingLegs
	return true
}

// leaveLockWindows takes the locked legs of c, or all of them after its decision. A leg that stayed until the decision
// would let an absent agent fill the windows of its counterparties.
func (d *Driver) leaveLockWindows(c *cycle, legs wire.LegSet) {
	for legs &= c.lockWindowLegs; legs != 0; legs &= legs - 1 {
		c.lockWindowLegs &^= wire.SelectLeg(legs.GetFirst())
		key := c.lockWindowKeys[legs.GetFirst()]
		if d.awaitedLockCounts[key]--; d.awaitedLockCounts[key] == 0 {
			delete(d.awaitedLockCounts, key)
		}
	}
}
