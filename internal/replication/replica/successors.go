package replica

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Successors is what a process knows about the replacements in its group. It must be safe for concurrent use.
//
// A successor's survey can skip a peer, whose configuration may therefore still name the predecessor. Every batch of
// messages lists the successors, so that peer learns of them from the first message that could bring it back into a
// quorum. See journal/bugs/replication/replaced-member-votes.md.
type Successors interface {
	// ListSuccessors returns one element for each member that has been replaced. The caller does not modify them.
	ListSuccessors() []*pb.MemberSuccessor
	// AdoptSuccessors adds those with a later generation than the known one, and directs Config.Members to them.
	AdoptSuccessors(reported []*pb.MemberSuccessor)
}

type noSuccessors struct{}

func (noSuccessors) ListSuccessors() []*pb.MemberSuccessor { return nil }
func (noSuccessors) AdoptSuccessors([]*pb.MemberSuccessor) {}

// admitSender reports whether the Core may receive the messages of sender, which came with the successors reported.
// The caller holds coreMutex.
func (n *Node) admitSender(now core.Instant, senderID uint64, sender Caller, reported []*pb.MemberSuccessor) bool {
	for _, successor := range n.config.Successors.ListSuccessors() {
		if known := &n.generations[successor.MemberId-1]; successor.Generation > *known {
			*known = successor.Generation
			// An answer may be from a predecessor.
			n.core.RestartSurvey(now)
		}
	}
	isCurrentPeer := n.peers[senderID] != nil && sender.Generation >= n.generations[senderID-1]
	// A successor's first survey counts only the peers that will still refuse the predecessor after a restart.
	mayForgetSuccessor := slices.ContainsFunc(reported, func(successor *pb.MemberSuccessor) bool {
		return successor.MemberId == n.config.MemberID && successor.IsAdopted
	})
	return isCurrentPeer && (n.core.HasLog() || !mayForgetSuccessor)
}

// markUnservedSuccessor reports whether the replica has replaced another one and has never caught up. It stores that at
// the first such start, because later ones may find a part of the log.
func (n *Node) markUnservedSuccessor() bool {
	if n.hasMarker() {
		return n.readMarker().IsUnservedSuccessor
	}
	isOwn := func(successor *pb.MemberSuccessor) bool { return successor.MemberId == n.config.MemberID }
	if n.config.Permit != PermitNone || n.config.HasServed || !slices.ContainsFunc(n.config.Successors.ListSuccessors(), isOwn) {
		return false
	}
	n.replaceMarker(&pb.WitnessReport{IsUnservedSuccessor: true})
	return true
}
