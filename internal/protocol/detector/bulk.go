package detector

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
)

// This file has what the budget for bulk flows needs to know of the links, and of the other nodes' budgets.

// NetworkDelay returns how long replication waits for this node's link, or for any partner's. A node that is
// short of CPU is late too, but fewer bytes would hardly help it. So nothing is known while one is.
func (d *Detector) NetworkDelay(anyLink bool) time.Duration {
	if d.View().Any(func(m *health.Member) bool { return m.Reachable && m.Said.Busy && m.Fault == health.None }) {
		return 0
	}
	if anyLink {
		return d.load.OnLinks(d.queueing.Longest)
	}
	return d.load.OnLinks(d.queueing.Own)
}

// SayFilling sets peer.Heartbeat.Filling for the next heartbeats.
func (d *Detector) SayFilling(filling bool) { d.own.Filling = filling }

// PartnerIsFilling reports whether any in reach has said so.
func (d *Detector) PartnerIsFilling() bool {
	return d.View().Any(func(m *health.Member) bool { return m.Partner && m.Reachable && d.state(m.ID).beat.Filling })
}
