package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const (
	// StagingPrefix starts the name of a temporary entry, which CreateDirectory ignores.
	StagingPrefix = ".incomplete-"
	// recoveryDirectoryName exists in the root of a newly formatted file system.
	recoveryDirectoryName = "lost+found"
)

// CreateDirectory fills a directory that is empty or absent. It may be a mount point or a
// symbolic link. fill works in a staging directory, which is removed if fill fails.
// The entry commitName, which fill must create, is visible only with all other entries.
func CreateDirectory(directory, commitName string, fill func(staging string) error) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	existing, err := os.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return createAbsentDirectory(directory, fill)
	} else if err != nil {
		return err
	}
	defer existing.Close()
	if err := syscall.Flock(int(existing.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock directory %s, which another process may be writing: %w", directory, err)
	}
	names, err := existing.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != recoveryDirectoryName && !strings.HasPrefix(name, StagingPrefix) {
			return fmt.Errorf("directory %s is not empty: it contains %q", directory, name)
		}
	}
	// A rename cannot replace a mount point or cross into one, so the staging directory is inside.
	return stageContent(directory, fill, func(staging string) error {
		return moveEntries(staging, directory, commitName)
	})
}

func createAbsentDirectory(directory string, fill func(staging string) error) error {
	// The target may be on a volume that is not mounted, so it is not created.
	if target, err := os.Readlink(directory); err == nil {
		return fmt.Errorf("%s is a symbolic link to %s, which does not exist", directory, target)
	}
	parent := filepath.Dir(directory)
	if err := createDirectories(parent, SyncDirectory); err != nil {
		return err
	}
	return stageContent(parent, fill, func(staging string) error { return Rename(staging, directory) })
}

func stageContent(parent string, fill, publish func(staging string) error) error {
	staging, err := os.MkdirTemp(parent, StagingPrefix)
	if err != nil {
		return err
	}
	if err := fill(staging); err != nil {
		return errors.Join(err, os.RemoveAll(staging))
	}
	if err := publish(staging); err != nil {
		return fmt.Errorf("%w; the finished files that were not moved are kept in %s", err, staging)
	}
	return nil
}

// moveEntries moves commitName last, and removes staging.
func moveEntries(staging, directory, commitName string) error {
	entries, err := os.ReadDir(staging)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == commitName {
			continue
		}
		if err := Rename(filepath.Join(staging, entry.Name()),
			filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	if err := Rename(filepath.Join(staging, commitName), filepath.Join(directory, commitName)); err != nil {
		return err
	}
	return os.Remove(staging)
}
