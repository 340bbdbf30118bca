package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Remove durably deletes the file at path, if it exists.
func Remove(path string) error {
	// A read-only file system refuses even the removal of an absent file.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}
