package cli

import (
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/bench/faults"
)

// newBenchNodeCommand returns the serve that the bench runs when it has network
// or disk faults to inject.
func newBenchNodeCommand() *cobra.Command {
	cmd := newServeCommand(faults.Instrument)
	cmd.Use, cmd.Hidden = faults.NodeCommand, true
	return cmd
}
