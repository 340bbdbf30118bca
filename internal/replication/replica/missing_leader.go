package replica

import (
	"errors"
	"fmt"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// leaderDiagnosisInterval separates the questions of a replica without a leader to its peers.
const leaderDiagnosisInterval = 2 * wait.SharedPeriod

var errNoKnownLeader = errors.New("this replica knows no leader")

// ExplainMissingLeader returns, without I/O, why the replica follows no leader, as far as its peers have told it.
func (n *Node) ExplainMissingLeader() error {
	if cause := n.missingLeaderCause.Load(); cause != nil {
		return *cause
	}
	return errNoKnownLeader
}

// diagnoseMissingLeader keeps the result of ExplainMissingLeader up to date.
func (n *Node) diagnoseMissingLeader() {
	replicas := make([]pb.GroupServiceClient, len(n.config.Members))
	for id, link := range n.peers {
		replicas[id-1] = link.client
	}
	for wait.SleepUntilMultiple(n.ctx, leaderDiagnosisInterval) {
		if n.GetStatus().GetLeaderId() != 0 {
			n.missingLeaderCause.Store(nil)
			continue
		}
		n.missingLeaderCause.Store(new(describeMissingLeader(fetchStatuses(n.ctx, replicas, memberTimeout))))
	}
}

// describeMissingLeader takes the status of each replica, or nil for the one that asks.
func describeMissingLeader(statuses []*pb.MemberStatus) error {
	var silentIDs []uint64
	var latest *pb.MemberStatus
	for _, status := range statuses {
		if status.GetError() != "" {
			silentIDs = append(silentIDs, status.GetMemberId())
		}
		if status.GetLeaderId() != 0 && status.GetTerm() >= latest.GetTerm() {
			latest = status
		}
	}
	switch {
	case latest != nil:
		return fmt.Errorf("this replica does not hear the group's leader, member %d; check the link between them",
			latest.GetLeaderId())
	case 2*len(silentIDs) >= len(statuses):
		return fmt.Errorf("this replica reaches no majority of its group: members %v do not answer", silentIDs)
	}
	return errors.New("the group has no leader")
}
