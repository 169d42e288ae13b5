package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/place"
)

func TestAStartThatIsStillAheadGivesNoEarlierEvent(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, at := newName(), time.Now().Add(time.Second).Truncate(time.Millisecond)
	watcher := must(c.WatchStreams(ctx, name, client.WatchOptions{Since: at}))
	defer watcher.Close()
	resumed := must(c.WatchStreams(ctx, name, client.WatchOptions{After: watcher.Cursor()}))
	defer resumed.Close()
	page := must(c.Read(ctx, name, client.ReadOptions{Since: at}))
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.StartAt(at)))

	var first client.Event
	for first.Time.Before(at) {
		must(c.Append(ctx, name, []byte(newName())))
		first = must(c.ReadLast(ctx, name, 1, 0)).Events[0]
		time.Sleep(time.Until(at))
	}
	for reader, got := range map[string]client.Event{
		"the watch": next(ctx, watcher), "a watch from its cursor": next(ctx, resumed),
		"the read's next page": must(c.Read(ctx, name, client.ReadOptions{After: page.Cursor()})).Events[0],
	} {
		if got.Offset != first.Offset {
			t.Errorf("%s began with an event %v before its start", reader, at.Sub(got.Time))
		}
	}
	if got, want := drain(ctx, c, name), string(first.Data)+" end"; got != want {
		t.Errorf("the group got %q, want %q", got, want)
	}
}

// A given time stands for the clock of a writer that is an hour behind.
func TestAStartInThePastGivesNoEarlierEventOfASlowWriter(t *testing.T) {
	ctx, c := connect(t, client.Config{Addrs: ownCluster(t, time.Hour).addrs})
	name, at := newName(), time.Now().Add(-time.Minute)
	watcher := must(c.WatchStreams(ctx, name, client.WatchOptions{Since: at}))
	defer watcher.Close()
	resumed := must(c.WatchStreams(ctx, name, client.WatchOptions{After: watcher.Cursor()}))
	defer resumed.Close()
	fromNow := must(c.WatchStreams(ctx, name, client.WatchOptions{Since: must(client.ParseTime("now"))}))
	defer fromNow.Close()
	page := must(c.Read(ctx, name, client.ReadOptions{Since: at}))
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.StartAt(at)))

	must(c.AppendWith(ctx, name, client.AppendOptions{Time: new(at.Add(-time.Hour))}, []byte("early")))
	must(c.Append(ctx, name, []byte("late")))
	for reader, got := range map[string]client.Event{
		"the watch": next(ctx, watcher), "a watch from its cursor": next(ctx, resumed),
		"the read's next page": must(c.Read(ctx, name, client.ReadOptions{After: page.Cursor()})).Events[0],
	} {
		if string(got.Data) != "late" {
			t.Errorf("%s began with an event %v before its start", reader, at.Sub(got.Time))
		}
	}
	if got := drain(ctx, c, name); got != "late end" {
		t.Errorf("the group got %q", got)
	}
	if got := next(ctx, fromNow); string(got.Data) != "early" {
		t.Errorf(`a watch since "now" missed an event that was appended after it began`)
	}
}

func TestAnEventWithoutATimeHidesNoEarlierOneFromSince(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(c.Append(ctx, name, []byte("live")))
	must(c.AppendWith(ctx, name, client.AppendOptions{Time: new(time.Time)}, []byte("copied")))
	if got := must(c.Read(ctx, name, client.ReadOptions{Since: time.Now().Add(-time.Hour)})).Events; len(got) != 2 {
		t.Errorf("the read got %v", got)
	}
}

func TestTheFirstMomentOfYearOneIsATimeLikeAnyOther(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, at := newName(), must(client.ParseTime("0001-01-01T00:00:00Z"))
	must(c.Append(ctx, name, []byte("stored")))
	watcher := must(c.WatchStream(ctx, name, client.WatchOptions{Since: at}))
	defer watcher.Close()
	must(c.Append(ctx, name, []byte("later")))
	if got := next(ctx, watcher); string(got.Data) != "stored" {
		t.Errorf("a watch since then began with %q", got.Data)
	}
	if got := must(c.Read(ctx, name, client.ReadOptions{Until: at})).Events; len(got) > 0 {
		t.Errorf("a read until then got %v", got)
	}
}

func TestTheCursorOfARegistryChangeKeepsAStartThatIsStillAhead(t *testing.T) {
	ctx, c := connect(t, client.Config{Addrs: ownCluster(t, time.Hour).addrs})
	name := newName()
	shard := must(c.Append(ctx, name, []byte("first"))).Shard
	page := must(c.ReadShard(ctx, shard, client.ReadOptions{Since: time.Now().AddDate(1, 0, 0)}))
	lease := must(c.Register(ctx, client.Instance{Service: name, Name: "a"}, client.LeaseOptions{}))
	defer lease.Abandon()
	must(c.Append(ctx, name, []byte("too early")))
	for len(page.Events) == 0 {
		page = must(c.ReadShard(ctx, shard, client.ReadOptions{After: page.Cursor()}))
	}
	for after, more := page.Events[0].Cursor(), true; more; after, more = page.Cursor(), page.More {
		page = must(c.ReadShard(ctx, shard, client.ReadOptions{After: after}))
		for _, e := range page.Events {
			if !e.Time.IsZero() {
				t.Fatalf("the read got an event of %v", e.Time)
			}
		}
	}
}

func TestAGapKeepsAStartThatIsStillAhead(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(c.Append(ctx, name, []byte("first")))
	start := must(c.Read(ctx, name, client.ReadOptions{Since: time.Now().Add(time.Hour)})).Cursor()
	must(c.TrimStream(ctx, name, must(c.Append(ctx, name, []byte("trimmed"))).Cursor()))
	must(c.Append(ctx, name, []byte("early")))
	_, err := c.Read(ctx, name, client.ReadOptions{After: start})
	gap, ok := errors.AsType[*client.GapError](err)
	if !ok {
		t.Fatalf("the read past a trim gave %v", err)
	}
	if got := must(c.Read(ctx, name, client.ReadOptions{After: gap.Resume})).Events; len(got) > 0 {
		t.Errorf("the read after the gap got %v", got)
	}
}

func TestAStartThatIsStillAheadOutlastsTheGapOfARestoredCursor(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	page := must(c.Read(ctx, name, client.ReadOptions{Since: time.Now().Add(time.Hour)}))
	must(c.Append(ctx, name, []byte("too early")))
	restored := must(place.Parse(string(page.Cursor())))
	restored.Missed = place.MissedEvents

	_, err := c.Read(ctx, name, client.ReadOptions{After: client.Cursor(restored.String())})
	gap, ok := errors.AsType[*client.GapError](err)
	if !ok {
		t.Fatalf("the read gave %v, and no gap", err)
	}
	if got := must(c.Read(ctx, name, client.ReadOptions{After: gap.Resume})).Events; len(got) > 0 {
		t.Errorf("the read after the gap got %v", got)
	}
}

func TestAReadSinceATimeOutlastsTheTrimsThatRaceIt(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, trimmed := newName(), make(chan struct{})
	go func() {
		defer close(trimmed)
		for range 50 {
			old := must(c.Append(ctx, name, []byte("old")))
			must(c.Append(ctx, name, []byte("new")))
			must(c.TrimStream(ctx, name, old.Cursor()))
		}
	}()
	defer func() { <-trimmed }()
	for {
		if _, err := c.Read(ctx, name, client.ReadOptions{Since: time.Now().Add(-time.Hour)}); err != nil {
			t.Fatalf("a read with no cursor gave %v", err)
		}
		select {
		case <-trimmed:
			return
		default:
		}
	}
}

func TestAStartAtADurationMissesNoLaterAppendThoughItsClockIsAhead(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, clock := newName(), time.Now().Add(time.Hour)
	since := must(client.ParseTimeAsOf("2s", clock))
	watcher := must(c.WatchStreams(ctx, name, client.WatchOptions{Since: since}))
	defer watcher.Close()
	resumed := must(c.WatchStreams(ctx, name, client.WatchOptions{After: watcher.Cursor()}))
	defer resumed.Close()
	page := must(c.Read(ctx, name, client.ReadOptions{Since: since}))
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, must(client.ParseStartAsOf("2s", clock))))

	must(c.Append(ctx, name, []byte("later")))
	if got := must(c.Read(ctx, name, client.ReadOptions{After: page.Cursor()})).Events; len(got) != 1 {
		t.Fatalf("the read's next page has %v", got)
	}
	for reader, got := range map[string]client.Event{"the watch": next(ctx, watcher), "a watch from its cursor": next(ctx, resumed)} {
		if string(got.Data) != "later" {
			t.Errorf("%s got %v", reader, got)
		}
	}
	if got := drain(ctx, c, name); got != "later end" {
		t.Errorf("the group got %q", got)
	}
}
