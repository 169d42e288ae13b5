package cli

import (
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/floor"
)

// newBenchNodeCommand returns the serve that the bench runs when it has network
// or disk faults to inject.
func newBenchNodeCommand() *cobra.Command {
	cmd := newServeCommand(faults.Instrument)
	cmd.Use, cmd.Hidden = faults.NodeCommand, true
	return cmd
}

func newBenchThrottleCommand() *cobra.Command {
	return &cobra.Command{
		Use:    faults.ThrottleCommand,
		Short:  "Stop and wake one of a bench's nodes",
		Hidden: true,
		Args:   arguments(0, 0),
		RunE:   func(cmd *cobra.Command, _ []string) error { return faults.Throttle(cmd.InOrStdin()) },
	}
}

func newBenchFloorCommand() *cobra.Command {
	return &cobra.Command{
		Use:                floor.Command,
		Short:              "Be one of the floor's nodes",
		Hidden:             true,
		DisableFlagParsing: true,
		RunE:               func(cmd *cobra.Command, args []string) error { return floor.Run(cmd.Context(), args) },
	}
}
