package cluster_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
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

func waitForExclusion(t *testing.T, started *clustertest.Cluster, excludedID config.NodeID) {
	t.Helper()
	group := started.NewGroupClient(excludedID.Role, excludedID.Group)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		for _, member := range group.GetStatus(t.Context()) {
			expected := []uint64{uint64(excludedID.Member)}
			if member.MemberId != expected[0] && !slices.Equal(member.ExcludedMemberIds, expected) {
				return fmt.Errorf("member %d excludes %v, expected %v",
					member.MemberId, member.ExcludedMemberIds, expected)
			}
		}
		return nil
	})
}

func TestRestartsWhileOneMemberOfEveryGroupIsDown(t *testing.T) {
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	first, second, third := listMembers(started, 1), listMembers(started, 2), listMembers(started, 3)
	releaseThird := killNodes(started, third)
	for _, id := range third {
		waitForExclusion(t, started, id)
	}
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
