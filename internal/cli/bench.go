package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/lab/bench"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/faults/links"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

type benchCommand struct {
	config               bench.Config
	addr, nodeFlags, api string
	part, start, records string
	calm, noStamps       bool
	skew                 time.Duration
	credentials          credentialFlags
	verdict
}

func newBenchCommand() *cobra.Command {
	var b benchCommand
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload, with its faults, and check every promise",
		Long: `Run a workload through the Go client or gRPC, and check the five promises on all that
the clients sent and got. Without --addr, the bench starts a cluster of its own, injects
the workload's faults and cleans up. It exits with 1 if a promise was broken.

workloads/README.md describes the files and the report.`,
		Example: `  tideline bench workloads/failover.json --scale 0.1 --report report.json

  # One workload from two machines, the second with --part 2/2:
  tideline bench workloads/harborline.json --addr 10.0.0.1:7400 \
      --part 1/2 --start 2030-01-02T15:04:00Z --skew 2ms --records part1
  tideline bench merge part1 part2`,
		Args: arguments(1, 1),
		RunE: b.run,
	}
	f, c := cmd.Flags(), &b.config
	f.SortFlags = false
	f.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "clients" {
			name = "api"
		}
		return pflag.NormalizedName(name)
	})
	f.Float64Var(&c.Scale, "scale", 1, "multiply the rates, registrations, watchers and machines")
	b.verdict.add(cmd)
	// grpc checks the way in that other languages take. It is not the default, since Harborline's load
	// costs more that way: 3.3 server cores against 2.2, at scale 0.02. Use it after a change to the
	// gateway or to pipelines (journal/pipelines.md).
	// thin leaves the Go client's cost and waits out of the figures, and so can't vouch for it. Use it to
	// measure the nodes (journal/thin-clients-and-the-floor.md).
	f.StringVar(&b.api, "api", "go", "how the clients reach the cluster, `go|grpc|thin`: by the Go client, the public gRPC service, or thin clients that measure only the nodes; also --clients")
	f.StringVar(&b.addr, "addr", "", "use the running cluster at `HOST:PORT,...`")
	b.credentials.add(cmd)
	// Puts TLS and tokens under the load and the faults. Off, as it is for a node: turn it on to judge
	// a cluster that will use --certs (journal/plain-switches.md).
	f.BoolVar(&c.Secure, "secure", false, "turn on TLS and tokens in the bench's own cluster")
	f.StringVar(&c.Dir, "data", "", "keep the data and logs of the bench's own cluster in `DIR`")
	f.StringVar(&c.NodeBinary, "node-binary", "", "run its nodes from the program in `FILE`, such as an earlier release (default: this one)")
	f.StringVar(&b.nodeFlags, "node-flags", "", "more `FLAGS` for each of its nodes, like '--pprof --log-level debug'")
	// Spares the nodes the cost of their stamps, which is under 1% of their CPU. Off, since the report then lacks
	// the stages: turn it on to compare with a build that has none, to the last percent (journal/stamps.md).
	f.BoolVar(&b.noStamps, "no-stamps", false, "don't have its nodes time the stages of appends and failovers")
	// Finds records that repair left with fewer than three copies, which no client can see. Off unless
	// an event calls for it, since it reads every disk: turn it on after a change to repair (journal/plain-switches.md).
	f.BoolVar(&c.VerifyCopies, "verify-copies", false, "count each record's copies on disk at the end (default: if an event harms a disk or changes the members)")
	// Shows what a failover costs clients behind one address. Off, since forwarding adds a hop to the other figures:
	// turn it on to judge such a set-up (journal/behind-a-load-balancer.md).
	f.BoolVar(&c.Balancer, "balancer", false, "give the clients one address, whose connections go to random nodes")
	f.BoolVar(&c.Relay, "relay", false, "have each Go client send all its work through one node, with Config.Relay")
	// This and the next measure client.WatchOptions.Follower and client.ReadOptions.MaxStaleness,
	// which say what they gain. They are off as they are there.
	f.BoolVar(&c.Followers, "followers", false, "watch replicas other than the writer")
	f.DurationVar(&c.MaxStaleness, "max-staleness", 0, "let any replica answer look-ups and replays, if it is at most this stale")
	f.IntVar(&c.Workers, "workers", 0, "how many processes play the clients (default: as many as they need)")
	f.IntVar(&c.WorkerProcs, "worker-procs", 0, "the GOMAXPROCS of each of them (default: by their load)")
	f.StringVar(&c.ProfileDir, "profile", "", "write a CPU and a heap profile of each of them into `DIR`")
	f.StringVar(&b.part, "part", "", "play only part `I/N` of the machines, counted from 1")
	f.StringVar(&b.start, "start", "", "the `TIME` at which all parts start, in RFC 3339")
	f.DurationVar(&b.skew, "skew", 10*time.Millisecond, "how far this machine's clock may be from the true time, with --part")
	f.StringVar(&b.records, "records", "", "write this part's records to `FILE`, for bench merge")
	// These two give a cluster and the floor the same load. Off, since they leave the faults out: use them to
	// compare the two on the same machines (journal/ten-times-harborline.md).
	f.BoolVar(&b.calm, "calm", false, "leave out the events, and all else that the floor can't serve")
	f.BoolVar(&c.Floor, "floor", false, "play against the floor, a server that does the least possible; implies --calm and --api thin")
	cmd.MarkFlagsRequiredTogether("part", "start", "records")
	cmd.MarkFlagsMutuallyExclusive("addr", "secure")
	cmd.MarkFlagsMutuallyExclusive("addr", "node-binary")
	withoutEnv(cmd, "addr", "data", "part", "start", "records")
	cmd.AddCommand(newBenchMergeCommand())
	return cmd
}

func (b *benchCommand) run(cmd *cobra.Command, args []string) (err error) {
	c := b.config
	c.Progress, c.NodeArgs = cmd.ErrOrStderr(), strings.Fields(b.nodeFlags)
	c.Stamps = !b.noStamps
	if c.Scale == 0 {
		return usagef("--scale must be positive")
	}
	if c.WorkerProcs < 0 {
		return usagef("--worker-procs can't be negative")
	}
	c.GRPC, c.Thin = b.api == "grpc", b.api == "thin" || c.Floor
	if c.Floor && c.GRPC {
		return usagef("--floor can't serve --api grpc")
	}
	if c.Relay && (c.Thin || c.GRPC || c.Balancer) {
		return usagef("--relay needs --api go, without --balancer")
	}
	if c.Balancer && (c.Thin || c.Secure || b.addr != "") {
		return usagef("--balancer needs the bench's own cluster without --secure, and --api go or grpc")
	}
	if c.GRPC && c.Followers {
		return usagef("--followers needs --api go: a gRPC watch can't choose its replica")
	}
	if c.Workload, err = workload.Load(args[0]); err != nil {
		return usagef("%w", err)
	}
	if b.calm || c.Floor {
		c.Workload.Calm()
	}
	if c.Workload.Links != nil && b.addr == "" && !links.InNewNamespace() {
		return rerunInNewNamespace(cmd)
	}
	if b.addr != "" {
		if c.Addrs, err = client.ParseAddrs(b.addr); err != nil {
			return usagef("--addr: %w", err)
		}
		c.Credentials.CA = b.credentials.ca
		if c.Credentials.Token, err = b.credentials.secret(); err != nil {
			return err
		}
		if asksForTLS(cmd) && c.Credentials.CA == "" && c.Credentials.Token == "" {
			return usagef("--addr has https://, so give --ca or a token")
		}
	}
	if !cmd.Flags().Changed("verify-copies") {
		c.VerifyCopies = faults.NeedsVerify(c.Workload.Events)
	}
	if b.part != "" {
		return b.runPart(cmd, c)
	}
	result, err := bench.Run(cmd.Context(), c)
	if result == nil {
		return err
	}
	return errors.Join(b.announce(cmd, result), err)
}

// rerunInNewNamespace runs this command line again, in a network whose links it may limit.
func rerunInNewNamespace(cmd *cobra.Command) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	again := exec.CommandContext(cmd.Context(), self, os.Args[1:]...)
	again.Stdout, again.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	again.Cancel = func() error { return again.Process.Signal(os.Interrupt) }
	if again.SysProcAttr, err = links.NewNamespace(); err != nil {
		return err
	}
	runtime.LockOSThread() // The child is killed when the thread that started it ends.
	defer runtime.UnlockOSThread()
	if err := again.Run(); err != nil {
		return fmt.Errorf("the bench, in a network namespace of its own: %w", err)
	}
	return nil
}

func (b *benchCommand) runPart(cmd *cobra.Command, c bench.Config) (err error) {
	c.Part = &bench.Part{Skew: b.skew}
	before, after, _ := strings.Cut(b.part, "/")
	index, badIndex := input.Count(before)
	of, badOf := input.Count(after)
	if badIndex != nil || badOf != nil || index < 1 || index > of || of > math.MaxInt32 {
		return usagef("--part %q: write it like 1/4", b.part)
	}
	c.Part.Share.Index, c.Part.Share.Of = int(index)-1, int(of)
	if c.Part.Start, err = time.Parse(time.RFC3339, b.start); err != nil {
		return usagef("--start %q: write it like %s", b.start, time.Now().UTC().Add(time.Minute).Format(time.RFC3339))
	}
	if b.addr == "" {
		return usagef("--part needs --addr: the parts share a running cluster")
	}
	records, err := os.Create(b.records)
	if err != nil {
		return err
	}
	c.Part.Records = records
	if _, err = bench.Run(cmd.Context(), c); err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Give %s and the other parts' records to `tideline bench merge`.\n", b.records)
	}
	return errors.Join(err, records.Close())
}

func newBenchMergeCommand() *cobra.Command {
	var v verdict
	cmd := &cobra.Command{
		Use:   "merge RECORDS...",
		Short: "Check and report on a run that was played in parts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var parts []io.Reader
			for _, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				parts = append(parts, file)
			}
			result, err := bench.Merge(parts, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return v.announce(cmd, result)
		},
	}
	v.add(cmd)
	return cmd
}

func newBenchWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    bench.WorkerCommand,
		Short:  "Play some of a bench's machines",
		Hidden: true,
		Args:   arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.Work(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

// A verdict is how a bench's report is given out.
type verdict struct {
	file               string
	json, steps, brief bool
}

func (v *verdict) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&v.file, "report", "", "write the report to `FILE`, as JSON")
	cmd.Flags().BoolVar(&v.json, "json", false, "print the report as one line of JSON, instead of the summary")
	cmd.Flags().BoolVar(&v.brief, "brief", false, "print only where the time went and the main figures, instead of the summary")
	// Shows where a failover's time goes. Off, since it makes the summary long: turn it on to trace a slow failover
	// (journal/detecting-by-the-stream.md).
	cmd.Flags().BoolVar(&v.steps, "steps", false, "add to the summary a timeline of the second after each fault")
}

func (v *verdict) announce(cmd *cobra.Command, result *report.Report) (err error) {
	if v.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	} else {
		if v.steps {
			result.PrintSteps(cmd.OutOrStdout())
		}
		if v.brief {
			result.PrintBrief(cmd.OutOrStdout())
		} else {
			result.Print(cmd.OutOrStdout())
		}
	}
	if v.file != "" {
		text, jsonErr := json.MarshalIndent(result, "", "  ")
		err = errors.Join(err, jsonErr, os.WriteFile(v.file, append(text, '\n'), 0o644))
	}
	if result.Failed() {
		err = errors.Join(err, fmt.Errorf("the run failed, with %d violations and %d other problems", result.Violations, len(result.Problems)))
	}
	return err
}
