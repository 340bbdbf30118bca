package replica

import (
	"context"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ProposeSettings asks this member, if it leads, to log a revision of the
// group's settings. It reads only the fields of config that a group stores. The
// revision takes effect unless the group has applied an equal or greater one.
// payload, which may be nil, is an idempotent command that is applied with it.
func (n *Node) ProposeSettings(revision uint64, config Config, payload []byte) error {
	settings := core.BuildSettings(revision, config.buildCoreConfig())
	err := core.ErrNotLeader
	n.driveCore(func(core.Instant) { err = n.core.ProposeSettings(settings, payload) })
	return err
}

// GetSettings returns the greatest revision of the group's settings that a
// reachable member has applied, or nil.
func (c *Client) GetSettings(ctx context.Context) *pb.GroupSettings {
	var newest *pb.GroupSettings
	for _, member := range c.GetStatus(ctx) {
		if member.Settings.GetRevision() > newest.GetRevision() {
			newest = member.Settings
		}
	}
	return newest
}
