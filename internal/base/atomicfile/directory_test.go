package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func writeTestFiles(staging string) error {
	return errors.Join(Write(filepath.Join(staging, "commit"), nil), Write(filepath.Join(staging, "data", "file"), nil))
}

func requireEntries(t *testing.T, directory string, expected ...string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if !slices.Equal(names, expected) {
		t.Errorf("%s has entries %q, expected %q", directory, names, expected)
	}
}

func TestCreateDirectoryCreatesParents(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "parent")
	require.NoError(t, CreateDirectory(filepath.Join(parent, "target"), "commit", writeTestFiles))
	requireEntries(t, parent, "target")
	requireEntries(t, filepath.Join(parent, "target"), "commit", "data")
}

// A mount point can be neither replaced nor reached by a rename from its parent.
func TestCreateDirectoryWritesOnlyInsideExistingDirectory(t *testing.T) {
	parent := t.TempDir()
	target := filepath.Join(parent, "target")
	require.NoError(t, os.MkdirAll(filepath.Join(target, "lost+found"), 0o700))
	before, err := os.Stat(target)
	require.NoError(t, err)
	require.NoError(t, CreateDirectory(target, "commit", func(staging string) error {
		requireEntries(t, parent, "target")
		return writeTestFiles(staging)
	}))
	if after, err := os.Stat(target); err != nil || !os.SameFile(before, after) {
		t.Errorf("%s was replaced (error=%v), expected the same inode", target, err)
	}
	requireEntries(t, target, "commit", "data", "lost+found")
}

func TestCreateDirectoryFollowsSymlink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link))
	err := CreateDirectory(link, "commit", func(string) error { return errors.New("fill was called") })
	if err == nil || !strings.Contains(err.Error(), "symbolic link to "+target) {
		t.Errorf("error = %v, expected a refusal of the dangling link", err)
	}
	require.NoError(t, os.Mkdir(target, 0o700))
	require.NoError(t, CreateDirectory(link, "commit", writeTestFiles))
	requireEntries(t, target, "commit", "data")
}

func TestCreateDirectoryRemovesOnlyIncompleteContent(t *testing.T) {
	target, errFill := t.TempDir(), errors.New("fill failed")
	err := CreateDirectory(target, "commit", func(staging string) error {
		if err := CreateDirectory(target, "commit", writeTestFiles); err == nil {
			t.Error("a concurrent call succeeded, expected an error")
		}
		return errors.Join(writeTestFiles(staging), errFill)
	})
	if !errors.Is(err, errFill) {
		t.Errorf("error = %v, expected %v", err, errFill)
	}
	requireEntries(t, target)

	var stagingDirectory string
	target = filepath.Join(target, "absent")
	err = CreateDirectory(target, "commit", func(staging string) error {
		stagingDirectory = staging
		return errors.Join(writeTestFiles(staging), Write(filepath.Join(target, "other"), nil))
	})
	if err == nil || !strings.Contains(err.Error(), "kept in "+stagingDirectory) {
		t.Errorf("error = %v, expected the path of the complete content", err)
	}
	requireEntries(t, stagingDirectory, "commit", "data")
}
