package machines

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetNodeBasePort returns the first port that a machine's nodes may use.
func (s *State) GetNodeBasePort() int { return int(s.MachinePort) + PortCount }

// AssignSuccessor gives node id its next generation, on host.
func (s *State) AssignSuccessor(id config.NodeID, host string) error {
	node := s.FindNode(id)
	if node == nil {
		return fmt.Errorf("node %s is not in the cluster file", id)
	}
	node.Generation++
	if host == node.GetHost() {
		return nil
	}
	for _, replica := range s.Cluster.ListNodes(id.Role, id.Group) {
		if id.Role.IsReplicated() && replica.GetHost() == host {
			return fmt.Errorf("host %s already holds %s, a replica of the same group", host, replica.ID)
		}
	}
	// A machine without a site would leave the cluster file with its last node.
	predecessor, _ := s.Cluster.GetMachine(node.GetHost())
	s.Cluster.SetMachine(predecessor)
	// The node keeps its ports where they are free, so that a load balancer needs only the new host.
	return placement.AssignAddresses(s.Cluster, node, host, max(node.GetPort(), s.GetNodeBasePort()))
}

// ReplaceNode is AssignSuccessor for a node that is lost, and whose successor therefore starts empty.
func (s *State) ReplaceNode(id config.NodeID, host string) error {
	predecessor, err := s.Cluster.GetNode(id)
	if err != nil {
		return err
	}
	if err := s.AssignSuccessor(id, host); err != nil {
		return err
	}
	delete(s.Moves, id.String())
	delete(s.Replacements, id.String())
	// A replacement on the same machine rejects the data that is there.
	if id.Role.IsReplicated() && host != predecessor.GetHost() {
		s.Replacements[id.String()] = &pb.Replacement{
			PredecessorHost: predecessor.GetHost(), PredecessorGeneration: predecessor.Generation, Generation: predecessor.Generation + 1,
		}
	}
	return nil
}

// GetReplacement returns the replacement that has given node its generation, or nil.
func (s *State) GetReplacement(node config.Node) *pb.Replacement {
	if replacement := s.Replacements[node.ID.String()]; replacement != nil && replacement.Generation == node.Generation {
		return replacement
	}
	return nil
}

// AssignDrainTarget is AssignSuccessor on the best machine that isAvailable accepts. A node that has a machine apart from its
// peers and copies keeps one. It fails rather than leave a site whose machine is only unavailable. It takes
// a second spare only for a node that the first cannot hold, so that one remains for a repair.
func (s *State) AssignDrainTarget(id config.NodeID, isAvailable func(config.Machine) bool) (host string, err error) {
	source := s.Machines[s.FindNode(id).GetHost()]
	sharesSource := source.GetHadRedundantNodes()
	isSuitable := func(machine config.Machine) bool {
		return s.HasJoined(machine.Host) && (sharesSource || !s.hasRedundantNode(id, machine.Host))
	}
	if host, err = placement.ChooseHost(s.Cluster, id, isSuitable); err != nil {
		return "", err
	}
	best, _ := s.Cluster.GetMachine(host)
	host, err = placement.ChooseHost(s.Cluster, id, func(machine config.Machine) bool {
		return isSuitable(machine) && isAvailable(machine) && (machine.Site == best.Site || best.Site != s.Cluster.GetSite(id))
	})
	if err != nil {
		return "", fmt.Errorf("machine %s could take %s, but is unavailable", best.Host, id)
	}
	if target, _ := s.Cluster.GetMachine(host); len(s.Cluster.ListNodesOn(host)) == 0 && source != nil {
		isFirstSpare := func(machine config.Machine) bool {
			return machine.Host == source.SuccessorHost && machine.Site == target.Site && isSuitable(machine) && isAvailable(machine)
		}
		if _, err := placement.ChooseHost(s.Cluster, id, isFirstSpare); err == nil {
			host = source.SuccessorHost
		}
		source.SuccessorHost = cmp.Or(source.SuccessorHost, host)
	}
	return host, s.AssignSuccessor(id, host)
}

// hasRedundantNode reports whether a node on host stands in for node id: a peer, its log archive, or a replica
// whose log archive it is.
func (s *State) hasRedundantNode(id config.NodeID, host string) bool {
	return slices.ContainsFunc(s.Cluster.ListNodesOn(host), func(other config.Node) bool {
		archive, _ := s.Cluster.Settings.GetArchiveID(id)
		otherArchive, _ := s.Cluster.Settings.GetArchiveID(other.ID)
		return other.ID != id && (other.ID.GetGroupName() == id.GetGroupName() || archive == other.ID || otherArchive == id)
	})
}

// BeginDrain fails if the machines that have joined cannot take every node of host.
func (s *State) BeginDrain(host string) error {
	if nodes := s.Cluster.ListNodesOn(host); s.HasJoined(host) {
		s.Machines[host].HadRedundantNodes = slices.ContainsFunc(nodes, func(node config.Node) bool { return s.hasRedundantNode(node.ID, host) })
	} else if len(nodes) > 0 {
		return fmt.Errorf(`machine %s has not joined, so its data cannot be copied; use "cervane node replace %[1]s"`, host)
	}
	projected := s.Clone()
	for _, node := range s.Cluster.ListNodesOn(host) {
		if _, err := projected.AssignDrainTarget(node.ID, func(config.Machine) bool { return true }); err != nil {
			return err
		}
	}
	return nil
}
