package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// isOwnFile is false for a file that another user has put into a shared directory.
func isOwnFile(path string) bool {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	details, hasDetails := info.Sys().(*syscall.Stat_t)
	return hasDetails && int(details.Uid) == os.Geteuid()
}

func removeMarkFile(path string) error {
	if !isOwnFile(path) {
		return nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the exclusion mark: %w", err)
	}
	return nil
}

// getMarkPrefix returns the start of the mark's file, which ties the mark to one data directory.
func (c *Config) getMarkPrefix() []byte {
	// Without a working directory the result is empty, which matches no directory's mark.
	directory, _ := filepath.Abs(c.Directory)
	return []byte(directory + "\n")
}

// loadExclusionMark returns the zero value unless MarkPath holds a mark of Directory. It removes any other, which
// this run may outdate.
func (c *Config) loadExclusionMark() (core.ExclusionMark, error) {
	if !isOwnFile(c.MarkPath) {
		return core.ExclusionMark{}, nil
	}
	// Incomplete data decodes as no mark.
	data, _ := os.ReadFile(c.MarkPath)
	data, hasPrefix := bytes.CutPrefix(data, c.getMarkPrefix())
	if mark := core.DecodeExclusionMark(data); hasPrefix && mark != (core.ExclusionMark{}) {
		return mark, nil
	}
	return core.ExclusionMark{}, removeMarkFile(c.MarkPath)
}

// storeExclusionMark fails only if an outdated mark remains. Without a mark, a member merely waits for an excluded
// peer. The caller holds coreMutex.
func (n *Node) storeExclusionMark() error {
	mark, path := n.core.GetExclusionMark(), n.config.MarkPath
	if mark == n.storedMark || path == "" {
		return nil
	}
	if err := removeMarkFile(path); err != nil {
		return err
	}
	n.storedMark = mark
	if mark == (core.ExclusionMark{}) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = file.Write(append(n.config.getMarkPrefix(), mark.Encode()...))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		n.config.Logger.Warn("cannot store the exclusion mark", "path", path, "error", err)
	}
	return nil
}
