package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// observation is the input of a plan.
type observation struct {
	*machines.View
	// nodes has the nodes that have answered.
	nodes map[config.NodeID]*pb.NodeStatus
	// silenceByHost has each machine that no machine reaches, and none of whose nodes answers.
	silenceByHost map[string]time.Duration
	// fullTimeByHost has the time for which the disk of each such machine has been full.
	fullTimeByHost map[string]time.Duration
	// uptimeByHost has the time since its return for each machine that has been silent.
	uptimeByHost map[string]time.Duration
}

// plan is the next step of the repairs, or else of the drains.
type plan struct {
	observation
	next                *machines.State
	isChanged, isRepair bool
	// description is empty for a step that the operators' log omits.
	description    string
	blockedReasons map[string]string
}

// buildPlan performs no I/O.
func (o observation) buildPlan() *plan {
	p := &plan{observation: o, next: o.State.Clone(), blockedReasons: map[string]string{}}
	for _, machine := range o.State.Cluster.ListMachines() {
		p.planRepair(machine)
	}
	if !p.isRepair {
		p.planReplacements()
	}
	if !p.isRepair {
		p.planMoves()
	}
	return p
}

func (p *plan) addDescription(format string, arguments ...any) {
	p.description = strings.TrimPrefix(p.description+"; "+fmt.Sprintf(format, arguments...), "; ")
}

// blockMachine keeps the first reason.
func (p *plan) blockMachine(host string, reason error) {
	p.blockedReasons[host] = cmp.Or(p.blockedReasons[host], reason.Error())
}

// planRepair gives the nodes of a dead machine successors on one spare in its site. Every site therefore keeps its number
// of replicas, and a site that is lost or cut off, with its spares, is not repaired. Of a machine with a full disk,
// it replaces the nodes that have stopped.
func (p *plan) planRepair(dead config.Machine) {
	delay, nodes := p.State.Cluster.Settings.RepairDelay, p.State.Cluster.ListNodesOn(dead.Host)
	fault, faultTime := "was dead", p.silenceByHost[dead.Host]
	if fullTime, isFull := p.fullTimeByHost[dead.Host]; isFull {
		fault, faultTime = "had a full disk", fullTime
		nodes = slices.DeleteFunc(nodes, func(node config.Node) bool { return p.nodes[node.ID] != nil })
	}
	if len(nodes) == 0 || delay == 0 || faultTime < delay {
		return
	}
	spare, err := p.chooseSpare(dead)
	if err := cmp.Or(p.State.CheckAdopted(), err); err != nil {
		p.blockMachine(dead.Host, err)
		return
	}
	// After a site's outage its machines boot one by one, and the first must not replace the others.
	if uptime, hasReturned := p.uptimeByHost[spare]; hasReturned && uptime < delay {
		p.blockMachine(dead.Host, fmt.Errorf("spare %s was silent too, and takes over repair_delay after its return", spare))
		return
	}
	var names []string
	for _, node := range nodes {
		changed, err := p.next.Clone(), p.checkReplaceable(node.ID)
		if err == nil {
			err = changed.ReplaceNode(node.ID, spare)
		}
		if err != nil {
			p.blockMachine(dead.Host, fmt.Errorf("%s is not replaced: %w", node.ID, err))
			continue
		}
		p.next, names = changed, append(names, node.ID.String())
	}
	if len(names) == 0 {
		return
	}
	if p.next.Machines[dead.Host].SuccessorHost = ""; len(p.next.Cluster.ListNodesOn(dead.Host)) > 0 {
		p.next.Machines[dead.Host].SuccessorHost = spare
	}
	p.isChanged, p.isRepair = true, true
	p.addDescription("machine %s %s for %s: replaced %s on %s", dead.Host, fault, faultTime.Truncate(time.Second), strings.Join(names, " "), spare)
}

// isAvailable reports whether machine can take a node now.
func (p *plan) isAvailable(machine config.Machine) bool {
	status := p.Statuses[machine.Host]
	return p.State.HasJoined(machine.Host) && status != nil && status.Failure == "" && !status.IsDiskFull && !machine.IsDrained
}

// chooseSpare prefers the machine that has taken some of the nodes of dead before.
func (p *plan) chooseSpare(dead config.Machine) (string, error) {
	var spare string
	for _, machine := range p.next.Cluster.ListMachines() {
		switch {
		case !p.isAvailable(machine) || machine.Site != dead.Site:
		case machine.Host == p.State.Machines[dead.Host].SuccessorHost:
			return machine.Host, nil
		case spare == "" && len(p.next.Cluster.ListNodesOn(machine.Host)) == 0 && !p.isMoveTarget(machine.Host):
			spare = machine.Host
		}
	}
	switch {
	case spare != "":
		return spare, nil
	case dead.Site != "":
		return "", fmt.Errorf(`no spare machine in site %s answers; add one with "cervane machine add HOST@%[1]s"`, dead.Site)
	}
	return "", errors.New(`no spare machine answers; add one with "cervane machine add HOST"`)
}

func (p *plan) isMoveTarget(host string) bool {
	for _, move := range p.State.Moves {
		if move.TargetHost == host {
			return true
		}
	}
	return false
}

func (p *plan) isReady(id config.NodeID) bool {
	return p.nodes[id] != nil && p.nodes[id].NotReadyReason == ""
}

// checkReplaceable fails if the disk of node id may hold the only copy of a confirmed write, or may yet be needed to
// resume a group.
func (p *plan) checkReplaceable(id config.NodeID) error {
	settings := p.State.Cluster.Settings
	for _, group := range settings.ListGroups() {
		archive, _ := settings.GetArchiveID(group)
		if archive == id || group.Role == id.Role && group.Group == id.Group {
			if err := p.checkHealthyMajority(group); err != nil && !p.isUnstarted(group) {
				return err
			}
		}
	}
	return nil
}

// isUnstarted reports whether group is being added, and has not started on the majority of replicas that answers.
func (p *plan) isUnstarted(group config.NodeID) bool {
	replicas, emptyCount := p.State.Cluster.ListNodes(group.Role, group.Group), 0
	for _, replica := range replicas {
		if status := p.nodes[replica.ID]; status.GetAppliedTimeMs() != 0 {
			return false
		} else if status != nil {
			emptyCount++
		}
	}
	return slices.Contains(p.State.UnstartedGroups, group.GetGroupName()) && 2*emptyCount > len(replicas)
}

// checkHealthyMajority requires that a majority of group serves, and that no replica awaits another.
func (p *plan) checkHealthyMajority(group config.NodeID) error {
	replicas, readyCount := p.State.Cluster.ListNodes(group.Role, group.Group), 0
	for _, replica := range replicas {
		if status := p.nodes[replica.ID]; len(status.GetAwaitedMemberIds()) > 0 {
			return fmt.Errorf("%s is %s", replica.ID, status.NotReadyReason)
		}
		// A replica that a move has stopped may still answer.
		if p.isReady(replica.ID) && p.State.Moves[replica.ID.String()].GetPhase() != pb.MovePhase_MOVE_PHASE_STOPPED {
			readyCount++
		}
	}
	if 2*readyCount <= len(replicas) {
		return fmt.Errorf("%d of the %d replicas of %s are ready, expected a majority", readyCount, len(replicas), group.GetGroupName())
	}
	return nil
}

// listPeers returns the other nodes of the group or role of id.
func (p *plan) listPeers(id config.NodeID) []config.Node {
	return slices.DeleteFunc(p.State.Cluster.ListNodes(id.Role, id.Group), func(node config.Node) bool { return node.ID == id })
}
