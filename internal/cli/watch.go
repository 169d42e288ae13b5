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

// saveInterval is how often a named cursor is saved while events flow.
const saveInterval = time.Second

type watchCommand struct {
	stream, service, prefix string
	shard                   uint32
	after, name             string
	verbose                 bool
	// resumed is set if the watch began with a cursor.
	resumed bool
	// warned is set from a note that expiry is on hold until a progress mark says that it isn't.
	warned bool
	// mark is the last progress mark. What it says of staleness is true of any later cursor too.
	mark client.Event
}

func newWatchCommand() *cobra.Command {
	var w watchCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "watch (--stream S | --service S | --prefix P | --shard N)",
		Short: "Follow events or registry changes as they happen",
		Long: `Follow a stream, a service, all services with a prefix, or a whole shard, until
interrupted. Within a shard, records arrive in order and once each, through any
failover. If retention has overtaken the cursor, the watch says "resync".

--prefix matches the names of services only: it shows no stream's events.

Without --after the watch starts now, and one of the registry first prints the
live instances. They are printed again after a resync, and replace all earlier
ones of that shard.

With --name, a restart may repeat events, and skips none. On Linux, a pipe is given
one event at a time, and that counts as handled when its reader takes the next line.
So without --json, which has lines of progress, a restart always repeats the last
event, or says "resync" if retention has removed it. A consumer that reads ahead of
its work, or through another program, can skip events when it crashes. It should
use --json, keep the cursor of the last line that it has handled, and give that to
--after. So must one at the far end of a network socket, where --name is refused.`,
		Example: `  tideline watch --stream orders
  tideline watch --prefix billing/ --json   # the services under billing/

  # A consumer that goes on where it stopped, on any machine:
  tideline watch --stream orders --name invoicer | ./make-invoices`,
		Args: arguments(0, 0),
	}, w.run)
	cmd.Flags().StringVar(&w.stream, "stream", "", "watch the events of stream `S`")
	cmd.Flags().StringVar(&w.service, "service", "", "watch the instances of service `S`")
	cmd.Flags().StringVar(&w.prefix, "prefix", "", "watch the instances of every service (not stream) whose name starts with `P`")
	cmd.Flags().Uint32Var(&w.shard, "shard", 0, "watch everything in shard `N`")
	cmd.Flags().StringVar(&w.after, "after", "", "start after `CURSOR`")
	// Lets a consumer go on where it left off. Off, since it saves a cursor and feeds a pipe one event
	// at a time: 33,000 a second on a busy machine, against 430,000. Use it when a restart must skip
	// nothing. The gain wasn't measured (journal/bugs/cursor-ahead-of-its-consumer.md).
	cmd.Flags().StringVar(&w.name, "name", "", "resume from the cursor saved as `NAME`, and keep saving it; a crash repeats the last few seconds")
	cmd.Flags().BoolVarP(&w.verbose, "verbose", "v", false, "print each record's shard/epoch/offset and stream")
	cmd.MarkFlagsOneRequired("stream", "service", "prefix", "shard")
	cmd.MarkFlagsMutuallyExclusive("stream", "service", "prefix", "shard")
	withoutEnv(cmd, "stream", "service", "prefix", "shard", "after", "name")
	return cmd
}

func (w *watchCommand) run(ctx context.Context, in invocation) (err error) {
	source := feed.Source{
		Stream:  ifGiven(in.Command, "stream", &w.stream),
		Service: ifGiven(in.Command, "service", &w.service),
		Prefix:  ifGiven(in.Command, "prefix", &w.prefix),
		Shard:   ifGiven(in.Command, "shard", &w.shard),
	}
	w.verbose = w.verbose || source.Shard != nil

	if w.name == "" && in.Command.Flags().Changed("name") {
		return usagef("--name is empty, so no cursor would be saved: give a name, or leave it out")
	}
	if w.name != "" && isNetworkSocket(in.out.stdout) {
		return usagef("--name could skip events, since the output is a network socket, which doesn't show what its reader has taken: " +
			"use --json, and give --after the cursor of the last line that the reader has handled")
	}

	after := client.Cursor(w.after)
	if w.name != "" && after == "" {
		if after, err = in.client.LoadCursor(ctx, w.name); err != nil {
			return fmt.Errorf("loading the cursor %q: %w", w.name, err)
		}
	}
	w.resumed = after != ""
	f, err := feed.Open(ctx, in.client, source, client.WatchOptions{After: after})
	if err != nil {
		return err
	}
	defer f.Close()

	reader := newConsumer(in.out, f.Cursor(), w.name != "")
	saver := cursorSaver{client: in.client, name: w.name, sync: reader.sync}
	if !w.resumed || w.after != "" {
		// Unless this is saved, the next run would start somewhere else, and could skip events.
		if err := saver.save(ctx, reader.handled); err != nil {
			return err
		}
	}
	for err == nil {
		if time.Since(saver.tried) > saveInterval {
			// The watch outlasts an outage, and so must its saving.
			if err := saver.save(ctx, reader.handled); err != nil && ctx.Err() == nil {
				in.out.note("%v", err)
			}
		}
		err = w.passOn(ctx, f, in.out, reader)
	}
	if ctx.Err() != nil {
		err = nil
	}
	reader.finish(func(cursor client.Cursor) error { return in.out.progress(cursor, w.mark.AsOf, w.mark.ExpiryHeldReason) })
	return errors.Join(err, saver.save(context.WithoutCancel(ctx), reader.handled))
}

// passOn gives the consumer the next event.
func (w *watchCommand) passOn(ctx context.Context, f *feed.Feed, out *output, reader *consumer) error {
	before := f.Cursor()
	e, err := f.Next(ctx)
	if err != nil {
		return err
	}
	if err := w.print(out, e, before, f.Cursor()); err != nil {
		return err
	}
	return reader.advance(ctx, f.Cursor())
}

// print prints e, which moved the watch from one cursor to the next.
func (w *watchCommand) print(out *output, e client.Event, before, after client.Cursor) error {
	if e.ExpiryHeld && !w.warned && !out.json {
		noteHold(out, e.ExpiryHeldReason)
		w.warned = true
	}
	switch e.Type {
	case client.Progress:
		w.warned, w.mark = e.ExpiryHeld, e
		return out.progress(after, e.AsOf, e.ExpiryHeldReason)
	case client.Snapshot, client.Resync:
		if w.resumed {
			e.Type = client.Resync // The consumer may hold part of an earlier snapshot, and must drop that.
		}
		return printSnapshot(out, e, before, after)
	default:
		return out.record(e, after, w.verbose)
	}
}

// printSnapshot gives only its last line the new cursor, so that a consumer that
// stops halfway gets the whole snapshot again.
func printSnapshot(out *output, e client.Event, before, after client.Cursor) error {
	cursor := func(linesLeft int) client.Cursor {
		if linesLeft > 0 {
			return before
		}
		return after
	}
	if e.Type == client.Resync {
		if err := out.resync(e.Shard, e.Offset, cursor(len(e.Instances)), e.AsOf); err != nil {
			return err
		}
	}
	for i, instance := range e.Instances {
		line := struct {
			Type string `json:"type"`
			instanceJSON
			Shard     uint32        `json:"shard"`
			Cursor    client.Cursor `json:"cursor"`
			Snapshot  bool          `json:"snapshot"`
			Staleness uint64        `json:"staleness_ms"`
			holdJSON
		}{client.Registered.String(), toJSON(instance), e.Shard, cursor(len(e.Instances) - 1 - i), true, feed.StalenessNow(e.AsOf), toHoldJSON(e.ExpiryHeldReason)}
		if err := out.result(line, "registered %s", describe(instance)); err != nil {
			return err
		}
	}
	return nil
}

// A cursorSaver keeps a watch's cursor in the cluster, if it has a name.
type cursorSaver struct {
	client *client.Client
	name   string
	sync   func() error
	saved  client.Cursor
	tried  time.Time
	// unsynced is the failure of a sync. The next could succeed without the events that this one lost.
	unsynced error
}

func (s *cursorSaver) save(ctx context.Context, cursor client.Cursor) error {
	defer func() { s.tried = time.Now() }()
	if s.name == "" || cursor == s.saved {
		return nil
	}
	if s.unsynced = cmp.Or(s.unsynced, s.sync()); s.unsynced != nil {
		return fmt.Errorf("the cursor %q was not saved: %w", s.name, s.unsynced)
	}
	if _, err := s.client.SaveCursor(ctx, s.name, cursor); err != nil {
		return fmt.Errorf("saving the cursor %q: %w", s.name, err)
	}
	s.saved = cursor
	return nil
}
