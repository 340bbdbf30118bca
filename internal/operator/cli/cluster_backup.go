package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/backup"
)

// backupReport is the output of "cluster backup" and "cluster restore".
type backupReport struct {
	ClusterID  string    `json:"cluster_id"`
	CapturedAt time.Time `json:"captured_at"`
	// Directory is empty if nothing was written.
	Directory string `json:"directory,omitempty"`
	// JoinTokens has the token of each host of a cluster that is restored for separate machines.
	JoinTokens map[string]string `json:"join_tokens,omitempty"`
}

func newClusterBackupCommand() *cobra.Command {
	var attachTimeout time.Duration
	var skipsMovedDays bool
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster's state into a new directory",
		Long: `Copy the log archives once, with every write that has been confirmed, and the closed days
that have moved to the continuous backup's location. Nothing is paused.

The backup is encrypted, but DIRECTORY also holds its key, ` + backup.KeyFileName + `. Keep that file
elsewhere if the directory leaves your control. "cervane backup enable" starts a continuous backup.`,
		Args: cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&attachTimeout, "wait", 30*time.Second, "wait this `duration` for a group that is detached from its log archive")
	command.Flags().BoolVar(&skipsMovedDays, "without-moved-days", false, "omit the closed days that have moved, of which no second copy is then made")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		capturedAt, err := recovery.CreateBackup(command.Context(), access, arguments[0], attachTimeout)
		if err != nil {
			return err
		}
		if skipsMovedDays {
			warnOfMovedDays(command, access)
		} else if err := recovery.AddMovedDays(command.Context(), access, arguments[0]); err != nil {
			return fmt.Errorf("%s restores the state at %s, but may lack moved days: %w", arguments[0], formatStateTime(capturedAt), err)
		}
		report := backupReport{ClusterID: access.Config.ID, CapturedAt: capturedAt, Directory: arguments[0]}
		return printResult(command, report, func(writer io.Writer) {
			fmt.Fprintf(writer, "Wrote the state at %s to %s, with its key in %s.\n", formatStateTime(capturedAt), arguments[0], backup.KeyFileName)
		})
	})
	return command
}
