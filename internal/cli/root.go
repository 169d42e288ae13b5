// Package cli is the tideline command line, with a file for each command.
//
// Results go to standard output, as text for people or, with --json, as one
// object a line. Everything else goes to standard error. The exit code is 0 on
// success, 1 on failure and 2 on bad usage. register passes on that of its COMMAND.
//
// Flags and arguments are clean by the time that a command runs. Package flags reads
// each by its type, or by the placeholder in its help, such as `PREFIX` or `FILE`.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/supervisor"
)

// Run runs one command line and returns its exit code. Commands that go on until
// they are interrupted end cleanly when ctx does.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Whatever goes wrong before a command starts its work is bad usage.
	started := false
	onStart(root, func() { started = true })

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "tideline:", err)
	if _, usage := errors.AsType[usageError](err); usage || !started {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return 2
	}
	if status, ok := errors.AsType[supervisor.ExitStatus](err); ok {
		return int(status)
	}
	if next := advice(err); next != "" {
		fmt.Fprintln(stderr, next)
	}
	return 1
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tideline",
		Short: "A sharded event log with a leased service registry",
		Long: `Tideline is a sharded event log with a leased service registry.

A flag can also be set in the environment: --addr as TIDELINE_ADDR, --max-bytes
as TIDELINE_MAX_BYTES, and so on. A flag beats a variable. Durations are like
500ms, 5min or 7d, and sizes like 64KB or 1.5GiB.`,
		Example: `  tideline dev                        # a local cluster; leave it running
  tideline watch --stream orders      # in a second terminal
  tideline append orders 'order 17'   # in a third`,
		Version:           release,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: flags.Complete,
	}
	// Known here too, so that they may come before the command's name.
	new(clientFlags).add(root)

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Events", newAppendCommand(), newReadCommand(), newWatchCommand(), newStreamsCommand(), newTrimCommand(), newDeleteCommand(), newTimerCommand(), newFenceCommand(), newMarkCommand())
	group("Consumer groups", newConsumeCommand(), newGroupsCommand(), newGroupCommand())
	group("Registry", newRegisterCommand(), newDiscoverCommand(), newInstanceCommand())
	group("Coordination", newLockCommand(), newKVCommand())
	group("Cluster", newDevCommand(), newServeCommand(), newInitCommand(), newStatusCommand(), newNodeCommand(), newUpgradeCommand(), newArchiveCommand(), newVouchCommand(), newRecoverCommand(), newConfirmRecoveryCommand(), newAcceptLossCommand(), newBenchCommand())
	group("Tenants", newNamespaceCommand(), newTopCommand())
	group("Security", newCertsCommand(), newTokenCommand())
	group("Backups", newBackupCommand(), newRestoreCommand())
	root.AddCommand(newVersionCommand(), newBenchNodeCommand(), newBenchFloorCommand(), newBenchThrottleCommand(), newBenchWorkerCommand(), newSuperviseCommand())
	flags.Govern(root)
	completeArguments(root)
	return root
}

// onStart makes every command under cmd call f just before it runs.
func onStart(cmd *cobra.Command, f func()) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			f()
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		onStart(sub, f)
	}
}

// A usageError is a mistake in the command line itself.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// arguments checks that a command has from least to most arguments.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return usagef("wrong number of arguments: use %s", strings.TrimSuffix(cmd.UseLine(), " [flags]"))
		}
		return nil
	}
}

// argumentsBeforeCommand checks that a command has n arguments before any -- COMMAND.
func argumentsBeforeCommand(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if dash := cmd.ArgsLenAtDash(); dash >= 0 {
			args = args[:dash]
		}
		return arguments(n, n)(cmd, args)
	}
}

// withoutEnv is flags.WithoutVariables.
var withoutEnv = flags.WithoutVariables
