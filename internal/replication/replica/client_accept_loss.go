package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// acceptanceTimeout bounds the wait for the replicas to catch up after an accepted loss.
	acceptanceTimeout      = time.Minute
	acceptancePollInterval = 50 * time.Millisecond
	// lossReportTimeout bounds the wait for every fenced replica to report a loss. One that has completed its survey, or
	// has taken an earlier acceptance, never does.
	lossReportTimeout = 10 * time.Second
)

// ErrNoLoss refuses an acceptance in a group that needs none.
var ErrNoLoss = errors.New("no replica reports a loss of data or awaits an absent replica")

// absentArchiveHeader is present in an acceptance that follows WithAbsentArchive.
const absentArchiveHeader = "cervane-absent-archive"

// WithAbsentArchive returns a context for Client.AcceptDataLoss in which the operator has given up the log archive's
// machine too. The replicas then await the archive only if they know of a commit that they lack.
func WithAbsentArchive(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, absentArchiveHeader, "true")
}

// acceptedTermHeader is present in an acceptance that follows WithAcceptedTerm.
const acceptedTermHeader = "cervane-accepted-term"

// WithAcceptedTerm returns a context for Client.AcceptDataLoss whose loss epoch follows that of term.
func WithAcceptedTerm(ctx context.Context, term uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, acceptedTermHeader, strconv.FormatUint(term, 10))
}

// unfinishedUpgradeHeader is present in an acceptance that follows WithUnfinishedUpgrade.
const unfinishedUpgradeHeader = "cervane-unfinished-upgrade"

// WithUnfinishedUpgrade returns a context for Client.AcceptDataLoss in which a group without any log starts at
// machine.PreviousVersion.
func WithUnfinishedUpgrade(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, unfinishedUpgradeHeader, "true")
}

// AcceptDataLoss lets a group that is fenced because it has lost data, or because it awaits one of absentIDs, continue
// from the most complete log of the other replicas. It returns the evidence of the loss. It needs machine.RoleAdmin, and
// an answer from every replica but those of absentIDs, which must be a silent minority.
//
// The replicas detect a loss at different times, so it repeats the acceptance until all are unfenced in one term. It
// sends none unless core.CompareLogs passes.
func (c *Client) AcceptDataLoss(ctx context.Context, absentIDs ...uint64) (evidence string, err error) {
	if 2*len(absentIDs) >= len(c.members) {
		return "", fmt.Errorf("%s cannot continue without replicas %v, which are a majority; start or replace them",
			c.config.Group, absentIDs)
	}
	if evidence, err = c.waitForLossReports(ctx, absentIDs); err != nil {
		return "", err
	}
	if evidence == "" {
		return "", fmt.Errorf("%s: %w", c.config.Group, ErrNoLoss)
	}
	var comparison logComparison
	isAccepted, isRefused, err := c.sendAcceptance(ctx, absentIDs, &comparison)
	if isRefused {
		return evidence, err
	}
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	for wait.SleepUnlessDone(ctx, acceptancePollInterval) {
		statuses, statusErr := c.fetchPresentStatuses(ctx, absentIDs)
		switch {
		case ctx.Err() != nil:
		case statusErr != nil:
			err = statusErr
		case findLossEvidence(statuses, absentIDs) != "":
			// After an acceptance, a log cannot be compared between the installation of a snapshot and the next entry.
			wasAccepted := isAccepted
			if isAccepted, _, err = c.sendAcceptance(ctx, absentIDs, &comparison); errors.Is(err, core.ErrDivergedLogs) && !wasAccepted {
				return evidence, err
			}
			isAccepted = isAccepted || wasAccepted
		default:
			if err = checkUnfencedInOneTerm(statuses); err == nil {
				return evidence, nil
			}
		}
	}
	return evidence, fmt.Errorf("%s has not caught up after the acceptance; repeat it if a member still reports a loss: %w",
		c.config.Group, errors.Join(err, ctx.Err()))
}

// waitForLossReports returns the result of findLossEvidence once every fenced replica has such evidence, or after
// lossReportTimeout.
func (c *Client) waitForLossReports(ctx context.Context, absentIDs []uint64) (evidence string, err error) {
	isUndecided := func(member *pb.MemberStatus) bool { return member.Fenced && describeLoss(member, absentIDs) == "" }
	isAwaiting := func(member *pb.MemberStatus) bool { return len(member.AwaitedMemberIds) > 0 }
	isServing := func(member *pb.MemberStatus) bool { return !member.Fenced }
	deadline := time.Now().Add(lossReportTimeout)
	for isFirstPoll := true; ; isFirstPoll = false {
		statuses, err := c.fetchPresentStatuses(ctx, absentIDs)
		evidence = findLossEvidence(statuses, absentIDs)
		// A group in which no replica serves may still be waiting for its witnesses.
		isStarting := err == nil && !slices.ContainsFunc(statuses, isServing)
		mayReport := evidence != "" || isStarting || slices.ContainsFunc(statuses, isAwaiting)
		// A replica restarts when it learns of a lost commit from a peer.
		isPending := err != nil && !isFirstPoll || mayReport && slices.ContainsFunc(statuses, isUndecided)
		if slices.ContainsFunc(statuses, (*pb.MemberStatus).GetIsRebuilding) {
			// The evidence is not final before the log archive's copy is loaded.
			deadline = time.Now().Add(lossReportTimeout)
		}
		isOverdue := time.Now().After(deadline)
		if isOverdue && mayReport && evidence == "" {
			return "", fmt.Errorf("%s is fenced, but has reported no loss yet; see cluster status, and repeat the command", c.config.Group)
		}
		if !isPending || isOverdue {
			return evidence, err
		}
		if !wait.SleepUnlessDone(ctx, acceptancePollInterval) {
			return "", fmt.Errorf("wait for every member of %s to report the loss: %w", c.config.Group, ctx.Err())
		}
	}
}

// fetchPresentStatuses returns the statuses of the replicas that are not in absentIDs, and fails if one is unreachable.
func (c *Client) fetchPresentStatuses(ctx context.Context, absentIDs []uint64) (statuses []*pb.MemberStatus, err error) {
	for _, member := range c.GetStatus(ctx) {
		switch {
		case slices.Contains(absentIDs, member.MemberId):
		case member.Role == pb.MemberRole_MEMBER_ROLE_UNREACHABLE:
			return nil, fmt.Errorf("member %d of %s does not answer, and may hold the data; start it, or name it in --without: %s",
				member.MemberId, c.config.Group, member.Error)
		default:
			statuses = append(statuses, member)
		}
	}
	return statuses, nil
}

// findLossEvidence returns an empty string if no replica needs an acceptance.
func findLossEvidence(statuses []*pb.MemberStatus, absentIDs []uint64) (evidence string) {
	for _, member := range statuses {
		evidence = max(evidence, describeLoss(member, absentIDs))
	}
	return evidence
}

func describeLoss(member *pb.MemberStatus, absentIDs []uint64) string {
	isAwaited := func(id uint64) bool { return slices.Contains(member.AwaitedMemberIds, id) }
	switch {
	case member.AwaitedWrites == nil || !slices.ContainsFunc(absentIDs, isAwaited):
		return member.DataLoss
	case member.DependsOnProvenCopy:
		return fmt.Sprintf("replicas %v have not confirmed the log archive's copy, which has every known write", member.AwaitedMemberIds)
	default:
		return fmt.Sprintf("replicas %v %s", member.AwaitedMemberIds, DescribeAwaitedWrites(member.AwaitedWrites))
	}
}

// DescribeAwaitedWrites returns a predicate whose subject is the awaited replicas.
func DescribeAwaitedWrites(writes *pb.AwaitedWrites) string {
	after := core.FormatTimeMS(writes.GetAfterMs())
	if untilMS := writes.GetConfirmedUntilMs(); untilMS != 0 {
		return fmt.Sprintf("hold the only copy of the confirmed writes from %s until at least %s", after, core.FormatTimeMS(untilMS))
	}
	return "may hold the only copy of writes after " + after
}

// sendAcceptance calls the replicas concurrently, because one ignores the call once a quorum has continued.
// Unless isRefused, a replica may have accepted in spite of err, and the group may continue. isAccepted says that one has.
//
// A repetition keeps the loss epoch of sent, the previous call's comparison, unless a replica has restarted since. Only
// then can the group have lost a commit of that epoch.
func (c *Client) sendAcceptance(ctx context.Context, absentIDs []uint64, sent *logComparison) (isAccepted, isRefused bool, err error) {
	comparison, err := c.compareLogs(ctx, absentIDs)
	if err != nil {
		return false, isRefusal(err), err
	}
	if comparison.incarnations != sent.incarnations {
		*sent = comparison
	}
	ctx = metadata.AppendToOutgoingContext(ctx, incarnationsHeader, sent.incarnations, agreedTermHeader, strconv.FormatUint(sent.agreedTerm, 10))
	ctx, cancel := context.WithTimeout(ctx, c.config.SubmitTimeout)
	defer cancel()
	callErrors := make([]error, len(c.members))
	var calls sync.WaitGroup
	for index, member := range c.members {
		if slices.Contains(absentIDs, uint64(index+1)) {
			continue
		}
		calls.Go(func() {
			if _, err := member.AcceptDataLoss(ctx, &pb.GroupEmpty{}); err != nil {
				callErrors[index] = fmt.Errorf("accept the loss on member %d of %s: %w", index+1, c.config.Group, err)
			}
		})
	}
	calls.Wait()
	isRefused = true
	for index, callErr := range callErrors {
		if !slices.Contains(absentIDs, uint64(index+1)) {
			isAccepted, isRefused = isAccepted || callErr == nil, isRefused && isRefusal(callErr)
		}
	}
	return isAccepted, isRefused, errors.Join(callErrors...)
}

// isRefusal reports whether err is a replica's answer, and not a failure to get one.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code != codes.OK && code != codes.Unavailable && code != codes.DeadlineExceeded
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
