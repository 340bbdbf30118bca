package config

// Ancestor is a cluster from whose backup a cluster, or one of its ancestors, was restored.
type Ancestor struct {
	ClusterID string `toml:"cluster_id"`
	// LastCursors holds, by group, the last of the ancestor's cursors that the backup included.
	LastCursors map[string]uint64 `toml:"last_cursors"`
}

// GetLastSharedCursor returns the last cursor of group up to which the cluster with clusterID, which is another one,
// is known to have the same history as c. It is 0 if there is none.
func (c *Cluster) GetLastSharedCursor(clusterID, group string) uint64 {
	for _, ancestor := range c.Ancestors {
		if ancestor.ClusterID == clusterID {
			return ancestor.LastCursors[group]
		}
	}
	return 0
}
