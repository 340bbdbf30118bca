package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listMembers returns one member of every group, as a machine would host them.
func listMembers(started *clustertest.Cluster, member uint32) []config.NodeID {
	return slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
		return !id.Role.IsReplicated() || id.Member != member
	})
}

func killNodes(started *clustertest.Cluster, ids []config.NodeID) (release func()) {
	var releases []func()
	for _, id := range ids {
		releases = append(releases, started.StopProcess(id, false))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

func TestRestartsWhileOneMemberOfEveryGroupIsDown(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	first, second, third := listMembers(started, 1), listMembers(started, 2), listMembers(started, 3)
	releaseThird := killNodes(started, third)
	running.waitForProgress()
	restartNodes := func(ids []config.NodeID, isWiped bool) {
		release := killNodes(started, ids)
		for _, id := range ids {
			if !isWiped {
				break
			}
			if err := os.RemoveAll(started.GetDataDirectory(id)); err != nil {
				t.Fatal(err)
			}
		}
		release()
		running.waitForProgress()
		clustertest.WaitUntil(t, func() error {
			return started.WaitUntilReady(t.Context(), slices.Concat(first, second)...)
		})
	}
	restartNodes(second, false)
	restartNodes(first, true)
	restartNodes(slices.Concat(first, second), false)

	releaseThird()
	started.RequireReady()
	killNodes(started, first)
	running.waitForProgress()
	running.requireLedgersAgree(api)
}

func TestMovingPartitionStopsNoGroup(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	// A machine hosts the same replica of every group.
	setLinkBlocks := func(machine uint32, blocks ...*pb.LinkBlock) {
		for _, id := range listMembers(started, machine) {
			require.NoError(t, started.SetFaultState(t.Context(), id, &pb.FaultState{Sequence: time.Now().UnixNano(), LinkBlocks: blocks}))
		}
	}
	isolation := &pb.LinkBlock{Inbound: true, Outbound: true, ReachableNodes: []string{auth.AdminID.String()}}
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	readTimeMS := func() (timeMS int64) {
		for _, member := range group.GetStatus(t.Context()) {
			timeMS = max(timeMS, member.TimeMs)
		}
		return timeMS
	}
	// Release 0.4.0 excluded a replica after 3 s, and needed both others to readmit it.
	const partitionDuration = 5 * time.Second
	for machine := uint32(1); machine <= 3; machine++ {
		setLinkBlocks(machine, isolation)
		setLinkBlocks(machine - 1)
		endMS := time.Now().Add(partitionDuration).UnixMilli()
		running.waitForProgress()
		clustertest.WaitUntil(t, func() error {
			if timeMS := readTimeMS(); timeMS < endMS {
				return fmt.Errorf("ledger 1 has time_ms=%d, expected at least %d", timeMS, endMS)
			}
			return nil
		})
	}
	setLinkBlocks(3)
	started.RequireReady()
	running.requireLedgersAgree(api)
}

func TestFourOfFiveReplicasResumeAfterAReboot(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0", "replica_count=5")
	api := started.NewOperatorClient()
	depositOnFirstLedger(t, api, "first")
	killNodes(started, listMembers(started, 5))
	rebootedIDs := slices.Concat(listMembers(started, 1), listMembers(started, 2), listMembers(started, 3), listMembers(started, 4))
	release := killNodes(started, rebootedIDs)
	removeVotingRecords(t, started, rebootedIDs)
	release()
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

// removeVotingRecords has the effect of a reboot on replicas that are stopped.
func removeVotingRecords(t *testing.T, started *clustertest.Cluster, ids []config.NodeID) {
	for _, id := range ids {
		require.NoError(t, os.Remove(node.GetRecordPath(started.Config.ID, id, 0)))
	}
}

func TestTwoMembersRestartAsTheThirdFails(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	depositOnFirstLedger(t, api, "first")
	release := killNodes(started, firstLedgerIDs[:2])
	killNodes(started, firstLedgerIDs[2:])
	release()
	if balance := depositOnFirstLedger(t, api, "second").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestFormerDataDirectoriesDoNotSkipTheThirdReplica(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	movedIDs := firstLedgerIDs[:2]
	setDataDirectory := func(id config.NodeID, name string) {
		path := filepath.Join(filepath.Dir(started.GetLogPath(id)), "node.toml")
		file, err := config.LoadNodeFile(path)
		require.NoError(t, err)
		file.DataDirectory = name
		require.NoError(t, file.Save(path))
	}
	for _, id := range movedIDs {
		require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
		release := started.StopProcess(id, false)
		directory := filepath.Dir(started.GetDataDirectory(id))
		require.NoError(t, os.CopyFS(directory+"-moved", os.DirFS(directory)))
		setDataDirectory(id, "data-moved")
		release()
	}
	started.RequireReady()

	killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool {
		return slices.Contains(movedIDs, id)
	}))
	release := killNodes(started, movedIDs)
	for _, id := range movedIDs {
		setDataDirectory(id, "data")
	}
	release()
	const expected = "fenced until members [3] answer"
	clustertest.WaitUntil(t, func() error {
		if reason := started.GetNodeStatuses(ctx, movedIDs)[movedIDs[0]].GetNotReadyReason(); !strings.HasPrefix(reason, expected) {
			return fmt.Errorf("not_ready_reason=%q, expected %q", reason, expected)
		}
		return nil
	})
}
