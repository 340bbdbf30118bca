package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// warnOfMovedDays follows a command after which an operator might delete the location that has them.
func warnOfMovedDays(command *cobra.Command, access *cluster.Access) {
	var lastDate uint32
	for _, day := range recovery.ListMovedDayBounds(command.Context(), access) {
		lastDate = max(lastDate, day.Seal.Date)
	}
	if lastDate != 0 {
		command.PrintErrf("The statements up to %s exist only in the location to which they have moved, so keep it and its key. "+
			"They are readable while it is the continuous backup's, or after \"cervane backup copy-days\".\n", swap.FormatDate(lastDate))
	}
}

func newBackupCopyDaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy-days BACKUP",
		Short: "Copy the closed days that have moved to an earlier location into that of the continuous backup",
		Long:  `Run it after a restore, or after "backup enable" with a new location. BACKUP is not changed.`,
		Args:  cobra.ExactArgs(1),
	}
	flags := &backupFlags{cluster: addClusterFlag(command)}
	command.Flags().StringVar(&flags.keyFile, "key", "", "the key `file` of BACKUP (default: the cluster's)")
	command.RunE = flags.cluster.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		source, err := flags.findSource(arguments[0])
		if err != nil {
			return err
		}
		recordCount, err := recovery.CopyMovedDays(command.Context(), access, source)
		if err == nil {
			err = recovery.CheckMovedDays(command.Context(), access)
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]int{"record_count": recordCount}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Copied %d records. Run \"cervane day verify\" before you delete %s.\n", recordCount, arguments[0])
		})
	})
	return command
}
