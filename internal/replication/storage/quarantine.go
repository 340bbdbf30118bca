package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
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
// subdirectory "quarantine", so that Open starts empty. It keeps an earlier
// quarantine, which may be the only copy if the replica has not caught up since.
func Quarantine(options Options) error {
	root, lock, err := lockDirectory(options)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !hasEntry(root, currentName) {
		return nil
	}
	for number := 1; hasEntry(root, quarantineName); number++ {
		name := fmt.Sprint(earlierQuarantinePrefix, number)
		_, err = root.FS.Stat(root.GetPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			err = root.Rename(quarantineName, name)
		}
		if err != nil {
			return err
		}
	}
	if err := root.Rename(currentName, quarantineName); err != nil {
		return err
	}
	return root.Sync()
}

func hasEntry(directory disk.Directory, name string) bool {
	_, err := directory.FS.Stat(directory.GetPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// HasQuarantine reports whether the data directory holds a quarantine.
func HasQuarantine(options Options) bool {
	return hasEntry(disk.Directory{FS: cmp.Or(options.FS, vfs.Default), Path: options.Directory}, quarantineName)
}

// RemoveEarlierQuarantines deletes every quarantine but the latest. The replica
// must have caught up from its peers.
func (s *Store) RemoveEarlierQuarantines() error {
	root := disk.Directory{FS: s.directory.FS, Path: s.directory.FS.PathDir(s.directory.Path)}
	names, err := root.FS.List(root.Path)
	for _, name := range names {
		if strings.HasPrefix(name, earlierQuarantinePrefix) {
			err = errors.Join(err, root.FS.RemoveAll(root.GetPath(name)))
		}
	}
	return err
}
