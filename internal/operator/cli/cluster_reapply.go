package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterReapplyCommand() *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:   "reapply DIRECTORY",
		Short: "Repeat the writes that a restore has undone",
		Long: `Repeat on a restored cluster the writes that "cluster restore --previous" listed in DIRECTORY.

Each ledger's writes keep their order and their IDs, so neither a second run nor
a member's own retry applies one twice. Cycles are not repeated: the finder nets
their debts again. A write that its ledger would now reject is listed and not sent,
so that a later run can apply it; the command then exits with 1. Until then, the
debts on which cycles could spend that write's funds are held.

The writes first run on a temporary copy of each ledger, in DIRECTORY.`,
		Example: "  cervane cluster reapply restore-loss --cluster restored --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "report the results, and change nothing")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		result, err := access.ReapplyWrites(command.Context(), arguments[0], isDryRun)
		if err != nil {
			return err
		}
		err = printResult(command, result, func(writer io.Writer) { writeReapplyResult(writer, result, isDryRun) })
		if err == nil && len(result.Rejected) > 0 {
			err = errors.New("some writes are rejected and keep their IDs; remove the causes and repeat the command")
		}
		return err
	})
	return command
}

func writeReapplyResult(writer io.Writer, result *cluster.ReapplyResult, isDryRun bool) {
	fmt.Fprintln(writer, "KIND\tAPPLIED\tDUPLICATE\tREJECTED")
	for _, kind := range slices.Sorted(maps.Keys(result.CountsByKind)) {
		counts := result.CountsByKind[kind]
		fmt.Fprintf(writer, "%s\t%d\t%d\t%d\n", kind, counts.Applied, counts.Duplicate, counts.Rejected)
	}
	fmt.Fprintln(writer)
	for _, write := range result.Rejected {
		location := write.File
		if write.Line != 0 {
			location += fmt.Sprintf(", line %d", write.Line)
		}
		fmt.Fprintf(writer, "%s: %s is rejected: %s.\n", location, write.Kind, write.Cause)
	}
	if len(result.HeldDebts) > 0 {
		fmt.Fprintf(writer, "Debts on hold, so that no cycle spends the funds of those writes: %d; --json lists them. "+
			"Repeat the command once the cycles have settled. If a write cannot be funded, "+
			"\"cervane obligation release\" ends a hold.\n", len(result.HeldDebts))
	}
	writeUnknownLoss(writer, result.Loss)
	if len(result.DifferingSettings) > 0 {
		fmt.Fprintf(writer, "The previous cluster had other settings; see \"cervane cluster set\" and \"add\": %s\n",
			strings.Join(result.DifferingSettings, " "))
	}
	if isDryRun {
		fmt.Fprintln(writer, "This was a dry run: nothing has changed.")
	}
}
