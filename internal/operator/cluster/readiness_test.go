package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestWaitUntilReadyPollsAReadyNodeAgain(t *testing.T) {
	t.Parallel()
	// pollDuration exceeds a poll in which a node does not answer.
	const pollDuration = 1500 * time.Millisecond
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0", "gateway_count=2")
	var ids []config.NodeID
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if id.Role == config.RoleGateway {
			ids = append(ids, id)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	startFirst, result := started.StopProcess(ids[0], false), make(chan error, 1)
	go func() { result <- started.WaitUntilReady(ctx, ids...) }()
	time.Sleep(pollDuration)
	startSecond := started.StopProcess(ids[1], false)
	startFirst()
	requireNoError(t, started.WaitUntilReady(ctx, ids[0]))
	select {
	case err := <-result:
		t.Fatalf("WaitUntilReady returned error=%v while %s is stopped", err, ids[1])
	case <-time.After(pollDuration):
	}
	startSecond()
	requireNoError(t, <-result)
}
