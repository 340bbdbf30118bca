package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestExportedRecordReturnsOnlyInALaterState(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, os.WriteFile(path, []byte("exported"), 0o600))
	// The daemon restarts during the move, once with a disk that was rolled back.
	for _, version := range []uint64{9, 10, 9} {
		_, err := exportRecord(path, version)
		require.NoError(t, err)
	}
	for _, version := range []uint64{8, 10, 11} {
		require.NoError(t, reclaimRecord(path, version))
		if expected := version > 10; isPresent(path) != expected {
			t.Errorf("state_version=%d: has_record=%t, expected %t", version, !expected, expected)
		}
	}

	_, err := exportRecord(path, 12)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("later"), 0o600))
	require.NoError(t, reclaimRecord(path, 13))
	if content, err := os.ReadFile(path); string(content) != "later" {
		t.Errorf("content=%q and err=%v, expected the record of the later run", content, err)
	}
}
