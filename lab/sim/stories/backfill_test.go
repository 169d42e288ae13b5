package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories appends use a third of the links, and others then want old events as fast as they can get them.

const (
	backfillStreams, backfillEvents = 12, 1000
	// backfillAppends a second take a third of what each link sends.
	backfillAppends = linkCapacity / 2
)

type backfill struct {
	*story
	streams []string
	// waits has those of the appends since measure began.
	waits []time.Duration
}

func beginBackfill(t *testing.T) *backfill {
	b := &backfill{story: begin(t, sim.Config{LinkRate: linkRate, Shards: backfillStreams})}
	for _, n := range b.Nodes {
		n.SetLinkRate(100 * linkRate)
	}
	writer, padding := b.NewClient(), strings.Repeat("x", linkEventBytes)
	for i := 0; len(b.streams) < backfillStreams; i++ {
		if stream := fmt.Sprint("old/", i); int(b.ShardOf(stream)) == len(b.streams) {
			b.streams = append(b.streams, stream)
			for range backfillEvents / 100 {
				writer.Append(stream, slices.Repeat([]string{padding}, 100)...).Must()
			}
		}
	}
	for _, n := range b.Nodes {
		n.SetLinkRate(linkRate)
	}
	random := rand.New(rand.NewPCG(*seed, 1))
	var arrive func()
	arrive = func() {
		sent := b.Now()
		writer.Append(fmt.Sprint("new/", random.IntN(100)), writer.Unique()+padding).Then = func(op *sim.Op) {
			b.expect(op.Err == nil, "an append failed: %v", op.Err)
			b.waits = append(b.waits, b.Now()-sent)
		}
		b.After(time.Duration(random.ExpFloat64()*float64(time.Second)/backfillAppends), arrive)
	}
	arrive()
	return b
}

// measure lets some time pass, and returns two percentiles of the appends' waits in it.
func (b *backfill) measure(d time.Duration) (p95, p99 time.Duration) {
	b.waits = nil
	b.Run(d)
	b.expect(float64(len(b.waits)) > 0.9*backfillAppends*d.Seconds(), "only %d appends were acknowledged in %v", len(b.waits), d)
	slices.Sort(b.waits)
	return b.waits[len(b.waits)*95/100], b.waits[len(b.waits)*99/100]
}

// expectToYield starts a backfill, whose events got counts. Finding the links' limit makes a short queue, at first and now and then.
func (b *backfill) expectToYield(leastShare float64, start func() (got func() int)) {
	const length = 8 * time.Second
	calm95, calm := b.measure(length / 2)
	got := start()
	_, first := b.measure(2 * time.Second)
	before := got()
	beside95, beside := b.measure(length)
	share := float64((got()-before)*linkEventBytes) / length.Seconds() / float64(len(b.Nodes)*linkRate)
	b.t.Logf("p99 %v when calm, %v at first, then %v, beside a backfill on %.0f%% of the links", calm, first, beside, 100*share)
	atMost(b.story, "the p99 as a backfill begins", first, time.Second)
	atMost(b.story, "the p95 beside a backfill", beside95, 3*calm95)
	atMost(b.story, "the p99 beside a backfill", beside, 2*calmWait)
	b.expect(share >= leastShare, "the backfill got %.0f%% of the links", 100*share)
}

// readAgainAndAgain has each stream read by a client of its own.
func (b *backfill) readAgainAndAgain(newClient func(*story, int) *sim.Client) (got func() int) {
	events := 0
	for i, stream := range b.streams {
		reader := newClient(b.story, i)
		var read func(from *uint64)
		read = func(from *uint64) {
			reader.Scan(b.ShardOf(stream), &api.Scan{Filter: sim.Stream(stream), From: from}).Then = func(op *sim.Op) {
				b.expect(op.Err == nil, "a read failed: %v", op.Err)
				events += len(op.Response.Entries)
				if r := op.Response; r.Next < r.End {
					read(&r.Next)
				} else {
					read(nil)
				}
			}
		}
		read(nil)
	}
	return func() int { return events }
}

func TestReadsOfHistoryGiveWayToAppends(t *testing.T) {
	b := beginBackfill(t)
	b.expectToYield(0.08, func() func() int { return b.readAgainAndAgain(direct) })
	reader, last := b.NewClient(), &api.Scan{Filter: sim.Stream(b.streams[0]), Backward: true, Limit: 5}
	reader.Scan(b.ShardOf(b.streams[0]), last).Must()
	for range 10 {
		asked := b.Now()
		got := reader.Scan(b.ShardOf(b.streams[0]), last).Must().Response.Entries
		b.expect(len(got) == 5, "a small read got %d events", len(got))
		atMost(b.story, "a small read beside the backfill", b.Now()-asked, calmWait/2)
		b.Run(calmWait)
	}
}

func TestForwardedReadsOfHistoryGiveWayToAppends(t *testing.T) {
	b := beginBackfill(t)
	b.expectToYield(0.03, func() func() int {
		return b.readAgainAndAgain(func(s *story, _ int) *sim.Client { return s.NewClientOf(s.Nodes[0]) })
	})
}

func TestWatchesThatAreBehindGiveWayToAppends(t *testing.T) {
	b := beginBackfill(t)
	b.expectToYield(0.08, func() func() int {
		var watches []*sim.Watch
		for _, stream := range b.streams {
			config := clientcore.WatchConfig{Shard: uint32(b.ShardOf(stream)), Filter: sim.Stream(stream), From: new(uint64), Window: 1 << 20}
			watches = append(watches, b.NewClient().Subscribe(config))
		}
		return func() (events int) {
			for _, w := range watches {
				events += len(w.Entries)
			}
			return events
		}
	})
}

func TestAGroupsBacklogGivesWayToAppends(t *testing.T) {
	b := beginBackfill(t)
	b.expectToYield(0.08, func() func() int {
		client := b.NewClient()
		member := client.NewConsumer(client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "late", Streams: "old/"}))
		member.Concurrency, member.MaxBatch = backfillStreams, 100
		member.Start()
		return func() int { return len(member.Handled) }
	})
}

// Each watcher gets a page only every few seconds. A client that heard nothing meanwhile would begin again.
func TestACrowdThatWaitsForItsSnapshotsPagesIsToldSo(t *testing.T) {
	s := begin(t, sim.Config{LinkRate: linkRate, Tuning: node.Tuning{PageRecords: 64}})
	for i := range 150 {
		in := &api.Instance{Service: billing, Instance: fmt.Sprint(i, strings.Repeat("n", 200)), TtlMs: 3_600_000}
		s.client.Write(&api.Write{Name: billing, Register: in}).Must()
	}
	writer := s.Writer(0)
	writer.SetLinkRate(250_000)
	var conns []*sim.Conn
	for range 100 {
		conns = append(conns, s.Dial(writer))
	}
	s.Run(time.Second)
	var calls []*sim.Call
	subscribe := func(conn *sim.Conn) *sim.Call {
		return conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Service(billing), Credit: 1 << 20, Pages: true}})
	}
	for _, conn := range conns {
		calls = append(calls, subscribe(conn))
	}
	// The full link may cost the writer its epoch. Those who are told to retry before their first page do so, as a client would.
	s.Every(100*time.Millisecond, func() {
		for i, call := range calls {
			if len(call.Answers) == 1 && call.Answers[0].Code == api.Code_RETRY {
				calls[i] = subscribe(conns[i])
			}
		}
	})
	s.Run(api.ProgressInterval)
	isWhole := func(r *api.Response) bool { return r.Restart == api.Restart_RESTART_FIRST }
	for end, waiting := s.Now()+time.Minute, true; waiting; s.Run(100 * time.Millisecond) {
		waiting = false
		for i, conn := range conns {
			if !slices.ContainsFunc(calls[i].Answers, isWhole) {
				waiting = true
				s.expect(s.Now()-conn.HeardAt < api.ProgressInterval, "a watcher has heard nothing for %v", s.Now()-conn.HeardAt)
				s.expect(s.Now() < end, "a snapshot is still incomplete")
			}
		}
	}
}
