package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// fault starts a failure and returns the function that ends it.
type fault func() (end func())

func (w *world) recordFault(kind, target string) {
	w.statistics["fault: "+kind]++
	w.logger.Info("fault", "kind", kind, "target", target)
}

// injectFault runs a fault for up to maxDuration, and within the fault period. That
// period is too short to excuse any missed bound, so the auditor is not told.
func (w *world) injectFault(start fault, maxDuration time.Duration) {
	if w.now < faultDuration {
		w.scheduleEvent(min(w.drawDuration(0, maxDuration), faultDuration-w.now), start())
	}
}

// scheduleFaults draws the run's faults. Each run has its own subset of the
// kinds, so that some runs are dominated by a rare one.
func (w *world) scheduleFaults() {
	kinds := []fault{
		func() func() { return w.killMembers(w.drawTargets(), false) },
		func() func() { return w.killMembers(w.drawTargets(), true) },
		func() func() { return w.pauseMembers(w.drawTargets()) },
		func() func() { return w.degradeLinks(w.drawTargets(), linkFault{lossPercent: 100}) },
		func() func() {
			return w.degradeLinks(w.drawTargets(), linkFault{lossPercent: 30, maxDelay: maxMessageDelay})
		},
		func() func() { return w.delayWatcher(w.workload.drawLedger(), w.drawDuration(0, 10*time.Second)) },
		w.loseAcknowledgedCopy, w.delayDiskWrites, w.skewWallClock, w.restartGracefully, w.killFinder,
		w.restartWithOneDown, w.rollBackAfterReturn, w.movePartition, w.resetStreamsWithOneSilent, w.cutLinkToLeader,
	}
	for _, g := range w.groups {
		g.checkMajorities()
		g.checkReadiness()
		g.acceptApparentLoss()
	}
	kinds = slices.DeleteFunc(kinds, func(fault) bool { return w.drawPercent(40) })
	for range min(len(kinds), 1) * w.random.IntN(25) {
		maxDuration := drawElement(w, []time.Duration{50 * time.Millisecond, time.Second, 8 * time.Second})
		w.scheduleEvent(w.drawDuration(0, faultDuration), func() { w.injectFault(drawElement(w, kinds), maxDuration) })
	}
	for range w.random.IntN(3) {
		w.scheduleEvent(w.drawDuration(0, loadDuration), func() { w.isRevealFaultArmed = true })
	}
	for range 4 {
		w.scheduleEvent(w.drawDuration(0, faultDuration), func() {
			for _, m := range drawElement(w, w.groups).members {
				m.oldDisk = cloneDisk(m.disk, 0)
			}
		})
	}
	if w.drawPercent(10) {
		w.scheduleEvent(w.drawDuration(0, loadDuration), w.loseCoordinators)
	}
	if w.settings.RefundGuard && w.drawPercent(8) {
		w.scheduleEvent(w.drawDuration(0, loadDuration), w.startLongOutage)
	}
}

// drawTargets returns a leader, any one member, two members, a group or all members.
func (w *world) drawTargets() (targets []*member) {
	g := drawElement(w, w.groups)
	switch choice, index := w.random.IntN(20), w.random.IntN(len(g.members)); {
	case choice < 8:
		if leader := g.drawLeader(); leader != nil {
			return []*member{leader}
		}
		fallthrough
	case choice < 14:
		return g.members[index : index+1]
	case choice < 16:
		return slices.Delete(slices.Clone(g.members), index, index+1)
	case choice < 19:
		return g.members
	}
	for _, each := range w.groups {
		targets = append(targets, each.members...)
	}
	return targets
}

func formatMembers(members []*member) string {
	var names []string
	for _, m := range members {
		names = append(names, m.name)
	}
	return fmt.Sprint(names)
}

func (w *world) killMembers(targets []*member, damagesDisk bool) (end func()) {
	isPowerLoss := w.drawPercent(50)
	w.recordFault(map[bool]string{false: "kill", true: "power loss"}[isPowerLoss], formatMembers(targets))
	for _, m := range targets {
		m.killCount++
		if m.isUp {
			m.stopIncarnation(isPowerLoss)
		}
	}
	if damagesDisk && len(targets) > 0 {
		drawElement(w, targets).damageDisk()
	}
	return func() {
		for _, m := range targets {
			w.scheduleEvent(w.drawDuration(0, 200*time.Millisecond), m.endDowntime)
		}
	}
}

// loseAcknowledgedCopy is the case that S8 exists for: one follower misses some
// commits, the other one loses its disk, and the leader vanishes at that moment.
func (w *world) loseAcknowledgedCopy() (end func()) {
	g := drawElement(w, w.groups)
	leader := g.drawLeader()
	followers := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == leader })
	if leader == nil || len(followers) < 2 {
		return func() {}
	}
	healFollower := w.addLinkFault(&linkFault{
		sources: []*process{leader.process}, destinations: listProcesses(followers[1:]), lossPercent: 100,
	})
	w.scheduleEvent(w.drawDuration(0, electionTimeout), func() {
		w.injectFault(func() func() { return w.killMembers(followers[:1], true) }, 50*time.Millisecond)
		w.scheduleEvent(w.drawDuration(0, 300*time.Millisecond), func() {
			healFollower()
			w.injectFault(drawElement(w, []fault{
				func() func() { return w.killMembers([]*member{leader}, false) },
				func() func() { return w.pauseMembers([]*member{leader}) },
			}), 4*time.Second)
		})
	})
	return func() {}
}

func (w *world) pauseMembers(targets []*member) (end func()) {
	w.recordFault("pause", formatMembers(targets))
	for _, m := range targets {
		m.pauseCount++
	}
	return func() {
		for _, m := range targets {
			m.endPause()
		}
	}
}

// degradeLinks applies template between targets and all other processes or a
// random half of them, in one direction or in both.
func (w *world) degradeLinks(targets []*member, template linkFault) (end func()) {
	kind := "partition"
	if template.maxDelay > 0 {
		kind = "message delay"
	}
	w.recordFault(kind, formatMembers(targets))
	inside := listProcesses(targets)
	outside := w.listOthers(inside)
	if w.drawPercent(30) {
		outside = slices.DeleteFunc(outside, func(*process) bool { return w.drawPercent(50) })
	}
	outgoing, incoming := template, template
	direction := w.random.IntN(4)
	if direction != 0 {
		outgoing.sources, outgoing.destinations = inside, outside
	}
	if direction != 1 {
		incoming.sources, incoming.destinations = outside, inside
	}
	removeOutgoing, removeIncoming := w.addLinkFault(&outgoing), w.addLinkFault(&incoming)
	return func() {
		removeOutgoing()
		removeIncoming()
	}
}

func (w *world) delayWatcher(ledger uint32, lag time.Duration) (end func()) {
	w.recordFault("watcher lag", w.ledgers[ledger-1].name)
	w.watcherLags[ledger] += lag
	return func() { w.watcherLags[ledger] -= lag }
}

func (w *world) delayDiskWrites() (end func()) {
	m, latency := drawElement(w, drawElement(w, w.groups).members), w.drawDuration(0, time.Second)
	w.recordFault("slow disk", m.name)
	m.extraWriteLatency += latency
	return func() { m.extraWriteLatency -= latency }
}

// skewWallClock always picks a group's first member, so the wrong clocks stay a minority.
func (w *world) skewWallClock() (end func()) {
	m, clockError := drawElement(w, w.groups).members[0], w.drawDuration(-time.Hour, time.Hour)
	w.recordFault("wrong wall clock", m.name)
	m.wallClockError += clockError
	return func() { m.wallClockError -= clockError }
}

func (w *world) restartGracefully() (end func()) {
	if m := drawElement(w, w.groups).drawLeader(); m != nil && m.pauseCount == 0 {
		w.recordFault("handover", m.name)
		m.runAfter(w.drawDuration(0, 100*time.Millisecond), func() { w.killMembers([]*member{m}, false)() })
		m.driveCore(func(now core.Instant) { m.core.Resign(now) })
	}
	return func() {}
}

func (w *world) killFinder() (end func()) {
	for _, p := range w.finders {
		if p.isUp {
			w.recordFault("finder restart", p.name)
			p.crashIncarnation()
			return func() { startFinder(p) }
		}
	}
	return func() {}
}

func (w *world) listCoordinators() (members []*member) {
	for _, shard := range w.shards {
		members = append(members, shard.members...)
	}
	return members
}

// loseCoordinators kills every coordinator for ever.
func (w *world) loseCoordinators() {
	w.recordFault("coordinators lost", "all")
	w.areCoordinatorsLost = true
	w.killMembers(w.listCoordinators(), false)
}

// triggerRevealFault strikes between a REVEAL and its claims, a window that
// faults at random times would rarely hit.
func (w *world) triggerRevealFault(terms *pb.SwapTerms) {
	if !w.isRevealFaultArmed {
		return
	}
	w.isRevealFaultArmed = false
	target := w.ledgers[drawElement(w, terms.GetLedgers())-1]
	lastLedger := w.ledgers[terms.GetLedgers()[len(terms.GetLedgers())-1]-1]
	untilTimeout := time.Duration(terms.GetFirstTimeoutMs()-lastLedger.reference.timeMS)*time.Millisecond -
		lastLedger.config.CommitDelay
	w.scheduleEvent(0, func() {
		// The reveal then arrives just before or just after the first timeout.
		if w.drawPercent(60) {
			w.injectFault(func() func() {
				w.recordFault("late reveal", lastLedger.name)
				return w.addLinkFault(&linkFault{
					sources:      listProcesses(w.listCoordinators()),
					destinations: w.listOthers(listProcesses(w.listCoordinators())),
					minDelay:     untilTimeout - 300*time.Millisecond, maxDelay: untilTimeout + 300*time.Millisecond,
				})
			}, 8*time.Second)
		}
		if w.drawPercent(50) {
			w.injectFault(func() func() { return w.degradeLinks(target.members, linkFault{lossPercent: 100}) },
				faultDuration)
		}
	})
	w.scheduleEvent(w.drawDuration(time.Millisecond, 300*time.Millisecond), func() {
		if w.reachesHorizon && w.drawPercent(50) {
			w.stopCoordinatorsPastRetention()
			return
		}
		w.injectFault(func() func() { return w.killMembers(w.listCoordinators(), false) }, faultDuration)
	})
}

// stopCoordinatorsPastRetention is not told to the auditor: the gateways derive the outcomes meanwhile.
func (w *world) stopCoordinatorsPastRetention() {
	if w.now >= faultDuration {
		return
	}
	duration := w.settings.HistoryRetention + w.drawDuration(time.Second, 10*time.Second)
	w.hasLongShardOutage = true
	w.recordFault("coordinators down past the retention", "all")
	w.scheduleEvent(duration, w.killMembers(w.listCoordinators(), false))
	w.healedAt = max(w.healedAt, w.now+duration)
}

// startLongOutage outlasts the release bound, which the auditor then excuses for
// the cycles of that ledger. Atomicity has no excuse.
func (w *world) startLongOutage() {
	ledger, duration := w.workload.drawLedger(), w.drawDuration(40*time.Second, 70*time.Second)
	w.recordFault("long outage", w.ledgers[ledger-1].name)
	outage := audit.Outage{
		Ledger: ledger, StartMS: w.getWallTime().Milliseconds(), EndMS: (w.getWallTime() + duration).Milliseconds(),
	}
	switch members := w.ledgers[ledger-1].members; w.random.IntN(3) {
	case 0:
		w.scheduleEvent(duration, w.killMembers(members, false))
	case 1:
		w.scheduleEvent(duration, w.degradeLinks(members, linkFault{lossPercent: 100}))
	default:
		outage.Kind, outage.LagMS = audit.OutageLag, duration.Milliseconds()
		w.scheduleEvent(duration, w.delayWatcher(ledger, duration))
	}
	w.auditor.ObserveOutage(outage)
	w.healedAt = max(w.healedAt, w.now+duration)
}
