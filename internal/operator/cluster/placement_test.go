package cluster

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
)

func TestAddedGroupAvoidsTheArchivesHost(t *testing.T) {
	cluster := &config.Cluster{Nodes: []config.Node{{ID: config.BackupArchiveID, Address: "archive:1"}}}
	expected := []string{"a", "b", "c"}
	for index, host := range slices.Repeat(expected, 2) {
		id := config.NodeID{Role: config.RoleLedger, Group: uint32(index/3 + 1), Member: uint32(index%3 + 1)}
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id, Address: host + ":1"})
	}
	if actual, err := chooseHosts(cluster, nil, len(expected)); !slices.Equal(actual, expected) {
		t.Errorf("chooseHosts = %q, %v, expected %q", actual, err, expected)
	}
}
