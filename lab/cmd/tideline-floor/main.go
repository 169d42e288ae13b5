// Command tideline-floor plays each workload that it is given on the floor and on real nodes,
// in turn and with the same seed, and prints them side by side: `make floor`.
//
// As `tideline-floor serve`, it is one of the floor's nodes.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/harborline/tideline/lab/floor"
)

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run, args := compare, os.Args[1:]
	if len(args) > 0 && args[0] == "serve" {
		run, args = floor.Run, args[1:]
	}
	if err := run(ctx, args); err != nil {
		log.Fatal(err)
	}
}

func compare(ctx context.Context, args []string) error {
	c := comparison{out: os.Stdout, progress: os.Stderr}
	flags := flag.NewFlagSet("tideline-floor [flags] WORKLOAD.json...", flag.ExitOnError)
	flags.StringVar(&c.tideline, "tideline", "bin/tideline", "the program for the nodes and the clients")
	flags.StringVar(&c.against, "against", "", "also measure the nodes of this `program`, such as an earlier release")
	flags.BoolVar(&c.goClients, "go", false, "also play each workload through the Go client")
	flags.IntVar(&c.runs, "runs", 3, "how often to run each")
	flags.Float64Var(&c.scale, "scale", 1, "as for tideline bench")
	flags.DurationVar(&c.longest, "duration", 20*time.Second, "measure for no longer than this")
	flags.IntVar(&c.nodeCores, "node-cores", -1, "in place of the workload's node_cores; 0 pins nothing")
	flags.IntVar(&c.workers, "workers", 0, "as for tideline bench")
	_ = flags.Parse(args) // It exits if they are wrong.
	if flags.NArg() == 0 || c.runs < 1 || c.scale <= 0 || c.longest <= 0 {
		flags.Usage()
		os.Exit(2)
	}
	for _, path := range flags.Args() {
		if err := c.run(ctx, path); err != nil {
			return err
		}
	}
	return nil
}
