package cluster_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdminCommandOutlastsLongCommitDelay(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0", "ledger.1.commit_delay=4s")
	executeDayCommand(t, started, &pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: &pb.LedgerDay{}}})
}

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

func TestConcurrentCommandsLoseNoChangeOfClusterFile(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	other, err := cluster.Open(started.ClusterFile)
	requireNoError(t, err)
	defer other.Close()
	requireNoError(t, started.ChangeSettings(t.Context(), []string{"participant_rate_limit=7"}))
	_, additionErr := other.AddNodes(t.Context(), newAddition(config.RoleGateway))
	for _, err := range []error{additionErr, other.ChangeSettings(t.Context(), []string{"log_level=warn"})} {
		if err == nil || !strings.Contains(err.Error(), "another command has changed") {
			t.Errorf("error = %v, expected the refusal of a change to an outdated file", err)
		}
	}
	requireNoError(t, started.ChangeSettings(t.Context(), []string{"log_level=error"}))
	saved, err := config.LoadCluster(started.ClusterFile)
	requireNoError(t, err)
	if limit := saved.Settings.ParticipantRateLimit; limit != 7 {
		t.Errorf("participant_rate_limit=%d, expected 7", limit)
	}
}
