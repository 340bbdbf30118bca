package cli

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestTokenIssuePrintsNoTokenThatIsAlreadyRevoked(t *testing.T) {
	directory := t.TempDir()
	cluster := clustertest.StartInDirectory(t, directory, "replica_count=1", "finder_count=0")
	cluster.RevokeMemberAt("alice", time.Now().Add(time.Hour))
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	require.NoError(t, operator.checkFailure(t, "have a gateway issue it",
		"token", "issue", "--participant", "alice", "--cluster", directory))
	token := operator.getOutput(t, "token", "issue", "--participant", "alice", "--token", config.Token)
	newRemoteUser(t, cluster, token).getOutput(t, "token", "list")
}
