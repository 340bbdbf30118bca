package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/base/require"
)

func TestReleaseRemovesTheNameOfALargeFileAtOnce(t *testing.T) {
	set, err := OpenFileSet(Directory{FS: vfs.Default, Path: t.TempDir()}, nil, shrinkStepBytes)
	require.NoError(t, err)
	file, err := set.Create(Format{Name: "test", Version: 1})
	require.NoError(t, err)
	require.NoError(t, file.Append(make([]byte, shrinkStepBytes)))
	file.Release()
	if _, err := os.Stat(file.GetPath()); !os.IsNotExist(err) {
		t.Errorf("Stat returned %v after Release, expected a missing file", err)
	}
}

func TestOnlyAFileWithoutANameIsShrunk(t *testing.T) {
	const size = 2*shrinkStepBytes + 1
	for hasName, expectedSize := range map[bool]int64{true: size, false: 1} {
		path := filepath.Join(t.TempDir(), "file")
		observer, err := os.Create(path)
		require.NoError(t, err)
		require.NoError(t, observer.Truncate(size))
		remainder, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		if !hasName {
			require.NoError(t, os.Remove(path))
		}
		shrinkAndClose(remainder)
		info, err := observer.Stat()
		require.NoError(t, err)
		require.NoError(t, observer.Close())
		if info.Size() != expectedSize {
			t.Errorf("has_name=%t: size=%d, expected %d", hasName, info.Size(), expectedSize)
		}
	}
}
