package replica

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (g *testGroup) restartAllMembers() {
	for _, member := range g.members {
		g.killMember(member)
	}
	for _, member := range g.members {
		g.startMember(member)
	}
}

// expectLossReports waits until each of members has ended its survey, and requires a loss.
func (g *testGroup) expectLossReports(members ...*testMember) {
	g.t.Helper()
	for _, member := range members {
		var status *pb.MemberStatus
		waitUntil(g.t, "the end of the survey", func() bool {
			status = member.node.GetStatus()
			return !status.Fenced || status.DataLoss != ""
		})
		if !status.Fenced {
			g.t.Fatalf("member %d has fenced=false, expected a loss report", status.MemberId)
		}
	}
}

// copyDirectories stops every member, and returns a copy of each data directory.
func (g *testGroup) copyDirectories() (copies []string) {
	for _, member := range g.members {
		g.killMember(member)
		copies = append(copies, g.t.TempDir())
		requireNoError(g.t, os.CopyFS(copies[len(copies)-1], os.DirFS(member.directory)))
	}
	return copies
}

func (g *testGroup) startFromCopy(member *testMember, copyDirectory string) {
	requireNoError(g.t, os.RemoveAll(member.directory))
	requireNoError(g.t, os.CopyFS(member.directory, os.DirFS(copyDirectory)))
	g.startMember(member)
}

// addKeysOnEveryMember waits until each member has applied each key. A write stores the commit index of earlier ones.
func (g *testGroup) addKeysOnEveryMember(keys ...string) {
	g.waitUntilCaughtUp()
	for _, key := range keys {
		g.addKey(key)
		for _, member := range g.members {
			waitUntil(g.t, "the key on every member", func() (hasKey bool) {
				member.node.WithState(func() { _, hasKey = member.state.ordinals[key] })
				return hasKey
			})
		}
	}
}

func TestMemberCatchesUpAfterTheQuarantineOfAReturnedDiskWithAMarker(t *testing.T) {
	startGroupWithQuarantinedDisk(t, false).addKeysOnEveryMember("later")
}

func TestReturnedDiskThatRestartsBeforeItsQuarantineCatchesUp(t *testing.T) {
	g := startGroupWithQuarantinedDisk(t, true)
	var status *pb.MemberStatus
	waitUntil(t, "the end of the survey", func() bool {
		status = g.members[2].node.GetStatus()
		return !status.Fenced || status.DataLoss != ""
	})
	if status.Fenced {
		t.Fatalf("member 3 has data_loss=%q, expected it to catch up", status.DataLoss)
	}
	g.addKeysOnEveryMember("later")
}

// startGroupWithQuarantinedDisk returns once member 3 has started again after the quarantine of a returned disk.
func startGroupWithQuarantinedDisk(t *testing.T, restartsBeforeQuarantine bool) *testGroup {
	g := startGroup(t, nil)
	g.addKeysOnEveryMember("common")
	earlierCopies := g.copyDirectories()
	g.restartAllMembers()
	g.addKeysOnEveryMember("lost 1", "lost 2", "lost 3")
	returnedCopy, holder := g.copyDirectories()[2], g.members[2]
	for index, member := range g.members {
		g.startFromCopy(member, earlierCopies[index])
	}
	g.addKeysOnEveryMember("served")

	g.killMember(holder)
	stopped := &Node{config: Config{Directory: holder.directory, FS: vfs.Default}}
	stopped.replaceMarker(&pb.WitnessReport{CommittedTimeMs: 1, CommittedTerm: 1000, SavedCommit: &pb.SavedCommit{Term: 1000}})
	recordPath := filepath.Join(t.TempDir(), RecordPrefix+"3")
	g.configure = func(config *Config) { config.RecordPath = recordPath }
	holder.dropsPeerMessages.Store(restartsBeforeQuarantine)
	g.startFromCopy(holder, returnedCopy)
	if restartsBeforeQuarantine {
		waitUntil(t, "the disk's bound in the voting record", func() bool {
			record, _ := readRecordFile(recordPath)
			return record.Committed.Term == 1000
		})
		g.killMember(holder)
		holder.dropsPeerMessages.Store(false)
		g.startMember(holder)
	}
	waitUntil(t, "the stop of member 3", func() bool { return holder.node.ctx.Err() != nil })
	holder.server.Stop()
	err := holder.node.Stop()
	if holder.node = nil; !errors.Is(err, core.ErrSupersededHistory) {
		t.Fatalf("member 3 has error=%v, expected ErrSupersededHistory", err)
	}
	g.startMember(holder)
	return g
}

func TestSavedCommitIsKeptAcrossARestartWithoutWitnesses(t *testing.T) {
	var saved atomic.Pointer[pb.SavedCommit]
	g := startGroup(t, func(config *Config) {
		config.ListWitnesses = func() []Witness { return nil }
		config.QueryWitnesses = func(context.Context) (*pb.WitnessReport, []Witness) {
			return &pb.WitnessReport{SavedCommit: saved.Load()}, nil
		}
	})
	g.addKey("key")
	status := g.members[0].node.GetStatus()
	saved.Store(&pb.SavedCommit{Term: status.Term + 100, TimeMs: status.TimeMs})
	g.restartAllMembers()
	g.expectLossReports(g.members...)
	saved.Store(nil)
	g.restartAllMembers()
	g.expectLossReports(g.members...)
}

func startGroupWithLostCommit(t *testing.T) *testGroup {
	g := startGroup(t, nil)
	g.addKey("key")
	g.startAfterLostCommit()
	return g
}

// startAfterLostCommit restarts every member with LostCommitBound in its marker.
func (g *testGroup) startAfterLostCommit() {
	for _, member := range g.members {
		g.killMember(member)
		node := &Node{config: Config{Directory: member.directory, FS: vfs.Default}}
		node.replaceMarker(core.LostCommitBound.BuildReport())
	}
	for _, member := range g.members {
		g.startMember(member)
	}
	g.expectLossReports(g.members...)
}

// The marker is written before the term, so it is all that a reboot may leave of an acceptance.
func TestMarkerRequiresTheTermOfAnAcceptance(t *testing.T) {
	g := startGroupWithLostCommit(t)
	earlier := g.members[0].node.GetStatus()
	_, err := g.newClient(Caller{Role: machine.RoleAdmin}).AcceptDataLoss(t.Context())
	requireNoError(t, err)
	if term := g.members[0].node.readMarker().CommittedTerm; term <= earlier.Term || term < uint64(earlier.TimeMs) {
		t.Errorf("the marker has committed_term=%d, expected a later loss epoch than that of term=%d", term, earlier.Term)
	}
}

func TestAcceptanceCoversAMemberThatDetectsTheLossLater(t *testing.T) {
	g := startGroupWithLostCommit(t)
	admin := g.newClient(Caller{Role: machine.RoleAdmin})
	admin.members[2] = &lateLossMember{GroupServiceClient: admin.members[2]}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
	for _, member := range g.members {
		if status := member.node.GetStatus(); status.Fenced {
			t.Errorf("member %d has fenced=true and data_loss=%q after the acceptance", status.MemberId, status.DataLoss)
		}
	}
}

// lateLossMember answers its first acceptance like a member that has not detected the loss yet.
type lateLossMember struct {
	pb.GroupServiceClient
	hasDetectedLoss bool
}

func (m *lateLossMember) AcceptDataLoss(
	ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption,
) (*pb.GroupEmpty, error) {
	if !m.hasDetectedLoss {
		m.hasDetectedLoss = true
		return &pb.GroupEmpty{}, nil
	}
	return m.GroupServiceClient.AcceptDataLoss(ctx, request, options...)
}

// delayedMember gets its acceptance in a later second than the other members, unless it has continued by then.
type delayedMember struct{ pb.GroupServiceClient }

func (m delayedMember) AcceptDataLoss(ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption) (*pb.GroupEmpty, error) {
	time.Sleep(1100 * time.Millisecond)
	return m.GroupServiceClient.AcceptDataLoss(ctx, request, options...)
}

func TestOneAcceptanceStartsOneLossEpoch(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]func(pb.GroupServiceClient) pb.GroupServiceClient{
		"delayed": func(member pb.GroupServiceClient) pb.GroupServiceClient { return delayedMember{member} },
		"repeated": func(member pb.GroupServiceClient) pb.GroupServiceClient {
			return &lateLossMember{GroupServiceClient: delayedMember{member}}
		},
	} {
		g := startGroupWithLostCommit(t)
		admin := g.newClient(Caller{Role: machine.RoleAdmin})
		admin.members[1], admin.members[2] = delay(admin.members[1]), delay(admin.members[2])
		_, err := admin.AcceptDataLoss(t.Context())
		requireNoError(t, err)
		const termsPerLossEpoch = 1_000_000
		firstTerm, term := g.members[0].node.readMarker().CommittedTerm, g.members[0].node.GetStatus().Term
		if term/termsPerLossEpoch != firstTerm/termsPerLossEpoch {
			t.Errorf("%s: term=%d, expected the loss epoch of the first member's committed_term=%d", name, term, firstTerm)
		}
	}
}

// surveyingMember has yet to hear its witnesses at its first status.
type surveyingMember struct {
	pb.GroupServiceClient
	hasAnswered bool
}

func (m *surveyingMember) GetStatus(ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption) (*pb.MemberStatus, error) {
	status, err := m.GroupServiceClient.GetStatus(ctx, request, options...)
	if err == nil && !m.hasAnswered {
		m.hasAnswered, status.DataLoss = true, ""
	}
	return status, err
}

func TestAcceptanceWaitsForAGroupThatIsStarting(t *testing.T) {
	t.Parallel()
	admin := startGroupWithLostCommit(t).newClient(Caller{Role: machine.RoleAdmin})
	for index, member := range admin.members {
		admin.members[index] = &surveyingMember{GroupServiceClient: member}
	}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
}

// concurrentLossMember precedes each acceptance with that of another command.
type concurrentLossMember struct{ pb.GroupServiceClient }

func (m concurrentLossMember) AcceptDataLoss(
	ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption,
) (*pb.GroupEmpty, error) {
	if _, err := m.GroupServiceClient.AcceptDataLoss(ctx, request); err != nil {
		return nil, err
	}
	return m.GroupServiceClient.AcceptDataLoss(ctx, request, options...)
}

func TestAcceptanceSucceedsAfterAConcurrentOne(t *testing.T) {
	admin := startGroupWithLostCommit(t).newClient(Caller{Role: machine.RoleAdmin})
	for index, member := range admin.members {
		admin.members[index] = concurrentLossMember{member}
	}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
}

// lateReplyMember applies an acceptance, but replies after the caller's timeout.
type lateReplyMember struct{ pb.GroupServiceClient }

func (m lateReplyMember) AcceptDataLoss(
	ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption,
) (*pb.GroupEmpty, error) {
	if _, err := m.GroupServiceClient.AcceptDataLoss(ctx, request, options...); err != nil {
		return nil, err
	}
	return nil, status.FromContextError(context.DeadlineExceeded).Err()
}

func TestAcceptanceSucceedsAlthoughItsRepliesTimeOut(t *testing.T) {
	admin := startGroupWithLostCommit(t).newClient(Caller{Role: machine.RoleAdmin})
	for index, member := range admin.members {
		admin.members[index] = lateReplyMember{member}
	}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
}

// refusingMember refuses its first acceptance, like a replica that has not reached the log archive yet.
type refusingMember struct {
	pb.GroupServiceClient
	hasRefused *atomic.Bool
}

func (m refusingMember) AcceptDataLoss(
	ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption,
) (*pb.GroupEmpty, error) {
	if !m.hasRefused.Swap(true) {
		return nil, status.Error(codes.FailedPrecondition, "the log archive sends no copy")
	}
	return m.GroupServiceClient.AcceptDataLoss(ctx, request, options...)
}

func TestAcceptanceFailsOnlyIfEveryReplicaRefusesIt(t *testing.T) {
	for refusalCount, expected := range map[int]codes.Code{1: codes.OK, 2: codes.OK, 3: codes.FailedPrecondition} {
		admin := startGroupWithLostCommit(t).newClient(Caller{Role: machine.RoleAdmin})
		for index, member := range admin.members[:refusalCount] {
			admin.members[index] = refusingMember{member, new(atomic.Bool)}
		}
		if _, err := admin.AcceptDataLoss(t.Context()); status.Code(err) != expected {
			t.Errorf("refusal_count=%d gives err=%v, expected code=%s", refusalCount, err, expected)
		}
	}
}

// divergedLossMember has a log, and proves nothing about it.
type divergedLossMember struct {
	pb.GroupServiceClient
	acceptanceCount *atomic.Int32
}

func (divergedLossMember) GetStatus(_ context.Context, _ *pb.GroupEmpty, options ...grpc.CallOption) (*pb.MemberStatus, error) {
	for _, option := range options {
		if header, isHeader := option.(grpc.HeaderCallOption); isHeader {
			report := core.LogReport{Incarnation: 1, End: core.LogEnd{Term: 1, Index: 1}, IsFenced: true}
			*header.HeaderAddr = map[string][]string{logReportHeader: {encodeHeader(report)}}
		}
	}
	return &pb.MemberStatus{Role: pb.MemberRole_MEMBER_ROLE_FOLLOWER, Fenced: true, DataLoss: core.ErrLostCommit.Error()}, nil
}

func (m divergedLossMember) AcceptDataLoss(context.Context, *pb.GroupEmpty, ...grpc.CallOption) (*pb.GroupEmpty, error) {
	m.acceptanceCount.Add(1)
	return &pb.GroupEmpty{}, nil
}

func TestNoMemberAcceptsALossWithDivergedLogs(t *testing.T) {
	member := divergedLossMember{acceptanceCount: new(atomic.Int32)}
	admin := &Client{members: []pb.GroupServiceClient{member, member, member}}
	_, err := admin.AcceptDataLoss(t.Context())
	if count := member.acceptanceCount.Load(); !errors.Is(err, core.ErrDivergedLogs) || count != 0 {
		t.Errorf("AcceptDataLoss = %v with acceptance_count=%d, expected ErrDivergedLogs and 0", err, count)
	}
}

// continuingMember stands for a group whose logs cannot be compared just after a majority has accepted its loss.
type continuingMember struct {
	divergedLossMember
	isRefusing bool
	// comparisonCount counts the reports of logs since the first acceptance.
	comparisonCount *atomic.Int32
}

func (m continuingMember) GetStatus(ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption) (*pb.MemberStatus, error) {
	const reportsPerComparison = 2 * 3
	if m.comparisonCount.Load() >= reportsPerComparison {
		return &pb.MemberStatus{Role: pb.MemberRole_MEMBER_ROLE_FOLLOWER}, nil
	}
	memberStatus, err := m.divergedLossMember.GetStatus(ctx, request, options...)
	for _, option := range options {
		if header, isHeader := option.(grpc.HeaderCallOption); isHeader && m.acceptanceCount.Load() == 0 {
			*header.HeaderAddr = map[string][]string{logReportHeader: {encodeHeader(core.LogReport{Incarnation: 1, IsFenced: true})}}
		} else if isHeader {
			m.comparisonCount.Add(1)
		}
	}
	return memberStatus, err
}

func (m continuingMember) AcceptDataLoss(ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption) (*pb.GroupEmpty, error) {
	if m.isRefusing {
		return nil, status.Error(codes.FailedPrecondition, "the log archive sends no copy")
	}
	return m.divergedLossMember.AcceptDataLoss(ctx, request, options...)
}

func TestAcceptanceOfAMajorityOutlastsAFailedComparison(t *testing.T) {
	member := continuingMember{divergedLossMember: divergedLossMember{acceptanceCount: new(atomic.Int32)}, comparisonCount: new(atomic.Int32)}
	refusing := member
	refusing.isRefusing = true
	admin := &Client{members: []pb.GroupServiceClient{refusing, member, member}}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
}

// recordHistory returns a stopped group that has committed key, and its term.
func recordHistory(t *testing.T, key string) (g *testGroup, term uint64) {
	g = startGroup(t, nil)
	g.addKey(key)
	g.expectOrdinals(key, map[string]uint64{key: 1})
	term = g.members[0].node.GetStatus().Term
	for _, member := range g.members {
		g.killMember(member)
	}
	return g, term
}

// recordHistoriesInOneTerm returns groups that have committed "kept" and "discarded". The number of elections varies,
// so it records histories until two have the same term.
func recordHistoriesInOneTerm(t *testing.T) (kept, discarded *testGroup) {
	groups := map[string]map[uint64]*testGroup{"kept": {}, "discarded": {}}
	for {
		for key, groupsByTerm := range groups {
			g, term := recordHistory(t, key)
			groupsByTerm[term] = g
			if kept, discarded = groups["kept"][term], groups["discarded"][term]; kept != nil && discarded != nil {
				return kept, discarded
			}
		}
	}
}

// expectOrdinals compares each member's state with expected, once the member has applied lastKey.
func (g *testGroup) expectOrdinals(lastKey string, expected map[string]uint64) {
	g.t.Helper()
	for index, member := range g.members {
		var ordinals map[string]uint64
		waitUntil(g.t, "key="+lastKey, func() bool {
			member.node.WithState(func() { ordinals = maps.Clone(member.state.ordinals) })
			return ordinals[lastKey] != 0
		})
		if !maps.Equal(ordinals, expected) {
			g.t.Fatalf("member %d has ordinals=%v, expected %v", index+1, ordinals, expected)
		}
	}
}

// acceptLossOnceReachable repeats AcceptDataLoss while a status call fails before any acceptance is sent.
func acceptLossOnceReachable(t *testing.T, admin *Client) (err error) {
	waitUntil(t, "a status from every member", func() bool {
		var evidence string
		evidence, err = admin.AcceptDataLoss(t.Context())
		return err == nil || evidence != "" || !strings.Contains(err.Error(), "does not answer")
	})
	return err
}

// expectMemberRefusals repeats each call while a member is unreachable or its survey is incomplete.
func expectMemberRefusals(ctx context.Context, t *testing.T, admin *Client, code codes.Code, cause error) {
	t.Helper()
	expected := status.Error(code, cause.Error())
	for index, member := range admin.members {
		var err error
		waitUntil(t, "a complete survey", func() bool {
			_, err = member.AcceptDataLoss(ctx, &pb.GroupEmpty{})
			return errors.Is(err, expected) || status.Code(err) != codes.Unavailable
		})
		if !errors.Is(err, expected) {
			t.Fatalf("AcceptDataLoss on member %d = %v, expected %v", index+1, err, expected)
		}
	}
}

func TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded(t *testing.T) {
	returned, g := recordHistoriesInOneTerm(t)
	g.startAfterLostCommit()
	admin := g.newClient(Caller{Role: machine.RoleAdmin})
	var earlierComparison logComparison
	waitUntil(t, "a successful comparison of the logs of one history", func() bool {
		var err error
		earlierComparison, err = admin.compareLogs(t.Context(), nil)
		return err == nil
	})

	g.killMember(g.members[2])
	requireNoError(t, os.RemoveAll(g.members[2].directory))
	requireNoError(t, os.Rename(returned.members[2].directory, g.members[2].directory))
	g.startAfterLostCommit()
	if err := acceptLossOnceReachable(t, admin); !errors.Is(err, core.ErrDivergedLogs) {
		t.Fatalf("AcceptDataLoss = %v, expected ErrDivergedLogs", err)
	}
	// A member compares no logs itself. It refuses a call without a comparison, and a comparison from before the disk's return.
	expectMemberRefusals(t.Context(), t, admin, codes.Unavailable, core.ErrStaleComparison)
	staleCtx := metadata.AppendToOutgoingContext(t.Context(), incarnationsHeader, earlierComparison.incarnations)
	expectMemberRefusals(staleCtx, t, admin, codes.Unavailable, core.ErrStaleComparison)
	g.expectLossReports(g.members...)

	for _, member := range g.members {
		g.killMember(member)
	}
	for _, member := range g.members[:2] {
		requireNoError(t, os.RemoveAll(member.directory))
	}
	g.restartAllMembers()
	g.expectLossReports(g.members...)
	requireNoError(t, acceptLossOnceReachable(t, admin))
	g.addKey("later")
	g.expectOrdinals("later", map[string]uint64{"kept": 1, "later": 2})
}
