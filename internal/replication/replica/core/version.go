package core

import (
	"errors"
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
)

// ErrUnknownVersion reports an entry or a snapshot that this build cannot apply. The data is intact.
var ErrUnknownVersion = errors.New("state-machine version is not supported by this build")

// GetLoggedVersion returns the version of the entries that the member proposes:
// the newest that every member is known to support. It never decreases.
func (c *Core) GetLoggedVersion() uint8 {
	supported := c.config.MaxVersion
	for _, other := range c.peers {
		supported = min(supported, other.maxVersion)
	}
	c.batcher.version = max(c.batcher.version, c.applied.Version, supported, machine.OldestVersion)
	return c.batcher.version
}

func isMigrated(version uint8) bool { return version >= machine.OldestVersion }

// checkVersion returns an error unless the member can apply an entry or restore a snapshot of version.
func (a *Applier) checkVersion(version uint8) error {
	oldest := uint8(machine.OldestVersion)
	if a.config.Migration != nil {
		oldest--
	}
	if version < oldest || version > a.config.MaxVersion {
		return fmt.Errorf("version=%d, expected %d to %d: %w", version, oldest, a.config.MaxVersion, ErrUnknownVersion)
	}
	return nil
}

// raiseVersion moves the state to the version of the entry that has begun.
func (a *Applier) raiseVersion(version uint8) error {
	previous := a.position.Version
	if version < previous {
		return fmt.Errorf("version=%d follows version=%d", version, previous)
	}
	a.position.Version = version
	if previous < machine.VersionDigestRestart && version >= machine.VersionDigestRestart {
		a.position.Digest, a.position.Checkpoint = 0, Checkpoint{}
	}
	a.store.History.AllowColumnarSegments(version >= machine.VersionColumnarHistory)
	if previous == 0 || isMigrated(previous) || !isMigrated(version) {
		return nil
	}
	// A snapshot spares the next start the conversion.
	a.bytesSinceSnapshot = a.config.SnapshotBytes
	if err := a.config.Migration.Convert(a.store.History.GetReader(), a.store.History); err != nil {
		return fmt.Errorf("convert the state of version=%d: %w", previous, err)
	}
	return nil
}
