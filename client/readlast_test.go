package client_test

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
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

// A laggingNode has an emptied stream whose head is 9. A look-up that allows staleness finds it at 3.
type laggingNode chan *api.Response

func (n laggingNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id, Next: 10, Revision: 9}
	switch {
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"node:1"}, Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}}}
	case r.Scan != nil:
		answer.Next, answer.Horizon, answer.End = 9, 9, 10
	case r.Lookup.GetMaxStalenessUs() > 0:
		answer.Next, answer.Revision = 4, 3
	}
	n <- answer
}

func (n laggingNode) Receive() ([]*api.Response, error) {
	if answer, open := <-n; open {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

func (n laggingNode) Close() { close(n) }

func TestReadLastTakesNoHeadFromAReplicaThatIsBehindItsPage(t *testing.T) {
	c := must(client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return make(laggingNode, 16) }))
	defer c.Close()
	page := must(c.ReadLast(t.Context(), "s", 1, time.Minute))
	if last := must(place.Parse(string(page.Last))); last.Next[0] != 9 {
		t.Errorf("the head is %d, in a page that ends at %d", last.Next[0], page.End)
	}
}

// A deletingNode has a stream that is deleted, at offset 10, just after a reader's first page.
type deletingNode struct{ laggingNode }

func (n deletingNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id, Next: 11, End: 11, Horizon: 11, Applied: 11}
	switch {
	case r.Hello != nil:
		n.laggingNode.Send(r)
		return
	case r.Scan == nil:
	case r.Scan.From != nil:
		answer.Next, answer.Entries = 10, []*api.Entry{{Offset: 10, Name: "s", Kind: api.Entry_DELETED}}
	case r.Scan.To != nil:
		answer.Next, answer.End = 9, 9
	default:
		answer = &api.Response{Id: r.Id, Next: 9, End: 10, Entries: []*api.Entry{{Offset: 9, Name: "s"}}}
	}
	n.laggingNode <- answer
}

func TestReadLastGivesNoDeletionThatFallsBetweenItsPages(t *testing.T) {
	c := must(client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return deletingNode{make(laggingNode, 16)} }))
	defer c.Close()
	if page := must(c.ReadLast(t.Context(), "s", 5, 0)); len(page.Events) > 0 || page.Last != "" {
		t.Errorf("the deleted stream has %+v, and the head %q", page.Events, page.Last)
	}
}
