package shard

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A standby begins only after an ordinary change of writer. Any other is turned away, and its client subscribes with its cursor.

// MayStandBy implements session.Shards.
func (set *Set) MayStandBy(r *api.Request) bool {
	s := set.shards[r.Shard]
	return !s.IsWriter() && (s.IsReplica() || record.Epoch(r.Epoch) > s.Epoch())
}

// followRole ends the standbys' wait once this node serves as the writer, or is no replica.
func (s *shard) followRole() {
	switch {
	case !s.IsWriter():
		s.tookOver = false
		if !s.IsReplica() {
			s.set.sessions.EndStandbys(s.ID)
		}
	case s.Serving() && !s.tookOver:
		s.tookOver, s.unsettled = true, s.hub.Unsettled()
		s.set.sessions.EndStandbys(s.ID)
	}
}

// MayTakeOver implements session.Shards. The subscriber's cursor may be older than any loss, so a shard that has had one says no.
func (set *Set) MayTakeOver(b *session.Standby) bool {
	s := set.shards[b.Shard]
	isWhole := len(s.Info().LostOrUnsure()) == 0 && s.refusalOfService(b.Filter) == ""
	return s.tookOver && isWhole && s.hub.CanTakeOver(s.unsettled) && !b.Session.TokenIsRevoked()
}

// TakeOver implements session.Shards.
func (set *Set) TakeOver(b *session.Standby, conn watch.Conn) *watch.Subscription {
	s := set.shards[b.Shard]
	set.host.Count(coverage.StandbyBegun)
	sub := s.hub.Add(conn, b.Session.Tenant(), b.ID, filterOf(b.Filter), b.Credit)
	sub.SendPaged = b.Session.SnapshotSender(b.Pages)
	sub.TakeOver(s.unsettled)
	return sub
}
