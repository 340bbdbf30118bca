package cli

import (
	"context"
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
		command.PrintErrf("The statements up to %s have moved. Keep their location and its key until \"cervane backup copy-days\" "+
			"has copied them to another, because the log archive's disk has at most one further copy.\n", swap.FormatDate(lastDate))
	}
}

func newBackupCopyDaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy-days [BACKUP]",
		Short: "Copy the closed days that have moved into the location of the continuous backup",
		Long: `Without BACKUP, it stores the log archive's copy of each record that the location lacks or has damaged.
After a restore, pass the earlier location as BACKUP, which is not changed.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := &backupFlags{cluster: addClusterFlag(command)}
	command.Flags().StringVar(&flags.keyFile, "key", "", "the key `file` of BACKUP (default: the cluster's)")
	command.RunE = flags.cluster.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		recordCount, err := copyMovedDays(command.Context(), access, flags, arguments)
		if err == nil {
			err = recovery.CheckMovedDays(command.Context(), access)
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]int{"record_count": recordCount}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Copied %d records. Run \"cervane day verify\" before you delete an earlier location.\n", recordCount)
		})
	})
	return command
}

func copyMovedDays(ctx context.Context, access *cluster.Access, flags *backupFlags, arguments []string) (recordCount int, err error) {
	if len(arguments) == 0 {
		return recovery.RepairMovedDays(ctx, access)
	}
	source, err := flags.findSource(arguments[0])
	if err != nil {
		return 0, err
	}
	return recovery.CopyMovedDays(ctx, access, source)
}
