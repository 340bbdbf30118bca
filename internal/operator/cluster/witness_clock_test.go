package cluster_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/witness"
	"github.com/cervane/cervane/test/knownissue"
)

// createWitnessFileWithSlowClock runs the witness of the stopped gateway id once, with the clock of synctest, which
// starts in the year 2000. Fault injection does not reach the clock that dates that file.
func createWitnessFileWithSlowClock(t *testing.T, started *clustertest.Cluster, id config.NodeID) {
	synctest.Test(t, func(t *testing.T) {
		server := witness.NewServer(witness.Config{
			ClusterID: started.Config.ID, DataDirectory: filepath.Dir(started.GetDataDirectory(id)), Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, server.SavePeriodically(ctx))
	})
}

// This is TestLossOfAGatewayHidesNoWriteOfItsPartition, except that the new gateway first starts with a slow clock.
func TestKnownIssueNewGatewayWithASlowClockConfirmsNoStaleCopy(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api, gatewayID := started.NewOperatorClient(), config.NodeID{Role: config.RoleGateway, Member: 1}
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	startShard := killNodes(started, firstShardIDs)
	_, resumeArchive := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	requireNextBalance(t, api, "lost", 200)
	release := destroyNodes(t, started, append([]config.NodeID{gatewayID}, firstLedgerIDs...))
	createWitnessFileWithSlowClock(t, started, gatewayID)
	startShard()
	resumeArchive()
	release()
	knownissue.ExpectFailure(t, "serves without a confirmed deposit", checkFencedOrComplete(t, started))
}
