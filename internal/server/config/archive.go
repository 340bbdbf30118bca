package config

import (
	"path/filepath"
	"slices"
)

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

// SharesHostWithArchive reports whether the loss of one of several hosts would take both a replica of the group of
// replica and that group's log archive.
func (c *Cluster) SharesHostWithArchive(replica NodeID) bool {
	id, _ := c.Settings.GetArchiveID(replica)
	archive, err := c.GetNode(id)
	isOnArchiveHost := func(node Node) bool { return node.GetHost() == archive.GetHost() }
	return err == nil && slices.ContainsFunc(c.ListNodes(replica.Role, replica.Group), isOnArchiveHost) &&
		slices.ContainsFunc(c.Nodes, func(node Node) bool { return !isOnArchiveHost(node) })
}

// GetArchiveDirectory returns where a log archive keeps the groups' entries and snapshots.
func GetArchiveDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "archive") }
