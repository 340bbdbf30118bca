// Package cli implements the cervane command, with one file for each subcommand.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/version"
)

// Run executes a command line and returns the exit status. The first SIGINT or
// SIGTERM cancels the command's context; a second one ends the process.
func Run(extension Extension, arguments []string, input io.Reader, output, errorOutput io.Writer) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)

	root := newRootCommand(extension)
	root.SetArgs(arguments)
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(errorOutput)
	// The completion command keeps the output that is set when it is created.
	root.InitDefaultCompletionCmd()
	explainArgumentErrors(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(errorOutput, "cervane:", err)
		return 1
	}
	return 0
}

func newRootCommand(extension Extension) *cobra.Command {
	root := &cobra.Command{
		Use:           "cervane",
		Short:         "Net circular debts and settle them atomically across ledgers",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool(jsonFlagName, false, "print the result as JSON")
	root.SetFlagErrorFunc(addHelpHint)
	root.AddCommand(
		newAccountCommand(),
		newActionsCommand(),
		newApprovalCommand(),
		newAuditCommand(),
		newBackupCommand(),
		newClusterCommand(extension),
		newCycleCommand(),
		newDayCommand(),
		newEventsCommand(),
		newLedgerCommand(),
		newMachineCommand(),
		newObligationCommand(),
		newParticipantCommand(),
		newPositionCommand(),
		newAdviceCommand(),
		newStatementCommand(),
		newNetCommand(),
		newNodeCommand(extension.NodeFaults),
		newTokenCommand(),
		newWithdrawalCommand(),
		newTradeCommand(),
	)
	root.AddCommand(extension.Commands...)
	return root
}

func addHelpHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
}

// explainArgumentErrors makes each command below parent answer a wrong number of
// arguments with its usage, and an unknown subcommand with the known ones.
// Cobra's default for the latter is to print help and succeed.
func explainArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(group *cobra.Command, _ []string) error { return group.Help() }
		}
		if validate := command.Args; validate != nil {
			command.Args = func(_ *cobra.Command, arguments []string) error {
				if validate(command, arguments) == nil {
					return nil
				}
				return addHelpHint(command, describeArgumentError(command, arguments))
			}
		}
		explainArgumentErrors(command)
	}
}

func describeArgumentError(command *cobra.Command, arguments []string) error {
	if !command.HasSubCommands() || len(arguments) == 0 {
		return fmt.Errorf("got the arguments %q, expected \"%s\"", arguments, command.UseLine())
	}
	var names []string
	for _, subcommand := range command.Commands() {
		names = append(names, subcommand.Name())
	}
	return fmt.Errorf("unknown command %q for %q, expected one of %s",
		arguments[0], command.CommandPath(), strings.Join(names, ", "))
}

// newGroupCommand returns a command that only holds subcommands.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary}
	group.AddCommand(subcommands...)
	return group
}
