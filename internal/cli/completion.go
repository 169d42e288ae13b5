package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/tideline/internal/input/flags"
)

// completeArguments adds to the completion of commands and flag names, which cobra
// gives by itself through `tideline completion SHELL`.
func completeArguments(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if choices := flags.Choices(f); choices != nil {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(f.Name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
		}
	})
	if cmd.Flags().Lookup("data") != nil {
		cobra.CheckErr(cmd.MarkFlagDirname("data"))
	}
	switch cmd.Name() {
	case "backup", "restore", "bench":
	default: // Its arguments aren't files.
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	for _, sub := range cmd.Commands() {
		completeArguments(sub)
	}
}
