package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// acceptanceTimeout bounds the wait for the members to catch up after an accepted loss.
	acceptanceTimeout      = time.Minute
	acceptancePollInterval = 50 * time.Millisecond
)

// queryWitnesses answers core.Output.NeedsWitnessReport.
func (n *Node) queryWitnesses() {
	report, silent := n.config.QueryWitnesses(n.ctx)
	if n.config.Permit == PermitRestore {
		// The groups of a backup capture their snapshots at different times.
		report.CommittedTimeMs, report.CommittedTerm, report.SavedCommit, silent = 0, 0, nil, nil
	}
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	marker := n.readMarker()
	stored := core.GetCommitBound(marker)
	merged, saved := stored.Merge(core.GetCommitBound(report)), core.SelectLaterCommit(marker.SavedCommit, report.SavedCommit)
	if merged != stored || saved != marker.SavedCommit {
		marker.CommittedTimeMs, marker.CommittedTerm, marker.SavedCommit = merged.TimeMS, merged.Term, saved
		n.replaceMarker(marker)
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
		var marker *pb.WitnessReport
		n.driveCore(func(now core.Instant) {
			if n.core.AcceptDataLoss(now) {
				marker = n.core.GetAcceptanceBound().BuildReport()
			}
		})
		if marker != nil {
			n.replaceMarker(marker)
		}
		return nil
	})
}

// AcceptDataLoss lets a group that is fenced because it has lost data continue from the most complete log that is
// left, and returns the evidence of the loss. It needs machine.RoleAdmin, and an answer from every member. The members
// detect a loss at different times, so it repeats the acceptance until all are unfenced in one term.
func (c *Client) AcceptDataLoss(ctx context.Context) (evidence string, err error) {
	if evidence, err = c.findLossEvidence(c.GetStatus(ctx)); err != nil {
		return "", err
	}
	if evidence == "" {
		return "", fmt.Errorf("no member of %s reports a loss of data", c.config.Group)
	}
	if err = c.sendAcceptance(ctx); err != nil && status.Code(err) != codes.Unavailable {
		return evidence, err
	}
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	for wait.SleepUnlessDone(ctx, acceptancePollInterval) {
		statuses := c.GetStatus(ctx)
		remaining, memberErr := c.findLossEvidence(statuses)
		switch {
		case ctx.Err() != nil:
		case memberErr != nil:
			err = memberErr
		case remaining != "":
			err = c.sendAcceptance(ctx)
		default:
			if err = checkUnfencedInOneTerm(statuses); err == nil {
				return evidence, nil
			}
		}
	}
	return evidence, fmt.Errorf("%s has not caught up after the acceptance; repeat it if a member still reports a loss: %w",
		c.config.Group, errors.Join(err, ctx.Err()))
}

// findLossEvidence returns an empty string if no member reports a loss, and fails if one is unreachable.
func (c *Client) findLossEvidence(statuses []*pb.MemberStatus) (evidence string, err error) {
	for _, member := range statuses {
		if member.Role == pb.MemberRole_MEMBER_ROLE_UNREACHABLE {
			return "", fmt.Errorf("member %d of %s does not answer, and may hold the data; start or replace it: %s",
				member.MemberId, c.config.Group, member.Error)
		}
		evidence = max(evidence, member.DataLoss)
	}
	return evidence, nil
}

func (c *Client) sendAcceptance(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.SubmitTimeout)
	defer cancel()
	for index, member := range c.members {
		if _, callErr := member.AcceptDataLoss(ctx, &pb.GroupEmpty{}); callErr != nil {
			err = errors.Join(err,
				fmt.Errorf("accept the loss on member %d of %s: %w", index+1, c.config.Group, callErr))
		}
	}
	return err
}

func checkUnfencedInOneTerm(statuses []*pb.MemberStatus) error {
	for _, member := range statuses {
		if member.Fenced || member.Term != statuses[0].Term {
			return fmt.Errorf("member %d has fenced=%t and term=%d, expected false and %d",
				member.MemberId, member.Fenced, member.Term, statuses[0].Term)
		}
	}
	return nil
}

// GetMedianTime returns the group's clock since the Unix epoch, without its skew and drift, or 0 during a start.
func (n *Node) GetMedianTime() time.Duration {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetMedianTime(n.readClocks())
}
