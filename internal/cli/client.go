package cli

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// clientFlags are what every command that talks to a cluster takes.
type clientFlags struct {
	addr    string
	timeout time.Duration
	json    bool
	credentialFlags
}

func (f *clientFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.addr, "addr", "127.0.0.1:7400", "any of the cluster's nodes, as `HOST:PORT,...`")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 10*time.Second, "how long each request may take, with its retries")
	cmd.Flags().BoolVar(&f.json, "json", false, "print one JSON object a line")
	f.credentialFlags.add(cmd)
	// Acts without a token, as init, recover and making the first one need. Off, since it
	// takes a node's key, which has every right: use a token for all else. Not measured
	// (journal/tokens.md).
	cmd.Flags().StringVar(&f.certs, "certs", "", "act with every right, by a node's certificates in `DIR`, instead of a token")
	flags.Rivals(cmd, "token", "token-file", "certs")
}

// An invocation is what a client command works with.
type invocation struct {
	*cobra.Command
	args   []string
	config client.Config
	client *client.Client
	out    *output
}

// clientCommand gives cmd the client flags, and makes it call run with a client.
func clientCommand(cmd *cobra.Command, run func(context.Context, invocation) error) *cobra.Command {
	var f clientFlags
	f.add(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		addrs, err := client.ParseAddrs(f.addr)
		if err != nil {
			return usagef("--addr: %w", err)
		}
		if f.timeout <= 0 {
			return usagef("--timeout must be positive, like 10s")
		}
		config := client.Config{Addrs: addrs, Timeout: f.timeout}
		if err := f.apply(cmd, &config); err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		defer client.PlumbingOf(c).AwaitNotices(cmd.Context())
		c = client.OnBehalfOf(c, request.Origin{TimeoutPerRequest: true})
		return run(cmd.Context(), invocation{cmd, args, config, c, newOutput(cmd, f.json)})
	}
	return cmd
}

// advice says what to do about a failed client command, if its error doesn't.
func advice(err error) string {
	switch {
	case errors.Is(err, client.ErrKeyOutdated):
		return "The --mark is too old, so this run stored nothing. Read the stream to see whether an earlier one did."
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "The write may still take effect, once. Look before you repeat it; `tideline status` shows what is wrong."
	case errors.Is(err, client.ErrDenied):
		return "Give --ca, and a token with this right in TIDELINE_TOKEN. See `tideline token --help`."
	case strings.Contains(err.Error(), "x509: "): // The client retries it, and reports only its text.
		return "A node answered, with a certificate that isn't trusted. Give the cluster's ca.crt as --ca, and in --addr a host that `tideline certs` was given."
	case strings.Contains(err.Error(), guard.ErrBehind.Error()):
		return "Try again, or ask with `tideline status --certs DIR` what the node waits for."
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, syscall.ECONNREFUSED):
		return "Is a cluster running at --addr? `tideline dev` starts one, and `tideline status` shows what is wrong with one."
	case errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "this node has no such operation"):
		return "The node has an older release than this command. Upgrade every node, and run `tideline upgrade finish`."
	case errors.Is(err, client.ErrBadCursor):
		return "Use a cursor exactly as this cluster gave it, or leave it out."
	case errors.Is(err, client.ErrStateFull) && strings.Contains(err.Error(), "MiB of fences"):
		return "`tideline fence list` shows the fences, and `tideline fence remove` removes one."
	case errors.Is(err, client.ErrStateFull) && strings.Contains(err.Error(), "trimmed and deleted streams"):
		return "`tideline namespace list` shows the retentions, and `tideline namespace set` changes one."
	case errors.Is(err, client.ErrNoGroup), errors.Is(err, client.ErrStateFull) && strings.Contains(err.Error(), "another group"):
		return "`tideline groups` shows the groups."
	case errors.Is(err, client.ErrStateFull):
		return "Give the instances less metadata, or spread them over more services. Each service is in one shard."
	case errors.Is(err, client.ErrOverQuota):
		return "Delete or trim some of its streams, or raise the quota with `tideline namespace set`."
	case errors.Is(err, client.ErrOverRate):
		return "Append more slowly, or raise the rate with `tideline namespace set`."
	case errors.Is(err, client.ErrFull) && !errors.Is(err, client.ErrReadOnly):
		return "Free some space on the nodes' disks, raise a --max-bytes that is reached, or add a node. `tideline status` shows which are full."
	}
	return ""
}

// parsePairs reads the values of a repeated flag such as --meta.
func parsePairs(flag string, pairs []string) (map[string]string, error) {
	meta := make(map[string]string, len(pairs))
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=") // The flag has checked its form.
		if old, repeated := meta[key]; repeated && old != value {
			return nil, usagef("%s gives %s two values, %q and %q: a key has one", flag, key, old, value)
		}
		meta[key] = value
	}
	return meta, nil
}

// ifGiven returns value if its flag was given, and nil if not.
func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}
