package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) watchAllStreams(window int) []*sim.Watch {
	config := clientcore.PrefixConfig{Filter: &api.Filter{Kind: api.Filter_STREAMS}, Window: window}
	watches := s.NewClient().SubscribePrefix(config, func(record.ShardID) *uint64 { return nil })
	s.untilCurrent(watches)
	return watches
}

func (s *story) untilCurrent(watches []*sim.Watch) {
	s.until(func() bool { return !slices.ContainsFunc(watches, func(w *sim.Watch) bool { return !w.Current() }) })
}

func TestAnIdlePrefixGetsOneMarkForAllItsShardsAtANode(t *testing.T) {
	const shards = 32
	s := begin(t, sim.Config{Nodes: 3, Shards: shards})
	subscribe := &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_STREAMS}, Credit: 1 << 20}
	for shard := range uint32(shards) {
		subscribe.Parts = append(subscribe.Parts, &api.Subscribe_Part{Shard: shard})
	}
	call := s.Dial(s.Nodes[0]).Send(&api.Request{Subscribe: subscribe})
	s.Run(time.Second)
	begun := len(call.Answers)
	s.Run(5 * api.ProgressInterval)

	marks := call.Answers[begun:]
	s.expect(len(marks) >= 4 && len(marks) <= 6, "five intervals brought %d messages", len(marks))
	for _, mark := range marks {
		s.expect(len(mark.Advances) == shards && !slices.Contains(mark.Advances, 0), "a mark has the advances %v", mark.Advances)
	}
}

func TestAPrefixThatIsNotReadHoldsOneWindowForAllItsShards(t *testing.T) {
	const shards, each = 32, 10
	s := begin(t, sim.Config{Nodes: 3, Shards: shards})
	watches, writer := s.watchAllStreams(100), s.NewClient()
	for shard, w := range watches {
		w.Stall()
		for range each {
			writer.Append(s.NameIn(record.ShardID(shard)), writer.Unique())
		}
	}
	s.Run(5 * time.Second)
	held := 0
	for _, w := range watches {
		held += len(w.Entries)
	}
	s.expect(held > 0 && held < shards/2, "a window of three events was sent %d", held)

	for _, w := range watches {
		w.Resume()
	}
	s.untilCurrent(watches)
	for shard, w := range watches {
		s.expect(len(w.Entries) == each, "shard %d delivered %d events", shard, len(w.Entries))
	}
}

func TestAPrefixFollowsEachShardOnceThroughManyFailovers(t *testing.T) {
	const shards = 32
	s := begin(t, sim.Config{Nodes: 5, Shards: shards})
	watches, writer := s.watchAllStreams(1<<20), s.NewClient()
	for round, n := range s.Nodes {
		n.Crash()
		for shard := range record.ShardID(shards) {
			writer.Append(s.NameIn(shard), writer.Unique()).Must()
		}
		s.RunUntil(100*time.Millisecond, func() bool {
			return !slices.ContainsFunc(watches, func(w *sim.Watch) bool { return len(w.Entries) <= round })
		})
		n.Start()
		s.SettleAfterProbation()
	}
	s.Run(2 * api.ProgressInterval)
	served := uint64(0)
	for _, n := range s.Nodes {
		served += n.Status().Subscriptions
	}
	s.expect(served == shards, "the nodes follow %d shards for it", served)
}

// A shard that leaves a subscription may have a batch that was charged to the shared credit, and not yet sent.
// The client can't give that credit back, so the node must, or the shards that stay are starved for good.
func TestAShardThatLeavesAPrefixTakesNoCreditWithIt(t *testing.T) {
	const shards, credit = 32, 2000
	s := begin(t, sim.Config{Nodes: 3, Shards: shards})
	subscribe := &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_STREAMS}, Credit: credit}
	var streams []string
	for shard := range record.ShardID(shards) {
		if s.Writer(shard) == s.Nodes[0] {
			subscribe.Parts, streams = append(subscribe.Parts, &api.Subscribe_Part{Shard: uint32(shard)}), append(streams, s.NameIn(shard))
		}
	}
	conn, writer := s.Dial(s.Nodes[0]), s.NewClient()
	call := conn.Send(&api.Request{Subscribe: subscribe})
	s.Run(time.Second)
	received := func() (events, cost int) {
		for _, answer := range call.Answers {
			for _, e := range answer.Entries {
				events, cost = events+1, cost+e.Cost()
			}
		}
		return events, cost
	}

	staying, leaving := streams[len(streams)-1], streams[:len(streams)-1]
	for i, stream := range leaving {
		writer.Append(stream, writer.Unique()) // This one is delivered at once,
		s.Run(timing.ShortestBatchGap / 3)
		writer.Append(stream, writer.Unique()).Must() // and this one waits for the next batch.
		conn.DropParts(call.Answers[0].Id, uint32(i+1))
	}
	s.Run(time.Second)
	events, _ := received()
	s.expect(events < 2*len(leaving), "no shard left with an event unsent")

	for range credit / 32 {
		writer.Append(staying, writer.Unique()).Must()
	}
	s.Run(time.Second)
	_, cost := received()
	s.expect(cost >= credit, "the node stopped after %d bytes, of a credit of %d", cost, credit)
}

// The call that opens a watch returns once every shard has answered, so until then nobody reads it.
func TestABusyPrefixBeginsInAFailoverThoughNobodyReadsIt(t *testing.T) {
	const shards, window = 16, 100
	for name, config := range map[string]clientcore.PrefixConfig{
		"at the writers":   {Filter: &api.Filter{Kind: api.Filter_STREAMS}, Window: window},
		"at the followers": {Filter: &api.Filter{Kind: api.Filter_STREAMS}, Window: window, Follower: true},
		"of services":      {Filter: &api.Filter{Kind: api.Filter_PREFIX}, Window: window},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 3, Shards: shards})
			reader, writer := s.NewClient(), s.NewClient()
			reader.Append(s.NameIn(0), reader.Unique()).Must()
			load := func() {
				for shard := range record.ShardID(shards) {
					writer.Append(s.NameIn(shard), writer.Unique())
					writer.Register(s.NameIn(shard), writer.Unique(), time.Hour)
				}
				s.Run(10 * time.Millisecond)
			}
			load()

			frozen := s.Writer(0)
			frozen.Pause()
			watches := reader.SubscribePrefix(config, func(record.ShardID) *uint64 { return nil })
			for _, w := range watches {
				w.Stall()
			}
			for range 20 {
				load()
			}
			s.Run(time.Second)
			held := 0
			for shard, w := range watches {
				s.expect(w.Started, "shard %d has not answered", shard)
				held += len(w.Entries)
			}
			s.expect(held > 0 && held < shards/2, "a window of three entries was sent %d", held)

			frozen.Resume()
			for _, w := range watches {
				w.Resume()
			}
			s.untilCurrent(watches)
		})
	}
}
