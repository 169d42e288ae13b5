package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func onLanes(lanes ...peer.Lane) match {
	return func(m sim.Message) bool { return slices.Contains(lanes, m.Lane) }
}

func TestAShardGoesOnBesideDeadLanes(t *testing.T) {
	for _, dead := range []string{"replication", "data"} {
		t.Run(dead, func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer, a, b := s.cast()
			s.Drop(all(onLanes(lanesNamed[dead]...), from(writer), to(a)))
			s.Drop(all(onLanes(lanesNamed[dead]...), from(b), to(writer)))
			s.save("after")
			s.untilSaid("the replication lane from " + writer.Addr)
			s.untilSaid("the replication lane from " + b.Addr)
			s.end("after")
		})
	}
}

// Only one follower has the last record when the writer dies, and the other must fetch it.
func TestAFailoverGoesRoundADeadBulkLane(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, b := s.cast()
	s.loseSharedTails()
	s.Drop(all(onLanes(peer.Bulk), from(a), to(b)))
	s.Drop(all(records, from(writer), to(b)))
	s.save("last")
	writer.Crash()
	s.save("after")
	s.expect(s.untilSaid("the bulk lane from "+a.Addr) == b, "the wrong node names the lane")
	s.end("last", "after")
}

func TestEpochsRestBesideDeadLanes(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 10})
	s.endure(between(s.Nodes[:2], s.Nodes[2:]), lanesNamed["replication"])
}

// The writer of many shards dies. One follower has a large last record of each, and a link of 10 Mbit/s to the other.
func TestNothingIsFetchedTwiceOverASlowLink(t *testing.T) {
	const shards, eventBytes = 48, 200 << 10
	s := begin(t, sim.Config{Shards: shards})
	dead, behind := s.Nodes[0], s.Nodes[1]
	orphans := s.writtenBy(dead)
	for range 2 * len(orphans) { // Without recent traffic, the follower's window would hold only three such records.
		s.client.Append(s.NameIn(orphans[0]), s.client.Unique()+strings.Repeat("x", eventBytes)).Must()
	}
	s.loseSharedTails()
	s.Drop(all(records, from(dead), to(behind)))
	s.Drop(all(acks, to(dead)))
	for i, shard := range orphans {
		request := write(uint64(i+1), s.client.Unique()+strings.Repeat("x", eventBytes))
		request.Shard, request.Write.Name = uint32(shard), s.NameIn(shard)
		s.Dial(dead).Send(request)
	}
	s.Run(20 * time.Millisecond)
	link := s.Throttle(all(onLanes(peer.Bulk), to(behind)), 10e6/8)
	dead.Crash()
	s.until(func() bool {
		return !slices.ContainsFunc(orphans, func(shard record.ShardID) bool { return s.Writer(shard) == dead })
	})
	var sent int
	for _, m := range link.Caught {
		for _, answer := range m.Fetched {
			sent += answer.Page.Bytes
		}
	}
	s.expect(sent > len(orphans)*eventBytes, "only %d bytes were fetched", sent)
	atMost(s, "bytes of pages", sent, len(orphans)*eventBytes*11/10)
}

// Every page is on its way for longer than a fetch waits, and nothing shows that it is coming.
func TestALatePageIsStillAnAnswer(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, _, b := s.cast()
	s.loseSharedTails()
	s.Drop(all(records, from(writer), to(b)))
	s.save("last")
	s.Drop(all(fetched, func(m sim.Message) bool {
		s.After(1500*time.Millisecond, func() { s.Deliver(m) })
		return true
	}))
	writer.Crash()
	s.save("after")
	s.end("last", "after")
}

// A writer that hears nothing commits nothing, so both followers have long tails, and each has the other's.
func TestLongTailsDoNotGoWithSealsOnAQuietLink(t *testing.T) {
	s := begin(t, sim.Config{Shards: 48})
	deaf := s.Nodes[0]
	shared := s.overhear(func(m sim.Message) bool { return len(m.Tails) > 0 })
	s.Drop(to(deaf))
	for _, shard := range s.writtenBy(deaf) {
		s.client.Append(s.NameIn(shard), s.client.Unique()+strings.Repeat("x", 8<<10))
	}
	s.untilRelieved(deaf)
	atMost(s, "envelopes with tails", len(*shared), 0)
}
