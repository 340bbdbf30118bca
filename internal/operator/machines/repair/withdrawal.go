package repair

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
)

// If a peer reboots before an empty successor has completed its survey, the group needs the predecessor's log. Once that
// machine returns, the replica moves back to it, and the group sees one more reboot. See journal/decisions/self-repair.md.

// planReplacements ends the replacements whose successors are ready, and withdraws those that have stalled.
func (p *plan) planReplacements() {
	for _, name := range slices.Sorted(maps.Keys(p.State.Replacements)) {
		id, _ := config.ParseNodeID(name)
		if node := p.State.FindNode(id); node == nil || p.State.GetReplacement(*node) == nil || p.isReady(id) {
			delete(p.next.Replacements, name)
			p.isChanged = true
		} else if p.nodes[id].GetAwaitsPredecessor() {
			p.withdrawSuccessor(*node)
		}
	}
}

func (p *plan) withdrawSuccessor(node config.Node) {
	changed := p.next.Clone()
	replacement := changed.GetReplacement(node)
	machine, isListed := p.State.Cluster.GetMachine(replacement.PredecessorHost)
	// The observation may be outdated. The withdrawal then loses the successor's log, and a group tolerates one such loss.
	isReplaced := func(peer config.Node) bool { return p.State.GetReplacement(peer) != nil && !p.isReady(peer.ID) }
	if replacement.IsWithdrawn || !isListed || !p.isAvailable(machine) || slices.ContainsFunc(p.listPeers(node.ID), isReplaced) ||
		changed.AssignSuccessor(node.ID, machine.Host) != nil {
		return
	}
	replacement.Generation, replacement.IsWithdrawn = node.Generation+1, true
	delete(changed.Moves, node.ID.String())
	p.next, p.isChanged, p.isRepair = changed, true, true
	p.addDescription("moved %s back to its data on %s, which its group awaits", node.ID, machine.Host)
}
