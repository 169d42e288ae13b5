package epochstore

import (
	"bytes"
	"reflect"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Every member decodes each entry, and goes through all the shards for each new map. So a leader appends no close or
// plan that it has already, and gathers the parts that are about single shards into one entry while the last is being
// committed. The slower the store is, the fewer entries it then has, however often its proposers repeat themselves.

// gatheredPerShard bounds the parts that wait for a leader that commits nothing. Their proposers try again.
const gatheredPerShard = 16

// An intake is what a leader has gathered in one term.
type intake struct {
	term uint64
	// next is the entry to come, and sent is the last, until it has been applied.
	next, sent gathered
	// sentData is nil unless there is such an entry.
	sentData []byte
}

// gathered is a command, with its closes and plans by shard.
type gathered struct {
	shardmap.Command
	closes map[record.ShardID][]shardmap.Close
	plans  map[record.ShardID]record.Epoch
}

func (g *gathered) parts() int { return len(g.Closes) + len(g.Plans) + len(g.Progress) }

// has is true only of the very same close. A rival's may fail where this one would not.
func (g *gathered) has(c shardmap.Close) bool {
	return slices.ContainsFunc(g.closes[c.Shard], func(other shardmap.Close) bool { return reflect.DeepEqual(other, c) })
}

func (g *gathered) hasPlan(p shardmap.Plan) bool {
	epoch, ok := g.plans[p.Shard]
	return ok && epoch == p.Epoch
}

// isByShard reports whether a command has only parts that each concern one shard. Two such
// can share an entry: its closes are applied first, as if they had also been proposed alone.
func isByShard(c shardmap.Command) bool {
	c.Closes, c.Plans, c.Progress, c.Limited = nil, nil, nil, false
	return reflect.ValueOf(c).IsZero()
}

// leadsIntake reports whether this node leads, and forgets what it gathered in another term.
func (s *Store) leadsIntake() bool {
	status := s.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if !leads || status.GetTerm() != s.intake.term {
		s.intake = intake{term: status.GetTerm()}
	}
	return leads
}

// take has a leader append a command, or gather it for the next entry.
func (s *Store) take(c shardmap.Command) {
	if !s.leadsIntake() {
		return
	}
	m, sent, next := s.log.applied, &s.intake.sent, &s.intake.next
	c.Closes = slices.DeleteFunc(s.stillOpen(slices.Clone(c.Closes)), sent.has)
	if !isByShard(c) {
		s.appendCommand(c)
		return
	}
	if next.parts() > gatheredPerShard*len(m.Shards) {
		return
	}
	if next.closes == nil {
		next.closes, next.plans = map[record.ShardID][]shardmap.Close{}, map[record.ShardID]record.Epoch{}
	}
	for _, closing := range c.Closes {
		if !next.has(closing) {
			next.Closes, next.closes[closing.Shard] = append(next.Closes, closing), append(next.closes[closing.Shard], closing)
		}
	}
	for _, p := range c.Plans {
		if s.isOver(p.Shard, p.Epoch) || sent.hasPlan(p) || next.hasPlan(p) {
			continue
		}
		if planned := m.Shards[p.Shard].Planned; planned == nil || planned.Epoch != p.Epoch+1 {
			next.Plans, next.plans[p.Shard] = append(next.Plans, p), p.Epoch
		}
	}
	next.Progress, next.Limited = append(next.Progress, c.Progress...), next.Limited || c.Limited
}

func (s *Store) isOver(id record.ShardID, epoch record.Epoch) bool {
	return !s.log.applied.HasShard(id) || s.log.applied.Shards[id].Open().Epoch > epoch
}

func (s *Store) stillOpen(closes []shardmap.Close) []shardmap.Close {
	return slices.DeleteFunc(closes, func(c shardmap.Close) bool { return s.isOver(c.Shard, c.Epoch) })
}

// appendGathered appends the next entry, once the last has been applied.
func (s *Store) appendGathered() {
	in := &s.intake
	if in.next.parts() == 0 && !in.next.Limited || s.raft == nil || !s.leadsIntake() || in.sentData != nil || s.log.savingSince != 0 {
		return
	}
	in.next.Closes = s.stillOpen(in.next.Closes)
	if (in.next.parts() > 0 || in.next.Limited) && !s.awaitsPromotion() {
		if in.sentData = s.appendCommand(in.next.Command); in.sentData != nil {
			in.sent = in.next
		}
	}
	in.next = gathered{}
}

func (in *intake) noteApplied(entry *raftpb.Entry) {
	if in.sentData != nil && bytes.Equal(entry.Data, in.sentData) {
		in.sent, in.sentData = gathered{}, nil
	}
}
