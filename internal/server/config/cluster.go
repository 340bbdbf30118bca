package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
)

// ClusterFileName is the name of the cluster file in a cluster's directory.
const ClusterFileName = "cluster.toml"

// Cluster is the content of a cluster file. Every node has the same one.
type Cluster struct {
	// ID is random. It keeps one cluster from opening the data of another.
	ID       string
	Settings Settings
	Nodes    []Node
	// Machines is empty unless the cluster has sites or spares. Read it through ListMachines.
	Machines []Machine
	// PreferredSites are where leaders and the active finder run, the best first.
	PreferredSites []string
	// SharesLeaders gives the first two of PreferredSites the same rank for those roles.
	SharesLeaders bool
	// HasSimulatedSites gives the nodes of a local cluster the sites of NodeID.GetSimulatedSite.
	HasSimulatedSites bool
	// SupervisorAddress is set while a local cluster runs with faults enabled.
	// The supervisor injects them, and has the admin's identity.
	SupervisorAddress string
	// Ancestors is empty unless the cluster was restored from a backup. The oldest is first.
	Ancestors []Ancestor
}

// Node describes where one process listens.
type Node struct {
	ID NodeID `toml:"name"`
	// Generation counts the node's replacements. Peers refuse a certificate of
	// an earlier generation, so a replaced machine cannot rejoin.
	Generation uint32 `toml:"generation,omitempty"`
	// Address serves gRPC to other nodes, over mutual TLS.
	Address string `toml:"address"`
	// MetricsAddress serves metrics, health and readiness, over plain HTTP.
	MetricsAddress string `toml:"metrics_address"`
	// APIAddress serves the public API, over TLS. Only gateways have one.
	APIAddress string `toml:"api_address,omitempty"`
	// APINames are further names in a gateway's certificate, such as a load balancer's.
	APINames []string `toml:"api_names,omitempty"`
}

// GetHost returns the host of a validated node's address.
func (n Node) GetHost() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// GetPort returns the port of a validated node's address.
func (n Node) GetPort() int { return ParsePort(n.Address) }

// ParsePort returns the port of address, or 0 if it has none.
func ParsePort(address string) int {
	_, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return port
}

// ListAddressFields returns the addresses that a node of n's role has.
func (n *Node) ListAddressFields() []*string {
	if n.ID.Role == RoleGateway {
		return []*string{&n.Address, &n.MetricsAddress, &n.APIAddress}
	}
	return []*string{&n.Address, &n.MetricsAddress}
}

// GetNode returns the node with the given ID.
func (c *Cluster) GetNode(id NodeID) (Node, error) {
	for _, node := range c.Nodes {
		if node.ID == id {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("node %s is not in the cluster file", id)
}

// GetAddress returns where the holder of an identity serves gRPC.
func (c *Cluster) GetAddress(id NodeID) (string, error) {
	if id.Role == RoleAdmin && c.SupervisorAddress != "" {
		return c.SupervisorAddress, nil
	}
	node, err := c.GetNode(id)
	return node.Address, err
}

// ListNodes returns the nodes of a role in ascending member order. A group of 0
// selects every group.
func (c *Cluster) ListNodes(role Role, group uint32) []Node {
	var nodes []Node
	for _, id := range c.Settings.ListNodeIDs() {
		if id.Role != role || (group != 0 && id.Group != group) {
			continue
		}
		if node, err := c.GetNode(id); err == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Validate checks the settings, and that Nodes lists exactly the nodes that
// they call for, at distinct addresses.
func (c *Cluster) Validate() error {
	if c.ID == "" {
		return errors.New("cluster_id is missing")
	}
	if err := c.Settings.validateKeys(); err != nil {
		return err
	}
	missingIDs := c.Settings.ListNodeIDs()
	ownerByAddress := map[string]NodeID{}
	for _, node := range c.Nodes {
		index := slices.Index(missingIDs, node.ID)
		if index < 0 {
			return fmt.Errorf("node %s is listed twice or exceeds the counts in [settings]", node.ID)
		}
		missingIDs = slices.Delete(missingIDs, index, index+1)
		if err := node.validateAddresses(ownerByAddress); err != nil {
			return fmt.Errorf("node %s: %w", node.ID, err)
		}
	}
	if len(missingIDs) > 0 {
		return fmt.Errorf("the counts in [settings] require node %s, which is not listed", missingIDs[0])
	}
	return c.ValidateMachines()
}

func (n Node) validateAddresses(ownerByAddress map[string]NodeID) error {
	addresses := [][2]string{{"address", n.Address}, {"metrics_address", n.MetricsAddress}}
	if n.ID.Role == RoleGateway {
		addresses = append(addresses, [2]string{"api_address", n.APIAddress})
	} else if n.APIAddress != "" {
		return fmt.Errorf("api_address=%q is valid only for a gateway", n.APIAddress)
	}
	for _, pair := range addresses {
		key, address := pair[0], pair[1]
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || portErr != nil || host == "" || port == 0 {
			return fmt.Errorf("%s=%q: expected HOST:PORT with a port in 1..65535", key, address)
		}
		if owner, isUsed := ownerByAddress[address]; isUsed {
			return fmt.Errorf("%s=%q is also used by node %s", key, address, owner)
		}
		ownerByAddress[address] = n.ID
	}
	return nil
}
