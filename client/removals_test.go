package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// A racedStream's events are the numbers from 1, padded so that an answer takes several pages.
type racedStream struct {
	name string
	// Both are set once the write has been acknowledged.
	last, removedBelow atomic.Uint64
}

// checkRun wants consecutive events, of which none is below an offset. It returns the last one's number.
func checkRun(t *testing.T, reader string, events []client.Event, removedBelow uint64) (last uint64) {
	for _, e := range events {
		if e.Type == client.Resync {
			last = 0
		}
		if e.Type != client.Appended {
			continue
		}
		number := must(strconv.ParseUint(string(bytes.TrimSpace(e.Data)), 10, 64))
		if last != 0 && number != last+1 || e.Offset < removedBelow {
			t.Errorf("%s of %s gave %d after %d, at offset %d. All below %d was removed before it began", reader, e.Name, number, last, e.Offset, removedBelow)
		}
		last = number
	}
	return last
}

func firstEvents(ctx context.Context, w *client.Watcher) (events []client.Event) {
	defer w.Close()
	for range 20 {
		e, err := w.Next(ctx)
		if ctx.Err() != nil {
			break
		}
		events = append(events, must(e, err))
	}
	return events
}

func TestReadersThatRaceTrimsAndDeletionsGetStatesThatExisted(t *testing.T) {
	ctx, c := connect(t, client.Config{Addrs: ownCluster(t, time.Hour).addrs})
	must(c.Cluster(ctx))
	racing, stop := context.WithTimeout(ctx, 2*time.Second)
	defer stop()
	var all sync.WaitGroup
	defer all.Wait()
	repeat := func(step func()) {
		all.Go(func() {
			for ; racing.Err() == nil && !t.Failed(); time.Sleep(time.Millisecond) {
				step()
			}
		})
	}

	trimmed, deleted := &racedStream{name: "trimmed"}, &racedStream{name: "deleted"}
	repeat(func() {
		if events := must(c.ReadLast(ctx, trimmed.name, 2, 0)).Events; len(events) > 1 {
			must(c.TrimStream(ctx, trimmed.name, events[0].Cursor()))
			trimmed.removedBelow.Store(events[0].Offset + 1)
		}
	})
	repeat(func() {
		deleted.removedBelow.Store(must(c.DeleteStream(ctx, deleted.name, nil)).Offset)
		time.Sleep(10 * time.Millisecond)
	})
	repeat(func() {
		exists := trimmed.last.Load() > 0
		if page := must(c.ListStreams(ctx, "", "", 0)); exists && page.Next == "" && !slices.ContainsFunc(page.Streams, func(s client.Stream) bool { return s.Name == trimmed.name }) {
			t.Errorf("a listing has only %+v", page.Streams)
		}
	})
	for _, s := range []*racedStream{trimmed, deleted} {
		repeat(func() {
			must(c.Append(ctx, s.name, fmt.Appendf(nil, "%100000d", s.last.Load()+1)))
			s.last.Add(1)
		})
		for reader, read := range map[string]func() (client.Page, error){
			"Read":     func() (client.Page, error) { return c.Read(ctx, s.name, client.ReadOptions{}) },
			"ReadLast": func() (client.Page, error) { return c.ReadLast(ctx, s.name, 5, 0) },
			"Read since a time": func() (client.Page, error) {
				return c.Read(ctx, s.name, client.ReadOptions{Since: time.Now().Add(-time.Hour)})
			},
		} {
			repeat(func() {
				last, removedBelow := s.last.Load(), s.removedBelow.Load()
				page, err := read()
				if errors.Is(err, client.ErrTrimmed) { // A removal has overtaken it, and it says so.
					return
				}
				must(page, err)
				if got := checkRun(t, reader, page.Events, removedBelow); got < last && !page.More && (s == trimmed || got > 0) {
					t.Errorf("%s of %s ended at %d, after %d was acknowledged", reader, s.name, got, last)
				}
			})
		}
		repeat(func() {
			removedBelow, fromOldest := s.removedBelow.Load(), client.WatchOptions{Since: client.Oldest}
			checkRun(t, "WatchStream", firstEvents(racing, must(c.WatchStream(ctx, s.name, fromOldest))), removedBelow)
			// A watch by prefix may get trimmed events until they are purged.
			checkRun(t, "WatchStreams", firstEvents(racing, must(c.WatchStreams(ctx, s.name, fromOldest))), 0)
		})
	}
}
