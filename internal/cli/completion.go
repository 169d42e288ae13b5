package cli

import "github.com/spf13/cobra"

// flagChoices has the values of the flags that take only a few.
var flagChoices = map[string][]string{
	"log-level":  {"debug", "info", "warn", "error"},
	"log-format": {"text", "json"},
}

// completeArguments adds to the completion of commands and flag names, which cobra
// gives by itself through `tideline completion SHELL`.
func completeArguments(cmd *cobra.Command) {
	for flag, choices := range flagChoices {
		if cmd.Flags().Lookup(flag) != nil {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
		}
	}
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
