package floor

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
)

// gcPercent makes collections rare, since each must wait for the sync that is under way.
const gcPercent = 2000

// Command is the hidden subcommand of tideline that calls Run.
const Command = "bench-floor"

// Run makes this process one of the floor's nodes. It takes the flags that package localcluster gives to `tideline serve`.
func Run(ctx context.Context, args []string) (err error) {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	dir := flags.String("data", "", "the directory for the log")
	addr := flags.String("listen", "", "the address to listen on")
	advertise := flags.String("advertise", "", "this node's address in --join, if that is not --listen")
	flags.Bool("insecure", false, "ignored")
	join := flags.String("join", "", "every node's address")
	shards := flags.Int("shards", 256, "how many shards")
	for _, name := range []string{"certs", "retention", "zone", "max-event-bytes"} {
		flags.String(name, "", "ignored")
	}
	_ = flags.Parse(args) // It exits if they are wrong.

	config := Config{Addrs: strings.Split(*join, ","), Shards: *shards}
	if config.Index = slices.Index(config.Addrs, cmp.Or(*advertise, *addr)); config.Index < 0 {
		return fmt.Errorf("--join %q lacks this node's address, %q", *join, cmp.Or(*advertise, *addr))
	}
	if err := os.MkdirAll(*dir, 0o755); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(*dir, "floor.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	config.Log = FileLog(log)
	if config.Listener, err = net.Listen("tcp", *addr); err != nil {
		return err
	}
	runtime.GOMAXPROCS(Procs)
	debug.SetGCPercent(gcPercent)
	return Serve(ctx, config)
}
