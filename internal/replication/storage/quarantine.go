package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	quarantineName = "quarantine"
	// earlierQuarantinePrefix, with a number, names the quarantines before the latest.
	earlierQuarantinePrefix = quarantineName + "-"
)

// Quarantine atomically moves the contents of a closed data directory to its
// subdirectory "quarantine", so that Open starts empty. Only the operator
// deletes a quarantine, because any of them may hold the last copy of a commit.
func Quarantine(options Options) error {
	root, lock, err := disk.LockDirectory(options.FS, options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !root.HasEntry(disk.CurrentName) {
		return nil
	}
	for number := 1; root.HasEntry(quarantineName); number++ {
		name := fmt.Sprint(earlierQuarantinePrefix, number)
		_, err = root.FS.Stat(root.GetPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			err = root.Rename(quarantineName, name)
		}
		if err != nil {
			return err
		}
	}
	if err := root.Rename(disk.CurrentName, quarantineName); err != nil {
		return err
	}
	return root.Sync()
}

// HasQuarantine reports whether the data directory holds a quarantine, the latest or an earlier one.
func HasQuarantine(options Options) bool {
	names, _ := cmp.Or(options.FS, vfs.Default).List(options.Directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, quarantineName) })
}
