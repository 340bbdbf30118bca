package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
)

// permitFiles are a replica's permits. They are deleted before its first reply, and again whenever a distribution of
// the operator's files has brought them back.
type permitFiles struct {
	directory string
	// isUsed is true once the replica has applied an entry.
	isUsed       atomic.Bool
	removalError atomic.Pointer[error]
}

func (p *permitFiles) readKind() replica.Permit {
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(p.directory, name))
		return err == nil
	}
	switch {
	case hasFile(config.RestorePermitName):
		return replica.PermitRestore
	case hasFile(config.GenesisPermitName):
		return replica.PermitGenesis
	default:
		return replica.PermitNone
	}
}

// readFirstIndex returns the content of the genesis permit, or 0 if that is empty or absent.
func (p *permitFiles) readFirstIndex() (uint64, error) {
	path := filepath.Join(p.directory, config.GenesisPermitName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return 0, nil
	}
	var firstIndex uint64
	if err == nil {
		firstIndex, err = strconv.ParseUint(string(content), 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("read the first index in %s: %w", path, err)
	}
	return firstIndex, nil
}

// observeEntry runs before the replies to an entry's commands.
func (p *permitFiles) observeEntry() {
	if !p.isUsed.Swap(true) {
		p.removeIfUsed()
	}
}

func (p *permitFiles) removeIfUsed() {
	if p.isUsed.Load() {
		p.removalError.Store(new(config.RemovePermits(p.directory)))
	}
}

// getRemovalError keeps the node from being ready while the loss of its data directory would go unnoticed.
func (p *permitFiles) getRemovalError() error {
	if err := p.removalError.Load(); err != nil && *err != nil {
		return fmt.Errorf("the group has started; delete the files in %s: %w", p.directory, *err)
	}
	return nil
}
