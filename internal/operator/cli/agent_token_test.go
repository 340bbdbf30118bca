package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAgentWithoutAConfiguredTokenCanRenewItsToken(t *testing.T) {
	t.Setenv("CERVANE_TOKEN", "")
	directory := t.TempDir()
	clustertest.StartInDirectory(t, directory, "ledger_count=1", "replica_count=1", "finder_count=0")
	connection := addConnectionFlags(&cobra.Command{})
	connection.path = directory
	sessionAPI, err := connection.connectClient()
	require.NoError(t, err)
	defer sessionAPI.Close()
	agentAPI, err := connection.newRenewableClient(sessionAPI)
	require.NoError(t, err)

	firstRenewal, err := agentAPI.RenewToken(t.Context(), &pb.RenewTokenRequest{})
	require.NoError(t, err)
	// An expiry has a resolution of 1 s.
	time.Sleep(1100 * time.Millisecond)
	secondRenewal, err := agentAPI.RenewToken(t.Context(), &pb.RenewTokenRequest{})
	require.NoError(t, err)
	if firstMS, secondMS := firstRenewal.Identity.ExpiresAtMs, secondRenewal.Identity.ExpiresAtMs; secondMS <= firstMS {
		t.Errorf("the second renewal has expires_at_ms=%d, expected more than %d", secondMS, firstMS)
	}
}
