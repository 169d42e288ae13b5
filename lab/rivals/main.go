// Rivals runs the bench's workloads against Tideline, etcd and NATS JetStream, and
// compares them. It is a module of its own so that Tideline depends on neither.
// docs/comparison.md has the method and the results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/rivals/compare"
	"github.com/harborline/tideline/lab/rivals/play"
	"github.com/harborline/tideline/lab/rivals/system"
)

func main() {
	var tideline system.Tideline
	var nats system.NATS
	systems := []system.System{&nats, system.Etcd{}, &tideline}

	root := &cobra.Command{Use: "rivals", Short: "Compare Tideline with etcd and NATS JetStream", SilenceUsage: true}
	root.PersistentFlags().StringVar(&tideline.Binary, "tideline", "../../bin/tideline", "the tideline program")
	root.PersistentFlags().IntVar(&nats.Partitions, "nats-partitions", 5, "how many JetStream streams share the events")
	root.AddCommand(
		newRunCommand(systems), newCompareCommand(systems), newRenderCommand(), newFeaturesCommand(&tideline, &nats),
		newNodeCommand("etcd-node", system.ServeEtcd), newNodeCommand("nats-node", system.ServeNATS),
	)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// interruptible lets a run remove its cluster when it is interrupted.
func interruptible() (context.Context, context.CancelFunc) {
	return signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
}

func newRunCommand(systems []system.System) *cobra.Command {
	cmd := &cobra.Command{
		Use: "run tideline|etcd|nats WORKLOAD", Short: "Run a workload against one system, and print the figures as JSON",
		Args: cobra.ExactArgs(2),
	}
	scale := cmd.Flags().Float64("scale", 1, "multiplies the rates, registrations, watchers and machines")
	feature := cmd.Flags().String("feature", "", "play groups, values or locks alone, in place of the whole workload")
	nodeFlags := cmd.Flags().String("node-flags", "", "more of the server's own flags, for each node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		chosen := slices.IndexFunc(systems, func(s system.System) bool { return s.Name() == args[0] })
		if chosen < 0 {
			return fmt.Errorf("no system is called %q", args[0])
		}
		w, err := workload.Load(args[1])
		if err != nil {
			return err
		}
		debug.SetGCPercent(gcPercent)
		ctx, stop := interruptible()
		defer stop()
		result, err := play.Run(ctx, play.Config{
			System: systems[chosen], Workload: w, Scale: *scale, Feature: play.Feature(*feature), NodeFlags: strings.Fields(*nodeFlags),
		})
		if err != nil {
			return err
		}
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(result)
	}
	return cmd
}

// defaultScales start at or pass through freezeScale, and end beyond what each
// system is expected to hold.
var defaultScales = map[string][]float64{
	"nats":     {0.02, freezeScale, 0.1, 0.15, 0.25},
	"etcd":     {freezeScale, 0.1, 0.15, 0.2, 0.3},
	"tideline": {freezeScale, 0.2, 0.5, 1, 1.5, 2},
}

const freezeScale = 0.05

// gcPercent makes the generator's own collections rare, since they add to every system's waits.
const gcPercent = 800

func newCompareCommand(systems []system.System) *cobra.Command {
	cmd := &cobra.Command{
		Use: "compare WORKLOAD DOCS", Short: "Sweep each system's load, freeze a node of each, and write the results into DOCS",
		Args: cobra.ExactArgs(2),
	}
	config := compare.Config{Entrants: make([]compare.Entrant, len(systems)), Progress: os.Stderr}
	for i, s := range systems {
		config.Entrants[i].System = s
		cmd.Flags().Float64SliceVar(&config.Entrants[i].Scales, s.Name()+"-scales", defaultScales[s.Name()], "the scales to try, rising")
	}
	cmd.Flags().Float64Var(&config.FreezeScale, "freeze-scale", freezeScale, "the freeze test uses the highest scale that held, up to this")
	cmd.Flags().DurationVar(&config.Budget, "budget", 7*time.Minute, "the time for everything")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if config.Workload, err = workload.Load(args[0]); err != nil {
			return err
		}
		debug.SetGCPercent(gcPercent)
		ctx, stop := interruptible()
		defer stop()
		results, err := compare.Run(ctx, config)
		defer results.Print(cmd.OutOrStdout())
		if ctx.Err() != nil {
			return err
		}
		return errors.Join(err, results.Save(args[1]), results.Render(args[1], "svg"))
	}
	return cmd
}

func newFeaturesCommand(tideline, nats system.System) *cobra.Command {
	type contest struct {
		rival  system.System
		scales []float64
	}
	contests := map[play.Feature]contest{
		play.Groups: {nats, []float64{0.05, 0.1, 0.2, 0.3, 0.5, 1, 1.5}},
		play.Values: {system.Etcd{}, []float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1}},
		play.Locks:  {system.Etcd{}, []float64{0.005, 0.01, 0.02, 0.03, 0.04, 0.06, 0.08}},
	}
	cmd := &cobra.Command{
		Use: "feature groups|values|locks WORKLOAD", Short: "Sweep the load of one feature in Tideline and its rival, and print the results",
		Args: cobra.ExactArgs(2),
	}
	budget := cmd.Flags().Duration("budget", 10*time.Minute, "the time for everything")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		config := compare.Config{Feature: play.Feature(args[0]), Budget: *budget, Progress: os.Stderr}
		c, known := contests[config.Feature]
		if !known {
			return fmt.Errorf("no feature is called %q", args[0])
		}
		config.Entrants = []compare.Entrant{{System: c.rival, Scales: c.scales}, {System: tideline, Scales: c.scales}}
		if config.Workload, err = workload.Load(args[1]); err != nil {
			return err
		}
		debug.SetGCPercent(gcPercent)
		ctx, stop := interruptible()
		defer stop()
		results, err := compare.Run(ctx, config)
		results.Print(cmd.OutOrStdout())
		return err
	}
	return cmd
}

func newRenderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "render DOCS", Short: "Make the tables and plots again from the saved results", Args: cobra.ExactArgs(1),
	}
	format := cmd.Flags().String("format", "svg", "of the plots: svg, png or pdf")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		results, err := compare.Load(args[0])
		if err != nil {
			return err
		}
		results.Print(cmd.OutOrStdout())
		return results.Render(args[0], *format)
	}
	return cmd
}

// newNodeCommand takes the flags of `tideline serve` that localcluster gives to
// every node. What follows "--" goes to the server.
func newNodeCommand(name string, serve func(system.Node) error) *cobra.Command {
	var node system.Node
	cmd := &cobra.Command{Use: name, Hidden: true, RunE: func(_ *cobra.Command, args []string) error {
		node.Flags = args
		return serve(node)
	}}
	cmd.Flags().StringVar(&node.Data, "data", "", "")
	cmd.Flags().StringVar(&node.Listen, "listen", "", "")
	cmd.Flags().StringSliceVar(&node.Join, "join", nil, "")
	cmd.Flags().DurationVar(&node.Retention, "retention", 0, "")
	cmd.FParseErrWhitelist.UnknownFlags = true // The others mean something only to Tideline.
	return cmd
}
