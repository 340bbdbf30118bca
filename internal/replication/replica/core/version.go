package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/cervane/cervane/internal/replication/machine"
)

// ErrUnknownVersion reports an entry or a snapshot that this build cannot apply. The data is intact.
var ErrUnknownVersion = errors.New("state-machine version is not supported by this build")

// GetLoggedVersion returns the version of the entries that the replica proposes. It never decreases. It rises up to
// machine.PreviousVersion once every peer supports that, and further only in a new group or through RaiseVersion.
func (c *Core) GetLoggedVersion() uint8 {
	// A fresh group has applied only entries without a time.
	isNewGroup := c.isCaughtUpLeader() && c.applied.TimeMS == 0
	version := c.config.MaxVersion
	if !isNewGroup || c.loss.isUpgradeUnfinished {
		version = min(version, machine.PreviousVersion)
	}
	for _, other := range c.peers {
		// Without an absent peer's answer, the backup of an earlier release would stay in a version that ignores its loss.
		if other.maxVersion != 0 || !isNewGroup && !c.loss.absent.hasMember(other.id) {
			version = min(version, other.maxVersion)
		}
	}
	c.batcher.version = max(c.batcher.version, c.applied.Version, version, machine.OldestVersion)
	return c.batcher.version
}

// GetLeaderVersion returns GetLoggedVersion, or 0 unless the replica leads and has applied the entries of earlier terms.
func (c *Core) GetLeaderVersion() uint8 {
	if !c.isCaughtUpLeader() {
		return 0
	}
	return c.GetLoggedVersion()
}

func (c *Core) isCaughtUpLeader() bool {
	return c.state.RaftState == raft.StateLeader && c.applied.Term == c.hardState.GetTerm()
}

// RaiseVersion makes a leader log Config.MaxVersion from its next entry on. It fails unless every peer is responsive
// and supports that version. The request is lost if the leader fails before that entry commits.
func (c *Core) RaiseVersion(now Instant) error {
	c.now = now
	if !c.isCaughtUpLeader() {
		return ErrNotLeader
	}
	for _, other := range c.peers {
		if isResponsive := c.isResponsive(other.id); !isResponsive || other.maxVersion < c.config.MaxVersion {
			return fmt.Errorf("replica=%d has is_responsive=%t and supported_version=%d, expected true and %d",
				other.id, isResponsive, other.maxVersion, c.config.MaxVersion)
		}
	}
	c.batcher.version = c.config.MaxVersion
	return nil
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
	a.store.History.AllowPackedFormats(version >= machine.VersionPackedHistory)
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
