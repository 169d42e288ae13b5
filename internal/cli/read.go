package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

type readCommand struct {
	after        string
	shard        uint32
	last, limit  uint
	maxStaleness time.Duration
	verbose      bool
	unsure       bool
	shown        detail
}

func newReadCommand() *cobra.Command {
	var r readCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "read (STREAM | --shard N)",
		Short: "Print a stream's retained events",
		Long: `Print the retained events of a stream, oldest first, and exit.

With --json, the last line has the type "progress". It states the read's
staleness, and has the cursor from which a later read or watch goes on.

Retention removes old events, so a stream may have lost its first ones. If so, a
note on standard error says where retained history begins. With --json the last
line has that offset as "horizon", and "start_may_be_trimmed" is true.

If events after the cursor are gone, or go during the read, it fails, and names
the cursor from which to go on without them.

After 'tideline recover', the last events before the loss may be unsure: nobody
knows whether they were acknowledged. They count as gone, unless you give
--include-unsure, which prints them with that mark.`,
		Example: `  tideline read orders
  tideline read orders --last 10 --json
  tideline read orders --after "$cursor"
  tideline read orders --since 2h --until 1h
  tideline read --shard 3             # every stream and service in one shard`,
		Args: arguments(0, 1),
	}, r.run)
	cmd.Flags().StringVar(&r.after, "after", "", "start after `CURSOR`")
	cmd.Flags().Uint32Var(&r.shard, "shard", 0, "read all of shard `N`, in place of a stream")
	cmd.Flags().UintVar(&r.last, "last", 0, "print only the stream's newest `N` events")
	cmd.Flags().UintVar(&r.limit, "limit", 0, "stop after `N` events")
	cmd.Flags().String("since", "", "start at the first event from `TIME` on: RFC 3339, or a duration ago")
	cmd.Flags().String("until", "", "stop before the first event from `TIME` on")
	cmd.MarkFlagsMutuallyExclusive("since", "after")
	// For what this gains and when to use it, see client.ReadOptions.MaxStaleness.
	cmd.Flags().DurationVar(&r.maxStaleness, "max-staleness", 0, "let any replica answer that is at most this stale (default: linearizable)")
	cmd.Flags().BoolVarP(&r.verbose, "verbose", "v", false, "print each event's shard/epoch/offset, stream, time and [headers] before it")
	// For what this gains and when to use it, see client.ReadOptions.IncludeUnsure.
	cmd.Flags().BoolVar(&r.unsure, "include-unsure", false, "also print the events before a loss that may never have been acknowledged")
	for _, other := range []string{"after", "shard", "limit", "include-unsure", "since", "until"} {
		cmd.MarkFlagsMutuallyExclusive("last", other)
	}
	withoutEnv(cmd, "after", "shard", "last", "limit", "include-unsure", "since", "until")
	return cmd
}

func (r *readCommand) run(ctx context.Context, in invocation) error {
	wholeShard := in.Flags().Changed("shard")
	if wholeShard == (len(in.args) == 1) {
		return usagef("give either a STREAM or --shard")
	}
	if r.shown = placedIf(wholeShard); r.verbose {
		r.shown = full
	}

	if in.Flags().Changed("last") && r.last == 0 {
		return usagef("--last must be at least 1")
	}
	since, badSince := givenTime(in.Command, "since")
	until, badUntil := givenTime(in.Command, "until")
	if err := cmp.Or(badSince, badUntil); err != nil {
		return err
	}
	last, err := r.printPages(in.out, func(o client.ReadOptions) (client.Page, error) {
		switch o.Since, o.Until = since, until; {
		case wholeShard:
			return in.client.ReadShard(ctx, r.shard, o)
		case r.last > 0:
			return in.client.ReadLast(ctx, in.args[0], int(r.last), o.MaxStaleness)
		default:
			return in.client.Read(ctx, in.args[0], o)
		}
	})
	if err != nil {
		return err
	}
	return printReadEnd(in.out, last)
}

// givenTime returns the value of a flag such as --since, or the zero time without it.
func givenTime(cmd *cobra.Command, name string) (time.Time, error) {
	flag := cmd.Flags().Lookup(name)
	at, err := client.ParseTime(flag.Value.String())
	if err != nil {
		return at, usagef("--%s: %w", name, err)
	}
	if flag.Changed && at.IsZero() {
		return at, usagef("--%s is empty: give a time in RFC 3339, or a duration ago", name)
	}
	return at, nil
}

// printReadEnd says how complete and how fresh the read was, and where it goes on.
func printReadEnd(out *output, last client.Page) error {
	if out.json {
		return out.object(struct {
			progressJSON
			Horizon           uint64        `json:"horizon"`
			StartMayBeTrimmed bool          `json:"start_may_be_trimmed"`
			ThinnedBelow      uint64        `json:"thinned_below,omitempty"`
			Last              client.Cursor `json:"last,omitempty"`
		}{toProgressJSON(last.Cursor(), last.AsOf, ""), last.Horizon, last.StartMayBeTrimmed, last.ThinnedBelow, last.Last})
	}
	if last.ThinnedBelow > 0 {
		out.note("(some streams' events below offset %d have been removed)", last.ThinnedBelow)
	}
	if last.Last != "" && len(last.Events) == 0 {
		out.note("(its last event has been removed; append after it with --if-last %s)", last.Last)
	}
	if last.StartMayBeTrimmed {
		out.note("(earlier events may be missing: retained history begins at offset %d of shard %d)", last.Horizon, last.Shard)
	}
	out.note("(at most %d ms stale; go on with --after %s)", feed.StalenessNow(last.AsOf), last.Cursor())
	return nil
}

// printPages reads as far as the log reached when it began, or a busy stream
// would keep it for ever. It returns the last page, with the staleness and
// the horizon that hold for the whole read.
func (r *readCommand) printPages(out *output, read func(client.ReadOptions) (client.Page, error)) (client.Page, error) {
	options := client.ReadOptions{After: client.Cursor(r.after), Limit: int(r.limit), MaxStaleness: r.maxStaleness, IncludeUnsure: r.unsure}
	var first *client.Page
	for {
		page, err := read(options)
		if gap, ok := errors.AsType[*client.GapError](err); ok {
			return page, fmt.Errorf("%w: to skip what is gone, read --after %s", err, gap.Resume)
		}
		if err != nil {
			return page, err
		}
		first = cmp.Or(first, &page)
		page.ThinnedBelow = max(page.ThinnedBelow, first.ThinnedBelow)
		first.ThinnedBelow = page.ThinnedBelow

		if err := out.together(func(out *output) error { return r.printEvents(out, page.Events) }); err != nil {
			return page, err
		}
		if r.limit > 0 {
			options.Limit -= len(page.Events)
		}
		if !page.More || page.Next >= first.End || r.limit > 0 && options.Limit <= 0 {
			// Each page may come from another replica. If one that is behind the first has
			// ended the read, only its own staleness is true of what was printed.
			if page.More || page.Next >= first.End {
				page.AsOf = first.AsOf
			}
			page.Horizon, page.StartMayBeTrimmed = first.Horizon, first.StartMayBeTrimmed
			return page, nil
		}
		options.After = page.Cursor()
	}
}

func (r *readCommand) printEvents(out *output, events []client.Event) error {
	for _, e := range events {
		if err := out.record(e, e.Cursor(), r.shown); err != nil {
			return err
		}
	}
	return nil
}
