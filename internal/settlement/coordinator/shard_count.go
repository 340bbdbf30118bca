package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// dropOutdatedPolicy returns nil for a policy from before the addition of a shard, which a delayed proposal can carry.
// With it, this shard would admit the submission IDs that it has passed on to the added one.
func (m *Machine) dropOutdatedPolicy(policy *pb.CoordinatorPolicy) *pb.CoordinatorPolicy {
	if m.entry.Version >= machine.VersionRisingShardCount && policy.GetShardCount() < m.policy.GetShardCount() {
		return nil
	}
	return policy
}
