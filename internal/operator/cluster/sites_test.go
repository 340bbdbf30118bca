package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/longtest"
)

func waitForLeadersIn(ctx context.Context, t *testing.T, access *cluster.Access, site string) {
	t.Helper()
	settings := access.Config.Settings
	clustertest.WaitUntil(t, func() error {
		var sites []string
		for id, status := range access.GetNodeStatuses(ctx, settings.ListNodeIDs()) {
			if status.GetLeader() {
				sites = append(sites, access.Config.GetSite(id))
			}
		}
		if expected := slices.Repeat([]string{site}, len(settings.ListGroups())+1); !slices.Equal(sites, expected) {
			return fmt.Errorf("the leaders and the active finder are in the sites %v, expected %v", sites, expected)
		}
		return nil
	})
}

func TestLeadersFollowTheSitesThatARunningClusterIsGiven(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	network, directory := reserveLoopbackNetwork(t), t.TempDir()
	deployment := createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory = t.TempDir()
	_, err := cluster.Initialize(directory, deployment, []string{"ledger_count=3"})
	require.NoError(t, err)
	for _, host := range deployment.Hosts {
		startHost(t, directory, host)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.WaitTimeout)
	defer cancel()
	access, _ := connectWhenReady(ctx, t, directory)

	require.NoError(t, access.SetSites(ctx, []string{network + "2@b", network + "1@a", network + "3@c"}, nil))
	waitForLeadersIn(ctx, t, access, "b")
	require.NoError(t, access.SetSites(ctx, nil, []string{"A"}))
	waitForLeadersIn(ctx, t, access, "a")
}

func TestMachineStopsARemovedFinderAndGateway(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1@a 2@b 3@c", "", "", "finder_count=2", "ledger_count=1")
	ctx := newWaitContext(t)
	waitForLeadersIn(ctx, t, started.Access, "a")
	for _, role := range []config.Role{config.RoleGateway, config.RoleFinder} {
		id := config.NodeID{Role: role, Member: 1}
		node, err := started.Config.GetNode(id)
		require.NoError(t, err)
		require.NoError(t, started.RemoveNode(ctx, id, clustertest.WaitTimeout, func(config.NodeID) {}))
		clustertest.WaitUntil(t, func() error {
			if connection, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address); err == nil {
				return errors.Join(fmt.Errorf("%s still listens on %s", id, node.Address), connection.Close())
			}
			return nil
		})
	}
	require.NoError(t, started.WaitUntilReady(ctx))
	standby := config.NodeID{Role: config.RoleFinder, Member: 2}
	clustertest.WaitUntil(t, func() error {
		if status := started.GetNodeStatuses(ctx, []config.NodeID{standby})[standby]; !status.GetLeader() {
			return fmt.Errorf("%s has status={%v}, expected it to be active", standby, status)
		}
		return nil
	})
}
