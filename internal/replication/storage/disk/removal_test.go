package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestGradualRemovalKeepsTheContentsForAReader(t *testing.T) {
	const size = 2*shrinkStepBytes + 1
	directory := Directory{FS: vfs.Default, Path: t.TempDir()}
	var readers []*os.File
	for _, name := range []string{"kept", "truncated"} {
		reader, err := os.Create(directory.GetPath(name))
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, reader.Truncate(size))
		require.NoError(t, directory.RemoveGradually([]string{name}, name == "truncated"))
		if readers = append(readers, reader); directory.HasEntry(name) {
			t.Errorf("name=%s exists after RemoveGradually", name)
		}
	}
	getSize := func(file *os.File) int64 {
		info, err := file.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	for deadline := time.Now().Add(time.Minute); getSize(readers[1]) > shrinkStepBytes && time.Now().Before(deadline); {
		time.Sleep(shrinkPause)
	}
	if keptSize, truncatedSize := getSize(readers[0]), getSize(readers[1]); keptSize != size || truncatedSize != 1 {
		t.Errorf("sizes are %d and %d, expected %d and 1", keptSize, truncatedSize, size)
	}
}
