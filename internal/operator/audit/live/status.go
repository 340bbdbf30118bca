package live

import (
	"context"
	"slices"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// groupID is the number of a ledger or of a shard. The other number is 0.
type groupID struct{ ledger, shard uint32 }

// fetchStatus returns the cluster's status. If that lacks a group that isNeeded accepts, it asks again and waits for slow
// groups. The first request does not, because every paused replica would delay it.
func fetchStatus(ctx context.Context, api *client.Client, isNeeded func(groupID) bool) (*pb.ClusterStatus, error) {
	cluster, err := api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil || !slices.ContainsFunc(omitIncompleteGroups(cluster), isNeeded) {
		return cluster, err
	}
	// After an error, such as the deadline of ctx, the first status is still valid.
	if next, err := api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{WaitForSlowGroups: true}); err == nil {
		omitIncompleteGroups(next)
		cluster = next
	}
	return cluster, nil
}

func isAnyGroup(groupID) bool { return true }

// omitIncompleteGroups clears the status of each group without a reachable replica, because only replicas report the
// accepted losses. It returns the groups that then have no status.
func omitIncompleteGroups(cluster *pb.ClusterStatus) (omitted []groupID) {
	for index, group := range cluster.Ledgers {
		if group.Status == nil || !slices.ContainsFunc(group.Replicas, (*pb.ReplicaInfo).GetReachable) {
			group.Status, omitted = nil, append(omitted, groupID{ledger: uint32(index + 1)})
		}
	}
	for _, group := range cluster.Shards {
		if group.Status == nil || !slices.ContainsFunc(group.Replicas, (*pb.ReplicaInfo).GetReachable) {
			group.Status, omitted = nil, append(omitted, groupID{shard: group.Shard})
		}
	}
	return omitted
}
