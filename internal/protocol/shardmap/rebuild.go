package shardmap

import (
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// These put a rebuilt map after every entry, term and token of the lost store.
const (
	raftMargin      = 1 << 32
	forgottenTokens = 1 << 20
)

// An Order is an operator's order to rebuild the epoch store.
type Order struct {
	UnixSeconds int64
	KeepTokens  bool
}

// A stale map may even lack an earlier rebuild or accepted loss, and skipping a fixed
// distance would then land where that one did. Only the operator's clock is sure to have
// moved since. So each of them raises the map's Floor, which rises faster with the time
// of day than a shard is written, and numbers go on from there. With a clock that is
// behind them, the fixed distances apply.
const (
	floorOrigin    = 1_767_225_600 // The start of 2026.
	floorPerSecond = 1 << 22       // This keeps numbers exact in JSON for 68 years.
)

func floorAt(unixSeconds int64) uint64 {
	return uint64(min(max(unixSeconds, floorOrigin)-floorOrigin, math.MaxUint32)) * floorPerSecond
}

// Rebuild returns the first map of a new epoch store, whose only voter so far is voter.
//
// m may be stale: the lost voters may have closed any epoch that it shows as
// open, and opened others. So every open epoch is abandoned. Unless its replicas
// can prove that it is still open, it ends on a guess, which tells readers of a
// loss and skips every epoch and offset that may have been used. WithFound keeps
// what is left of those. Any token may have been revoked, so all are, unless the
// operator vouches for them.
func (m *Map) Rebuild(voter NodeID, lost []Member, order Order) *Map {
	next := *m
	if next.Floor = floorAt(order.UnixSeconds); next.Floor <= m.Floor {
		// The lost store may have gone on from the old Floor, and skipped a fixed distance since.
		next.Floor = m.Floor + 2*guessedOffsets
	}
	next.Version, next.Term = max(m.Version+raftMargin, next.Floor), max(m.Term+raftMargin, next.Floor)
	// A token that was forgotten must be refused, not taken for one that is too new.
	if next.Tokens.Issued += forgottenTokens; !order.KeepTokens {
		next.Tokens.Live = nil
	}
	next.Members, next.Gone, next.Shards = nil, slices.Clone(m.Gone), slices.Clone(m.Shards)
	for _, member := range m.Members {
		if slices.Contains(lost, member) {
			next.Gone = append(next.Gone, Tombstone{ID: member.ID, Replaced: true, Addr: member.Addr, Zone: member.Zone})
		} else {
			member.Voter, member.VotedUntil = member.ID == voter, next.Version // Any may have voted in the lost store.
			next.Members = append(next.Members, member)
		}
	}
	for id, s := range m.Shards {
		shard := next.edit(record.ShardID(id))
		shard.Abandoned, shard.RebuiltIn = s.Open().Epoch, s.Open().Epoch
	}
	next.cover()
	return &next
}

// WithVoters completes a rebuilt map: the successors of the lost disks join, and votes are given
// out. A map with one voter must never reach a disk, since a node that went back to it would
// pass its restart check without asking anyone.
func (m *Map) WithVoters(successors []Member) *Map {
	next := *m
	next.Shards = slices.Clone(m.Shards)
	for _, n := range successors {
		next.changeMember(MemberChange{Op: Join, ID: n.ID, Addr: n.Addr, Zone: n.Zone})
	}
	for range Voters - 1 {
		next.changeMember(MemberChange{Op: Promote, ID: next.NextVoter(func(Member) bool { return true })})
	}
	return &next
}

// endsOnAGuess reports whether a shard's open epoch is abandoned. Abandoned can't name
// epoch 0, which a rebuild gives up like any other.
func (m *Map) endsOnAGuess(s *Shard) bool {
	return s.IsAbandoned() || s.Open().Epoch == 0 && m.Term > raftMargin
}

// afterGuess returns where a shard goes on after an end that is a guess. It goes no further
// than the Floor where that is ahead, or a rebuild that had forgotten this could land below it.
// A second's worth is always skipped, which the clock makes up before any rebuild.
func (m *Map) afterGuess(end record.Offset) record.Offset {
	if floor := record.Offset(m.Floor); floor > end {
		return max(floor, end+floorPerSecond)
	}
	return end + guessedOffsets
}
