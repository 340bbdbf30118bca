package sim

import (
	"slices"
	"time"
)

const (
	siteCount = 3
	// routeTimeout stands for the time in which replica.Client finds a relay.
	routeTimeout = 500 * time.Millisecond
)

// siteCut is the failure of the link between two sites, of which both reach the third.
type siteCut struct {
	sites     [2]int
	startedAt time.Duration
}

// getSite spreads the replicas of each group over the sites, and also the other processes.
func (w *world) getSite(p *process) int {
	for _, g := range w.groups {
		if index := slices.IndexFunc(g.members, func(m *member) bool { return m.process == p }); index >= 0 {
			return index % siteCount
		}
	}
	return p.index % siteCount
}

func (w *world) listSiteProcesses(site int) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return w.getSite(p) != site })
}

// cutSiteLink loses the messages from source to destination and, unless isOneWay, those in the other direction.
func (w *world) cutSiteLink(source, destination int, isOneWay bool) (end func()) {
	w.recordFault("cut link between sites", map[bool]string{false: "both ways", true: "one way"}[isOneWay])
	sources, destinations := w.listSiteProcesses(source), w.listSiteProcesses(destination)
	forward, backward := &linkFault{sources: sources, destinations: destinations, lossPercent: 100}, &linkFault{}
	if !isOneWay {
		backward = &linkFault{sources: destinations, destinations: sources, lossPercent: 100}
	}
	removeForward, removeBackward := w.addLinkFault(forward), w.addLinkFault(backward)
	w.network.siteCut = &siteCut{sites: [2]int{source, destination}, startedAt: w.now}
	return func() {
		removeForward()
		removeBackward()
		w.network.siteCut = nil
	}
}

// findRelay returns the follower through which client reaches leader, or nil if client uses the direct route.
func (w *world) findRelay(client *process, leader *member) *member {
	cut := w.network.siteCut
	if cut == nil || w.network.hasNoRelays || w.now < cut.startedAt+routeTimeout || !leader.isLeading() {
		return nil
	}
	clientSite, leaderSite := w.getSite(client), w.getSite(leader.process)
	if cut.sites != [2]int{clientSite, leaderSite} && cut.sites != [2]int{leaderSite, clientSite} {
		return nil
	}
	for _, m := range leader.group.members {
		if m.incarnationState != nil && !slices.Contains(cut.sites[:], w.getSite(m.process)) &&
			m.core.GetStatus(m.readClocks()).GetLeaderId() == leader.id {
			return m
		}
	}
	return nil
}

// sendThroughRelay is sendMessage with a hop at relay, unless that is nil.
func (w *world) sendThroughRelay(source *process, relay *member, destination *process, receive func()) {
	if relay == nil {
		w.sendMessage(source, destination, receive)
		return
	}
	w.statistics["relayed messages"]++
	w.sendMessage(source, relay.process, func() { w.sendMessage(relay.process, destination, receive) })
}
