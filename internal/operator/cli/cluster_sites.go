package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

// reportSiteRisks warns of each site whose loss would stop a group, the finders or the gateways.
func reportSiteRisks(command *cobra.Command, cluster *config.Cluster) {
	for _, risk := range placement.ListRisks(cluster) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", risk)
	}
}
