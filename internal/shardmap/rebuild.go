package shardmap

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/record"
)

// RebuildDelay is the least time from the loss of the epoch store's quorum to a
// rebuild. So an epoch that was confirmed open less than this long before a
// rebuilt map arrived was not closed by the lost voters.
const RebuildDelay = time.Second

// raftMargin puts a rebuilt map after every entry and term of the lost store.
const raftMargin = 1 << 32

// Rebuild returns the first map of a new epoch store, whose only voter so far is voter.
//
// m may be stale: the lost voters may have closed any epoch that it shows as
// open, and opened others. So every open epoch is abandoned. Unless its replicas
// can prove that it is still open, it ends on a guess, which tells readers of a
// loss and skips every epoch and offset that may have been used.
func (m *Map) Rebuild(voter NodeID, lost []Member) *Map {
	next := *m
	next.Version, next.Term = m.Version+raftMargin, m.Term+raftMargin
	next.Members, next.Gone, next.Shards = nil, slices.Clone(m.Gone), slices.Clone(m.Shards)
	for _, member := range m.Members {
		if slices.Contains(lost, member) {
			next.Gone = append(next.Gone, Tombstone{ID: member.ID, Replaced: true, Addr: member.Addr})
		} else {
			member.Voter = member.ID == voter
			next.Members = append(next.Members, member)
		}
	}
	for id, s := range m.Shards {
		next.edit(record.ShardID(id)).Abandoned = s.Open().Epoch
	}
	return &next
}
