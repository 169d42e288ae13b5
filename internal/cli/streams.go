package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

const purgeHelp = `Reads and watches of the stream stop seeing the events at once. Groups, and watchers
of a shard or a prefix, can still get them for half an hour. They are off every running
node's disk within two hours. Both times follow the nodes' --pack-after.
It takes the admin right over the stream.`

func newStreamsCommand() *cobra.Command {
	var prefix string
	cmd := clientCommand(&cobra.Command{
		Use:     "streams [--prefix P]",
		Short:   "List the streams that have events",
		Long:    "List the streams that have a retained event, one a line, in order of name.\nWith --json, each line also has the cursor and the time of the last event.",
		Example: "  tideline streams --prefix orders/",
		Args:    arguments(0, 0),
	}, func(ctx context.Context, in invocation) error {
		return eachStream(ctx, in.client, prefix, func(s client.Stream) error {
			line := struct {
				Stream string        `json:"stream"`
				Last   client.Cursor `json:"last"`
				Time   *string       `json:"time"`
				Unsure bool          `json:"unsure,omitempty"`
			}{Stream: s.Name, Last: s.Last, Unsure: s.Unsure}
			if !s.Time.IsZero() {
				line.Time = new(s.Time.UTC().Format(api.TimeLayout))
			}
			return in.out.result(line, "%s", printable(s.Name))
		})
	})
	cmd.Flags().StringVar(&prefix, "prefix", "", "only the streams whose names start with `P`")
	withoutEnv(cmd, "prefix")
	return cmd
}

func eachStream(ctx context.Context, c *client.Client, prefix string, visit func(client.Stream) error) error {
	for after := ""; ; {
		page, err := c.ListStreams(ctx, prefix, after, 0)
		for i := 0; err == nil && i < len(page.Streams); i++ {
			err = visit(page.Streams[i])
		}
		if after = page.Next; err != nil || after == "" {
			return err
		}
	}
}

// streamChange is the result of a trim or a deletion, in JSON.
type streamChange struct {
	Stream string `json:"stream"`
	position
}

func changeOf(stream string, ack client.Ack) streamChange {
	return streamChange{stream, position{ack.Shard, ack.Epoch, ack.Offset}}
}

func newTrimCommand() *cobra.Command {
	var before string
	cmd := clientCommand(&cobra.Command{
		Use:   "trim STREAM --before CURSOR",
		Short: "Remove a stream's older events",
		Long: `Remove a stream's events before a cursor. An event's own cursor stands after it, so
that event goes too. A conditional append still names the stream's last cursor.

` + purgeHelp,
		Example: `  tideline trim orders --before "$cursor"`,
		Args:    arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		if before == "" {
			return usagef("give --before a cursor; to remove all events, use tideline delete")
		}
		ack, err := in.client.TrimStream(ctx, in.args[0], client.Cursor(before))
		if err != nil {
			return err
		}
		return in.out.result(changeOf(in.args[0], ack), "trimmed %s", in.args[0])
	})
	cmd.Flags().StringVar(&before, "before", "", "remove the events up to `CURSOR`")
	withoutEnv(cmd, "before")
	return cmd
}

type deleteCommand struct {
	prefix, ifLast string
	yes            bool
}

func newDeleteCommand() *cobra.Command {
	var d deleteCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "delete (STREAM | --prefix P) [--yes]",
		Short: "Delete a stream, or all with a prefix",
		Long: `Delete a stream with all its events and timers. Its name then counts as new.
--prefix deletes the streams that have either, one by one. Without --yes it only counts them.

` + purgeHelp,
		Example: "  tideline delete orders/17\n  tideline delete --prefix scratch/ --yes",
		Args:    arguments(0, 1),
	}, d.run)
	cmd.Flags().StringVar(&d.prefix, "prefix", "", "delete every stream whose name starts with `P`")
	// Keeps a repeated call from deleting newer events. Unset, since it needs a read first: give it if the
	// name may be used again (journal/removing-records.md).
	cmd.Flags().StringVar(&d.ifLast, "if-last", "", "only if `CURSOR` is that of the stream's last event")
	// Deletes many streams at once. Off, since a slip in the prefix can't be undone: give it after
	// reading the count (journal/removing-records.md).
	cmd.Flags().BoolVar(&d.yes, "yes", false, "with --prefix: really delete them")
	cmd.MarkFlagsMutuallyExclusive("prefix", "if-last")
	withoutEnv(cmd, "prefix", "if-last", "yes")
	return cmd
}

// deletesAtOnce is how many deletions by prefix are under way at a time.
const deletesAtOnce = 64

func (d *deleteCommand) run(ctx context.Context, in invocation) error {
	var printing sync.Mutex
	remove := func(ctx context.Context, stream string) error {
		ack, err := in.client.DeleteStream(ctx, stream, (*client.Cursor)(ifGiven(in.Command, "if-last", &d.ifLast)))
		if err != nil {
			return fmt.Errorf("deleting %s: %w", stream, err)
		}
		printing.Lock()
		defer printing.Unlock()
		return in.out.result(changeOf(stream, ack), "deleted %s", printable(stream))
	}
	switch {
	case in.Flags().Changed("prefix") == (len(in.args) == 1):
		return usagef("give either a STREAM or --prefix")
	case len(in.args) == 1:
		if err := warnIfAbsent(ctx, in, in.args[0]); err != nil {
			return err
		}
		return remove(ctx, in.args[0])
	case d.prefix == "":
		return usagef("--prefix is empty, which would delete every stream: give at least one character")
	case !d.yes:
		return d.count(ctx, in)
	}
	deleting, listing := errgroup.WithContext(ctx)
	deleting.SetLimit(deletesAtOnce)
	err := eachToDelete(listing, in.client, d.prefix, func(stream string) error {
		deleting.Go(func() error { return remove(ctx, stream) })
		return listing.Err()
	})
	return cmp.Or(deleting.Wait(), err)
}

// eachToDelete visits once each stream under a prefix that has an event or a timer. Timers
// come first, since one that fires in between would otherwise be in neither listing.
func eachToDelete(ctx context.Context, c *client.Client, prefix string, visit func(stream string) error) error {
	timed := map[string]bool{}
	err := eachTimer(ctx, c, client.TimerQuery{Prefix: prefix}, func(t client.Timer) error {
		if timed[t.Stream] {
			return nil
		}
		timed[t.Stream] = true
		return visit(t.Stream)
	})
	if err != nil && (len(timed) > 0 || !errors.Is(err, client.ErrInvalid)) { // Nodes of 0.4.0 know no timers.
		return err
	}
	return eachStream(ctx, c, prefix, func(s client.Stream) error {
		if timed[s.Name] {
			return nil
		}
		return visit(s.Name)
	})
}

// warnIfAbsent keeps a wrong name from passing for an erasure. A deletion may be repeated, so only a name that
// looks like a prefix is an error. A stream that can't be read, as after a loss, can still be deleted.
func warnIfAbsent(ctx context.Context, in invocation, stream string) error {
	if page, err := in.client.ReadLast(ctx, stream, 1, 0); err != nil || page.Last != "" {
		return nil
	}
	if strings.HasSuffix(stream, "/") {
		return fmt.Errorf("there is no stream %[1]s: to delete those under it, use --prefix %[1]s", printable(stream))
	}
	in.out.note("%s had no events", printable(stream))
	return nil
}

// count fails with what --yes would delete, unless that is nothing.
func (d *deleteCommand) count(ctx context.Context, in invocation) error {
	streams, note := 0, in.out.pacedNotes()
	err := eachToDelete(ctx, in.client, d.prefix, func(string) error {
		streams++
		note("counted %d streams so far", streams)
		return nil
	})
	if err == nil && streams > 0 {
		err = fmt.Errorf("nothing was deleted: add --yes to delete the %d streams under %s for good", streams, d.prefix)
	}
	return err
}
