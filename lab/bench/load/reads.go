package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/history"
)

// A reader's id says what it is in its top bits, so that no two processes make the same.
const (
	firstAuditor  = 1 << 60
	firstReadBack = 2 << 60
	firstReplay   = 3 << 60
)

const readBackShardsAtOnce = 16

func (g *generator) lookUp(ctx context.Context, m *machine, c *machineClient, service history.Topic, due time.Duration) {
	r := history.Record{Op: history.Lookup, Topic: service, Due: due, Sent: g.Clock.Now()}
	listing, err := c.Discover(ctx, g.names.of(service), client.DiscoverOptions{MaxStaleness: g.Plan.MaxStaleness})
	r.Got, r.Outcome = g.Clock.Now(), outcomeOf(err)
	if err == nil {
		r.Shard, r.Offset, r.Staleness = listing.Shards[0].Shard, listing.Shards[0].Next, listing.Staleness
		describeListing(&r, listing.Instances)
	} else {
		r.Text = err.Error()
	}
	m.record(&r)
}

func (g *generator) replay(ctx context.Context, m *machine, c *machineClient, stream history.Topic, limit int, due time.Duration) {
	r := history.Record{Op: history.Replay, Topic: stream, Due: due, Sent: g.Clock.Now()}
	page, err := c.ReadLast(ctx, g.names.of(stream), limit, g.Plan.MaxStaleness)
	r.Got, r.Outcome = g.Clock.Now(), outcomeOf(err)
	if err != nil {
		r.Text = err.Error()
	}
	m.record(&r)
	if err != nil {
		return
	}

	// An answer short of the limit claims to be all that is retained.
	from := page.Horizon
	if len(page.Events) >= limit || len(page.Events) > 0 && page.Events[0].Offset < from {
		from = page.Events[0].Offset
	}
	reader := scan{m.lane, g.names, firstReplay | uint64(m.number)<<32 | uint64(m.replays.Add(1))}
	reader.add(history.Record{Op: history.Attach, Role: history.Replayer, Topic: stream, Got: r.Got})
	reader.add(history.Record{Op: history.Seek, Shard: page.Shard, Offset: from, Got: r.Got})
	reader.addPage(&page, period{r.Sent, r.Got})
	reader.add(history.Record{Op: history.Detach, Got: r.Got})
}

// A scan records a reader that gets its entries in pages.
type scan struct {
	lane  *history.Lane
	names *names
	id    uint64
}

func (s scan) add(r history.Record) {
	r.Reader = s.id
	s.lane.Add(&r)
}

func (s scan) addPage(page *client.Page, took period) {
	if page.ThinnedBelow > 0 {
		s.add(history.Record{Op: history.Thinned, Shard: page.Shard, Offset: page.ThinnedBelow, Got: took.to})
	}
	for i := range page.Events {
		r := history.Record{Got: took.to}
		s.names.describe(&r, &page.Events[i])
		s.add(r)
	}
	if !page.More {
		s.add(history.Record{Op: history.Horizon, Shard: page.Shard, Offset: page.Horizon, Got: took.to})
		s.add(history.Record{
			Op: history.Progress, Shard: page.Shard, Offset: page.Next, Staleness: page.Staleness, Sent: took.from, Got: took.to,
		})
	}
}

// ReadBack reads and records all that the cluster retains of one part's shards.
func ReadBack(ctx context.Context, config Config, part Share) error {
	shards := config.Plan.Workload.Shards
	errs := make([]error, readBackShardsAtOnce)
	var next atomic.Int64
	var readers sync.WaitGroup
	for i := range errs {
		readers.Go(func() {
			c, err := config.newClient()
			if err != nil {
				errs[i] = err
				return
			}
			defer c.Close()
			for shard := next.Add(1) - 1; shard < int64(shards) && errs[i] == nil; shard = next.Add(1) - 1 {
				if part.has(int(shard)) {
					errs[i] = config.readShard(ctx, c, uint32(shard))
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(errs...)
}

func (config *Config) readShard(ctx context.Context, c *client.Client, shard uint32) error {
	reader := scan{config.Recorder.Lane(int(shard)), newNames(config.Plan), firstReadBack | uint64(shard)}
	reader.add(history.Record{Op: history.Attach, Role: history.ReadBack, Topic: history.Everything, Got: config.Clock.Now()})
	defer func() { reader.add(history.Record{Op: history.Detach, Got: config.Clock.Now()}) }()

	for after := client.Cursor(""); ; {
		sent := config.Clock.Now()
		page, err := c.ReadShard(ctx, shard, client.ReadOptions{After: after})
		got := config.Clock.Now()
		var gap *client.GapError
		switch {
		case errors.As(err, &gap): // Retention overtook the read, or records are lost.
			if errors.Is(err, client.ErrLost) {
				reader.add(history.Record{Op: history.Failure, Got: got, Text: err.Error()})
			}
			reader.add(history.Record{Op: history.Seek, Shard: shard, Offset: gap.Next, Got: got})
			after = gap.Resume
			continue
		case err != nil:
			return fmt.Errorf("reading shard %d back: %w", shard, err)
		case after == "":
			from := page.Horizon
			if len(page.Events) > 0 {
				from = min(from, page.Events[0].Offset)
			}
			reader.add(history.Record{Op: history.Seek, Shard: shard, Offset: from, Got: got})
		}
		reader.addPage(&page, period{sent, got})
		if !page.More {
			return nil
		}
		after = page.Cursor()
	}
}
