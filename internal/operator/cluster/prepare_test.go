package cluster

import (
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
