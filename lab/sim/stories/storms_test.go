package stories

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// What is sent again must shrink as its receiver slows. Otherwise a slow epoch store gets slower still.

type epochOf struct {
	shard record.ShardID
	epoch record.Epoch
}

// entriesIn returns the Raft entries that a message carries.
func (s *story) entriesIn(m sim.Message) (entries []*raftpb.Entry) {
	for _, encoded := range m.Raft {
		decoded := new(raftpb.Message)
		s.expect(proto.Unmarshal(encoded, decoded) == nil, "%v sent what Raft can't decode", m.From)
		entries = append(entries, decoded.Entries...)
	}
	return entries
}

// mostProposed returns how often the most repeated close or plan was proposed, by all nodes together.
func mostProposed(messages []sim.Message) (most int) {
	closes, plans := map[epochOf]int{}, map[epochOf]int{}
	for _, m := range messages {
		for _, p := range m.Proposals {
			for _, c := range p.Command.Closes {
				closes[epochOf{c.Shard, c.Epoch}]++
				most = max(most, closes[epochOf{c.Shard, c.Epoch}])
			}
			for _, plan := range p.Command.Plans {
				plans[epochOf{plan.Shard, plan.Epoch}]++
				most = max(most, plans[epochOf{plan.Shard, plan.Epoch}])
			}
		}
	}
	return most
}

// mostLogged returns how many entries of the log have the most repeated close.
func (s *story) mostLogged(messages []sim.Message) (most int) {
	seen, counts := map[uint64]bool{}, map[string]int{}
	for _, m := range messages {
		for _, entry := range s.entriesIn(m) {
			var command shardmap.Command
			if seen[entry.GetIndex()] || entry.GetType() != raftpb.EntryNormal || codec.Decode(entry.Data, &command) != nil {
				continue
			}
			seen[entry.GetIndex()] = true
			for _, c := range command.Closes {
				counts[fmt.Sprint(c)]++
				most = max(most, counts[fmt.Sprint(c)])
			}
		}
	}
	return most
}

func TestAStoreThatCommitsNothingIsSentFewRepeatsAndLogsNone(t *testing.T) {
	for name, takeovers := range map[string]bool{"handovers": true, "recoveries": false} {
		t.Run(name, func(t *testing.T) {
			config := sim.Config{Nodes: 9, Shards: 27}
			config.Tuning.NoTakeovers = !takeovers
			s := begin(t, config)
			proposed, logged := s.overhear(proposals), s.overhear(all(from(s.Leader()), raft))
			answers := s.Hold(all(to(s.Leader()), raft))
			s.Others(s.Voters()...)[0].Pause()
			s.Run(4 * time.Second)
			// Each of two followers may send it about a dozen times, and the other nodes once.
			most := mostProposed(*proposed)
			s.expect(most > 0 && most <= 40, "one close or plan was proposed %d times", most)
			answers.Release()
			s.Run(time.Second)
			most = s.mostLogged(*logged)
			s.expect(most == 1, "one close is in the log %d times", most)
			s.end()
		})
	}
}

func TestShardsMoveHomeNoFasterThanTheStoreRecordsIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 200})
	absent := s.Others(s.Voters()...)[0]
	absent.Kill()
	s.Run(5 * time.Second)
	absent.Start()
	s.Run(2 * time.Second)
	proposed, answers := s.overhear(proposals), s.Hold(all(to(s.Leader()), raft))
	s.Run(5 * time.Second)
	planned := map[*sim.Node]map[record.ShardID]bool{}
	for _, m := range *proposed {
		for _, p := range m.Proposals {
			for _, plan := range p.Command.Plans {
				if planned[m.From] == nil {
					planned[m.From] = map[record.ShardID]bool{}
				}
				planned[m.From][plan.Shard] = true
			}
		}
	}
	s.expect(len(planned) > 0, "no shard was to move")
	for _, n := range s.Nodes {
		s.expect(len(planned[n]) <= 6, "%v has begun %d moves, of which the store has recorded none", n, len(planned[n]))
	}
	answers.Release()
	s.Settle()
}

func TestANodeThatThawsIsSentEachOfTheStoresEntriesAboutOnce(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 64})
	leader, frozen := s.Leader(), s.Others(s.Voters()...)[0]
	// The entries are lost, as they are with a connection that is given up. The heartbeats wait in the next.
	frozen.Pause()
	lost := s.Drop(func(m sim.Message) bool { return m.To == frozen && len(s.entriesIn(m)) > 0 })
	s.Run(12 * time.Second)
	s.expect(len(lost.Caught) > 0, "the node has missed nothing")
	lost.Discard()
	sent := s.overhear(all(from(leader), to(frozen), raft))
	frozen.Resume()
	s.Run(time.Second)
	counts := map[uint64]int{}
	for _, m := range *sent {
		for _, entry := range s.entriesIn(m) {
			counts[entry.GetIndex()]++
			s.expect(counts[entry.GetIndex()] <= 2, "entry %d is sent again and again", entry.GetIndex())
		}
	}
	s.expect(len(counts) > 0, "the node was sent no entry")
	s.Settle()
}

func wholeMaps(m sim.Message) bool { return m.RaftStatus != nil && m.RaftStatus.Map != nil }

func TestANodeThatReturnsIsSentTheWholeMapOnlyByTheVoters(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 15, Shards: 30})
	absent := s.Others(s.Voters()...)[0]
	absent.Kill()
	s.Run(5 * time.Second)
	maps := s.overhear(wholeMaps)
	absent.Start()
	s.Settle()
	s.expect(len(*maps) <= shardmap.Voters, "it was sent %d maps", len(*maps))
}
