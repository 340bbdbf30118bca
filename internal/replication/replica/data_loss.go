package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// queryWitnesses answers core.Output.NeedsWitnessReport.
func (n *Node) queryWitnesses() {
	report, silent := n.config.QueryWitnesses(n.ctx)
	if n.config.Permit == PermitRestore {
		// The groups of a backup capture their snapshots at different times.
		report.CommittedTimeMs, report.CommittedTerm, silent = 0, 0, nil
	}
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	marker := n.readMarker()
	stored := core.GetCommitBound(marker)
	if merged := stored.Merge(core.GetCommitBound(report)); merged != stored {
		n.replaceMarker(merged, marker.UncheckedGaps...)
	}
	n.driveCore(func(now core.Instant) {
		n.silentWitnesses = silent
		n.core.ReceiveWitnessReport(now, report)
	})
}

// AcceptDataLoss implements the group service.
func (s *service) AcceptDataLoss(ctx context.Context, _ *pb.GroupEmpty) (*pb.GroupEmpty, error) {
	n := s.node
	return &pb.GroupEmpty{}, s.serveCall(ctx, allowAdmin, func(context.Context, Caller) error {
		n.markerMutex.Lock()
		defer n.markerMutex.Unlock()
		isAccepted := false
		n.driveCore(func(now core.Instant) { isAccepted = n.core.AcceptDataLoss(now) })
		if isAccepted {
			n.replaceMarker(core.CommitBound{})
		}
		return nil
	})
}

// AcceptDataLoss lets a group that is fenced because it has lost data continue from the most complete log that is
// left, and returns the evidence of the loss. It needs machine.RoleAdmin, and an answer from every member.
func (c *Client) AcceptDataLoss(ctx context.Context) (evidence string, err error) {
	for _, status := range c.GetStatus(ctx) {
		if status.Role == pb.MemberRole_MEMBER_ROLE_UNREACHABLE {
			return "", fmt.Errorf("member %d of %s does not answer, and may hold the data; start or replace it: %s",
				status.MemberId, c.config.Group, status.Error)
		}
		evidence = max(evidence, status.DataLoss)
	}
	if evidence == "" {
		return "", fmt.Errorf("no member of %s reports a loss of data", c.config.Group)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.SubmitTimeout)
	defer cancel()
	for index, member := range c.members {
		if _, callErr := member.AcceptDataLoss(ctx, &pb.GroupEmpty{}); callErr != nil {
			err = errors.Join(err,
				fmt.Errorf("accept the loss on member %d of %s: %w", index+1, c.config.Group, callErr))
		}
	}
	return evidence, err
}

// GetMedianTime returns the group's clock since the Unix epoch, without its skew and drift, or 0 during a start.
func (n *Node) GetMedianTime() time.Duration {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetMedianTime(n.readClocks())
}
