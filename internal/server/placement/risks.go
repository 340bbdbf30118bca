package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/server/config"
)

// Risk says what the loss of one site would stop.
type Risk struct {
	Site string
	// Groups names the ledgers and shards that have a majority of their replicas in Site.
	Groups []string
	// Roles lists the gateways' and the finders' role if Site has all of its nodes.
	Roles []config.Role
}

// ListRisks returns a Risk for each site whose loss the cluster would not survive, in the order of the cluster file.
func ListRisks(cluster *config.Cluster) (risks []Risk) {
	for _, site := range cluster.ListSites() {
		countNodes := func(role config.Role, group uint32) (siteCount, totalCount int) {
			for _, node := range cluster.Nodes {
				if node.ID.Role == role && node.ID.Group == group {
					totalCount++
					siteCount += rankCondition(cluster.GetSite(node.ID) == site)
				}
			}
			return siteCount, totalCount
		}
		risk := Risk{Site: site}
		for _, id := range cluster.Settings.ListGroups() {
			if isMajority(countNodes(id.Role, id.Group)) {
				risk.Groups = append(risk.Groups, id.GetGroupName())
			}
		}
		for _, role := range []config.Role{config.RoleFinder, config.RoleGateway} {
			if siteCount, totalCount := countNodes(role, 0); totalCount > 0 && siteCount == totalCount {
				risk.Roles = append(risk.Roles, role)
			}
		}
		if len(risk.Groups)+len(risk.Roles) > 0 {
			risks = append(risks, risk)
		}
	}
	return risks
}

// String returns a sentence.
func (r Risk) String() string {
	var parts []string
	if len(r.Groups) > 0 {
		parts = append(parts, "a majority of the replicas of "+SummarizeGroups(r.Groups))
	}
	for _, role := range r.Roles {
		parts = append(parts, fmt.Sprintf("every %s", role))
	}
	return fmt.Sprintf("The cluster would not survive the loss of site %s, which has %s.", r.Site, strings.Join(parts, " and "))
}

// SummarizeGroups returns the names of groups, or their count if they are many.
func SummarizeGroups(groups []string) string {
	const maxListedCount = 3
	if len(groups) > maxListedCount {
		return fmt.Sprintf("%d groups", len(groups))
	}
	return strings.Join(groups, ", ")
}

// minSurvivingSiteCount is the fewest sites in which a group can survive the loss of any one.
const minSurvivingSiteCount = 3

// CheckMajorities returns an error if a group's majority is in one site although the replicas are in enough sites to avoid that.
func CheckMajorities(cluster *config.Cluster) error {
	var sites []string
	for _, node := range cluster.Nodes {
		if site := cluster.GetSite(node.ID); node.ID.Role.IsReplicated() && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	replicaCount := cluster.Settings.ReplicaCount
	if min(len(sites), replicaCount) < minSurvivingSiteCount {
		return nil
	}
	for _, risk := range ListRisks(cluster) {
		if len(risk.Groups) > 0 {
			return fmt.Errorf("site %s would have a majority of the replicas of %s: replica_count=%d needs %d hosts outside that site",
				risk.Site, SummarizeGroups(risk.Groups), replicaCount, replicaCount/2+1)
		}
	}
	return nil
}
