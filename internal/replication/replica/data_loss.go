package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lateWitnessInterval separates the questions to a witness that was silent at the start.
const lateWitnessInterval = time.Second

// startWitnessQuery answers core.Output.NeedsWitnessReport. The caller holds coreMutex.
func (n *Node) startWitnessQuery() {
	n.cancelWitnessQuery()
	ctx, cancel := context.WithCancel(n.ctx)
	n.cancelWitnessQuery = cancel
	n.workers.Go(func() { n.queryWitnesses(ctx) })
}

func (n *Node) queryWitnesses(ctx context.Context) {
	report, silent := n.config.QueryWitnesses(ctx)
	if n.config.Permit == PermitRestore {
		// The groups of a backup capture their snapshots at different times.
		report.CommittedTimeMs, report.CommittedTerm, silent = 0, 0, nil
	}
	for _, witness := range silent {
		n.workers.Go(func() { n.awaitLateWitness(ctx, witness) })
	}
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	stored := n.readMarker()
	if merged := stored.Merge(core.GetCommitBound(report)); merged != stored {
		n.replaceMarker(merged)
	}
	n.driveCore(func(now core.Instant) { n.core.ReceiveWitnessReport(now, report) })
}

// awaitLateWitness asks witness until it answers, and stops the member if it knows a commit that the group has lost.
func (n *Node) awaitLateWitness(ctx context.Context, witness Witness) {
	for isPossible := true; isPossible && wait.SleepUntilMultiple(ctx, lateWitnessInterval); {
		var query *pb.WitnessQuery
		n.driveCore(func(now core.Instant) { query, isPossible = n.core.GetLateWitnessQuery(now) })
		if query == nil {
			continue
		}
		if report, err := witness(ctx, query); err == nil && !report.GetIsReplaying() {
			n.driveCore(func(core.Instant) { n.core.ReceiveLateWitnessReport(report) })
			return
		}
	}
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
