package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/knownissue"
)

func newClaimedEnvironment(t *testing.T, clusterID string) (environment *Environment, ownerPath string) {
	environment = &Environment{
		ID:      config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1},
		Cluster: &config.Cluster{ID: clusterID, Settings: config.NewStandardSettings()},
		file:    &config.NodeFile{DataDirectory: t.TempDir()},
	}
	require.NoError(t, environment.claimDataDirectory())
	return environment, filepath.Join(environment.file.DataDirectory, ownerFileName)
}

func TestWrongBitInEveryOwnerFileIsRepaired(t *testing.T) {
	environment, path := newClaimedEnvironment(t, "first")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	for index := 0; index < len(expected); index += 7 {
		for _, damagedPath := range paths {
			content, err := os.ReadFile(damagedPath)
			require.NoError(t, err)
			content[index] ^= 1
			require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
		}
		require.NoError(t, environment.claimDataDirectory())
		if actual, _ := os.ReadFile(path); string(actual) != string(expected) {
			t.Fatalf("owner = %q after a wrong bit at index=%d, expected %q", actual, index, expected)
		}
	}
}

func TestOwnerOfAnotherConfigurationIsStillRefused(t *testing.T) {
	environment, path := newClaimedEnvironment(t, "first")
	environment.Cluster.Settings.ReplicaCount ^= 2
	if environment.claimDataDirectory() == nil {
		t.Error("claimDataDirectory = nil for a replica_count that differs in one bit, expected an error")
	}
	environment.Cluster.Settings.ReplicaCount ^= 2
	_, otherPath := newClaimedEnvironment(t, "other")
	require.NoError(t, os.Rename(otherPath, path))
	if environment.claimDataDirectory() == nil {
		t.Error("claimDataDirectory = nil for the owner file of another cluster, expected an error")
	}
}

func TestKnownIssueTruncatedOwnerFilesAreRepaired(t *testing.T) {
	environment, path := newClaimedEnvironment(t, "first")
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	for _, damagedPath := range paths {
		require.NoError(t, os.Truncate(damagedPath, 20))
	}
	knownissue.ExpectFailure(t, "was written with", environment.claimDataDirectory())
}
