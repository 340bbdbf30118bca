package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/machines"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newMachineCommand() *cobra.Command {
	return newGroupCommand("machine", "Add, run, list and remove the machines of a cluster",
		newMachineAddCommand(), newMachineJoinCommand(), newMachineRunCommand(),
		newMachineListCommand(), newMachineSyncCommand(), newMachineRemoveCommand())
}

func newMachineAddCommand() *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "add HOST[@SITE]",
		Short: "Print the token with which a machine joins",
		Long: `List HOST in the cluster file, as a spare unless it has nodes, and print its join
token. The token admits that host once. Repeat the command for a new token, as for
a machine that was installed again.`,
		Example: "  cervane machine add a2.example.com@london --cluster production",
		Args:    cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&lifetime, "lifetime", machines.DefaultTokenLifetime, "the `duration` within which the machine must be admitted")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		tokens, err := access.AddMachines(command.Context(), arguments, lifetime)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Within %s, run \"cervane machine join TOKEN\" as root on %s.\n", lifetime, arguments[0])
		if !access.HasController() {
			fmt.Fprintln(command.ErrOrStderr(), `No controller has joined yet, so then run "cervane machine sync" to admit it.`)
		}
		return printResult(command, map[string]string{"token": tokens[0]}, func(writer io.Writer) { fmt.Fprintln(writer, tokens[0]) })
	})
	return command
}

// issueJoinTokens returns, by host, a token for each machine of the new cluster in directory, and the text that tells the
// operator how to use them.
func issueJoinTokens(ctx context.Context, directory string) (tokensByHost map[string]string, instructions string, _ error) {
	access, err := cluster.Open(directory)
	if err != nil {
		return nil, "", err
	}
	defer access.Close()
	var hosts []string
	for _, machine := range access.Config.ListMachines() {
		hosts = append(hosts, machine.Host)
	}
	tokens, err := access.AddMachines(ctx, hosts, machines.DefaultTokenLifetime)
	tokensByHost = map[string]string{}
	var text strings.Builder
	for index, token := range tokens {
		tokensByHost[hosts[index]] = token
		fmt.Fprintf(&text, "As root on %s:\n  cervane machine join %s\n", hosts[index], token)
	}
	fmt.Fprintf(&text, `Then run "cervane cluster bootstrap" here. The tokens expire in %s; "cervane machine add HOST" prints another.`,
		machines.DefaultTokenLifetime)
	return tokensByHost, text.String(), err
}

func newMachineListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show each machine's condition, and what delays its repair or drain", Args: cobra.NoArgs}
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		report, err := access.GetMachineReport(command.Context())
		if err != nil || report == nil {
			return cmp.Or(err, errors.New("a local cluster has no machines"))
		}
		return printResult(command, report, func(writer io.Writer) { writeMachines(writer, report) })
	})
	return command
}

func writeMachines(writer io.Writer, report *pb.MachineReport) {
	fmt.Fprintln(writer, "MACHINE\tSITE\tNODES\tROLE\tSTATE")
	hasJoinedMachine := false
	for _, machine := range report.Machines {
		role := "-"
		if machine.Controller {
			role = "controller"
		} else if machine.Voter {
			role = "voter"
		}
		hasJoinedMachine = hasJoinedMachine || machine.Condition != pb.MachineCondition_MACHINE_CONDITION_NOT_JOINED
		writeCells(writer, machine.Host, cmp.Or(machine.Site, "-"), machine.NodeCount, role, describeMachine(machine, report.RepairDelayMs))
	}
	if hasJoinedMachine && report.ControllerHost == "" {
		fmt.Fprintln(writer, "\nNo controller reaches a majority of the voters, so nothing is repaired.")
	}
	for index := len(report.Changes) - 1; index >= 0; index-- {
		if action := report.Changes[index].Actions[0]; action.Kind == pb.ActionKind_ACTION_KIND_REPAIR {
			fmt.Fprintf(writer, "\nLast repair, at %s: %s.\n", formatTime(action.TimeMs), action.Details)
			break
		}
	}
}

func describeMachine(machine *pb.MachineInfo, repairDelayMS int64) string {
	text := strings.ReplaceAll(strings.ToLower(formatEnum(machine.Condition, "MACHINE_CONDITION_")), "_", " ")
	silence := time.Duration(machine.SilentMs) * time.Millisecond
	if silence > 0 {
		text += fmt.Sprintf(", dead for %s", silence)
	}
	switch problem := cmp.Or(machine.BlockedReason, machine.Failure); {
	case problem != "":
		return text + ": " + strings.ReplaceAll(problem, "\n", "; ")
	case silence == 0 || machine.NodeCount == 0:
		return text
	case repairDelayMS == 0:
		return text + "; repair_delay=0s disables its repair"
	}
	return fmt.Sprintf("%s; repair in %s", text, max(time.Duration(repairDelayMS)*time.Millisecond-silence, 0))
}

func newMachineSyncCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "sync [HOST...]",
		Short: "Wait until the machines have joined and have their files",
		Long: `Admit the machines that present their tokens, and deliver the cluster file and the
certificates. The default is every machine with nodes. The controllers do the same
by themselves, so this command is required only while none runs, and to store an
edit of the operator's cluster.toml.`,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "the `duration` to wait for the machines")
	command.RunE = flag.withAccess(func(command *cobra.Command, hosts []string, access *cluster.Access) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if err := access.SynchronizeMachines(ctx, hosts...); err != nil {
			return err
		}
		return printResult(command, struct{}{}, func(writer io.Writer) { fmt.Fprintln(writer, "The machines have their files.") })
	})
	return command
}

func newMachineRemoveCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "remove HOST...",
		Short: "Remove machines that have no nodes, or give up machines that are lost",
		Long: `Refuse the machines' keys from now on. A machine that runs, or returns, deletes its
secrets and runs no node.

--force is for machines that are lost for good. It accepts machines with nodes,
which then need "node replace", or "machine add" for the same host. It also works
without a majority of the voters, so make sure that the machines are off.`,
		Args: cobra.MinimumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().BoolVar(&isForced, "force", false, "remove lost machines, even with nodes and without a majority of the voters")
	command.RunE = flag.withAccess(func(command *cobra.Command, hosts []string, access *cluster.Access) error {
		if err := access.RemoveMachines(command.Context(), hosts, isForced); err != nil {
			return err
		}
		return printResult(command, hosts, func(writer io.Writer) { fmt.Fprintf(writer, "Removed %s.\n", strings.Join(hosts, ", ")) })
	})
	return command
}
