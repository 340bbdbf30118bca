package cluster

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
)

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
