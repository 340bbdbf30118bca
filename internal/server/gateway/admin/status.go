package admin

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const listedChangeCount = 5

// GetNetwork implements ClearingService.
func (s *Service) GetNetwork(context.Context, *pb.GetNetworkRequest) (*pb.Network, error) {
	settings := s.config.GetSettings()
	network := &pb.Network{
		ShardCount:     uint32(len(s.groups.Shards)),
		FirstTimeoutMs: settings.FirstTimeout.Milliseconds(),
		MinStaggerMs:   settings.Stagger.Milliseconds(),
		RefundGuard:    s.config.HasRefundGuard(),
		RetentionMs:    settings.HistoryRetention.Milliseconds(),
		FaultInjection: s.config.FaultInjector != nil,
	}
	for _, ledger := range s.groups.ListLedgers() {
		network.Ledgers = append(network.Ledgers, s.groups.DescribeLedger(ledger))
	}
	return network, nil
}

// GetClusterStatus implements ClearingService. It asks every part at once, and
// leaves out what a part that does not answer in time would have said.
func (s *Service) GetClusterStatus(ctx context.Context, request *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	timeout := groupclient.ProbeTimeout
	if request.WaitForSlowGroups {
		timeout = groupclient.QueryTimeout
	}
	status := &pb.ClusterStatus{TimeMs: time.Now().UnixMilli()}
	for _, risk := range placement.ListRisks(s.config.GetCluster()) {
		status.SiteRisks = append(status.SiteRisks, risk.String())
	}
	if status.Machines = s.config.ReadMachineReport(); status.Machines != nil {
		// ListOperatorActions has the others.
		status.Machines.Changes = status.Machines.Changes[max(len(status.Machines.Changes)-listedChangeCount, 0):]
	}
	var probes sync.WaitGroup
	for _, ledger := range s.groups.ListLedgers() {
		info := &pb.LedgerInfo{Description: s.groups.DescribeLedger(ledger)}
		status.Ledgers = append(status.Ledgers, info)
		probes.Go(func() { info.Replicas = s.describeReplicas(ctx, config.RoleLedger, &ledger.Group, timeout) })
		probes.Go(func() { info.Status = ledger.ProbeStatus(ctx, timeout) })
	}
	for _, shard := range s.groups.Shards {
		info := &pb.ShardInfo{Shard: shard.Number}
		status.Shards = append(status.Shards, info)
		probes.Go(func() { info.Replicas = s.describeReplicas(ctx, config.RoleCoordinator, &shard.Group, timeout) })
		probes.Go(func() { info.Status = shard.ProbeStatus(ctx, timeout) })
	}
	finderStatuses := s.finders.GetStatuses(ctx)
	for index, node := range s.config.Cluster.ListNodes(config.RoleFinder, 0) {
		status.Finders = append(status.Finders,
			&pb.FinderInfo{Name: node.ID.String(), Address: node.Address, Site: s.config.GetCluster().GetSite(node.ID), Status: finderStatuses[index]})
	}
	probes.Wait()
	for _, info := range status.Ledgers {
		for _, source := range status.Ledgers {
			// A watermark of 0 means that the watcher has yet to hear the source for the first time.
			watermarkMS := info.Status.GetWatermarksMs()[source.Description.Ledger]
			if watermarkMS > 0 && source.Status != nil {
				info.WatcherLagMs = max(info.WatcherLagMs, source.Status.TimeMs-watermarkMS)
			}
		}
	}
	return status, nil
}

func (s *Service) describeReplicas(
	ctx context.Context, role config.Role, target *groupclient.Group, timeout time.Duration,
) []*pb.ReplicaInfo {
	nodes := s.config.GetCluster().ListNodes(role, target.Number)
	members := target.Client.GetStatusWithin(ctx, timeout)
	// A deposed leader that is cut off from its group may still claim the role.
	var newestTerm uint64
	for _, member := range members {
		newestTerm = max(newestTerm, member.Term)
	}
	replicas := make([]*pb.ReplicaInfo, len(members))
	for index, member := range members {
		replicas[index] = &pb.ReplicaInfo{
			Name:         nodes[index].ID.String(),
			Address:      nodes[index].Address,
			Site:         s.config.GetCluster().GetSite(nodes[index].ID),
			Reachable:    member.Role != pb.MemberRole_MEMBER_ROLE_UNREACHABLE,
			Leader:       member.Role == pb.MemberRole_MEMBER_ROLE_LEADER && member.Term == newestTerm,
			Fenced:       member.Fenced,
			Term:         member.Term,
			CommitIndex:  member.CommitIndex,
			AppliedIndex: member.AppliedIndex,
			TimeMs:       member.TimeMs,
			LogArchive:   describeLogArchive(s.config.GetCluster(), nodes[index].ID, member.Archive),
			Rebuilding:   member.IsRebuilding,

			AcceptedLosses: member.AcceptedLosses,
		}
	}
	return replicas
}

func describeLogArchive(cluster *config.Cluster, replica config.NodeID, status *pb.ArchiveStatus) *pb.LogArchiveInfo {
	id, hasArchive := cluster.Settings.GetArchiveID(replica)
	if status == nil || !hasArchive {
		return nil
	}
	return &pb.LogArchiveInfo{
		Name: id.String(), Attached: status.DetachmentReason == "", DetachmentReason: status.DetachmentReason,
		LagMs: status.LagMs, SharesHost: cluster.SharesHostWithArchive(replica),
	}
}
