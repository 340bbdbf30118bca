package cluster_test

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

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
