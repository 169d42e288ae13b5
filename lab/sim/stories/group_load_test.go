package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// A turn that loaded them all would look like the node's silence.
func TestANewWriterLoadsItsGroupsBacklogsOverSeveralTurns(t *testing.T) {
	const groups, streams = 24, 500
	s := beginGroup(t, sim.Config{}, 0, 0)
	s.fallBehind(groups, streams)
	old := s.Writer(0)
	old.Crash()
	var loaded uint64
	s.expect(s.Try(10*time.Second, func() bool {
		before := loaded
		loaded = streamsInMemory(s.Others(old)...)
		s.expect(loaded-before <= 5000, "one turn loaded %d streams", loaded-before)
		return loaded >= groups*streams
	}), "only %d streams were loaded", loaded)
}

func TestAWriterThatTakesOverKeepsItsGroupsWithinTheirBound(t *testing.T) {
	const shards, window, bound = 3, 16, 384 * 16
	s := beginGroup(t, sim.Config{Shards: shards, Tuning: node.Tuning{GroupWindow: window}}, 0, 0)
	s.fallBehind(400, 100)
	old := s.Writer(0)
	for _, n := range s.Others(old) {
		s.expect(streamsInMemory(n) >= bound, "%v has room", n)
	}
	before := streamsInMemory(s.Others(old)...)
	old.Crash()
	s.Run(5 * time.Second)
	for _, n := range s.Others(old) {
		most := uint64(bound)
		for shard := range record.ShardID(shards) {
			if s.Writer(shard) == n {
				most += 4 * 400
			}
		}
		s.expect(streamsInMemory(n) <= most, "%v keeps %d streams in memory, and may keep %d", n, streamsInMemory(n), most)
	}
	added := streamsInMemory(s.Others(old)...) - before
	s.expect(added == 4*400, "the new writer has taken %d streams into memory, not the four that each group has in any case", added)
}

func TestBacklogsThatANewWriterHasNoRoomForAreCountedAndHandled(t *testing.T) {
	const window = 16
	s := beginGroup(t, sim.Config{Shards: 3, Tuning: node.Tuning{GroupWindow: window}}, 0, 1)
	s.everyHandler(func(*clientcore.Batch) (time.Duration, int) { return time.Millisecond, 0 })
	s.appendToAll("first")
	s.fallBehind(500, jobStreams)
	s.Writer(0).Crash()
	s.Run(5 * time.Second)
	lag := s.producer.Lag(s.group)
	s.expect(lag.Streams == jobStreams && lag.FullWindows > 0, "the lag is %v", lag)
	s.everyHandler(takes(time.Millisecond))
	s.untilHandled(time.Minute, "first", jobStreams)
	s.untilHandled(time.Minute, "a", jobStreams)
}

func streamsInMemory(nodes ...*sim.Node) (streams uint64) {
	for _, n := range nodes {
		streams += uint64(n.GroupStreams())
	}
	return streams
}

// fallBehind makes groups whose members handle nothing.
func (s *groupStory) fallBehind(groups, streams int) {
	var all []*api.GroupDefinition
	for i := range groups {
		g := s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: fmt.Sprint(i), Streams: s.group.Streams})
		s.producer.Lag(g)
		all = append(all, g)
	}
	for i := range streams {
		s.producer.Append(job(i), "a").Must()
	}
	for _, g := range all { // A new member has the backlogs saved.
		in := &api.Instance{Service: api.MembersOf(g.Name), Instance: "a", TtlMs: 600_000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(g.Generation)}}
		s.producer.Write(&api.Write{Name: in.Service, Register: in}).Must()
	}
	s.Run(3 * time.Second)
}
