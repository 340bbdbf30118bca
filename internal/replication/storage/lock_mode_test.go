package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestLockFileIsPrivate(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, Group: "group", Member: 1})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	info, err := os.Stat(filepath.Join(directory, "lock"))
	require.NoError(t, err)
	if mode := info.Mode().Perm(); mode != 0o600 {
		t.Errorf("mode = %o, expected 600", mode)
	}
}
