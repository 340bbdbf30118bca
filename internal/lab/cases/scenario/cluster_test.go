package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/cases/scenario"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// The tests of this file need Raft, so they run on real processes.

func TestScenariosPassOnASmallCluster(t *testing.T) {
	longtest.SkipIfShort(t)
	// The other watcher lag scenarios differ only in their parameters; watcher_lag_test.go has those cases.
	names := []string{"contention-capped", "stale-graph-3000", "watcher-lag-unguarded"}
	for _, listed := range scenario.List() {
		if !slices.Contains(names, listed.Name) {
			continue
		}
		t.Run(listed.Name, func(t *testing.T) {
			t.Parallel()
			result, err := listed.BuildCase(scenario.Options{Seed: 1, Scale: 0.02}).Run(t.Context(), cases.Options{
				Cluster: cluster.Options{
					Directory: t.TempDir(), Overrides: []string{"ledger_count=4", "replica_count=1"},
				},
			})
			// Whether a run hits the moment before the first timeout depends on the
			// machine's speed. The promises must hold either way.
			if report := result.GetLastReport(); report != nil && strings.HasPrefix(listed.Name, "watcher-lag") {
				err = report.Audit.GetError()
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// shortTimeouts make a fault of 10 s outlast every deadline of a two-hop cycle.
var shortTimeouts = []string{"first_timeout=3s", "stagger=1s", "max_stagger=3s", "max_clock_skew=200ms"}

// replayWithFaults sends generated traffic for length, and requires a clean audit. With
// faults, the audit reads each event stream twice, so it also compares successive leaders.
func replayWithFaults(
	t *testing.T, started *clustertest.Cluster, length time.Duration, faults ...fault.Fault,
) *replay.Report {
	t.Helper()
	parameters := workload.NewDefaultParameters()
	parameters.LedgerCount, parameters.ParticipantCount = started.Config.Settings.LedgerCount, 500
	parameters.Duration, parameters.Rate = length, 100
	generator, err := workload.New(parameters)
	if err != nil {
		t.Fatal(err)
	}
	day := replay.NewGeneratedDay(generator)
	day.Faults = faults
	report, err := replay.Run(t.Context(), started.Access, day, replay.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report.Outcomes["SETTLED"] == 0 {
		t.Fatalf("outcomes=%v, expected settled cycles", report.Outcomes)
	}
	return report
}

func buildFault(action fault.Action, target string, at, duration time.Duration) fault.Fault {
	return fault.Fault{
		Action: action, Target: target, AtMS: at.Milliseconds(), DurationMS: new(duration.Milliseconds()),
	}
}

func TestSettledCyclesSurviveKillingEveryNode(t *testing.T) {
	replayWithFaults(t, clustertest.Start(t, shortTimeouts...), 4*time.Second,
		buildFault(fault.ActionKill, "all", 2*time.Second, time.Second))
}

func TestLeadersPausedPastEveryDeadlineChangeNothing(t *testing.T) {
	replayWithFaults(t, clustertest.Start(t, shortTimeouts...), 13*time.Second,
		buildFault(fault.ActionPause, "ledger/2/leader", time.Second, 10*time.Second),
		buildFault(fault.ActionPause, "coordinator/leader", 2*time.Second, 10*time.Second))
}

func TestIsolatedLeaderCatchesUpFromASnapshotAndLeadsAgain(t *testing.T) {
	started := clustertest.Start(t, append([]string{"snapshot_bytes=8192"}, shortTimeouts...)...)
	report := replayWithFaults(t, started, 10*time.Second,
		buildFault(fault.ActionPartition, "ledger/2/leader", time.Second, 6*time.Second))
	isolated, group := report.Faults[0].Nodes[0], started.NewGroupClient(config.RoleLedger, 2)
	defer group.Close()
	expected := readOpenState(t, group)
	// The isolated member leads first, with the state that it built under load,
	// and last, so that it has to win an election whoever led before.
	for offset := range uint32(groupSize + 1) {
		member := isolated
		member.Member = (isolated.Member-1+offset)%groupSize + 1
		electMember(t, started, group, member)
		if actual := readOpenState(t, group); !proto.Equal(actual, expected) {
			t.Errorf("node %s has status=%v, expected the accounts, the obligations and status=%v",
				member, actual.Status, expected.Status)
		}
	}
}

const groupSize = 3

// electMember makes elected the leader of group. Members campaign in a fixed
// order, so killing leaders alone never elects the last one. The third member is
// therefore cut off first, until its log is too short to win.
func electMember(t *testing.T, started *clustertest.Cluster, group *replica.Client, elected config.NodeID) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		started.RequireReady()
		statuses := group.GetStatus(t.Context())
		leaderIndex := slices.IndexFunc(statuses, func(status *pb.MemberStatus) bool {
			return status.GetRole() == pb.MemberRole_MEMBER_ROLE_LEADER
		})
		leader, rival := elected, elected
		leader.Member = uint32(leaderIndex + 1)
		switch leader.Member {
		case elected.Member:
			return nil
		case 0:
			return fmt.Errorf("the group of %s has no leader", elected)
		}
		rival.Member = 1 + 2 + 3 - leader.Member - elected.Member
		_, healRival := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: rival.String()})
		getLastIndex := func() uint64 { return group.GetStatus(t.Context())[elected.Member-1].GetLastIndex() }
		partitionIndex := getLastIndex()
		clustertest.WaitUntil(t, func() error {
			if lastIndex := getLastIndex(); lastIndex < partitionIndex+3 {
				return fmt.Errorf("node %s has last_index=%d, expected 3 entries after %d",
					elected, lastIndex, partitionIndex)
			}
			return nil
		})
		_, restartLeader := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: leader.String()})
		healRival()
		readOpenState(t, group)
		restartLeader()
		return fmt.Errorf("node %s was not the leader", elected)
	})
}

// readOpenState returns a ledger's state without the fields that follow its clock.
func readOpenState(t *testing.T, group *replica.Client) *pb.LedgerQueryResult {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	encoded, err := group.Query(ctx, pb.Encode(query), replica.Linearizable)
	state := &pb.LedgerQueryResult{}
	if err := errors.Join(err, state.UnmarshalVT(encoded)); err != nil || len(state.Accounts) == 0 {
		t.Fatalf("the open state has %d accounts and error=%v", len(state.Accounts), err)
	}
	state.TimeMs, state.Cursor, state.Status.TimeMs, state.Status.Cursor, state.Status.WatermarksMs = 0, 0, 0, 0, nil
	return state
}
