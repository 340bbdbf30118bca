// Package commands adds the commands that generate load and inject faults to the
// cervane command, with one file for each subcommand.
package commands

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cli"
)

// Run is cli.Run with every command.
func Run(arguments []string, input io.Reader, output, errorOutput io.Writer) int {
	extension := cli.Extension{
		Commands: []*cobra.Command{
			newBenchCommand(),
			newChaosCommand(),
			newDemoCommand(),
			newMemberWorkerCommand(),
			newReplayCommand(),
			newScenarioCommand(),
			newWorkloadCommand(),
		},
		NodeFaults:         fault.NewState(),
		RegisterSupervisor: fault.RegisterSupervisor,
	}
	return cli.Run(extension, arguments, input, output, errorOutput)
}
