package cli

import (
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/node"
)

// Extension is what a package that this one may not import adds to the command.
// Each field may be nil.
type Extension struct {
	Commands []*cobra.Command
	// NodeFaults serves "node --enable-faults".
	NodeFaults node.Faults
	// RegisterSupervisor serves "cluster up --enable-faults".
	RegisterSupervisor func(server grpc.ServiceRegistrar, local *cluster.Local)
}

// NewGroupCommand returns a command that only holds subcommands.
func NewGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	return newGroupCommand(name, summary, subcommands...)
}

// AddOverrideFlag defines the repeatable --set KEY=VALUE.
func AddOverrideFlag(command *cobra.Command, overrides *[]string) {
	addOverrideFlag(command, overrides)
}

// PrintResult prints value as JSON if --json was given, and otherwise what writeText writes.
func PrintResult(command *cobra.Command, value any, writeText func(writer io.Writer)) error {
	return printResult(command, value, writeText)
}
