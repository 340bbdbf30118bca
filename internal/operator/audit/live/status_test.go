package live_test

import (
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// slowRoundTrip exceeds the default timeout of GetClusterStatus.
const slowRoundTrip = 1100 * time.Millisecond

// startSlowProxy returns an address that forwards to address with slowRoundTrip.
func startSlowProxy(t *testing.T, address string) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardBytes := func(target, source net.Conn) {
		defer target.Close()
		_, _ = io.Copy(target, source)
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			outbound = fault.AddRoundTrip(outbound, slowRoundTrip)
			go forwardBytes(inbound, outbound)
			go forwardBytes(outbound, inbound)
		}
	}()
	return listener.Addr().String()
}

// delayGatewayLinks restarts the gateway with a slow link to each replica of groupNames.
func delayGatewayLinks(t *testing.T, cluster *clustertest.Cluster, groupNames ...string) {
	t.Helper()
	proxied := *cluster.Config
	proxied.Nodes = slices.Clone(proxied.Nodes)
	for index, node := range proxied.Nodes {
		if slices.Contains(groupNames, node.ID.GetGroupName()) {
			proxied.Nodes[index].Address = startSlowProxy(t, node.Address)
		}
	}
	gateway := config.NodeID{Role: config.RoleGateway, Member: 1}
	path := cluster.GetNodeFilePath(gateway)
	nodeFile, err := config.LoadNodeFile(path)
	require.NoError(t, err)
	nodeFile.ClusterFile = filepath.Join(filepath.Dir(path), config.ClusterFileName)
	require.NoError(t, proxied.Save(nodeFile.ClusterFile))
	require.NoError(t, nodeFile.Save(path))
	cluster.StopProcess(gateway, false)()
	cluster.RequireReady()
}

func TestAuditReadsGroupsBehindASlowLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1")
	api := cluster.NewOperatorClient()
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "ring", 1, 2)
	delayGatewayLinks(t, cluster, "ledger-2", "coordinator-1")

	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
	report := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report
	if !report.Passed || report.Outcomes["SETTLED"] != 1 {
		t.Errorf("error=%v with outcomes=%v, expected a pass with one SETTLED cycle", report.GetError(), report.Outcomes)
	}
	status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
	if err != nil || status.Ledgers[1].Status != nil || status.Shards[0].Status != nil {
		t.Errorf("status={%v} with error=%v, expected the default timeout to omit ledger=2 and shard=1", status, err)
	}
}
