package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// appendIf appends to orders through a node, if the stream's head is at next. Each call is a new producer's.
func (s *story) appendIf(n *sim.Node, next uint64) *sim.Call {
	request := write(s.Rand.Uint64()|1, s.client.Unique())
	request.Write.IfNext = &next
	return s.Dial(n).Send(request)
}

func TestANewWriterHasTheHeadsOfItsActiveStreams(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	old, epoch := s.Writer(0), s.Epoch(0)
	s.expectCode(s.appendIf(old, 0), api.Code_OK)
	s.save("plain") // This moves the head too.
	old.Crash()
	s.untilClosed(epoch)
	s.Run(time.Second)

	writer := s.Writer(0)
	before := writer.Searches
	s.expectCode(s.appendIf(writer, 1), api.Code_CONFLICT)
	s.expectCode(s.appendIf(writer, 2), api.Code_OK)
	s.expect(writer.Searches == before, "the new writer searched its disk %d times", writer.Searches-before)
}

// writeAt has the shard handed round until a node writes it.
func (s *story) writeAt(n *sim.Node) {
	s.Settle()
	for s.Writer(0) != n {
		other, epoch := s.Writer(0), s.Epoch(0)
		other.Pause()
		s.untilClosed(epoch)
		other.Resume()
		s.Settle()
	}
}

func TestAHeadWhoseEventWasDroppedIsForgotten(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.expectCode(s.appendIf(writer, 0), api.Code_OK)
	s.Run(time.Second)
	_, rule := s.strand("dropped")
	writer.Pause()
	s.untilClosed(epoch)
	rule.Discard()
	writer.Resume()
	s.writeAt(writer)
	s.expectCode(s.appendIf(writer, 2), api.Code_CONFLICT)
	s.expectCode(s.appendIf(writer, 1), api.Code_OK)
}

func TestAFollowerThatSkipsToACheckpointForgetsItsHeads(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1, Tuning: node.Tuning{PageRecords: 2}})
	writer, follower, _ := s.cast()
	s.expectCode(s.appendIf(writer, 0), api.Code_OK)
	s.Run(time.Second)
	cut := s.Drop(func(m sim.Message) bool { return m.To == follower || m.From == follower })
	s.saveMany(10)
	epoch := s.Epoch(0)
	s.Seal(0)
	s.untilClosed(epoch)
	// Once the map has forgotten that epoch, only a checkpoint can bring a replica up to date.
	s.Run(5 * time.Minute)
	cut.Discard()
	s.Settle()
	s.expectReached(coverage.CheckpointFetched)

	epoch = s.Epoch(0)
	s.Writer(0).Crash()
	s.untilClosed(epoch)
	s.Run(time.Second)
	s.expectCode(s.appendIf(s.Writer(0), 1), api.Code_CONFLICT)
	s.expectCode(s.appendIf(s.Writer(0), 11), api.Code_OK)
}
