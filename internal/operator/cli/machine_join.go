package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/machines/daemon"
)

// daemonFlags are those of the commands that run a machine's daemon.
type daemonFlags struct {
	directory                 string
	enableFaults, enablePprof bool
}

func addDaemonFlags(command *cobra.Command) *daemonFlags {
	values, flags := &daemonFlags{}, command.Flags()
	flags.StringVar(&values.directory, "directory", daemon.DefaultDirectory, "`directory` of the machine's files and keys")
	flags.BoolVar(&values.enableFaults, "enable-faults", false, "let the nodes accept injected faults (for tests only)")
	flags.BoolVar(&values.enablePprof, "enable-pprof", false, "let the nodes serve /debug/pprof on their metrics addresses")
	return values
}

func (f *daemonFlags) listNodeArguments() (arguments []string) {
	if f.enableFaults {
		arguments = append(arguments, "--enable-faults")
	}
	if f.enablePprof {
		arguments = append(arguments, "--enable-pprof")
	}
	return arguments
}

func newMachineJoinCommand() *cobra.Command {
	var (
		options       daemon.JoinOptions
		isForeground  bool
		unitDirectory string
	)
	command := &cobra.Command{
		Use:   "join TOKEN",
		Short: "Make this machine part of a cluster",
		Long: `Create this machine's key, and install and start cervane.service with the user
cervane. The cluster then admits the machine, which runs the nodes that it is
assigned and follows every later change. The command can be repeated.

TOKEN is from "cluster init" or "machine add". With --foreground, the command
installs nothing, and continues as "machine run".`,
		Args: cobra.ExactArgs(1),
	}
	values, flags := addDaemonFlags(command), command.Flags()
	flags.StringVar(&options.DataDirectory, "data-directory", "", "`directory` for the nodes' data (default: that of \"cluster init\")")
	flags.StringVar(&options.BindHost, "bind-host", "", "listen on this `address`, such as 0.0.0.0 (default: that of \"cluster init\")")
	flags.BoolVar(&isForeground, "foreground", false, "run in this process instead of under systemd")
	flags.StringVar(&unitDirectory, "unit-directory", daemon.DefaultUnitDirectory, "`directory` for the systemd unit")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Directory, err = filepath.Abs(values.directory); err != nil {
			return err
		}
		options.Token = arguments[0]
		file, err := daemon.Join(options)
		if err != nil {
			return err
		}
		if isForeground {
			return daemon.RunWithChildren(command.Context(), options.Directory, values.listNodeArguments())
		}
		if err := daemon.InstallService(command.Context(), options.Directory, unitDirectory, file, values.listNodeArguments()); err != nil {
			return err
		}
		return printResult(command, map[string]any{"host": file.Host, "port": file.Port}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Started cervane.service. The cluster admits %s through port %d; see \"cervane machine list\".\n", file.Host, file.Port)
		})
	}
	return command
}

func newMachineRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the nodes of a machine that has joined",
		Long: `Run this machine's nodes as child processes until SIGINT or SIGTERM. They start
from the local copy of the cluster file, even if no other machine answers. All logs
go to standard error, as JSON.`,
		Args: cobra.NoArgs,
	}
	values := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return daemon.RunWithChildren(command.Context(), values.directory, values.listNodeArguments())
	}
	return command
}
