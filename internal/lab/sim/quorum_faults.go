package sim

import (
	"slices"
	"time"
)

// drawMemberOrder returns the members of a random group, in a random order.
func (w *world) drawMemberOrder() []*member {
	members := slices.Clone(drawElement(w, w.groups).members)
	w.random.Shuffle(len(members), func(left, right int) {
		members[left], members[right] = members[right], members[left]
	})
	return members
}

// startTimedFault runs start for duration, or until the end of the fault period.
func (w *world) startTimedFault(start fault, duration time.Duration) {
	if w.now < faultDuration {
		w.scheduleEvent(min(duration, faultDuration-w.now), start())
	}
}

// restartWithOneDown restarts one member or all the others, possibly with an old disk, while a member is down.
func (w *world) restartWithOneDown() (end func()) {
	members := w.drawMemberOrder()
	if len(members) == 1 {
		return func() {}
	}
	w.startTimedFault(drawElement(w, []fault{
		func() func() { return w.killMembers(members[:1], false) },
		func() func() { return w.pauseMembers(members[:1]) },
		func() func() { return w.degradeLinks(members[:1], linkFault{lossPercent: 100}) },
	}), 8*time.Second)
	w.scheduleEvent(w.drawDuration(0, 5*time.Second), func() {
		targets := drawElement(w, [][]*member{members[1:2], members[1:]})
		w.injectFault(func() func() { return w.killMembers(targets, w.drawPercent(50)) }, time.Second)
	})
	return func() {}
}

// movePartition isolates a minority of a group, and then at once another, for long enough to check the liveness of the
// majority that includes the first. A process of that majority may restart at the same moment.
func (w *world) movePartition() (end func()) {
	members := w.drawMemberOrder()
	count := len(members) / 2
	isolate := func(isolated []*member) fault {
		return func() func() {
			w.recordFault("moving partition", formatMembers(isolated))
			inside := listProcesses(isolated)
			outside := w.listOthers(inside)
			removeOutgoing := w.addLinkFault(&linkFault{sources: inside, destinations: outside, lossPercent: 100})
			removeIncoming := w.addLinkFault(&linkFault{sources: outside, destinations: inside, lossPercent: 100})
			return func() { removeOutgoing(); removeIncoming() }
		}
	}
	firstDuration := w.drawDuration(time.Second, 5*time.Second)
	w.startTimedFault(isolate(members[:count]), firstDuration)
	w.scheduleEvent(firstDuration, func() {
		w.startTimedFault(isolate(members[count:2*count]), commitTimeout+time.Second)
		if w.drawPercent(30) {
			w.injectFault(func() func() { return w.killMembers(members[:1], false) }, 50*time.Millisecond)
		}
	})
	return func() {}
}

// rollBackAfterReturn hides the commits of a member that has returned. Another member is cut off during that return, and
// a third goes back to its earlier disk just as the first vanishes again.
func (w *world) rollBackAfterReturn() (end func()) {
	members := w.drawMemberOrder()
	if len(members) == 1 {
		return func() {}
	}
	returning, stale, rolledBack := members[:1], members[1:2], members[2]
	downtime := w.drawDuration(0, time.Second)
	w.startTimedFault(func() func() { return w.killMembers(returning, false) }, downtime)
	w.scheduleEvent(downtime, func() { rolledBack.oldDisk = cloneDisk(rolledBack.disk, 0) })
	cutAt, cutDuration := downtime+w.drawDuration(0, 300*time.Millisecond), w.drawDuration(0, 2*time.Second)
	w.scheduleEvent(cutAt, func() {
		w.startTimedFault(func() func() { return w.pauseMembers(stale) }, cutDuration)
	})
	w.scheduleEvent(cutAt+cutDuration, func() {
		w.startTimedFault(func() func() { return w.pauseMembers(returning) }, 3*time.Second)
		w.injectFault(func() func() { return w.killMembers([]*member{rolledBack}, true) }, 50*time.Millisecond)
	})
	return func() {}
}

// resetStreams ends the streams from m to receivers. Its next messages open new ones.
func (w *world) resetStreams(m *member, receivers []*member) {
	w.recordFault("stream reset", m.name)
	for _, receiver := range receivers {
		m.reportDisconnect(receiver)
	}
}

// resetStreamsWithOneSilent leaves a connected majority: one member falls silent for longer than commitTimeout, and
// at about that time another one's streams are reset.
func (w *world) resetStreamsWithOneSilent() (end func()) {
	members := w.drawMemberOrder()
	if len(members) == 1 {
		return func() {}
	}
	w.scheduleEvent(w.drawDuration(0, 500*time.Millisecond), func() {
		w.startTimedFault(func() func() { return w.pauseMembers(members[:1]) }, commitTimeout+2*time.Second)
	})
	w.scheduleEvent(w.drawDuration(0, time.Second), func() {
		w.resetStreams(members[1], append(members[:1:1], members[2:]...))
	})
	return func() {}
}

// cutLinkToLeader leaves the followers connected: the leader does not hear one of them for seconds, and then
// falls silent.
func (w *world) cutLinkToLeader() (end func()) {
	members := w.drawMemberOrder()
	leader := members[0].group.drawLeader()
	if leader == nil || leader == members[0] {
		return func() {}
	}
	const cutDuration = 4 * time.Second
	w.startTimedFault(func() func() {
		w.recordFault("cut link", members[0].name)
		return w.addLinkFault(&linkFault{
			sources: listProcesses(members[:1]), destinations: []*process{leader.process}, lossPercent: 100,
		})
	}, cutDuration)
	w.scheduleEvent(cutDuration, func() {
		w.startTimedFault(func() func() { return w.pauseMembers([]*member{leader}) }, commitTimeout+2*time.Second)
	})
	return func() {}
}
