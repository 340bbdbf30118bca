package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// acceptanceTimeout bounds the wait for the members to catch up after an accepted loss.
	acceptanceTimeout      = time.Minute
	acceptancePollInterval = 50 * time.Millisecond
	// lossReportTimeout bounds the wait for every fenced member to report a loss. One that has completed its survey, or
	// has taken an earlier acceptance, never does.
	lossReportTimeout = 10 * time.Second
	// lossEpochHeader is in the response to an acceptance that has started a loss epoch. Format 4 starts none.
	lossEpochHeader = "cervane-loss-epoch-started"
	// earlierEpochHeader is in the response of a member whose process has started a loss epoch in an earlier call.
	earlierEpochHeader = "cervane-loss-epoch-started-earlier"
)

var errLossNotRecorded = errors.New("no member has confirmed a new loss epoch, which a build of state-machine " +
	"version 4 cannot start. The loss report of an earlier backup may miss this loss: take a new backup")

// queryWitnesses answers core.Output.NeedsWitnessReport.
func (n *Node) queryWitnesses() {
	report, silent := n.config.QueryWitnesses(n.ctx)
	if n.config.Permit == PermitRestore {
		// The groups of a backup capture their snapshots at different times.
		report.CommittedTimeMs, report.CommittedTerm, report.SavedCommit, report.Terms, silent = 0, 0, nil, nil, nil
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

// discardSupersededBounds follows the quarantine of a disk with another history than the group serves. No log reaches
// the commits of that disk, so their bounds would fence the member and each peer that restarts. The marker of a
// core.ErrLostCommit stays, and so does the voting record of earlier runs. Every worker has ended.
func (n *Node) discardSupersededBounds() {
	if marker := n.readMarker(); marker.CommittedTimeMs != core.LostCommitBound.TimeMS {
		n.replaceMarker(&pb.WitnessReport{UncheckedGaps: marker.UncheckedGaps})
	}
	if n.records == nil {
		return
	}
	record := n.records.stored
	record.Committed = n.records.initialCommit
	if err := n.records.writeRecord(record); err != nil {
		n.config.Logger.Warn("cannot remove a quarantined commit from the voting record", "path", n.config.RecordPath, "error", err)
	}
}

// AcceptDataLoss implements the group service.
func (s *service) AcceptDataLoss(ctx context.Context, _ *pb.GroupEmpty) (*pb.GroupEmpty, error) {
	n := s.node
	return &pb.GroupEmpty{}, s.serveCall(ctx, allowAdmin, func(context.Context, Caller) error {
		headers, _ := metadata.FromIncomingContext(ctx)
		var incarnations []uint64
		if err := decodeHeader(headers, incarnationsHeader, &incarnations); err != nil {
			return err
		}
		n.markerMutex.Lock()
		defer n.markerMutex.Unlock()
		var marker *pb.WitnessReport
		var obstacleErr, refusalErr error
		var wasAccepted, isAccepted bool
		n.driveCore(func(now core.Instant) {
			if obstacleErr = n.getRebuildObstacle(); obstacleErr != nil {
				return
			}
			wasAccepted = n.core.HasAcceptedDataLoss()
			if isAccepted, refusalErr = n.core.AcceptComparedLoss(now, incarnations); isAccepted {
				marker = n.core.GetAcceptanceBound().BuildReport()
			}
		})
		switch {
		case obstacleErr != nil:
			return convertRebuildObstacle(obstacleErr)
		case refusalErr != nil:
			return convertComparisonError(refusalErr)
		case wasAccepted:
			return grpc.SetHeader(ctx, metadata.Pairs(earlierEpochHeader, "true"))
		case marker == nil:
			return nil
		}
		n.replaceMarker(marker)
		return grpc.SetHeader(ctx, metadata.Pairs(lossEpochHeader, "true"))
	})
}

// AcceptDataLoss lets a group that is fenced because it has lost data continue from the most complete log that is
// left, and returns the evidence of the loss. It needs machine.RoleAdmin, and an answer from every member. The members
// detect a loss at different times, so it repeats the acceptance until all are unfenced in one term. It fails if the
// group then serves in a term that may not record the loss. It sends no acceptance unless core.CompareLogs passes.
func (c *Client) AcceptDataLoss(ctx context.Context) (evidence string, err error) {
	startedAtMS := time.Now().UnixMilli()
	firstStatuses, evidence, err := c.waitForLossReports(ctx)
	if err != nil {
		return "", err
	}
	if evidence == "" {
		return "", fmt.Errorf("no member of %s reports a loss of data", c.config.Group)
	}
	hasStartedEpoch, err := c.sendAcceptance(ctx, firstStatuses)
	if err != nil && status.Code(err) != codes.Unavailable {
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
			var isConfirmed bool
			// After an acceptance, a log cannot be compared between the installation of a snapshot and the next entry.
			if isConfirmed, err = c.sendAcceptance(ctx, statuses); errors.Is(err, core.ErrDivergedLogs) && !hasStartedEpoch {
				return evidence, err
			}
			hasStartedEpoch = hasStartedEpoch || isConfirmed
		default:
			if err = checkUnfencedInOneTerm(statuses); err != nil {
				continue
			}
			if !hasStartedEpoch && !core.HasFormat4AcceptanceAfter(statuses[0].Term, startedAtMS) {
				return evidence, fmt.Errorf("%s continues, although %s, but %w", c.config.Group, evidence, errLossNotRecorded)
			}
			return evidence, nil
		}
	}
	return evidence, fmt.Errorf("%s has not caught up after the acceptance; repeat it if a member still reports a loss: %w",
		c.config.Group, errors.Join(err, ctx.Err()))
}

// waitForLossReports returns the result of findLossEvidence once every fenced member reports the loss, or after
// lossReportTimeout. A quorum of format 4 would otherwise continue without the member that can start a loss epoch.
func (c *Client) waitForLossReports(ctx context.Context) (statuses []*pb.MemberStatus, evidence string, err error) {
	isUndecided := func(member *pb.MemberStatus) bool { return member.Fenced && member.DataLoss == "" }
	deadline := time.Now().Add(lossReportTimeout)
	for isFirstPoll := true; ; isFirstPoll = false {
		statuses = c.GetStatus(ctx)
		evidence, err = c.findLossEvidence(statuses)
		// A member restarts when it learns of a lost commit from a peer.
		isPending := err != nil && !isFirstPoll || evidence != "" && slices.ContainsFunc(statuses, isUndecided)
		if !isPending || time.Now().After(deadline) {
			return statuses, evidence, err
		}
		if !wait.SleepUnlessDone(ctx, acceptancePollInterval) {
			return nil, "", fmt.Errorf("wait for every member of %s to report the loss: %w", c.config.Group, ctx.Err())
		}
	}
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

// sendAcceptance calls the members concurrently, because a member ignores the call once a quorum has continued.
func (c *Client) sendAcceptance(ctx context.Context, statuses []*pb.MemberStatus) (hasStartedEpoch bool, err error) {
	incarnations, err := c.compareLogs(ctx)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, incarnationsHeader, incarnations), c.config.SubmitTimeout)
	defer cancel()
	headers, callErrors := make([]metadata.MD, len(c.members)), make([]error, len(c.members))
	var calls sync.WaitGroup
	for index, member := range c.members {
		calls.Go(func() {
			if _, err := member.AcceptDataLoss(ctx, &pb.GroupEmpty{}, grpc.Header(&headers[index])); err != nil {
				callErrors[index] = fmt.Errorf("accept the loss on member %d of %s: %w", index+1, c.config.Group, err)
			}
		})
	}
	calls.Wait()
	for index, header := range headers {
		// An earlier call has accepted this loss only if it followed the member's report.
		wasConcurrent := len(header.Get(earlierEpochHeader)) > 0 && statuses[index].DataLoss != ""
		hasStartedEpoch = hasStartedEpoch || wasConcurrent || len(header.Get(lossEpochHeader)) > 0
	}
	return hasStartedEpoch, errors.Join(callErrors...)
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
