package cli

import (
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/supervisor"
)

// newSuperviseCommand returns the hidden command that supervisor.Run starts.
func newSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:                supervisor.Subcommand + " COMMAND...",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			supervisor.Main(cmd.Context(), args)
			return nil
		},
	}
}
