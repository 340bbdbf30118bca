package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

func newClusterSetSitesCommand() *cobra.Command {
	var preferredSites []string
	command := &cobra.Command{
		Use:   "set-sites [HOST@SITE...]",
		Short: "Name the machines' sites, or choose the sites for leaders",
		Long: `Record the site of each HOST. The first time, list every machine of the cluster.
No node moves or restarts. Leaders follow the preferred sites within seconds.`,
		Example: `  cervane cluster set-sites a1@london b1@paris c1@oslo
  cervane cluster set-sites --preferred-sites paris,london`,
	}
	command.Flags().StringSliceVar(&preferredSites, "preferred-sites", nil,
		"the `sites` for leaders and the active finder, the best first (default: unchanged, or at first as listed)")
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, hosts []string, access *cluster.Access) error {
		if len(hosts) == 0 && preferredSites == nil {
			return errors.New("expected a HOST@SITE or --preferred-sites")
		}
		if err := access.SetSites(command.Context(), hosts, preferredSites); err != nil {
			return err
		}
		return printPlacement(command, access.Config, "Saved.")
	})
	return command
}

// reportSiteRisks warns of each site whose loss would stop a group, the finders or the gateways.
func reportSiteRisks(command *cobra.Command, cluster *config.Cluster) {
	for _, risk := range placement.ListRisks(cluster) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s\n", risk)
	}
}

// writeSiteRows sums up the nodes of each site, if they have one.
func writeSiteRows(writer io.Writer, rows []nodeRow) {
	type siteTotals struct{ nodeCount, readyCount, leaderCount int }
	var sites []string
	totalsBySite := map[string]*siteTotals{}
	for _, row := range rows {
		if row.Site == "" {
			return
		}
		if totalsBySite[row.Site] == nil {
			sites, totalsBySite[row.Site] = append(sites, row.Site), &siteTotals{}
		}
		totals := totalsBySite[row.Site]
		totals.nodeCount++
		if row.Ready {
			totals.readyCount++
		}
		if row.Leader {
			totals.leaderCount++
		}
	}
	var lines []string
	for _, site := range sites {
		totals := totalsBySite[site]
		lines = append(lines, fmt.Sprintf("%s\t%d of %d\t%d", site, totals.readyCount, totals.nodeCount, totals.leaderCount))
	}
	fmt.Fprintf(writer, "\nSITE\tREADY\tLEADERS\n%s\n", strings.Join(lines, "\n"))
}
