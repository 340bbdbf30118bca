package cluster

import (
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
	err := placeAddedNodes(cluster, added, nil, DefaultBasePort, &machines.View{})
	for index, node := range added {
		if node.GetHost() != expected[index] {
			t.Errorf("placeAddedNodes = %v: %s has host %q, expected %q", err, node.ID, node.GetHost(), expected[index])
		}
	}
}

func TestAddedNodeAvoidsAMachineWithAFullDisk(t *testing.T) {
	for _, role := range []config.Role{config.RoleLedger, config.RoleCoordinator, config.RoleArchive} {
		for _, testCase := range []struct {
			fullHosts, requestedHosts []string
			// expectedHost is empty for a refusal.
			expectedHost string
		}{
			{nil, nil, "a"}, {[]string{"a"}, nil, "b"}, {[]string{"a", "b"}, nil, ""}, {[]string{"a"}, []string{"a"}, ""},
		} {
			cluster := &config.Cluster{Nodes: []config.Node{
				{ID: config.NodeID{Role: config.RoleFinder, Member: 1}, Address: "a:1"},
				{ID: config.NodeID{Role: config.RoleFinder, Member: 2}, Address: "b:1"},
				{ID: config.NodeID{Role: role, Group: 1, Member: 1}},
			}}
			view := &machines.View{Statuses: map[string]*pb.MachineStatus{}}
			for _, host := range testCase.fullHosts {
				view.Statuses[host] = &pb.MachineStatus{IsDiskFull: true}
			}
			err := placeAddedNodes(cluster, cluster.Nodes[2:], testCase.requestedHosts, DefaultBasePort, view)
			isRefused := err != nil && strings.Contains(err.Error(), "its disk is full")
			if host := cluster.Nodes[2].GetHost(); host != testCase.expectedHost || isRefused != (host == "") {
				t.Errorf("role=%s with %+v: host=%q and error=%v", role, testCase, host, err)
			}
		}
	}
}
