package cli

import "github.com/spf13/cobra"

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Create, run and administer a cluster",
		newClusterUpCommand(),
		newClusterInitCommand(),
		newClusterStatusCommand(),
		newClusterSetCommand(),
		newClusterRestartCommand(),
		newClusterRotateCommand(),
		newClusterBackupCommand(),
		newClusterRestoreCommand(),
	)
}
