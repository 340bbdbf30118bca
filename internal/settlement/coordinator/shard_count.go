package coordinator

import pb "github.com/cervane/cervane/proto/cervane/v1"

// risingShardCountVersion is the first version in which the logged number of shards never falls.
const risingShardCountVersion = 5

// dropOutdatedPolicy returns nil for a policy from before the addition of a shard, which a delayed proposal can carry.
// With it, this shard would admit the submission IDs that it has passed on to the added one.
func (m *Machine) dropOutdatedPolicy(policy *pb.CoordinatorPolicy) *pb.CoordinatorPolicy {
	if m.entry.Version >= risingShardCountVersion && policy.GetShardCount() < m.policy.GetShardCount() {
		return nil
	}
	return policy
}
