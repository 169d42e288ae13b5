package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// These put a recovered map after every entry, term and token of the lost store.
const (
	raftMargin      = 1 << 32
	forgottenTokens = 1 << 20
)

// A Recovery is an operator's order to go on without the epoch store's quorum.
type Recovery struct {
	// History is the id of the history that it begins.
	History uint64
	// Lost has the members whose disks are given up.
	Lost []Member
	// UnixSeconds is the operator's time of day. Above is a number that all new offsets must exceed, or 0.
	UnixSeconds int64
	Above       uint64
	// Archived is the highest offset in the archive, of any history, or 0.
	Archived record.Offset
	// LocksOutwaited says that no holder of a lost lock still runs.
	LocksOutwaited bool
}

// scatter is what a history adds to the Floor: up to half a second's worth. Two that began at the same
// time of day then still have different epochs, so no disk's records of one are taken for the other's.
func scatter(history uint64) uint64 { return history % (floorPerSecond / 2) }

// Recover returns the first map of a new history.
//
// m may be stale: the lost voters may have closed any epoch that it shows as
// open, and opened others. So every open epoch is abandoned. Unless its replicas
// can prove that it is still open, it ends on a guess, which tells readers of a
// loss and skips every epoch and offset that may have been used. WithFound keeps
// what is left of those. Any token may have been revoked, so all are.
// Any retention may have been lengthened: see unconfirmed.go. An older release
// would ignore such doubts, so the cluster version rises.
func (m *Map) Recover(r Recovery) *Map {
	m = m.atLeast(api.ClusterVersionCertain)
	next := m.branch(r.History)
	// If the map lacks its lead, the lost store may have gone on from the old Floor, and skipped fixed distances since.
	next.Floor = m.floorAt(r.UnixSeconds)
	if known := max(record.Offset(m.Floor), r.Archived); isAhead(known, record.Offset(next.Floor)) {
		next.Floor = uint64(known) + recoveryIfAhead
	} else if next.Floor <= m.Floor {
		next.Floor = m.Floor + 2*guessedOffsets
	}
	next.Floor = max(next.Floor, r.Above+1, uint64(r.Archived)+floorPerSecond) + scatter(r.History)
	next.Version, next.Term = max(m.Version+raftMargin, next.Floor), max(m.Term+raftMargin, next.Floor)
	// A token that was forgotten must be refused, not taken for one that is too new.
	next.SkippedTokens += forgottenTokens
	next.Tokens.Issued, next.Tokens.Live = m.Tokens.Issued+forgottenTokens, nil
	next.Members, next.Gone = nil, slices.Clone(m.Gone)
	for _, member := range m.Members {
		if slices.Contains(r.Lost, member) {
			next.Gone = append(next.Gone, Tombstone{ID: member.ID, Replaced: true, Addr: member.Addr, Zone: member.Zone})
			continue
		}
		member.Voter, member.VotedUntil = false, next.Version // Any may have voted in the lost store.
		if member.State == Away {
			member.State = Active // It has just answered.
		}
		next.Members = append(next.Members, member)
	}
	for id, s := range m.Shards {
		shard := next.edit(record.ShardID(id))
		shard.Abandoned, shard.RebuiltIn = s.Open().Epoch, s.Open().Epoch
		shard.MovesSincePlan = 0
		next.noteGivenUp(shard, r.LocksOutwaited)
		shard.Archive = s.Archive.forked(next.Floor, r.History)
	}
	if r.Above != 0 {
		next.raiseFloor(record.Offset(r.Above + 1)) // For the shards that end on no guess.
	}
	next.noteLead(r.UnixSeconds)
	next.awaitConfirmation(r.History)
	next.cancelDrains()
	next.cover()
	next.giveVotes()
	return next
}

// IsLone reports whether a recovery has left a single member. It runs no epoch store: a node that
// went back to such a disk would pass its restart check without asking anyone. See WithSecond.
func (m *Map) IsLone() bool { return len(m.Members) == 1 }

// WithSecond returns a lone map with one more member, which votes too. No quorum has agreed
// to that, and an old copy of the lone disk could take in another. So it is a history of its own.
func (m *Map) WithSecond(history uint64, n Member) *Map {
	next := m.branch(history)
	next.Version, next.Term, next.Floor = m.Version+1, m.Term+raftMargin, m.Floor+scatter(history)
	for id, s := range m.Shards {
		next.edit(record.ShardID(id)).Archive = s.Archive.forked(next.Floor, history)
	}
	next.changeMember(MemberChange{Op: Join, ID: n.ID, Addr: n.Addr, Zone: n.Zone})
	next.giveVotes()
	return next
}

// branch returns a copy of m in a new history, whose shards may be edited. It has m's handovers for good.
func (m *Map) branch(history uint64) *Map {
	next := *m
	next.recorded = nil
	next.Eras.Keepers, next.Eras.Waiting = nil, nil // The history that is given up may go on in the era.
	next.Histories, next.Shards = append(slices.Clip(m.Histories), History{ID: history, ForkedAt: m.Version}), slices.Clone(m.Shards)
	next.partEpochs()
	return &next
}

// giveVotes makes voters of as many members as it can, up to Voters.
func (m *Map) giveVotes() {
	for range Voters - len(m.VoterList()) {
		m.changeMember(MemberChange{Op: Promote, ID: m.NextVoter(func(Member) bool { return true })})
	}
}

// endsOnAGuess reports whether a shard's open epoch is abandoned. Abandoned can't name
// epoch 0, which a recovery gives up like any other.
func (m *Map) endsOnAGuess(s *Shard) bool {
	return s.IsAbandoned() || s.Open().Epoch == 0 && m.Term > raftMargin
}

// IsRebuilding reports whether a shard's open epoch is still the one that a recovery gave up.
func (m *Map) IsRebuilding(id record.ShardID) bool {
	s := m.Shards[id]
	return m.endsOnAGuess(s) && s.RebuiltIn == s.Open().Epoch
}

// afterGuess returns where a shard goes on after an end that is a guess. It goes no further
// than the Floor where that is ahead, or a recovery that had forgotten this could land below it.
// A second's worth is always skipped, which the clock makes up before any recovery.
func (m *Map) afterGuess(end record.Offset) record.Offset {
	if floor := record.Offset(m.Floor); floor > end {
		return max(floor, end+floorPerSecond)
	}
	return end + guessedOffsets
}
