// Tideline is a sharded event log with a leased service registry. This one
// program is its node and its command line: run it with --help.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/harborline/tideline/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end. A second one kills.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
