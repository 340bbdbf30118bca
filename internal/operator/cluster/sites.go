package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
)

// SetSites gives each "HOST@SITE" of hosts its site, and moves no node. Unless preferredSites is nil, it replaces the
// preferred sites. Otherwise a cluster that had no sites prefers them in the order of hosts.
func (a *Access) SetSites(ctx context.Context, hosts, preferredSites []string) error {
	machines, err := config.ParseMachines(hosts)
	if err != nil {
		return err
	}
	sites, err := normalizeSites(preferredSites)
	if err != nil {
		return err
	}
	change := func(cluster *config.Cluster) error {
		if len(cluster.ListSites()) == 0 {
			cluster.PreferredSites = listSites(machines)
		}
		for _, machine := range machines {
			known, isKnown := cluster.GetMachine(machine.Host)
			switch {
			case !isKnown || a.IsLocal():
				return fmt.Errorf("host %q is not in the cluster file as a separate machine", machine.Host)
			case machine.Site == "":
				return fmt.Errorf("host %q: expected HOST@SITE", machine.Host)
			}
			known.Site = machine.Site
			cluster.SetMachine(known)
		}
		cluster.PreferredSites = slices.DeleteFunc(cluster.PreferredSites, func(site string) bool {
			return !slices.Contains(cluster.ListSites(), site)
		})
		if preferredSites != nil {
			cluster.PreferredSites, cluster.SharesLeaders = slices.Clone(sites), false
		}
		return cluster.ValidateMachines()
	}
	if err := change(a.Config.Clone()); err != nil {
		return err
	}
	// A node of release 0.4.0 could not start with a cluster file that has sites.
	if len(a.Config.ListSites()) == 0 {
		if err := a.GetUpgradeState(ctx).CheckFinished(); err != nil {
			return err
		}
	}
	return a.ChangeCluster(ctx, "set the sites", change)
}
