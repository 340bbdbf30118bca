package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName = "lock"
	// CurrentName is the subdirectory of a data directory that holds the data in use.
	CurrentName = "current"
)

// LockDirectory locks the data directory at path, and creates it if it is missing.
// A nil fileSystem selects that of the operating system.
func LockDirectory(fileSystem vfs.FS, path string) (root Directory, lock io.Closer, err error) {
	if path == "" {
		return root, nil, errors.New("open data directory: directory is empty, expected a path")
	}
	root, err = CreateDirectory(cmp.Or(fileSystem, vfs.Default), path)
	if err != nil {
		return root, nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	// Lock would create the file with mode 0666. An existing one is not opened, as closing it would release its lock.
	if !root.HasEntry(lockName) {
		if file, err := root.OpenReadWrite(lockName); err == nil {
			_ = file.Close()
		}
	}
	lock, err = root.FS.Lock(root.GetPath(lockName))
	if err != nil {
		return root, nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err)
	}
	return root, lock, nil
}

// HasEntry is false only if the directory certainly has no entry called name.
func (d Directory) HasEntry(name string) bool {
	_, err := d.FS.Stat(d.GetPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}
