package config

import "path/filepath"

// GetArchiveID returns the log archive of the group of replica, and false if the cluster has none. The ledgers are
// assigned in turn from the first archive, and the shards from the last, so that an added group moves no other.
func (s Settings) GetArchiveID(replica NodeID) (id NodeID, hasArchive bool) {
	if s.ArchiveCount == 0 || !replica.Role.IsReplicated() {
		return NodeID{}, false
	}
	archiveCount := uint32(s.ArchiveCount)
	index := (replica.Group - 1) % archiveCount
	if replica.Role == RoleCoordinator {
		index = archiveCount - 1 - index
	}
	return NodeID{Role: RoleArchive, Member: index + 1}, true
}

// GetArchiveDirectory returns where a log archive keeps the groups' entries and snapshots.
func GetArchiveDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "archive") }
