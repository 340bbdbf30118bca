package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// maxArchiveAttachmentLag bounds the time for which a leader reports an attachment to an archive that has gone.
const maxArchiveAttachmentLag = 2 * core.ArchiveLeaseDuration

// scheduleArchiveFaults adds the failures of the log archive, and the losses that only it repairs.
func (w *world) scheduleArchiveFaults() {
	a := w.archive
	kinds := []fault{
		func() func() { return a.killProcess(false) },
		func() func() { return a.killProcess(true) },
		a.pauseProcess, a.delaySyncs, a.cutLinks,
	}
	for range w.random.IntN(8) {
		maxDuration := drawElement(w, []time.Duration{50 * time.Millisecond, 1500 * time.Millisecond, 8 * time.Second})
		w.scheduleEvent(w.drawDuration(0, faultDuration), func() { w.injectFault(drawElement(w, kinds), maxDuration) })
	}
	for range w.random.IntN(6) {
		w.scheduleEvent(w.drawDuration(0, faultDuration), func() { w.injectFault(w.destroyGroup, time.Second) })
	}
}

// killProcess keeps the disk while a group depends on it.
func (a *archiveProcess) killProcess(wipesDisk bool) (end func()) {
	w := a.world
	a.killCount++
	if a.isUp {
		a.disk = cloneDisk(a.disk, drawElement(w, []int{0, 100}))
		a.crashIncarnation()
		a.store, a.archive = nil, nil
	}
	if wipesDisk && !slices.ContainsFunc(w.groups, (*group).isRebuilding) {
		a.disk = vfs.NewCrashableMem()
		w.archiveWipedAt = w.now
		w.recordFault("archive wiped", a.name)
	}
	w.recordFault("archive killed", a.name)
	return func() {
		if a.killCount--; a.killCount == 0 {
			a.startIncarnation()
		}
	}
}

func (a *archiveProcess) pauseProcess() (end func()) {
	a.world.recordFault("archive paused", a.name)
	a.pauseCount++
	return a.endPause
}

func (a *archiveProcess) delaySyncs() (end func()) {
	latency := a.world.drawDuration(0, time.Second)
	a.world.recordFault("archive slowed", a.name)
	a.extraSyncLatency += latency
	return func() { a.extraSyncLatency -= latency }
}

// cutLinks separates the archive from some members, in one direction.
func (a *archiveProcess) cutLinks() (end func()) {
	w := a.world
	cut := &linkFault{sources: []*process{a.process}, destinations: listProcesses(w.drawTargets()), lossPercent: 100}
	if w.drawPercent(50) {
		cut.sources, cut.destinations = cut.destinations, cut.sources
	}
	w.recordFault("archive cut off", a.name)
	return w.addLinkFault(cut)
}

// isRebuilding reports whether a member has yet to catch up after destroyGroup.
func (g *group) isRebuilding() bool {
	return slices.ContainsFunc(g.members, func(m *member) bool { return m.isDestroyed })
}

// isAttached returns what the status of the group's latest leader claims.
func (g *group) isAttached() bool {
	var isAttached bool
	var term uint64
	for _, m := range g.members {
		if m.incarnationState == nil || !m.hasServed {
			return false
		}
		status := m.core.GetStatus(m.readClocks())
		if status.Term > term || status.Term == term && status.Archive != nil {
			term, isAttached = status.Term, status.Archive != nil && status.Archive.DetachmentReason == ""
		}
	}
	return isAttached
}

// destroyGroup wipes all disks, or all but one, of a group that claims to be attached. The reference then requires
// that no applied entry is lost. A leader learns of a wiped archive only after a lease and a delayed response.
func (w *world) destroyGroup() (end func()) {
	g := drawElement(w, w.groups)
	isArchiveNew := w.archiveWipedAt != 0 && w.now < w.archiveWipedAt+maxArchiveAttachmentLag
	if isArchiveNew || g.damaged != nil || g.corrupted != nil || g.isRebuilding() || !g.isAttached() {
		return func() {}
	}
	end = w.killMembers(g.members, false)
	g.config.HasServedBefore = true
	for _, m := range g.members[w.random.IntN(2):] {
		m.disk, m.oldDisk, m.isDestroyed, m.hasServedWithRecord = vfs.NewCrashableMem(), nil, true, false
	}
	w.recordFault("group destroyed", g.name)
	return end
}
