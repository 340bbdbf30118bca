package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

// getPreference follows the cluster file.
func (e *Environment) getPreference() succession.Preference {
	cluster := e.network.GetCluster()
	hasRemotePeer := slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool {
		return node.ID.Role == e.ID.Role && node.ID.Group == e.ID.Group && node.ID != e.ID &&
			(cluster.HasSimulatedSites || node.GetHost() != e.node.GetHost())
	})
	if !hasRemotePeer {
		return succession.Preference{}
	}
	return succession.Preference{IsEnabled: true, Rank: placement.RankCandidate(cluster, e.ID)}
}

func (e *Environment) registerSiteMetrics() {
	e.Metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_node_site_rank",
			Help: "The index of the node's site among the preferred sites, from 0.",
		}, func() float64 {
			cluster := e.network.GetCluster()
			return float64(cluster.GetSiteRank(cluster.GetSite(e.ID)))
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_critical_sites",
			Help: "Sites whose loss would stop a group, the finders or the gateways, by the node's cluster file.",
		}, func() float64 { return float64(len(placement.ListRisks(e.network.GetCluster()))) }),
	)
}
