package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Directory creates private files in one directory. Logs and snapshots hold the
// secrets of unrevealed swaps, so only their owner may read them.
type Directory struct {
	FS   vfs.FS
	Path string
}

// CreateDirectory durably creates path and its parents if they are missing.
func CreateDirectory(fileSystem vfs.FS, path string) (Directory, error) {
	directory := Directory{FS: fileSystem, Path: path}
	parent := Directory{FS: fileSystem, Path: fileSystem.PathDir(path)}
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent.Path == path {
		return directory, err
	}
	if _, err := CreateDirectory(fileSystem, parent.Path); err != nil {
		return directory, err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return directory, err
	}
	return directory, parent.Sync()
}

// GetPath returns the path of the file called name.
func (d Directory) GetPath(name string) string {
	return d.FS.PathJoin(d.Path, name)
}

// Sync makes earlier creations, renames and removals durable.
func (d Directory) Sync() error {
	file, err := d.FS.OpenDir(d.Path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// OpenReadWrite opens the file called name, and creates it if it is missing.
func (d Directory) OpenReadWrite(name string) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(d.GetPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// vfs creates files with mode 0666. In-memory files have no descriptor and no mode.
	if file.Fd() != vfs.InvalidFd {
		if err := os.Chmod(d.GetPath(name), 0o600); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// Rename renames a file. The change is durable after Sync.
func (d Directory) Rename(oldName, newName string) error {
	return d.FS.Rename(d.GetPath(oldName), d.GetPath(newName))
}

// RemoveExcept removes every file for which isKept returns false.
func (d Directory) RemoveExcept(isKept func(name string) bool) error {
	names, err := d.FS.List(d.Path)
	err = ConvertMediaError(err)
	for _, name := range names {
		if !isKept(name) {
			err = errors.Join(err, d.FS.Remove(d.GetPath(name)))
		}
	}
	return err
}

// WriteMessage atomically and durably replaces the file called name.
func (d Directory) WriteMessage(name string, format Format, message pb.Marshaler) error {
	temporaryName, encoded := name+".new", format.EncodeMessage(message)
	if uint64(len(encoded)) > math.MaxUint32 {
		return fmt.Errorf("write %s: size=%d exceeds the 32 bits of a frame", d.GetPath(name), len(encoded))
	}
	if err := d.FS.RemoveAll(d.GetPath(temporaryName)); err != nil {
		return err
	}
	file, err := d.OpenReadWrite(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", d.GetPath(temporaryName), err)
	}
	if err := d.Rename(temporaryName, name); err != nil {
		return err
	}
	return d.Sync()
}

// ReadMessage reads a file that WriteMessage wrote, and reports whether it exists.
func (d Directory) ReadMessage(name string, format Format, message Unmarshaler) (exists bool, err error) {
	file, err := d.FS.Open(d.GetPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, ConvertMediaError(err)
	}
	defer file.Close()
	if err := format.ReadMessage(file, message); err != nil {
		return true, fmt.Errorf("read %s: %w", d.GetPath(name), err)
	}
	return true, nil
}
