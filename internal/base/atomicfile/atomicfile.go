// Package atomicfile writes files and directories so that neither a concurrent reader
// nor a power loss exposes partial content.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Write durably replaces path with content. The file and any directory that
// Write creates are accessible to the owner only.
func Write(path string, content []byte) error {
	if err := replaceFile(path, content); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := createDirectories(directory, SyncDirectory); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	_, err = temporary.Write(content)
	err = errors.Join(err, temporary.Sync(), temporary.Close())
	if err != nil {
		return err
	}
	return Rename(temporary.Name(), path)
}

// createDirectories is os.MkdirAll that passes the parent of each new directory to syncParent. A power loss could
// otherwise remove that directory with the synced files in it.
func createDirectories(path string, syncParent func(path string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectories(parent, syncParent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncParent(parent)
}

// Rename durably moves a file onto a file, or a directory onto an empty or absent one.
func Rename(oldPath, newPath string) error {
	// Unlike os.Rename, the system call accepts an empty directory as its target.
	if err := syscall.Rename(oldPath, newPath); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// SyncDirectory makes the names in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
