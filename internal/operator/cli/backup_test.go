package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestVerificationNeedsThePresentBackupFile(t *testing.T) {
	t.Parallel()
	started := clustertest.NewDeployment(t)
	require.NoError(t, started.Start(t.Context(), "1 2 3", "", "", []string{"finder_count=0", "ledger_count=1"}))
	runBackupCommand := func(arguments ...string) error {
		var output strings.Builder
		arguments = append(append([]string{"backup"}, arguments...), "--cluster", started.GetOperatorDirectory())
		if Run(Extension{}, arguments, nil, &output, &output) != 0 {
			return errors.New(output.String())
		}
		return nil
	}
	require.NoError(t, runBackupCommand("enable", t.TempDir(), "--interval", "1s"))
	require.NoError(t, runBackupCommand("status", "--wait", "2m"))
	require.NoError(t, runBackupCommand("verify"))
	path := filepath.Join(started.GetCredentialsDirectory(), config.BackupFileName)
	outdated, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, change := range [][]string{{"enable", t.TempDir()}, {"disable"}} {
		require.NoError(t, runBackupCommand(change...))
		require.NoError(t, os.WriteFile(path, outdated, 0o600))
		if err := runBackupCommand("verify"); err == nil || !strings.Contains(err.Error(), "name its location") {
			t.Errorf("after backup %s, an outdated directory has error=%v, expected a refusal", change[0], err)
		}
	}
}
