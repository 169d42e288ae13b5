package detector

import (
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// compareLosses finds which partners lose packets, as seen from here. See health.Loss.
func (d *Detector) compareLosses() {
	step := d.clock - d.lossesAt
	if step < timing.Sweep {
		return
	}
	d.lossesAt = d.clock
	var losses []*health.Loss
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if member.ID == d.host.ID() || !d.isPartner(member.ID) {
			continue
		}
		was, is := s.outflow, d.Outflow(member.Addr)
		s.outflow = is
		if !d.View().Reachable(member.ID) || is.Sent < was.Sent || is.Resent < was.Resent {
			s.work.loss = health.Loss{} // What an outage lost says nothing of the time after it.
			continue
		}
		s.work.loss.In = peer.Packets{}
		if s.beat.Packets != nil {
			s.work.loss.In = *s.beat.Packets
		}
		s.work.loss.Measure(step, is.Sent-was.Sent, is.Resent-was.Resent)
		losses = append(losses, &s.work.loss)
	}
	health.CompareLosses(losses)
}

// packets returns what a heartbeat tells a partner of the way to it, which is nothing while none is lost.
func (s *state) packets() *peer.Packets {
	if s.work.loss.Out.Resent < 0.5 {
		return nil
	}
	return new(s.work.loss.Out)
}
