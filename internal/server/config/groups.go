package config

import "slices"

// ListGroups returns the first replica of each ledger, then of each shard.
func (s Settings) ListGroups() []NodeID {
	return slices.DeleteFunc(s.ListNodeIDs(), func(id NodeID) bool { return !id.Role.IsReplicated() || id.Member != 1 })
}
