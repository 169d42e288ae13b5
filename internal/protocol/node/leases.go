package node

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func (s *shard) renew(session *Session, r *api.Request, arrived time.Duration) {
	s.renewAndConfirm(session, r.Renew, arrived, func(code api.Code) {
		answer := &api.Response{Id: r.Id, Code: code}
		answer.SetExpiryHeld(s.ExpiryHeld())
		session.Send(answer)
	})
}

// renewAndConfirm resets the timer at once, and calls done once the epoch is known to
// have been open since. Any later writer then starts the lease's TTL later still.
func (s *shard) renewAndConfirm(session *Session, m *api.Renew, arrived time.Duration, done func(api.Code)) {
	code := s.leases.Renew(registry.Key{Service: m.Service, Instance: m.Instance}, m.Incarnation, arrived, s.node.host.Now())
	if code == api.Code_OK {
		s.leases.RenewedBy(m.Incarnation, session.tenant)
	}
	s.node.served.renewals++
	s.confirm(session, m.SizeVT(), func(ok bool) {
		if !ok {
			code = api.Code_RETRY
		}
		done(code)
	})
}

// sweepLeases accounts for the time since the last sweep, and appends the expiries that are due.
func (n *Node) sweepLeases(now time.Duration) {
	n.doubts.reason = n.findDoubt(now)
	for _, s := range n.shards {
		if s.leases != nil {
			s.sweepLeases(now)
		}
	}
	if n.doubts.evidence.AllSilent() {
		n.host.Count(coverage.AllSilent)
	}
	n.logHold(now)
}

func (s *shard) sweepLeases(now time.Duration) {
	reason := s.doubt()
	if !s.Serving() {
		reason = api.HoldNoQuorum // The epoch is sealed, and the next has yet to open.
	}
	if reason != "" {
		s.node.host.Count(coverage.ClockStopped)
	}
	for _, e := range s.leases.Sweep(now, reason, &s.node.doubts.evidence, s.Next()) {
		s.node.served.expiries++
		s.Append([]record.Record{record.New(e.Kind, e.Service, record.Origin{}, false, e.Data)}, nil)
	}
	if s.ExpiryHeld() == api.HoldMassSilence {
		s.node.host.Count(coverage.MassSilence)
	}
}

// passOnLeases passes the timers of a closed epoch to the writer of the next. Every
// renewal acknowledged in that epoch is in them. If that is this node, it just keeps them.
func (s *shard) passOnLeases() {
	if s.IsWriter() && s.Epoch() == s.leasesEpoch+1 && s.Applied() == s.Info().Open().Start {
		s.leasesEpoch = s.Epoch()
		s.leases.ForgetProposals()
		s.leases.ForgetOverwrites(s.Applied())
		return
	}
	s.hearWriter(writersWord{reason: s.ExpiryHeld(), at: s.node.host.Now()}) // Until the next writer speaks.
	// The shard's own doubt is by now that of the new epoch, which nobody has confirmed yet.
	timers := s.leases.HandOver(s.node.host.Now(), s.node.doubts.reason)
	timers.Usual = s.node.doubts.evidence.Bequeath(s.leases)
	timers.At, s.leases = peer.At{Shard: s.ID, Epoch: s.leasesEpoch}, nil
	if s.Epoch() == s.leasesEpoch+1 && len(timers.Leases) > 0 {
		e := s.node.host.ToNode(s.Info().Open().Writer().Node, peer.Control)
		e.Timers = append(e.Timers, timers)
	}
}

func (s *shard) takeUpLeases() {
	s.leases, s.leasesEpoch = registry.NewLeases(s.table, s.node.host.Now(), s.node.config.Tuning.AwayAfter), s.Epoch()
	s.leases.ForgetOverwrites(s.Applied())
	s.writingSince, s.timersDue = s.Epoch(), 0
	if s.Info().Open().Reason.IsHandover() && s.writersWord.reason == "" && s.writersWord.epoch+1 == s.Epoch() {
		s.timersDue = s.writersWord.at + timing.LongestGap
	}
	s.onTimers(s.handed)
}

// onTimers adopts timers only from the epoch just before this node began to write: a writer in between
// could have acknowledged renewals that they lack.
func (s *shard) onTimers(timers peer.Timers) {
	if s.leases != nil && timers.At.Epoch+1 == s.writingSince && len(timers.Leases) > 0 {
		s.node.host.Count(coverage.TimersAdopted)
		s.leases.Adopt(timers, s.node.host.Now(), s.writersWord.justHeard(timers.At.Epoch, s.node.host.Now()))
		s.node.doubts.evidence.Inherit(timers.Usual, s.node.host.Now())
		s.handed, s.timersDue = peer.Timers{}, 0
	} else if timers.At.Epoch > s.handed.At.Epoch {
		s.handed = timers
	}
}
