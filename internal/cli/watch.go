package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

const (
	// gatherFor is how long a batch stays open after its first line. Starting a program takes about as long.
	gatherFor = 10 * time.Millisecond
	// fullBatchBytes closes a batch early.
	fullBatchBytes = 4 << 20
)

type watchCommand struct {
	stream, streams, service, prefix string
	shard                            uint32
	after, name                      string
	maxBatch                         int
	verbose                          bool
	subset                           subsetFlags
	// listed is nil unless the watch is of instances or values.
	listed listed
	// resumed is set if the watch began with a cursor.
	resumed bool
	// warned is set from a note that expiry is on hold until a progress mark says that it isn't.
	warned bool
	// ofValues is set for a watch that has no instances to warn of.
	ofValues bool
	// hasCommand is set if its lines go to COMMAND.
	hasCommand bool
}

func newWatchCommand() *cobra.Command {
	var w watchCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "watch (--stream S | --streams P | --service S | --prefix P | --shard N) [flags] [-- COMMAND...]",
		Short: "Follow events or registry changes as they happen",
		Long: `Follow a stream, all streams with a prefix, a service, all services with a prefix, or a
whole shard, until interrupted. Within a shard, and so within a stream, records arrive in
order and once each, through any failover.
If retention has overtaken the cursor, the watch says "resync".

--streams matches the names of streams, and --prefix those of services. Either has one
cursor, and needs the right to read only that prefix. -v or --json shows each event's stream.

Without --after the watch starts now, and one of the registry first prints the
live instances. They are printed again after a resync, and replace all earlier
ones of that shard. Each change to a --subset is a resync. As text, a "removed" line
follows it for each instance that this run has printed and that is no longer listed.

With COMMAND, the lines go to that in batches. It is run once for each, with the
batch as its input, and exit status 0 acknowledges the batch. Any other ends the
watch, which fails. With --json it gets the same lines but for those of progress,
which the watch prints itself.

With --name, the cursor is saved in the cluster after each acknowledgement, and the
next run goes on from there. So a crash may repeat a batch, and skips nothing. A new
name starts now. In place of COMMAND, the output may be a file, which is synced before
each save. A pipe or a terminal can't say what has been handled, so it is refused.`,
		Example: `  tideline watch --stream orders
  tideline watch --streams orders/ -v       # the streams under orders/
  tideline watch --prefix billing/ --json   # the services under billing/

  # A consumer that goes on where it stopped, on any machine:
  tideline watch --stream orders --name invoicer -- ./make-invoices
  tideline watch --stream orders --name archive >> orders.log`,
		Args: argumentsBeforeCommand(0),
	}, w.run)
	cmd.Flags().StringVar(&w.stream, "stream", "", "watch the events of stream `S`")
	cmd.Flags().StringVar(&w.streams, "streams", "", "watch the events of every stream whose name starts with `P`")
	cmd.Flags().StringVar(&w.service, "service", "", "watch the instances of service `S`")
	cmd.Flags().StringVar(&w.prefix, "prefix", "", "watch the instances of every service (not stream) whose name starts with `P`")
	cmd.Flags().Uint32Var(&w.shard, "shard", 0, "watch everything in shard `N`")
	cmd.Flags().StringVar(&w.after, "after", "", "start after `CURSOR`; a saved cursor comes first")
	cmd.Flags().String("since", "", "start at the first event from `TIME` on: RFC 3339, a duration ago, or oldest; a saved cursor comes first")
	cmd.MarkFlagsMutuallyExclusive("since", "after")
	// Lets a consumer go on where it left off. Off, since it writes to the cluster after each batch, and
	// needs a consumer that acknowledges. Use it when a restart must skip nothing (journal/acknowledged-batches.md).
	cmd.Flags().StringVar(&w.name, "name", "", "resume from the cursor saved as `NAME`, and save it after each batch that is acknowledged")
	addFenceFlag(cmd, "with --name, fail if the cursor has taken a later token of this lock, given as `LOCK=TOKEN`")
	cmd.Flags().IntVar(&w.maxBatch, "max-batch", 1000, "give COMMAND at most `N` events at a time; a shard's live instances count as one")
	cmd.Flags().BoolVarP(&w.verbose, "verbose", "v", false, "print each record's shard/epoch/offset and stream")
	w.subset.add(cmd)
	cmd.MarkFlagsOneRequired("stream", "service", "prefix", "shard", "streams")
	cmd.MarkFlagsMutuallyExclusive("stream", "streams", "service", "prefix", "shard")
	withoutEnv(cmd, "stream", "streams", "service", "prefix", "shard", "after", "since", "name")
	return cmd
}

func (w *watchCommand) run(ctx context.Context, in invocation) (err error) {
	source := feed.Source{
		Stream:  ifGiven(in.Command, "stream", &w.stream),
		Streams: ifGiven(in.Command, "streams", &w.streams),
		Service: ifGiven(in.Command, "service", &w.service),
		Prefix:  ifGiven(in.Command, "prefix", &w.prefix),
		Shard:   ifGiven(in.Command, "shard", &w.shard),
	}
	w.verbose = w.verbose || source.Shard != nil
	if source.Service != nil || source.Prefix != nil {
		w.listed = listed{}
	}

	if w.name == "" && in.Command.Flags().Changed("name") {
		return usagef("--name is empty, so no cursor would be saved: give a name, or leave it out")
	}
	if w.maxBatch < 1 {
		return usagef("--max-batch must be at least 1")
	}
	fence, err := givenFence(in.Command)
	if err != nil {
		return err
	}
	fenced := fence != client.Fence{}
	if fenced && w.name == "" {
		return usagef("--fence guards a saved cursor, so it needs --name")
	}
	since, err := givenTime(in.Command, "since")
	if err != nil {
		return err
	}
	consume, err := w.consumer(in)
	if err != nil {
		return err
	}

	if fenced {
		// This comes before the load, so that the last holder can't move the cursor afterwards.
		if _, err := in.client.RaiseFence(ctx, client.KeptFence{Name: w.name, OfCursor: true, Fence: fence}); err != nil {
			return fmt.Errorf("fencing the cursor %q: %w", w.name, err)
		}
	}
	var saved client.Cursor
	if w.name != "" {
		v, err := in.client.LoadCursorValue(ctx, w.name)
		if err != nil {
			return fmt.Errorf("loading the cursor %q: %w", w.name, err)
		}
		if saved = client.Cursor(v.Data); v.Unsure {
			in.out.note("the saved cursor is unsure: a recovery has kept it though its save may have been refused")
		}
	}
	after := cmp.Or(saved, client.Cursor(w.after))
	if saved != "" && w.after != "" {
		in.out.note("going on from the saved cursor, and not from --after: to go back, first run `tideline kv delete %s`", w.name)
	}
	w.resumed = after != ""
	subset, err := w.subset.get(in.Command)
	if err != nil {
		return err
	}
	f, err := feed.Open(ctx, in.client, source, client.WatchOptions{After: after, Since: since, Subset: subset})
	if err != nil {
		return err
	}
	defer f.Close()

	saver := cursorSaver{client: in.client, name: w.name, fence: fence}
	if saved == "" {
		// Unless this is saved, the next run would start somewhere else, and could skip events.
		if err := saver.save(ctx, f.Cursor()); err != nil {
			return err
		}
	}
	if consume == nil {
		return unlessInterrupted(ctx, w.printAll(ctx, f, in.out))
	}
	return w.feedConsumer(ctx, f, in.out, consume, &saver)
}

func unlessInterrupted(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// printAll prints each event as it comes, until the watch ends.
func (w *watchCommand) printAll(ctx context.Context, f *feed.Feed, out *output) error {
	for after := shownCursor(f, out); ; {
		before := after
		e, err := f.Next(ctx)
		if err != nil {
			return err
		}
		w.warnOfHold(out, e)
		after = shownCursor(f, out)
		if err := w.print(out, e, before, after); err != nil {
			return err
		}
	}
}

// shownCursor returns the watch's cursor if the output has any. That of a prefix takes long to make.
func shownCursor(f *feed.Feed, out *output) client.Cursor {
	if !out.json {
		return ""
	}
	return f.Cursor()
}

// consumer returns who acknowledges the watch's lines, or nil if they are only printed.
func (w *watchCommand) consumer(in invocation) (consumer, error) {
	switch file := asEventFile(in.out.stdout); {
	case len(in.args) > 0:
		w.hasCommand = true
		return commandConsumer(in.args, in.out.stdout, in.out.stderr)
	case w.name == "":
		return nil, nil
	case file != nil:
		in.out.stdout = file
		return file.consume, nil
	}
	return nil, usagef("--name needs a consumer that acknowledges events, which a pipe or a terminal can't: "+
		"in place of `| COMMAND`, write `tideline watch --name %s ... -- COMMAND`. COMMAND gets each batch on its input, and exit 0 acknowledges it", w.name)
}

// feedConsumer passes on batches, and saves the cursor after each, until the watch ends.
func (w *watchCommand) feedConsumer(ctx context.Context, f *feed.Feed, out *output, consume consumer, saver *cursorSaver) (err error) {
	acknowledged := f.Cursor()
	for err == nil {
		var batch bytes.Buffer
		var mark *client.Event
		if mark, err = w.gather(ctx, f, &output{json: out.json, stdout: &batch, stderr: out.stderr}, &batch); ctx.Err() != nil || errors.Is(err, errLineBreak) {
			break
		}
		if batch.Len() > 0 {
			if failure := consume(ctx, batch.Bytes()); failure != nil {
				err = failure
				break
			}
		}
		acknowledged = f.Cursor()
		// The watch outlasts an outage, and so must its saving. A save that is missed only repeats events.
		switch failure := saver.save(context.WithoutCancel(ctx), acknowledged); {
		case errors.Is(failure, client.ErrDenied), errors.Is(failure, client.ErrFenced):
			return failure
		case failure != nil:
			out.note("%v", failure)
		}
		if mark != nil {
			err = out.progress(acknowledged, mark.AsOf, mark.ExpiryHeldReason)
		}
	}
	return errors.Join(unlessInterrupted(ctx, err), saver.save(context.WithoutCancel(ctx), acknowledged))
}

// gather waits for an event, and prints it and those just behind it into a batch.
// A progress mark ends the batch, and is returned instead of being printed.
func (w *watchCommand) gather(ctx context.Context, f *feed.Feed, out *output, batch *bytes.Buffer) (mark *client.Event, err error) {
	for events := 0; events < w.maxBatch && batch.Len() < fullBatchBytes; events++ {
		if events == 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, gatherFor)
			defer cancel()
		}
		before := shownCursor(f, out)
		e, err := f.Next(ctx)
		if err != nil {
			return nil, unlessInterrupted(ctx, err)
		}
		if w.warnOfHold(out, e); e.Type == client.Progress {
			return &e, nil
		}
		if err := checkOneLine(out, e); err != nil && w.hasCommand {
			return nil, err
		}
		if err := w.print(out, e, before, shownCursor(f, out)); err != nil {
			panic(err) // The cursor has passed the event, and writing to memory can't fail.
		}
	}
	return nil, nil
}

// warnOfHold tells a person once that expiry is on hold. JSON has that in its lines.
func (w *watchCommand) warnOfHold(out *output, e client.Event) {
	if e.ExpiryHeld && !w.warned && !w.ofValues && !out.json {
		noteHold(out, e.ExpiryHeldReason)
	}
	w.warned = e.ExpiryHeld || w.warned && e.Type != client.Progress
}

// print prints e, which moved the watch from one cursor to the next.
func (w *watchCommand) print(out *output, e client.Event, before, after client.Cursor) error {
	_, again := w.listed[e.Shard]
	removed := w.listed.apply(e)
	switch e.Type {
	case client.Progress:
		return out.progress(after, e.AsOf, e.ExpiryHeldReason)
	case client.Snapshot, client.Resync:
		if w.resumed || again {
			e.Type = client.Resync // The consumer may hold part of an earlier snapshot, and must drop that.
		}
		if e.Type == client.Resync && w.listed != nil && !out.json {
			if err := printRemovals(out, e.Shard, removed); err != nil {
				return err
			}
			e.Type = client.Snapshot // That has said resync.
		}
		return printSnapshot(out, e, before, after)
	case client.ValuePut, client.ValueDeleted:
		return out.value(e.Type, e.Values[0], e.Shard, after)
	default:
		return out.record(e, after, placedIf(w.verbose))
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
		if err := out.resync(e.Shard, e.Offset, cursor(len(e.Instances)+len(e.Values)), e.AsOf); err != nil {
			return err
		}
	}
	for i, v := range e.Values {
		if err := out.value(client.ValuePut, v, e.Shard, cursor(len(e.Values)-1-i)); err != nil {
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
	fence  client.Fence
	saved  client.Cursor
}

func (s *cursorSaver) save(ctx context.Context, cursor client.Cursor) error {
	if s.name == "" || cursor == s.saved {
		return nil
	}
	if _, err := s.client.SaveCursorWith(ctx, s.name, cursor, client.SaveOptions{Fence: s.fence}); err != nil {
		return fmt.Errorf("saving the cursor %q: %w", s.name, err)
	}
	s.saved = cursor
	return nil
}
