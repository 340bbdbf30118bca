package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// directoryStore is the path of a directory with one file for each object.
type directoryStore string

func openDirectory(path string) (Store, error) {
	if path == "" || strings.Contains(path, "://") {
		return nil, fmt.Errorf("location=%q: expected a directory or %s", path, bucketSyntax)
	}
	return directoryStore(path), nil
}

func (d directoryStore) PutObject(_ context.Context, name string, content []byte) error {
	return atomicfile.Write(filepath.Join(string(d), name), content)
}

func (d directoryStore) GetObject(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

func (d directoryStore) ListObjects(_ context.Context, directory string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), directory, func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		// A name with a leading dot is that of an incomplete write, or of a file system's snapshots.
		switch isHidden := strings.HasPrefix(entry.Name(), "."); {
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case !isHidden && !entry.IsDir():
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

func (d directoryStore) DeleteObject(_ context.Context, name string) error {
	return atomicfile.Remove(filepath.Join(string(d), name))
}
