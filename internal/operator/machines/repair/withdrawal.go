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
	if replacement.IsWithdrawn || !isListed || !p.isAvailable(machine) || !p.mayWithdrawSuccessor(node.ID) ||
		changed.AssignSuccessor(node.ID, machine.Host) != nil {
		return
	}
	replacement.Generation, replacement.IsWithdrawn = node.Generation+1, true
	delete(changed.Moves, node.ID.String())
	p.next, p.isChanged, p.isRepair = changed, true, true
	p.addDescription("moved %s back to its data on %s, which its group awaits", node.ID, machine.Host)
}

// mayWithdrawSuccessor allows for an outdated observation. The withdrawal then loses the successor's log, and a group
// tolerates one such loss at a time, while its successors are a minority.
func (p *plan) mayWithdrawSuccessor(id config.NodeID) bool {
	successorCount := 1
	for _, peer := range p.listPeers(id) {
		if p.next.FindNode(peer.ID).Generation != peer.Generation {
			return false
		}
		if p.State.GetReplacement(peer) != nil && !p.isReady(peer.ID) {
			successorCount++
		}
	}
	return successorCount == 1 || 2*successorCount < p.State.Cluster.Settings.ReplicaCount
}
