package replica

import (
	"errors"
	"fmt"
	"os"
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

// readExclusionMark returns the zero value unless path holds a mark.
func readExclusionMark(path string) core.ExclusionMark {
	if !isOwnFile(path) {
		return core.ExclusionMark{}
	}
	// Incomplete data decodes as no mark.
	data, _ := os.ReadFile(path)
	return core.DecodeExclusionMark(data)
}

// storeExclusionMark fails only if an outdated mark remains. Without a mark, a member merely waits for an excluded
// peer. The caller holds coreMutex.
func (n *Node) storeExclusionMark() error {
	mark, path := n.core.GetExclusionMark(), n.config.MarkPath
	if mark == n.storedMark || path == "" {
		return nil
	}
	if isOwnFile(path) {
		if err := os.Remove(path); err != nil {
			return fmt.Errorf("remove the exclusion mark: %w", err)
		}
	}
	n.storedMark = mark
	if mark == (core.ExclusionMark{}) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = file.Write(mark.Encode())
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		n.config.Logger.Warn("cannot store the exclusion mark", "path", path, "error", err)
	}
	return nil
}
