package shardmap

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// --above, or clocks that were wrong, can put offsets far ahead of the clock's floor. The clock alone then no longer
// says what an old disk or a backup has forgotten, and a later leap could land below an earlier one. So the map
// keeps that lead, which never falls, and every leap, recovery and restore lands at the clock plus the lead.
//
// Each shard has a copy, so that the archive's snapshots do too. It needs api.ClusterVersion4.

// Lead returns how far the cluster's offsets are known to have been ahead of the clock's floor.
func (m *Map) Lead() (lead record.Offset) {
	for _, s := range m.Shards {
		lead = max(lead, s.Lead)
	}
	return lead
}

// floorAt returns the clock's floor at a Unix time, with the lead.
func (m *Map) floorAt(unixSeconds int64) uint64 { return floorAt(unixSeconds) + uint64(m.Lead()) }

// highestOffset returns the highest at which a shard is known to be, or to go on.
func (m *Map) highestOffset() record.Offset {
	highest := record.Offset(m.Floor)
	for _, s := range m.Shards {
		highest = max(highest, s.Open().Start, s.SkipTo, s.Committed())
	}
	return highest
}

// ExceedsLead reports whether the offsets at a Unix time are further ahead of the clock than the map has noted.
// A clock that was never set says nothing.
func (m *Map) ExceedsLead(unixSeconds int64) bool {
	return m.ClusterVersion() >= api.ClusterVersion4 && floorAt(unixSeconds) >= clockSlack &&
		isAhead(m.highestOffset(), record.Offset(m.floorAt(unixSeconds)))
}

// noteLead raises the lead to what the offsets have at a Unix time.
func (m *Map) noteLead(unixSeconds int64) {
	if !m.ExceedsLead(unixSeconds) {
		return
	}
	lead := m.highestOffset() - record.Offset(floorAt(unixSeconds))
	for id := range m.Shards {
		m.edit(record.ShardID(id)).Lead = lead
	}
}

// maxExact is the highest number that is exact in JSON.
const maxExact = 1 << 53

// MayLeapAt reports whether a leap may go by a Unix time. None may take offsets beyond maxExact, since they never
// come back, and JSON would round fencing tokens. But a cluster that its lead has taken there must still be able to start.
func (m *Map) MayLeapAt(unixSeconds int64) bool {
	return m.floorAt(unixSeconds) <= maxExact || floorAt(unixSeconds) <= uint64(m.Lead())
}
