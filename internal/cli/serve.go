package cli

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server"
	"github.com/harborline/tideline/internal/server/archive/bucket"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/storage"
)

type serveCommand struct {
	shardState              flags.Size
	config                  server.Config
	join, archive           string
	maxBytes, maxEventBytes flags.Size
	tokenMemory             flags.Size
	repairRate              flags.Rate
	logLevel, logFormat     string
}

// newServeCommand returns serve. Each of prepare may change the configuration
// just before the node starts.
func newServeCommand(prepare ...func(*server.Config) error) *cobra.Command {
	s := serveCommand{maxEventBytes: api.DefaultMaxEventBytes}
	cmd := &cobra.Command{
		Use:   "serve --data DIR --listen HOST:PORT --join HOST:PORT,...",
		Short: "Run one node",
		Long: `Run one node. With an empty data directory it waits to join the cluster of the nodes in
--join. It never founds one: start three nodes or more, and run 'tideline init' once.
The same command restarts a node, replaces a wiped one, or adds a new one. A node may
start at a new address. If most do so at once, --join must list all the new addresses.

Clients and other nodes both use the --listen port. On SIGTERM or Ctrl-C the node
hands its shards over before it exits.

--retention is where the default namespace begins: tideline namespace set changes it.
--shards and --max-event-bytes are fixed when the cluster is founded. A
different value later has no effect, and the node's log and 'tideline status' say so.
A member that is started with another --zone moves to it, and copies of shards follow.
Without the flag it keeps the zone that it has.

For an --archive in a bucket, set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
and AWS_REGION if the server needs one. Give --archive and --local to every node.

To listen beyond loopback, a node needs --certs or --insecure.`,
		Example: `  # On each of three machines, with its own address in --listen:
  tideline serve --data /var/lib/tideline --listen 10.0.0.1:7400 --certs /etc/tideline/certs \
      --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400

  # Then, once:
  tideline init --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --certs /etc/tideline/certs`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Go ends a program that writes to a broken standard error, unless it takes this signal.
			// SIGHUP would end it without a handover. It has nothing to reload, since it follows its certificates.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
			log := newLogWriter(cmd.ErrOrStderr(), s.logFormat == "json")
			defer log.flush()
			if cmd.Flags().Changed("local") && s.config.Node.Local == 0 {
				return usagef("--local must be positive, like 6h: leave it out to keep everything on the disks")
			}
			config, err := s.build(log)
			if err != nil {
				return err
			}
			clearFoundingDefaults(cmd, &config.Node)
			for _, p := range prepare {
				if err := p(&config); err != nil {
					return err
				}
			}
			defer server.TuneRuntime()()
			if err = server.Run(cmd.Context(), config); errors.Is(err, server.ErrExposed) {
				return usageError{err}
			}
			return err
		},
	}

	f, c := cmd.Flags(), &s.config
	f.SortFlags = false
	f.StringVar(&c.Dir, "data", "", "keep the node's data in `DIR` (required)")
	f.StringVar(&c.Listen, "listen", "", "listen on `HOST:PORT` (required)")
	f.StringVar(&s.join, "join", "", "some of the cluster's nodes, as `HOST:PORT,...` (required)")
	f.Bool("join-only", false, "")
	cobra.CheckErr(f.MarkDeprecated("join-only", "it has no effect, since only `tideline init` founds a cluster"))
	f.StringVar(&c.Advertise, "advertise", "", "the `HOST:PORT` at which others reach this node (default: --listen)")
	// Encrypts the port and gives each caller only its token's rights. Off, since certificates must be
	// made first: turn it on for any node beyond loopback. Checking a request's rights takes 27 to 33
	// ns (journal/tokens.md). The gain wasn't measured, and no entry compares TLS with none.
	f.StringVar(&c.Certs, "certs", "", "use TLS and require tokens, with this node's `DIR` from 'tideline certs'")
	// Spares a trial cluster its certificates. Off, since whoever can connect then has every right:
	// turn it on only where the whole network is trusted (journal/plain-switches.md).
	f.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback without --certs: whoever can connect can do anything")
	// Lets HTTP callers reach a node without TLS by another name. Empty, since answering to any name
	// lets a web site in by DNS rebinding: list the names that are yours, such as a load balancer's.
	// Not measured (journal/reviews/findings.md, hostile 13).
	f.StringSliceVar(&c.HTTPHosts, "http-host", nil, "without --certs, also answer HTTP requests for the host `NAME,...`")
	// Keeps a shard's copies in different zones, so that losing one zone takes only one. Empty, since
	// a node can't know what fails with it: set it where racks or zones fail apart. The gain wasn't
	// measured (journal/bugs/wiped-founders.md).
	f.StringVar(&c.Node.Zone, "zone", "", "the node's failure `ZONE`; a shard's copies go to different ones")
	// Keeps writers out of a far zone, where each append takes two long round trips. Empty, since the other zones'
	// nodes then do all the writing: set it if one zone is far (journal/homes-by-bytes.md).
	f.StringSliceVar(&c.Node.Tuning.WriterZones, "writer-zones", nil, "write shards from the zones `NAME,...` while a node there can; give every node the same (default: any zone)")
	f.IntVar(&c.Node.Shards, "shards", node.DefaultShards, "how many shards a new cluster has, for good")
	c.Node.Retention = timing.Retention
	f.Var((*flags.Retention)(&c.Node.Retention), "retention", "how long a new cluster keeps events, like 7d, or forever")
	f.Var(&s.maxEventBytes, "max-event-bytes", "the largest event that a new cluster takes")
	// Keeps taking a lone tenant's events where a full disk would refuse them, by deleting the oldest
	// early. Off, since history then falls short of the retention: set it if new events matter more
	// than old ones. The gain wasn't measured (journal/limit-and-tenants.md).
	f.Var(&s.maxBytes, "max-bytes", "keep this node's log under a size, like 500GiB: by shortening retention, or by refusing events where there are tokens or namespaces (default: no limit)")
	f.DurationVar(&c.PackAfter, "pack-after", storage.DefaultPackAfter, "the longest that a record waits to be packed; a busy node packs sooner")
	// Keeps a copy of all history outside the cluster. Off, since it needs a bucket: turn it on
	// for a retention that is longer than the disks can hold (journal/archive.md).
	f.StringVar(&s.archive, "archive", "", "also keep history at a `URL` that all nodes share: s3://BUCKET/PREFIX or file:///DIR")
	// Makes a disk's size, and the time to refill it, independent of the retention. Off, since old events then
	// have only the bucket's copy: set it once that is as durable as you need (journal/archive.md).
	f.DurationVar(&c.Node.Local, "local", 0, "keep only so much of what is archived on the disks, like 6h (default: all of it)")
	f.DurationVar(&c.Node.Tuning.ScrubPeriod, "scrub-period", 0, "check all data on the disk for damage this often (default: half the retention, from 6h to 7d)")
	f.DurationVar(&c.Node.Tuning.Suspicion, "suspicion", 0, "the shortest silence after which a node's shards move; it grows by itself while nodes are late (default 20ms for a node that takes appends, and 60ms for an idle one)")
	f.DurationVar(&c.Node.Tuning.AwayAfter, "away-after", 0, "how long a node may be gone before its history is copied elsewhere, and the longest that expiry is held (default 5m)")
	// Keeps the way back to the last release open. Off, since the fixes that need new formats wait meanwhile: turn it on to
	// try a release for longer, and end that with 'tideline upgrade finish' (journal/bugs/unfinished-upgrade-stays-unsafe.md).
	f.BoolVar(&c.Node.Tuning.HoldUpgrade, "hold-upgrade", false, "keep the way back to the last release until 'tideline upgrade finish' (default: until every member has had this one for 10m)")
	// Leaves bandwidth to other programs. Unset, since records then have two copies for longer: set it on a link that
	// is shared or paid for (journal/plain-switches.md).
	f.Var(&s.repairRate, "repair-rate", "the most that repair copies to this node, like 100MiB/s")
	f.IntVar(&c.Limits.Connections, "max-connections", guard.DefaultLimits.Connections, "the most connections of one token")
	s.tokenMemory = flags.Size(guard.DefaultLimits.Bytes)
	f.Var(&s.tokenMemory, "max-token-memory", "the most memory for one token's calls, watches, requests and answers; all tokens may have twice that")
	s.shardState = api.MaxShardStateBytes
	f.Var(&s.shardState, "max-shard-state", "the most for one shard's registrations, values and groups; one token may have half")
	f.IntVar(&c.Node.Tuning.MaxKeys, "max-shard-keys", api.MaxShardKeys, "the most idempotency keys that one shard keeps; one token may have half")
	// With --dns-prefix, lets programs that know only DNS find live instances. Off, since DNS takes no
	// token: turn it on for such programs, and only for prefixes that anyone who reaches the port may
	// see. The gain wasn't measured (journal/ways-in.md).
	f.StringVar(&c.DNS.Listen, "dns-listen", "", "answer DNS queries for live instances on `HOST:PORT` (default: off)")
	f.StringSliceVar(&c.DNS.Prefixes, "dns-prefix", nil, "publish in DNS the services whose names start with `PREFIX,...`")
	f.StringVar(&c.DNS.Domain, "dns-domain", "tideline.", "the `DOMAIN` under which DNS has the services")
	// Lets Envoy and gRPC's own resolvers follow services. Off, since with TLS the node then reads a stranger's first request, for
	// the token in it: turn it on for such callers (journal/xds.md).
	f.StringSliceVar(&c.XDSPrefixes, "xds-prefix", nil, "serve by xDS, on the node's port, the services whose names start with `PREFIX,...`")
	// Spares callers the refused connections of a stop. Off, since it lengthens every stop: set it behind a balancer
	// that doesn't try another node (journal/behind-a-load-balancer.md).
	f.DurationVar(&c.StopDelay, "stop-delay", 0, "when told to stop, fail the probes and go on serving for this long first, so that a load balancer notices")
	// Shows where a running node's time and memory go. Off, since it exposes the process and a profile
	// takes CPU: turn it on to look into a slow or large node (journal/plain-switches.md).
	f.BoolVar(&c.Profiling, "pprof", false, "serve Go's profiles at /debug/pprof/, to admins")
	// Lets the bench split waits into stages. Off, since only the bench reads the files: it sets the flag
	// for its own nodes, by the variable, which an earlier release ignores (journal/stamps.md).
	f.StringVar(&c.StampDir, "stamps", "", "write the times of sampled appends and of failovers into `DIR`")
	cobra.CheckErr(f.MarkHidden("stamps"))
	f.StringVar(&s.logLevel, "log-level", "info", "the least that is logged: `debug|info|warn|error`")
	f.StringVar(&s.logFormat, "log-format", "text", "the log's format: `text|json`")
	for _, name := range []string{"data", "listen", "join"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

// build checks the flags, and turns them into the server's configuration.
func (s *serveCommand) build(logTo io.Writer) (c server.Config, err error) {
	c = s.config
	c.MaxBytes = uint64(s.maxBytes)
	c.Limits.Bytes = int(s.tokenMemory)
	c.Node.Tuning.MaxStateBytes = int(s.shardState)
	c.Node.MaxEventBytes = int(s.maxEventBytes)
	c.Node.Tuning.RepairBytesPerSecond = int(s.repairRate.Size)
	if c.Node.Join, err = client.ParseAddrs(s.join); err != nil {
		return c, usagef("--join: %w", err)
	}
	switch {
	case c.Dir == "":
		return c, usagef("--data must name a directory")
	case c.Certs != "" && c.Insecure:
		return c, usagef("give --certs or --insecure, not both")
	case c.Certs != "" && len(c.HTTPHosts) > 0:
		return c, usagef("--http-host is for a node without --certs: with them, the certificate says which names it has")
	case c.Node.Tuning.ScrubPeriod != 0 && c.Node.Tuning.ScrubPeriod < time.Second:
		return c, usagef("--scrub-period must be at least 1s, like 12h")
	case c.PackAfter <= 0:
		return c, usagef("--pack-after must be positive, like 10m")
	case c.Node.Local < 0 || c.Node.Local > 0 && s.archive == "":
		return c, usagef("--local must be positive, like 6h, and needs --archive")
	case c.Limits.Connections < 1:
		return c, usagef("--max-connections must be positive")
	case c.Limits.Bytes < guard.MinBytes:
		return c, usagef("--max-token-memory must be at least %dMiB", guard.MinBytes>>20)
	case s.shardState < api.MinShardStateBytes || s.shardState > api.MaxShardStateBytes:
		return c, usagef("--max-shard-state must be from %dMiB to %dMiB", api.MinShardStateBytes>>20, api.MaxShardStateBytes>>20)
	case c.Node.Tuning.MaxKeys < api.MaxShardKeys || c.Node.Tuning.MaxKeys > node.MostKeys:
		return c, usagef("--max-shard-keys must be from %d to %d", api.MaxShardKeys, node.MostKeys)
	case c.Node.Shards < 1 || c.Node.Shards > api.MaxShards:
		return c, usagef("--shards must be from 1 to %d", api.MaxShards)
	case s.maxEventBytes < 1 || s.maxEventBytes > api.MaxBatchBytes:
		return c, usagef("--max-event-bytes must be from 1 to %s", humanize.IBytes(api.MaxBatchBytes))
	case (c.DNS.Listen == "") != (len(c.DNS.Prefixes) == 0):
		return c, usagef("--dns-listen and --dns-prefix go together: DNS publishes only the prefixes that you name")
	case slices.Contains(c.DNS.Prefixes, ""):
		return c, usagef("--dns-prefix '*' would publish every service: name the prefixes")
	}
	if s.archive != "" {
		if c.Archive, err = parseArchive("--archive", s.archive); err != nil {
			return c, err
		}
	}
	c.Log, err = s.logger(logTo)
	return c, err
}

func parseArchive(flag, url string) (*bucket.Location, error) {
	location, err := bucket.Parse(url, func(name string) string { return input.Trim(os.Getenv(name)) })
	if err != nil {
		return nil, usagef("%s: %w", flag, err)
	}
	return location, nil
}

// clearFoundingDefaults zeroes the founding settings whose flags were not given. The
// node then takes the same defaults, and doesn't report them as differing from its cluster's.
func clearFoundingDefaults(cmd *cobra.Command, c *node.Config) {
	if !cmd.Flags().Changed("shards") {
		c.Shards = 0
	}
	if !cmd.Flags().Changed("retention") {
		c.Retention = 0
	}
	if !cmd.Flags().Changed("max-event-bytes") {
		c.MaxEventBytes = 0
	}
}

func (s *serveCommand) logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(s.logLevel)); err != nil {
		return nil, usagef("--log-level must be debug, info, warn or error")
	}
	options := &slog.HandlerOptions{Level: level}
	switch s.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, usagef("--log-format must be text or json")
}
