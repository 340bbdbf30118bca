package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// mayQuarantine reports whether the member may give up its data directory, which has failed with the corruption err.
// A directory that can be opened still holds the member's log, and a device's error may end. Such a directory may
// hold the last copy of a commit, so it stays in use until the peers or the log archive are known to have every commit.
func (n *Node) mayQuarantine(err error) bool {
	_, isDeviceError := errors.AsType[syscall.Errno](err)
	if hasOpened := n.ctx != nil; !hasOpened && !isDeviceError {
		return true
	}
	statuses := n.fetchPeerStatuses()
	missingIDs := listPeersWithoutData(n.config.MemberID, statuses)
	// A commit is in the logs of a majority, which then includes a peer with data.
	if len(missingIDs) < len(n.config.Members)/2 || n.ctx != nil && (hasServingCopy(n.GetStatus(), statuses) || n.isLogArchived()) {
		return true
	}
	n.config.Logger.Error("data directory is unreadable, and stays because it may hold the last copy of a commit",
		"directory", n.config.Directory, "error", err, "member_ids_without_data", missingIDs)
	return false
}

// RemoveObsoleteQuarantine deletes one quarantine of damaged files from before expiry, if its commits are on every member.
func (n *Node) RemoveObsoleteQuarantine(expiry time.Time) error {
	path, err := storage.RemoveDamagedQuarantine(n.config.getStorageOptions(), expiry, n.isGroupIntact)
	if path != "" && err == nil {
		n.config.Logger.Info("deleted an obsolete quarantine", "directory", path)
	}
	return err
}

// isGroupIntact reports whether every member has caught up with a leader, and the group has never lost a commit.
func (n *Node) isGroupIntact() bool {
	return n.checkEveryMember(func(status *pb.MemberStatus) bool {
		return isFollowingLeader(status) && len(status.AcceptedLosses) == 0
	})
}

func isFollowingLeader(status *pb.MemberStatus) bool {
	return status.GetLeaderId() != 0 && !status.Fenced && status.DataLoss == ""
}

// checkEveryMember reports whether this member runs, and isExpected accepts each status. That of a silent peer is nil.
func (n *Node) checkEveryMember(isExpected func(*pb.MemberStatus) bool) bool {
	statuses := n.fetchPeerStatuses()
	statuses[n.config.MemberID-1] = n.GetStatus()
	return n.ctx.Err() == nil && !slices.ContainsFunc(statuses, func(status *pb.MemberStatus) bool { return !isExpected(status) })
}

// isLogArchived reports whether the log archive's copy is at least as complete as the member's log, in Raft's order.
func (n *Node) isLogArchived() bool {
	link, own := n.getArchiveLink(), n.GetStatus()
	if link == nil || own.LastIndex == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), copyHeaderTimeout)
	defer cancel()
	// The archive sends a header only for a copy that is later than the position.
	stream, err := link.routes[directRouteIndex].FetchCopy(ctx, &pb.ArchivePosition{Term: own.LastTerm, Index: own.LastIndex - 1})
	if err == nil {
		_, err = stream.Recv()
	}
	return err == nil
}

// fetchPeerStatuses returns the statuses by member ID - 1, with nil for this member and for a peer that is silent.
func (n *Node) fetchPeerStatuses() []*pb.MemberStatus {
	ctx, cancel := context.WithTimeout(context.Background(), memberTimeout)
	defer cancel()
	statuses := make([]*pb.MemberStatus, len(n.config.Members))
	var calls sync.WaitGroup
	for index, connection := range n.config.Members {
		if uint64(index+1) != n.config.MemberID {
			calls.Go(func() {
				peer := pb.NewGroupServiceClient(connection)
				statuses[index], _ = peer.GetStatus(ctx, &pb.GroupEmpty{}, grpc.WaitForReady(true))
			})
		}
	}
	calls.Wait()
	return statuses
}

// listPeersWithoutData returns the peers that are silent or empty.
func listPeersWithoutData(ownID uint64, statuses []*pb.MemberStatus) (memberIDs []uint64) {
	for index, status := range statuses {
		if id := uint64(index + 1); id != ownID && status.GetLastIndex() == 0 {
			memberIDs = append(memberIDs, id)
		}
	}
	return memberIDs
}

// hasServingCopy reports whether an unfenced peer's log is at least as complete as that of own, in Raft's order.
func hasServingCopy(own *pb.MemberStatus, peers []*pb.MemberStatus) bool {
	return slices.ContainsFunc(peers, func(peer *pb.MemberStatus) bool {
		return peer != nil && !peer.Fenced && cmp.Or(cmp.Compare(peer.LastTerm, own.LastTerm), cmp.Compare(peer.LastIndex, own.LastIndex)) >= 0
	})
}
