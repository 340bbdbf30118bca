// Package placement decides which machine runs a node, and finds the placements that do not survive the loss of a
// site. It performs no I/O, so the operator's tools and the nodes reach the same decisions from the same cluster file.
package placement

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/cervane/cervane/internal/server/config"
)

// ChooseHost returns the best machine for node id among those that isAvailable accepts. The node must be in
// cluster.Nodes. If it has an address, the result is another machine, in the same site unless that has a majority of the group.
//
// It never chooses a drained machine or one with another replica of the group. It never moves a replica to another
// site if that site would then hold a majority of the group and more replicas than the present site.
func ChooseHost(cluster *config.Cluster, id config.NodeID, isAvailable func(config.Machine) bool) (string, error) {
	node, err := cluster.GetNode(id)
	if err != nil {
		return "", err
	}
	chooser := newChooser(cluster, node)
	var (
		bestHost string
		bestRank []int
	)
	for _, machine := range cluster.ListMachines() {
		if !chooser.isAllowed(machine) || !isAvailable(machine) {
			continue
		}
		if rank := chooser.getRank(machine); bestRank == nil || slices.Compare(rank, bestRank) < 0 {
			bestHost, bestRank = machine.Host, rank
		}
	}
	switch {
	case bestRank != nil:
		return bestHost, nil
	case chooser.presentSite != "":
		return "", fmt.Errorf("no machine can take %s: add a spare machine to site %s", id, chooser.presentSite)
	default:
		return "", fmt.Errorf("no machine can take %s: add a spare machine", id)
	}
}

// chooser ranks the machines for one node. Its peers are the other nodes of its group, or of its role if it is no replica.
type chooser struct {
	cluster                  *config.Cluster
	id                       config.NodeID
	presentHost, presentSite string

	peerCountByHost, peerCountBySite    map[string]int
	replicaCountByHost, nodeCountByHost map[string]int
	isArchiveHost                       map[string]bool
}

func newChooser(cluster *config.Cluster, node config.Node) chooser {
	c := chooser{
		cluster: cluster, id: node.ID, presentHost: node.GetHost(), presentSite: cluster.GetSite(node.ID),
		peerCountByHost: map[string]int{}, peerCountBySite: map[string]int{},
		replicaCountByHost: map[string]int{}, nodeCountByHost: map[string]int{}, isArchiveHost: map[string]bool{},
	}
	for _, other := range cluster.Nodes {
		host := other.GetHost()
		if other.ID == node.ID || host == "" {
			continue
		}
		c.nodeCountByHost[host]++
		if other.ID.Role.IsReplicated() {
			c.replicaCountByHost[host]++
		} else if other.ID.Role == config.RoleArchive {
			c.isArchiveHost[host] = true
		}
		if other.ID.Role == node.ID.Role && other.ID.Group == node.ID.Group {
			c.peerCountByHost[host]++
			c.peerCountBySite[cluster.GetSite(other.ID)]++
		}
	}
	return c
}

func (c chooser) isAllowed(machine config.Machine) bool {
	if machine.IsDrained || machine.Host == c.presentHost {
		return false
	}
	if !c.id.Role.IsReplicated() {
		return true
	}
	peerCount := c.peerCountBySite[machine.Site]
	isWorseSite := c.presentHost != "" && peerCount > c.peerCountBySite[c.presentSite] &&
		isMajority(peerCount+1, c.cluster.Settings.ReplicaCount)
	return c.peerCountByHost[machine.Host] == 0 && !isWorseSite
}

// getRank returns the criteria for machine in descending importance. Lower is better.
func (c chooser) getRank(machine config.Machine) []int {
	host, siteRank := machine.Host, c.cluster.GetSiteRank(machine.Site)
	leavesSite := rankCondition(c.presentHost != "" && machine.Site != c.presentSite)
	if c.id.Role == config.RoleArchive {
		// An archive must not fail together with a replica. Every commit waits for it, so the second preferred site
		// is best: it is not the leaders' site, and no further from them than a quorum.
		return []int{
			rankCondition(c.replicaCountByHost[host] > 0), leavesSite, rankCondition(siteRank != 1),
			c.peerCountByHost[host], c.nodeCountByHost[host],
		}
	}
	peerCount := c.peerCountBySite[machine.Site]
	if c.id.Role.IsReplicated() && isMajority(c.peerCountBySite[c.presentSite]+1, c.cluster.Settings.ReplicaCount) {
		// The move is a chance to end that majority.
		leavesSite = 0
	}
	if c.id.Role.IsReplicated() && peerCount == 0 {
		// Each group needs a replica in the leaders' site. The load decides among the other sites.
		siteRank = min(siteRank, 1)
	}
	sharesArchiveHost := rankCondition(c.isArchiveHost[host] && c.replicaCountByHost[host] == 0)
	return []int{leavesSite, peerCount, sharesArchiveHost, siteRank, c.peerCountByHost[host], c.nodeCountByHost[host]}
}

func rankCondition(isUndesirable bool) int {
	if isUndesirable {
		return 1
	}
	return 0
}

func isMajority(count, replicaCount int) bool { return 2*count > replicaCount }

// findAPIPort returns the API port of node, or else that of the first gateway with one, or else defaultPort.
func findAPIPort(cluster *config.Cluster, node *config.Node, defaultPort int) int {
	for _, candidate := range append([]config.Node{*node}, cluster.ListNodes(config.RoleGateway, 0)...) {
		if port := config.ParsePort(candidate.APIAddress); port != 0 {
			return port
		}
	}
	return defaultPort
}

// AssignAddresses gives node the lowest ports from basePort that no other node of cluster uses on host.
// Every host keeps one port for the API, so that one DNS name can stand for all gateways, wherever they move.
func AssignAddresses(cluster *config.Cluster, node *config.Node, host string, basePort int) error {
	apiAddress := net.JoinHostPort(host, strconv.Itoa(findAPIPort(cluster, node, basePort)))
	node.Address, node.MetricsAddress, node.APIAddress = "", "", ""
	isUsed := map[string]bool{}
	for _, other := range cluster.Nodes {
		isUsed[other.Address], isUsed[other.MetricsAddress], isUsed[other.APIAddress] = true, true, true
	}
	isAPIAddressFree := !isUsed[apiAddress]
	isUsed[apiAddress] = true
	port := basePort
	for _, address := range node.ListAddressFields() {
		if address == &node.APIAddress && isAPIAddressFree {
			*address = apiAddress
			continue
		}
		for ; isUsed[*address] || *address == ""; port++ {
			if port > math.MaxUint16 {
				return fmt.Errorf("host %s has too few ports from base port %d", host, basePort)
			}
			*address = net.JoinHostPort(host, strconv.Itoa(port))
		}
	}
	return nil
}

// PlaceNodes assigns a machine and addresses to each node of cluster that has no address, in order.
func PlaceNodes(cluster *config.Cluster, basePort int, isAvailable func(config.NodeID, config.Machine) bool) error {
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if node.Address != "" {
			continue
		}
		host, err := ChooseHost(cluster, node.ID, func(machine config.Machine) bool { return isAvailable(node.ID, machine) })
		if err != nil {
			return err
		}
		if err := AssignAddresses(cluster, node, host, basePort); err != nil {
			return err
		}
	}
	return nil
}
