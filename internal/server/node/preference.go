package node

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/config"
)

// getPreference follows the cluster file.
func (e *Environment) getPreference() succession.Preference {
	cluster := e.network.GetCluster()
	hasRemotePeer := slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool {
		return node.ID.Role == e.ID.Role && node.ID.Group == e.ID.Group && node.ID != e.ID &&
			(cluster.HasSimulatedSites || node.GetHost() != e.node.GetHost())
	})
	return succession.Preference{IsEnabled: hasRemotePeer, SiteRank: cluster.GetSiteRank(cluster.GetSite(e.ID))}
}
