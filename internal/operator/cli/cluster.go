package cli

import "github.com/spf13/cobra"

func newClusterCommand(extension Extension) *cobra.Command {
	return newGroupCommand("cluster", "Create, run and administer a cluster",
		newClusterUpCommand(extension),
		newClusterInitCommand(),
		newClusterBootstrapCommand(),
		newClusterStatusCommand(),
		newClusterSetCommand(),
		newClusterSetSitesCommand(),
		newClusterAddCommand(),
		newClusterRemoveCommand(),
		newClusterRestartCommand(),
		newClusterFinishUpgradeCommand(),
		newClusterRotateCommand(),
		newClusterBackupCommand(),
		newClusterRestoreCommand(),
		newClusterAcceptLossCommand(),
		newClusterCompleteLegsCommand(),
	)
}
