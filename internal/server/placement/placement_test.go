package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

const basePort = 7400

func acceptAll(config.Machine) bool { return true }

// createCluster places the nodes on hosts. The first letter of a host is its site, and sites are preferred in order.
func createCluster(t *testing.T, hosts string, overrides ...string) *config.Cluster {
	t.Helper()
	settings, err := config.NewSettings(append([]string{"gateway_count=3"}, overrides...)...)
	require.NoError(t, err)
	cluster := &config.Cluster{ID: "cluster", Settings: settings}
	addMachines(cluster, hosts)
	cluster.PreferredSites = cluster.ListSites()
	for _, id := range settings.ListNodeIDs() {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id})
	}
	require.NoError(t, placement.PlaceNodes(cluster, basePort, func(config.NodeID, config.Machine) bool { return true }))
	require.NoError(t, cluster.Validate())
	return cluster
}

func addMachines(cluster *config.Cluster, hosts string) {
	for host := range strings.FieldsSeq(hosts) {
		cluster.SetMachine(config.Machine{Host: host, Site: host[:1]})
	}
}

func joinSites(cluster *config.Cluster, role config.Role, group uint32) string {
	var sites []string
	for _, node := range cluster.ListNodes(role, group) {
		sites = append(sites, cluster.GetSite(node.ID))
	}
	slices.Sort(sites)
	return strings.Join(sites, "")
}

func TestPlaceNodesSpreadsEachGroupOverSites(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		hosts         string
		replicaCount  int
		expectedSites string
	}{
		{"a1 b1 c1", 3, "abc"},
		{"a1 a2 b1 b2 c1 c2", 3, "abc"},
		{"a1 a2 a3 a4 b1 c1", 3, "abc"},
		{"a1 a2 b1 b2 c1 c2", 5, "aabbc"},
		{"a1 a2 a3 b1 c1 c2", 5, "aabcc"},
		{"a1 a2 b1 c1 d1 e1", 5, "abcde"},
	} {
		t.Run(fmt.Sprintf("%d of %s", testCase.replicaCount, testCase.hosts), func(t *testing.T) {
			t.Parallel()
			cluster := createCluster(t, testCase.hosts, fmt.Sprintf("replica_count=%d", testCase.replicaCount))
			for _, id := range cluster.Settings.ListGroups() {
				if actual := joinSites(cluster, id.Role, id.Group); actual != testCase.expectedSites {
					t.Errorf("%s has the sites %s, expected %s", id.GetGroupName(), actual, testCase.expectedSites)
				}
			}
			for role, expected := range map[config.Role]string{config.RoleFinder: "ab", config.RoleGateway: "abc", config.RoleArchive: "b"} {
				if actual := joinSites(cluster, role, 0); actual != expected {
					t.Errorf("role=%s has the sites %s, expected %s", role, actual, expected)
				}
			}
			for _, machine := range cluster.Machines {
				if len(cluster.ListNodesOn(machine.Host)) == 0 {
					t.Errorf("host %s has no node", machine.Host)
				}
			}
			if risks := placement.ListRisks(cluster); len(risks) > 0 {
				t.Errorf("ListRisks = %v, expected none", risks)
			}
		})
	}
}

func TestEveryGroupHasAReplicaInTheFirstOfFourSites(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, "a1 b1 c1 d1")
	if len(cluster.ListNodesOn("d1")) < 10 {
		t.Errorf("host d1 has the nodes %v, expected a third of those outside site a", cluster.ListNodesOn("d1"))
	}
	for _, id := range cluster.Settings.ListGroups() {
		if sites := joinSites(cluster, id.Role, id.Group); sites[0] != 'a' {
			t.Errorf("%s has the sites %s, expected a among them", id.GetGroupName(), sites)
		}
	}
}

func TestRisksNameTheSiteAndWhatItHolds(t *testing.T) {
	t.Parallel()
	twoSites := createCluster(t, "a1 a2 b1", "finder_count=1")
	expected := "[The cluster would not survive the loss of site a, which has a majority of the replicas of 15 groups and every finder.]"
	if actual := fmt.Sprint(placement.ListRisks(twoSites)); actual != expected {
		t.Errorf("ListRisks = %s, expected %s", actual, expected)
	}
	// No placement in two sites can do better.
	require.NoError(t, placement.CheckMajorities(twoSites))
	err := placement.CheckMajorities(createCluster(t, "a1 a2 a3 b1 c1", "replica_count=5"))
	if err == nil || !strings.Contains(err.Error(), "needs 3 hosts outside") {
		t.Errorf("CheckMajorities of 3+1+1 replicas = %v, expected an error", err)
	}
}

func TestMovedReplicaLeavesASiteThatHasItsGroupsMajority(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, "a1 a2 b1")
	addMachines(cluster, "a3 c1")
	replica := cluster.ListNodesOn("a2")[0].ID
	if actual, err := placement.ChooseHost(cluster, replica, acceptAll); actual != "c1" {
		t.Errorf("ChooseHost(%s) = %q, %v, expected c1", replica, actual, err)
	}
}

func TestChooseHostForAMovedNode(t *testing.T) {
	t.Parallel()
	replica := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 3}
	for _, testCase := range []struct {
		name, spares, drainedHost, expectedHost string
		id                                      config.NodeID
	}{
		{name: "spare of the same site", id: replica, spares: "d1 a2 c2", expectedHost: "c2"},
		{name: "site without a replica", id: replica, spares: "a2 d1", expectedHost: "d1"},
		{name: "only sites that would hold a majority", id: replica, spares: "a2 b2"},
		{name: "drained spare", id: replica, spares: "c2", drainedHost: "c2"},
		{name: "gateway without a spare", id: config.NodeID{Role: config.RoleGateway, Member: 1}, expectedHost: "b1"},
		{name: "archive leaves the replicas", id: config.BackupArchiveID, spares: "c2", expectedHost: "c2"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			cluster := createCluster(t, "a1 b1 c1")
			addMachines(cluster, testCase.spares)
			if machine, isFound := cluster.GetMachine(testCase.drainedHost); isFound {
				machine.IsDrained = true
				cluster.SetMachine(machine)
			}
			actual, err := placement.ChooseHost(cluster, testCase.id, acceptAll)
			if actual != testCase.expectedHost || (err == nil) != (actual != "") {
				t.Errorf("ChooseHost(%s) = %q, %v, expected %q", testCase.id, actual, err, testCase.expectedHost)
			}
		})
	}
}

func TestGatewaysHaveOneAPIPortWhereverTheyMove(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, "a1 a2 b1 c1", "ledger_count=2")
	addMachines(cluster, "b2")
	// The gateway arrives last, at a host whose lowest ports are taken.
	for _, role := range []config.Role{config.RoleFinder, config.RoleArchive, config.RoleGateway} {
		moved := &cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.ID.Role == role })]
		require.NoError(t, placement.AssignAddresses(cluster, moved, "b2", basePort))
	}
	require.NoError(t, cluster.Validate())
	for _, gateway := range cluster.ListNodes(config.RoleGateway, 0) {
		if expected := fmt.Sprint(gateway.GetHost(), ":", basePort); gateway.APIAddress != expected {
			t.Errorf("%s has api_address=%s, expected %s", gateway.ID, gateway.APIAddress, expected)
		}
	}
}
