package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	quarantineName = "quarantine"
	// earlierQuarantinePrefix, with a number, names the quarantines before the latest.
	earlierQuarantinePrefix = quarantineName + "-"
	// damageMarkName is a file in each quarantine that QuarantineDamaged has made.
	damageMarkName = "damaged"
	// deletedName is that of a quarantine whose deletion has begun.
	deletedName = "deleted"
)

var damageMarkFormat = disk.Format{Name: "cervane-damage-mark", Version: 1}

// quarantineMutex keeps a quarantine's name from changing between its inspection and its deletion.
var quarantineMutex sync.Mutex

// Quarantine atomically moves the contents of a closed data directory to its
// subdirectory "quarantine", so that Open starts empty. Only the operator
// deletes this quarantine, because it may hold commits that its group has lost.
func Quarantine(options Options) error { return moveToQuarantine(options, false) }

// QuarantineDamaged is Quarantine for unreadable files that no peer has contradicted. See RemoveDamagedQuarantine.
func QuarantineDamaged(options Options) error { return moveToQuarantine(options, true) }

func moveToQuarantine(options Options, isDamaged bool) error {
	quarantineMutex.Lock()
	defer quarantineMutex.Unlock()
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
	// An operator may have put an earlier quarantine back.
	if current := getSubdirectory(options, disk.CurrentName); current.HasEntry(damageMarkName) && !isDamaged {
		if err := errors.Join(current.FS.Remove(current.GetPath(damageMarkName)), current.Sync()); err != nil {
			return err
		}
	}
	if err := root.Rename(disk.CurrentName, quarantineName); err != nil {
		return err
	}
	if isDamaged {
		// Without the mark, the quarantine is left to the operator.
		_ = getSubdirectory(options, quarantineName).WriteMessage(damageMarkName, damageMarkFormat, &pb.GroupEmpty{})
	}
	return root.Sync()
}

func getSubdirectory(options Options, name string) disk.Directory {
	fileSystem := cmp.Or(options.FS, vfs.Default)
	return disk.Directory{FS: fileSystem, Path: fileSystem.PathJoin(options.Directory, name)}
}

// listQuarantines returns the latest quarantine and the earlier ones.
func listQuarantines(options Options) (quarantines []disk.Directory) {
	names, _ := cmp.Or(options.FS, vfs.Default).List(options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, quarantineName) {
			quarantines = append(quarantines, getSubdirectory(options, name))
		}
	}
	return quarantines
}

// isDamagedBefore reports whether QuarantineDamaged has made quarantine before expiry.
func isDamagedBefore(quarantine disk.Directory, expiry time.Time) bool {
	mark, err := quarantine.FS.Stat(quarantine.GetPath(damageMarkName))
	return err == nil && !mark.ModTime().After(expiry)
}

// RemoveDamagedQuarantine deletes one quarantine that QuarantineDamaged has made before expiry, if isObsolete then
// confirms that the group has all its commits. It returns its path, or "".
func RemoveDamagedQuarantine(options Options, expiry time.Time, isObsolete func() bool) (path string, err error) {
	deleted := getSubdirectory(options, deletedName)
	// A crash may have interrupted the last deletion.
	if err := deleted.FS.RemoveAll(deleted.Path); err != nil {
		return "", err
	}
	quarantineMutex.Lock()
	quarantines := listQuarantines(options)
	index := slices.IndexFunc(quarantines, func(quarantine disk.Directory) bool { return isDamagedBefore(quarantine, expiry) })
	if index >= 0 && isObsolete() {
		path = quarantines[index].Path
		err = cmp.Or(deleted.FS.Rename(path, deleted.Path), getSubdirectory(options, "").Sync())
	}
	quarantineMutex.Unlock()
	if path == "" || err != nil {
		return "", err
	}
	return path, deleted.FS.RemoveAll(deleted.Path)
}

// HasRetainedQuarantine reports whether the data directory holds a quarantine that only the operator may delete.
func HasRetainedQuarantine(options Options) bool {
	return slices.ContainsFunc(listQuarantines(options), func(quarantine disk.Directory) bool { return !isDamagedBefore(quarantine, time.Now()) })
}

// HasQuarantine reports whether the data directory holds a quarantine, the latest or an earlier one.
func HasQuarantine(options Options) bool { return len(listQuarantines(options)) > 0 }
