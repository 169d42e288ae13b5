package client_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/tideline/client"
)

// during looks again and again, from several goroutines, while a change is made so many times.
func during(t *testing.T, times int, change, look func()) {
	var done atomic.Bool
	var looking sync.WaitGroup
	for range 4 {
		looking.Go(func() {
			for !done.Load() && !t.Failed() {
				look()
			}
		})
	}
	for i := 0; i < times && !t.Failed(); i++ {
		change()
	}
	done.Store(true)
	looking.Wait()
}

func TestAListingHasAStreamThatIsBeingCompacted(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	stream := newName() + "/account"
	last := must(c.Append(ctx, stream, []byte("snapshot")))
	during(t, 200, func() {
		// The trim follows at once, so that both can fall within one listing.
		before, appended := last.Cursor(), make(chan client.Ack, 1)
		must(0, c.AppendAsyncWith(ctx, stream, client.AppendOptions{}, func(ack client.Ack, err error) { appended <- must(ack, err) }, []byte("snapshot")))
		must(c.TrimStream(ctx, stream, before))
		last = <-appended
	}, func() {
		if page := must(c.ListStreams(ctx, stream, "", 0)); len(page.Streams) != 1 {
			t.Errorf("the listing is %v", page)
		}
	})
}

// The stream takes several pages.
func TestReadLastGivesAllOfAStreamThatIsTrimmedAsItGrows(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	const kept = 8
	stream, acks := newName(), []client.Ack{}
	grow := func() { acks = append(acks, must(c.Append(ctx, stream, bytes.Repeat([]byte("x"), 100<<10)))) }
	for range kept {
		grow()
	}
	during(t, 40, func() {
		grow()
		must(c.TrimStream(ctx, stream, acks[len(acks)-1-kept].Cursor()))
	}, func() {
		if n := len(must(c.ReadLast(ctx, stream, 100, 0)).Events); n != kept && n != kept+1 {
			t.Errorf("it gave %d events, and the stream always has %d or one more", n, kept)
		}
	})
}

func TestReadLastGivesTheHeadOfAnEmptyStreamThatIsWrittenMeanwhile(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	stream := newName()
	change := func() { must(c.TrimStream(ctx, stream, must(c.Append(ctx, stream, []byte("job"))).Cursor())) }
	change()
	during(t, 100, change, func() {
		if page := must(c.ReadLast(ctx, stream, 1, 0)); page.Last == "" {
			t.Errorf("the stream counts as new: %+v", page)
		}
	})
}
