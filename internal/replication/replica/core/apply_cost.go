package core

import (
	"maps"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

// The size of a command says little about the time that it takes to apply, so a leader measures that time. See
// journal/decisions/fair-share-of-a-ledger.md.
const (
	// Commands that have used less than minLimitedApplyTime of the last rateWindow are admitted whatever their estimate.
	minLimitedApplyTime = 200 * time.Millisecond
	// maxOwnerBacklog, plus half of the commit delay, bounds the apply time of one owner's unanswered commands, which
	// every other command may wait for.
	maxOwnerBacklog = 100 * time.Millisecond
	// An owner without unanswered commands is forgotten below minRetainedApplyTime.
	minRetainedApplyTime = time.Millisecond
	// An owner's sums of at least minBulkBytes cover bulkRateWindow, so that a pause admits no burst of costly batches.
	// A smaller sum may be of one command during which the process has stalled.
	minBulkBytes, bulkRateWindow = 64 << 10, 10 * time.Second
	// minLimitedBulkApplyTime replaces minLimitedApplyTime for those sums.
	minLimitedBulkApplyTime = 500 * time.Millisecond
)

// applyUsage measures a set of commands.
type applyUsage struct {
	pendingBytes int
	isOwner      bool
	// These are moving sums over getWindow, as of updatedAt.
	appliedBytes, applyTime float64
	updatedAt               time.Duration
}

func (u *applyUsage) getWindow() time.Duration {
	if u.isOwner && u.appliedBytes >= minBulkBytes {
		return bulkRateWindow
	}
	return rateWindow
}

func (u *applyUsage) decaySums(now time.Duration) {
	weight := max(1-float64(now-u.updatedAt)/float64(u.getWindow()), 0)
	u.appliedBytes, u.applyTime, u.updatedAt = u.appliedBytes*weight, u.applyTime*weight, now
}

// addCommand keeps the sums while a command is unanswered, because the current entry may take longer than rateWindow.
func (u *applyUsage) addCommand(now time.Duration, bytes int) {
	if u.pendingBytes == 0 {
		u.decaySums(now)
	}
	u.pendingBytes += bytes
}

// removeCommand measures nothing for a command that was not applied.
func (u *applyUsage) removeCommand(now time.Duration, command *Command) {
	if u.pendingBytes -= command.countBytes(); command.applyTime > 0 {
		u.decaySums(now)
		u.appliedBytes += float64(command.countBytes())
		u.applyTime += float64(command.applyTime)
	}
}

// exceedsBacklog reports whether the unanswered commands will take over limit to apply, at the recent time for each byte.
func (u *applyUsage) exceedsBacklog(limit time.Duration) bool {
	minApplyTime := minLimitedApplyTime
	if u.getWindow() == bulkRateWindow {
		minApplyTime = minLimitedBulkApplyTime
	}
	return u.applyTime >= float64(minApplyTime) && float64(u.pendingBytes)*u.applyTime > float64(limit)*u.appliedBytes
}

// applyCosts measures a leader's commands in total, and by Command.Owner.
type applyCosts struct {
	total   applyUsage
	byOwner map[uint64]applyUsage
	// entryOverhead is that of the last answered command.
	entryOverhead time.Duration
	// prunedAt is the last time at which the idle owners were removed.
	prunedAt time.Duration
}

func (c *applyCosts) addCommand(now time.Duration, command *Command) {
	c.total.addCommand(now, command.countBytes())
	if command.Owner == 0 {
		return
	}
	if c.byOwner == nil {
		c.byOwner = map[uint64]applyUsage{}
	}
	usage := c.byOwner[command.Owner]
	usage.isOwner = true
	usage.addCommand(now, command.countBytes())
	c.byOwner[command.Owner] = usage
}

// removeCommands follows the answer to commands, which have been applied or have failed.
func (c *applyCosts) removeCommands(now time.Duration, commands []Command) {
	for index := range commands {
		command := &commands[index]
		c.entryOverhead = command.entryOverhead
		if c.total.removeCommand(now, command); command.Owner == 0 {
			continue
		}
		usage := c.byOwner[command.Owner]
		if usage.removeCommand(now, command); usage.pendingBytes == 0 && usage.applyTime < float64(minRetainedApplyTime) {
			delete(c.byOwner, command.Owner)
		} else {
			c.byOwner[command.Owner] = usage
		}
	}
	if now >= c.prunedAt+rateWindow {
		c.prunedAt = now
		maps.DeleteFunc(c.byOwner, func(_ uint64, usage applyUsage) bool {
			return usage.pendingBytes == 0 && now >= usage.updatedAt+usage.getWindow()
		})
	}
}

// exceedsShare reports whether owner, which may be 0, has its share of the unanswered commands.
func (c *Core) exceedsShare(owner uint64) bool {
	usage := c.batcher.costs.byOwner[owner]
	return usage.exceedsBacklog(maxOwnerBacklog + c.getCommitDelay()/2)
}

// applyTimer divides the time of one entry between its commands.
type applyTimer struct {
	getTime  func() time.Duration
	commands []Command
	// unassigned is the time up to stepAt that belongs to no single command.
	stepAt, unassigned time.Duration
}

// finishStep implements machine.Entry.OnStep.
func (t *applyTimer) finishStep(requestIndex int) {
	now := t.getTime()
	if requestIndex >= 0 && requestIndex < len(t.commands) {
		t.commands[requestIndex].applyTime += now - t.stepAt
	} else {
		t.unassigned += now - t.stepAt
	}
	t.stepAt = now
}

// finishEntry gives each command an equal part of the rest.
func (t *applyTimer) finishEntry() {
	t.finishStep(machine.NoRequest)
	for index := range t.commands {
		t.commands[index].entryOverhead = t.unassigned
		t.commands[index].applyTime += max(t.unassigned/time.Duration(len(t.commands)), 1)
	}
}
