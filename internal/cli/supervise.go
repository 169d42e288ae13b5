package cli

import (
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/supervisor"
)

// newSuperviseCommand returns the hidden command that supervisor.Run and RunBatch start.
func newSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:                supervisor.Subcommand + " COMMAND...",
		Aliases:            []string{supervisor.BatchSubcommand},
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.CalledAs() == supervisor.BatchSubcommand {
				supervisor.BatchMain(cmd.Context(), args)
			} else {
				supervisor.Main(cmd.Context(), args)
			}
			return nil
		},
	}
}
