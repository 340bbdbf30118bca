package config

import "strconv"

// SimulatedSiteCount is the number of sites over which a local cluster can pretend to spread its nodes.
const SimulatedSiteCount = 3

// GetSimulatedSite returns a site from 1 to SimulatedSiteCount, as package placement would choose it: the nodes of each
// group or role take the sites in turn, and the log archives start at the second.
func (id NodeID) GetSimulatedSite() uint32 {
	index := id.Member - 1
	if id.Role == RoleArchive {
		index++
	}
	return index%SimulatedSiteCount + 1
}

func formatSimulatedSite(site uint32) string { return strconv.Itoa(int(site)) }

// SimulateSites sets HasSimulatedSites, and prefers the sites in ascending order.
func (c *Cluster) SimulateSites() {
	c.HasSimulatedSites = true
	c.PreferredSites = c.ListSites()
}
