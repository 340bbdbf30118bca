package commands

import (
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/lab/memberload"
)

func newMemberWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: memberload.WorkerCommand, Short: "Run some of the members of `bench members`", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return memberload.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
