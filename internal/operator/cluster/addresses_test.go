package cluster

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
)

func TestAPIAddressIsGivenToNoOtherNode(t *testing.T) {
	t.Parallel()
	var probe supervisor.PortReservations
	apiAddress, err := probe.ReserveAddress("", false)
	if err != nil {
		t.Fatal(err)
	}
	probe.ReleaseAll()
	// The ledger's previous address stands for a new port that the kernel happens to select.
	cluster := &config.Cluster{Nodes: []config.Node{
		{ID: config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}, Address: apiAddress},
		{ID: config.NodeID{Role: config.RoleGateway, Member: 1}, APIAddress: apiAddress},
	}}
	var local Local
	defer local.ports.ReleaseAll()
	if err := local.reserveAddresses(cluster); err != nil {
		t.Fatal(err)
	}
	if cluster.Nodes[0].Address == cluster.Nodes[1].APIAddress {
		t.Errorf("the ledger has api_address=%s, expected another address", cluster.Nodes[0].Address)
	}
}

func TestAddedGroupAvoidsSparesAndTheArchivesHost(t *testing.T) {
	cluster := &config.Cluster{Nodes: []config.Node{{ID: config.BackupArchiveID, Address: "archive:1"}}}
	expected := []string{"a", "b", "c"}
	for index, host := range slices.Repeat(expected, 2) {
		id := config.NodeID{Role: config.RoleLedger, Group: uint32(index/3 + 1), Member: uint32(index%3 + 1)}
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id, Address: host + ":1"})
	}
	cluster.Machines = []config.Machine{{Host: "spare"}}
	for member := range uint32(len(expected)) {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: config.NodeID{Role: config.RoleLedger, Group: 3, Member: member + 1}})
	}
	added := cluster.Nodes[len(cluster.Nodes)-len(expected):]
	err := placeAddedNodes(cluster, added, nil, DefaultBasePort)
	for index, node := range added {
		if node.GetHost() != expected[index] {
			t.Errorf("placeAddedNodes = %v: %s has host %q, expected %q", err, node.ID, node.GetHost(), expected[index])
		}
	}
}
