package driver

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxAwaitedLocks is about what the SDK's agent locks in one round trip. A larger burst would exceed lock_timeout.
	maxAwaitedLocks = 2_000
	// An agent that locks fewer than minBusyLockCount legs within lock_timeout counts as absent.
	minBusyLockCount = 8
)

// lockWindow counts the legs of one payer that await its lock, and those that it has locked since there were none.
type lockWindow struct {
	key                       uint64
	awaitedCount, lockedCount int
}

// lockWindowEntry is one leg's part of a window.
type lockWindowEntry struct {
	window *lockWindow
	// atStart is a copy of window from the start of the attempt's lock_timeout.
	atStart lockWindow
}

// enterLockWindows reports whether c may begin its reservations. A client's cycle waits, while it holds nothing (S1),
// until each of its known self-locking payers has fewer than maxAwaitedLocks unlocked legs. A finder has its own windows.
func (d *Driver) enterLockWindows(c *cycle) bool {
	if c.selfLockingLegs == 0 || c.digest == 0 || c.record.NoWait || c.lockWindowEntries != nil || c.requested[taskReserve] != 0 {
		return true
	}
	var keys [swap.MaxHops]uint64
	for legs := c.selfLockingLegs; legs != 0; legs &= legs - 1 {
		key := compact.HashString(d.getSubmission(&c.record).Legs[legs.GetFirst()].Payer)
		if window := d.lockWindows[key]; window != nil && window.awaitedCount >= maxAwaitedLocks {
			return false
		}
		keys[legs.GetFirst()] = key
	}
	c.lockWindowEntries, c.lockWindowLegs = new([swap.MaxHops]lockWindowEntry), c.selfLockingLegs
	for legs := c.selfLockingLegs; legs != 0; legs &= legs - 1 {
		key := keys[legs.GetFirst()]
		window := d.lockWindows[key]
		if window == nil {
			window = &lockWindow{key: key}
			d.lockWindows[key] = window
		}
		window.awaitedCount++
		c.lockWindowEntries[legs.GetFirst()].window = window
	}
	return true
}

// leaveLockWindows takes the locked legs of c, or all of them at the end of an attempt. A leg that stayed until the
// decision would let an absent agent fill the windows of its counterparties.
func (d *Driver) leaveLockWindows(c *cycle, legs wire.LegSet) {
	for legs &= c.lockWindowLegs; legs != 0; legs &= legs - 1 {
		leg, window := wire.SelectLeg(legs.GetFirst()), c.lockWindowEntries[legs.GetFirst()].window
		c.lockWindowLegs &^= leg
		if c.selectLegs(pb.LegLocked, pb.LegLocked)&leg != 0 {
			window.lockedCount++
		}
		if window.awaitedCount--; window.awaitedCount == 0 {
			delete(d.lockWindows, window.key)
		}
	}
}

// copyLockWindows precedes the start of c.lockDeadline.
func (c *cycle) copyLockWindows() {
	for legs := c.lockWindowLegs; legs != 0; legs &= legs - 1 {
		entry := &c.lockWindowEntries[legs.GetFirst()]
		entry.atStart = *entry.window
	}
}

// awaitsOnlyBusyAgents reports whether each payer that has let lock_timeout pass has locked other legs meanwhile, from a
// backlog of at least half that time. An agent with a shorter backlog has declined.
func (c *cycle) awaitsOnlyBusyAgents() bool {
	if c.awaitsPayer&^c.lockWindowLegs != 0 {
		return false
	}
	for legs := c.awaitsPayer; legs != 0; legs &= legs - 1 {
		entry := &c.lockWindowEntries[legs.GetFirst()]
		lockedCount := entry.window.lockedCount - entry.atStart.lockedCount
		backlogCount := max(entry.atStart.awaitedCount, entry.window.awaitedCount)
		if lockedCount < minBusyLockCount || 2*backlogCount < min(lockedCount, maxAwaitedLocks) {
			return false
		}
	}
	return true
}
