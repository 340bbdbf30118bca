package placement

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
)

// RankCandidate orders the nodes that can take one role, from the lowest rank: by site and, within the best site, the
// replica of listPreferredLeaders first. A leader needs two to four times the CPU time of a follower, and elections
// favor the machines that start first. See journal/decisions/leader-preference.md.
func RankCandidate(cluster *config.Cluster, id config.NodeID) int {
	isPreferred := slices.Contains(listPreferredLeaders(cluster), id)
	if id.Role == config.RoleFinder && cluster.SharesLeaders {
		// The first site leads ledger 1, which is usually the busiest.
		isPreferred = cluster.GetSiteRank(cluster.GetSite(id)) == 1
	}
	return 2*getLeaderSiteRank(cluster, id) + rankCondition(!isPreferred)
}

func getLeaderSiteRank(cluster *config.Cluster, id config.NodeID) int {
	siteRank := cluster.GetSiteRank(cluster.GetSite(id))
	if cluster.SharesLeaders {
		return max(siteRank-1, 0)
	}
	return siteRank
}

// listPreferredLeaders returns one replica of each group. It is in the group's best site, on the machine with the
// fewest leaders of the same role among the preceding groups.
func listPreferredLeaders(cluster *config.Cluster) (leaders []config.NodeID) {
	type candidate struct {
		id       config.NodeID
		host     string
		siteRank int
	}
	groups := map[config.NodeID][]candidate{}
	for _, node := range cluster.Nodes {
		group := config.NodeID{Role: node.ID.Role, Group: node.ID.Group}
		groups[group] = append(groups[group], candidate{node.ID, node.GetHost(), getLeaderSiteRank(cluster, node.ID)})
	}
	leaderCounts := map[string]int{}
	for _, role := range []config.Role{config.RoleLedger, config.RoleCoordinator} {
		roleLeaderCounts := map[string]int{}
		for group := (config.NodeID{Role: role, Group: 1}); len(groups[group]) > 0; group.Group++ {
			leader := slices.MinFunc(groups[group], func(left, right candidate) int {
				return cmp.Or(
					cmp.Compare(left.siteRank, right.siteRank),
					cmp.Compare(roleLeaderCounts[left.host], roleLeaderCounts[right.host]),
					cmp.Compare(leaderCounts[left.host], leaderCounts[right.host]),
					cmp.Compare(cluster.GetSiteRank(cluster.GetSite(left.id)), cluster.GetSiteRank(cluster.GetSite(right.id))),
					cmp.Compare(left.id.Member, right.id.Member))
			})
			roleLeaderCounts[leader.host]++
			leaderCounts[leader.host]++
			leaders = append(leaders, leader.id)
		}
	}
	return leaders
}
