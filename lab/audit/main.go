// Audit checks Tideline's promises from the outside. It knows only the public
// client, the gRPC service and the tideline command, and its checker shares no code with the bench's.
//
//	audit record -addr ADDRS FILE   load an unused cluster, and write down every call
//	audit check FILE [FAULTS]       check a record against the promises
//	audit tamper FILE [FAULTS]      falsify a good record, and expect each lie to be caught
//	audit run -binary FILE          all three, on a local cluster that suffers faults
//	audit conform [NAME=COMMAND...] the conformance suite, for the Go client and for these drivers
//
// README.md lists the promises, and how each is checked.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

func main() {
	log.SetFlags(log.Ltime)
	commands := map[string]func(context.Context, []string) error{
		"record": recordCommand,
		"check":  func(_ context.Context, args []string) error { return withRecord(args, judge) },
		"tamper": func(_ context.Context, args []string) error { return withRecord(args, tamper) },
		"run":    runCommand,

		"conform":   conformCommand,
		"go-driver": goDriverCommand,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: audit (record | check | tamper | run | conform) ...")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.
	if err := commands[os.Args[1]](ctx, os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

// recordCommand records until it is interrupted, which must be after the faults
// have healed. Whoever injects them sends SIGUSR1 once no two nodes can talk, and
// SIGUSR2 before any two can again.
func recordCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	addrs := flags.String("addr", "127.0.0.1:7400", "the cluster's nodes")
	rate := flags.Int("rate", 2000, "pipelined appends a second")
	retention := flags.Duration("retention", 24*time.Hour, "the cluster's retention")
	flags.Parse(args)
	if flags.NArg() != 1 {
		return errors.New("name the file to write")
	}
	rec, err := newRecorder(flags.Arg(0))
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		var began time.Duration
		for s := range signals {
			if s == syscall.SIGUSR1 {
				began = rec.now()
			} else if began > 0 {
				rec.finish(op{Kind: kindOutage, Sent: began}, nil)
				began = 0
			}
		}
	}()
	return errors.Join(drive(ctx, rec, client.Config{Addrs: strings.Split(*addrs, ",")}, *rate, *retention), rec.close())
}

func withRecord(args []string, use func([]op) error) error {
	if len(args) != 1 && len(args) != 2 {
		return errors.New("name a record and, if it has faults that it doesn't list, a file of their times")
	}
	ops, err := readRecord(args[0])
	if err == nil && len(args) == 2 {
		ops, err = addFaults(ops, args[1])
	}
	if err != nil {
		return err
	}
	return use(ops)
}
