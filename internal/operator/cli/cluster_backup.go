package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterBackupCommand() *cobra.Command {
	var maxPause time.Duration
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster's state into a new directory",
		Long: `Write a snapshot of every ledger and coordinator shard.

Postings, transfers and reads continue. New cycles are paused until those in
flight have ended and each group has captured its snapshot, so that the backup
holds every cycle whole. The backup is as confidential as the nodes' disks.`,
		Args: cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&maxPause, "max-pause", 30*time.Second,
		"give up, and resume the ledgers, after this `duration`")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		manifest, err := access.CreateBackup(command.Context(), arguments[0], maxPause)
		if err != nil {
			return err
		}
		return printResult(command, manifest, func(writer io.Writer) {
			var totalBytes int64
			for _, group := range manifest.Groups {
				totalBytes += group.Bytes
			}
			fmt.Fprintf(writer, "Wrote %d snapshots (%.1f MiB) to %s. New cycles were paused for %d ms.\n",
				len(manifest.Groups), float64(totalBytes)/(1<<20), arguments[0], manifest.PauseMS)
		})
	})
	return command
}
