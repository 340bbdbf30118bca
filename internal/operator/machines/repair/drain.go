package repair

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A drain moves each node with its data directory, so its group never has fewer copies. The node runs during all but the
// last part of the copy, and stops only while all its peers are ready. Its group then sees one restart.

func (p *plan) planMoves() {
	namesByRoute := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(p.State.Moves)) {
		move := p.next.Moves[name]
		id, _ := config.ParseNodeID(name)
		phase := pb.MovePhase_MOVE_PHASE_UNSPECIFIED
		node := p.State.FindNode(id)
		if node != nil {
			phase = p.getNextPhase(*node, move)
		}
		if phase == move.Phase {
			continue
		}
		p.isChanged, move.Phase = true, phase
		if phase == pb.MovePhase_MOVE_PHASE_ASSIGNED {
			move.SourceHost = node.GetHost()
			changed := p.next.Clone()
			if changed.AssignSuccessor(id, move.TargetHost) == nil {
				route := fmt.Sprintf("from %s to %s", node.GetHost(), move.TargetHost)
				p.next, namesByRoute[route] = changed, append(namesByRoute[route], name)
				continue
			}
		}
		if phase != pb.MovePhase_MOVE_PHASE_STOPPED {
			delete(p.next.Moves, name)
		}
	}
	for _, route := range slices.Sorted(maps.Keys(namesByRoute)) {
		p.addDescription("moved %s %s", strings.Join(namesByRoute[route], " "), route)
	}
	// A node whose move was abandoned runs again before its next one starts.
	if !p.isChanged {
		p.startMoves()
	}
}

// getNextPhase returns MOVE_PHASE_UNSPECIFIED for a move that has ended or is abandoned.
func (p *plan) getNextPhase(node config.Node, move *pb.NodeMove) pb.MovePhase {
	if move.Phase >= pb.MovePhase_MOVE_PHASE_ASSIGNED {
		if node.Generation != move.Generation || p.isReady(node.ID) {
			return pb.MovePhase_MOVE_PHASE_UNSPECIFIED
		}
		return move.Phase
	}
	source, _ := p.State.Cluster.GetMachine(node.GetHost())
	target, isListed := p.State.Cluster.GetMachine(move.TargetHost)
	status := p.Statuses[source.Host]
	if node.Generation+1 != move.Generation || !source.IsDrained && !move.IsRequested || !isListed || target.IsDrained || !p.State.HasJoined(target.Host) {
		return pb.MovePhase_MOVE_PHASE_UNSPECIFIED
	}
	// Another controller may reach a machine that this one does not.
	for _, host := range []string{source.Host, target.Host} {
		if _, isSilent := p.silenceByHost[host]; isSilent {
			return pb.MovePhase_MOVE_PHASE_UNSPECIFIED
		}
	}
	failure, isCopied := status.GetMoveFailures()[move.MoveId], status.GetCopiedPhases()[move.MoveId] == move.Phase && p.isAvailable(target)
	if failure != "" {
		p.blockMachine(source.Host, fmt.Errorf("copy %s to %s: %s", node.ID, target.Host, failure))
	}
	if move.Phase == pb.MovePhase_MOVE_PHASE_COPYING {
		if err := p.checkStoppable(node.ID); err != nil {
			p.blockMachine(source.Host, fmt.Errorf("%s keeps running, because %w", node.ID, err))
		} else if isCopied {
			return pb.MovePhase_MOVE_PHASE_STOPPED
		}
		return move.Phase
	}
	isPeerDown := func(peer config.Node) bool { return p.nodes[peer.ID] == nil }
	switch {
	// A successor would await the peer, but the node itself resumes from its voting record.
	case failure != "" || slices.ContainsFunc(p.listPeers(node.ID), isPeerDown) || p.Statuses[target.Host].GetFailure() != "":
		return pb.MovePhase_MOVE_PHASE_UNSPECIFIED
	case isCopied:
		return pb.MovePhase_MOVE_PHASE_ASSIGNED
	}
	return move.Phase
}

// checkStoppable does not require that the node itself is ready, because its machine may be the reason for the move.
// A successor must have caught up, so that its replacement can still be withdrawn.
func (p *plan) checkStoppable(id config.NodeID) error {
	if p.nodes[id] == nil || !p.isReady(id) && p.State.Replacements[id.String()] != nil {
		return fmt.Errorf("%s is not ready", id)
	}
	for _, node := range p.listPeers(id) {
		if !p.isReady(node.ID) {
			return fmt.Errorf("%s is not ready", node.ID)
		}
	}
	return nil
}

// startMoves gives a target to each node of a drained machine, unless its group or role has a move.
func (p *plan) startMoves() {
	// projected has every moving node on its target.
	projected := p.next.Clone()
	for name, move := range p.next.Moves {
		if id, _ := config.ParseNodeID(name); move.Phase < pb.MovePhase_MOVE_PHASE_ASSIGNED {
			// A conflict ends the move at its last phase.
			_ = projected.AssignSuccessor(id, move.TargetHost)
		}
	}
	hasMove := func(node config.Node) bool { return p.next.Moves[node.ID.String()] != nil }
	for _, node := range p.State.Cluster.Nodes {
		source, _ := p.State.Cluster.GetMachine(node.GetHost())
		if !source.IsDrained || hasMove(node) || slices.ContainsFunc(p.listPeers(node.ID), hasMove) {
			continue
		}
		if p.Statuses[source.Host] == nil {
			p.blockMachine(source.Host, errors.New("the machine does not answer, so its data cannot be copied"))
			continue
		}
		target, err := projected.AssignDrainTarget(node.ID, p.isAvailable)
		if err != nil {
			p.blockMachine(source.Host, err)
			continue
		}
		p.isChanged = true
		p.next.Machines[source.Host].SuccessorHost = projected.Machines[source.Host].SuccessorHost
		p.next.Moves[node.ID.String()] = &pb.NodeMove{
			MoveId: rand.Uint64(), Phase: pb.MovePhase_MOVE_PHASE_COPYING, TargetHost: target, Generation: node.Generation + 1,
		}
	}
}
