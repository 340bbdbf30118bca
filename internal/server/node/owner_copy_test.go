package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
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

func TestTruncatedOwnerFilesAreRepaired(t *testing.T) {
	environment, path := newClaimedEnvironment(t, "first")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	for size := range int64(len(expected)) {
		require.NoError(t, errors.Join(os.Truncate(path, size), os.Truncate(path+ownerCopySuffix, size)))
		require.NoError(t, environment.claimDataDirectory())
		if actual, _ := os.ReadFile(path); string(actual) != string(expected) {
			t.Fatalf("owner = %q after a truncation to size=%d, expected %q", actual, size, expected)
		}
	}
}

func TestDamagedOwnerFileIsRepairedUnlessAFileNamesAnotherOwner(t *testing.T) {
	const overwritten = "version=2 cluster_id=fi\x00\x00\x00\x00group=ledger-1"
	for name, testCase := range map[string]struct {
		clusterID, owner string
		keepsCopy        bool
		expectsRepair    bool
	}{
		"several bytes":               {"first", overwritten, true, true},
		"several bytes, no copy":      {"first", overwritten, false, true},
		"copy of another cluster":     {"other", "version=2 cl", true, false},
		"truncated, another cluster":  {"other", "version=2 cluster_id=fir", false, false},
		"later format with this copy": {"first", "version=3 owner", true, false},
	} {
		environment, path := newClaimedEnvironment(t, "first")
		require.NoError(t, os.WriteFile(path, []byte(testCase.owner), 0o600))
		if !testCase.keepsCopy {
			require.NoError(t, os.Remove(path+ownerCopySuffix))
		}
		environment.Cluster.ID = testCase.clusterID
		if err := environment.claimDataDirectory(); (err == nil) != testCase.expectsRepair {
			t.Errorf("%s: claimDataDirectory = %v, expected is_repaired=%t", name, err, testCase.expectsRepair)
		}
	}
}
