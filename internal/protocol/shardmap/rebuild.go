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

// A stale map may even lack an earlier rebuild, and skipping a fixed distance
// would then land where that one did. Only the operator's clock is sure to have
// moved since. So a rebuilt map has a Floor, which rises faster with the time of
// day than a shard is written, and its numbers go on from there or above. With a
// clock that is wrong, the fixed distances still apply.
const (
	floorOrigin    = 1_767_225_600 // The start of 2026.
	floorPerSecond = 1 << 22       // This keeps numbers exact in JSON for 68 years.
)

func (o Order) floor() uint64 {
	return uint64(min(max(o.UnixSeconds, floorOrigin)-floorOrigin, math.MaxUint32)) * floorPerSecond
}

// Rebuild returns the first map of a new epoch store, whose only voter so far is voter.
//
// m may be stale: the lost voters may have closed any epoch that it shows as
// open, and opened others. So every open epoch is abandoned. Unless its replicas
// can prove that it is still open, it ends on a guess, which tells readers of a
// loss and skips every epoch and offset that may have been used. Any token
// may have been revoked, so all are, unless the operator vouches for them.
func (m *Map) Rebuild(voter NodeID, lost []Member, order Order) *Map {
	next := *m
	next.Floor = max(m.Floor, order.floor())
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
			member.Voter = member.ID == voter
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
