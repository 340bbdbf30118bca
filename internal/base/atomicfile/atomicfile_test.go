package atomicfile

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestParentOfEachNewDirectoryIsSynced(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, expectedPaths := range [][]string{{root, filepath.Join(root, "backup")}, nil} {
		var syncedPaths []string
		require.NoError(t, createDirectories(filepath.Join(root, "backup", "days"), func(path string) error {
			syncedPaths = append(syncedPaths, path)
			return nil
		}))
		if !slices.Equal(syncedPaths, expectedPaths) {
			t.Errorf("synced_paths=%q, expected %q", syncedPaths, expectedPaths)
		}
	}
}
