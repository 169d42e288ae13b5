package node

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// quorumWithin is how lately a follower must have confirmed the epoch for leases to run down.
const quorumWithin = 3 * shardlog.SweepEvery

// renew resets the timer at once, and answers once the epoch is known to have
// been open since. Any later writer then starts the lease's TTL later still.
func (s *shard) renew(session *Session, r *api.Request) {
	m := r.Renew
	code := s.leases.Renew(registry.Key{Service: m.Service, Instance: m.Instance}, m.Incarnation, s.node.host.Now())
	s.node.served.renewals++
	s.Confirm(func(ok bool) {
		if !ok {
			code = api.Code_RETRY
		}
		session.Send(&api.Response{Id: r.Id, Code: code, ExpiryHeld: s.node.hold.Held()})
	})
}

// sweepLeases runs the lease clocks, and appends the expiries that are due.
func (n *Node) sweepLeases(now time.Duration) {
	var all []*registry.Leases
	var due []*shard
	// Two replicas that are cut off together keep their quorum, and lose their holders.
	outnumbered := n.detector.Outnumbered()
	for _, s := range n.shards {
		if s.leases == nil {
			continue
		}
		all = append(all, s.leases)
		if !s.leases.Advance(now, s.Serving() && s.Staleness() < quorumWithin && !outnumbered) {
			n.host.Count(tally.ClockStopped)
		} else if s.leases.Due() {
			due = append(due, s)
		}
	}
	if was := n.hold.Held(); was || len(due) > 0 {
		if n.hold.Review(all); n.hold.Held() && !was {
			n.host.Log.Warn("holding expiry: most of this node's leases fell silent together")
		}
	}
	if n.hold.Held() {
		n.host.Count(tally.MassSilence)
	}
	for _, s := range due {
		s.leases.Expire(s.Next(), n.hold.Held(), func(service string, c registry.Change) {
			n.served.expiries++
			s.Append([]record.Record{record.New(c.Kind, service, record.Origin{}, false, c.Data)}, nil)
		})
	}
}

// handOverLeases passes the timers of a closed epoch to the writer of the next,
// which may be this node. Every renewal acknowledged in that epoch is in them.
func (s *shard) handOverLeases() {
	s.leases.Advance(s.node.host.Now(), s.Staleness() < quorumWithin)
	timers := s.leases.Timers()
	timers.Held = s.node.hold.Held()
	timers.At, s.leases = peer.At{Shard: s.ID, Epoch: s.leasesEpoch}, nil
	if s.Epoch() == s.leasesEpoch+1 && len(timers.Leases) > 0 {
		e := s.node.host.ToNode(s.Info().Open().Writer().Node, peer.Control)
		e.Timers = append(e.Timers, timers)
	}
}

func (s *shard) takeUpLeases() {
	s.leases, s.leasesEpoch = registry.NewLeases(s.table, s.node.host.Now()), s.Epoch()
	s.onTimers(s.handed)
}

// onTimers adopts timers only from the epoch just before: a writer in between
// could have acknowledged renewals that they lack.
func (s *shard) onTimers(timers peer.Timers) {
	if s.leases != nil && timers.At.Epoch+1 == s.leasesEpoch && len(timers.Leases) > 0 {
		s.node.host.Count(tally.TimersAdopted)
		s.leases.Adopt(timers, s.node.host.Now())
		s.handed = peer.Timers{}
	} else if timers.At.Epoch > s.handed.At.Epoch {
		s.handed = timers
	}
}
