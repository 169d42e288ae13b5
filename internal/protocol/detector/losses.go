package detector

import (
	"github.com/harborline/tideline/internal/protocol/health"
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
		s.work.loss.Measure(step, is.Sent-was.Sent, is.Resent-was.Resent, s.beat.Packets)
		losses = append(losses, &s.work.loss)
	}
	health.CompareLosses(losses)
}
