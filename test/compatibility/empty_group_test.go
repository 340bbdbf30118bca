package compatibility_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/knownissue"
)

// checkVersionOfEmptyLedger starts a stored cluster of the previous release, destroys ledger 1 and the log archive, and
// accepts that loss. It returns an error unless the ledger continues at the previous release's version.
func checkVersionOfEmptyLedger(t *testing.T, stopsOtherGroups bool) error {
	directory := extractArchive(t, fmt.Sprintf("testdata/releases/format-%d-crash-3.zip", machine.PreviousVersion))
	writeFixedTokenKeys(t, directory)
	running := clustertest.StartInDirectory(t, directory, loadRecording(t, directory).getSettings()...)
	defer running.Kill()
	var releases []func()
	for _, id := range running.Config.Settings.ListNodeIDs() {
		if id.Role == config.RoleArchive || id.GetGroupName() == "ledger-1" {
			releases = append(releases, running.StopProcess(id, false))
			require.NoError(t, os.RemoveAll(filepath.Dir(running.GetDataDirectory(id))))
			require.NoError(t, os.RemoveAll(running.GetRecordPath(id)))
		} else if stopsOtherGroups && id.Role.IsReplicated() {
			running.StopProcess(id, false)
		}
	}
	for _, release := range releases {
		release()
	}
	clustertest.WaitUntil(t, func() error {
		_, err := running.AcceptLoss(t.Context(), []string{"ledger-1"}, nil)
		return err
	})
	var version uint32
	replicaID := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	clustertest.WaitUntil(t, func() error {
		status := running.GetNodeStatuses(t.Context(), []config.NodeID{replicaID})[replicaID]
		if version = status.GetAppliedVersion(); status.GetAppliedTimeMs() == 0 || version == 0 {
			return fmt.Errorf("%s has status={%v}, expected an applied entry", replicaID, status)
		}
		return nil
	})
	if version != machine.PreviousVersion {
		return fmt.Errorf("%s has applied_version=%d, expected %d", replicaID, version, machine.PreviousVersion)
	}
	return nil
}

func TestEmptyGroupKeepsThePreviousVersionWhileOtherGroupsRun(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkVersionOfEmptyLedger(t, false))
}

func TestKnownIssueEmptyGroupKeepsThePreviousVersionWithoutOtherGroups(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, fmt.Sprint("has applied_version=", machine.NewestVersion), checkVersionOfEmptyLedger(t, true))
}
