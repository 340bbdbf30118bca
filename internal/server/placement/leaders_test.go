package placement_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

// countLeadersByHost counts the replica with the lowest rank of each group, the first of equal ones.
func countLeadersByHost(cluster *config.Cluster, role config.Role, groupCount int) map[string]int {
	counts := map[string]int{}
	for group := range uint32(groupCount) {
		leader := slices.MinFunc(cluster.ListNodes(role, group+1), func(left, right config.Node) int {
			return cmp.Compare(placement.RankCandidate(cluster, left.ID), placement.RankCandidate(cluster, right.ID))
		})
		counts[leader.GetHost()]++
	}
	return counts
}

func TestLeadersOfEachRoleAreSpreadOverTheMachinesOfTheBestSite(t *testing.T) {
	t.Parallel()
	for hosts, expected := range map[string]map[string]int{
		"a1 a2 a3":          {"a1": 2, "a2": 2, "a3": 2},
		"a1 a2 b1 b2 c1 c2": {"a1": 3, "a2": 3},
	} {
		cluster := createCluster(t, hosts, "ledger_count=6", "shard_count=6")
		for _, role := range []config.Role{config.RoleLedger, config.RoleCoordinator} {
			if actual := countLeadersByHost(cluster, role, 6); !maps.Equal(actual, expected) {
				t.Errorf("hosts %q have the %s leaders %v, expected %v", hosts, role, actual, expected)
			}
		}
	}
}

func TestFirstTwoSitesShareTheLeaders(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, "a1 b1 c1", "ledger_count=6", "shard_count=2")
	cluster.SharesLeaders = true
	for role, groupCount := range map[config.Role]int{config.RoleLedger: 6, config.RoleCoordinator: 2} {
		expected := map[string]int{"a1": groupCount / 2, "b1": groupCount / 2}
		if actual := countLeadersByHost(cluster, role, groupCount); !maps.Equal(actual, expected) {
			t.Errorf("the %s leaders are %v, expected %v", role, actual, expected)
		}
	}
	if actual := countLeadersByHost(cluster, config.RoleLedger, 1); actual["a1"] != 1 {
		t.Errorf("ledger 1 has the leader %v, expected one on a1", actual)
	}
	finders := cluster.ListNodes(config.RoleFinder, 0)
	if finders[1].GetHost() != "b1" || placement.RankCandidate(cluster, finders[1].ID) >= placement.RankCandidate(cluster, finders[0].ID) {
		t.Errorf("the finders are %v, expected a preferred one on b1", finders)
	}
}

func TestFindersOfOneSiteHaveTheSameRank(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, "a1 a2 a3")
	finders := cluster.ListNodes(config.RoleFinder, 0)
	if first, second := placement.RankCandidate(cluster, finders[0].ID), placement.RankCandidate(cluster, finders[1].ID); first != second {
		t.Errorf("the finders have the ranks %d and %d, expected equal ones", first, second)
	}
}
