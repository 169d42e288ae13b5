package detector

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// A node that is short of CPU or far away still sends heartbeats. So each heartbeat to a
// partner carries a ping, which is answered as records are: in a turn, and on the replication
// lane. Every partner is pinged at the same moment, so their answers can be compared,
// whatever work each has or hasn't.

// marginsPerSuspicion sets how much later than the others a node may always be: 10 ms by default.
const marginsPerSuspicion = 6

// work is how one node is doing with this one's pings. Its times are on the host's clock.
type work struct {
	// awaited is when the first ping since the last answer was sent, or 0.
	awaited time.Duration
	// answered is when the latest ping that has been answered was sent, and took how long that took.
	answered, took time.Duration
	lag            health.Lag
}

func (d *Detector) ping(s *state) *peer.Ping {
	now := d.host.Now()
	if s.work.awaited == 0 {
		s.work.awaited = now
	}
	return &peer.Ping{Boot: d.host.From.Boot, Stamp: now}
}

func (d *Detector) onPong(s *state, pong peer.Ping) {
	if w := &s.work; pong.Boot == d.host.From.Boot && pong.Stamp > w.answered {
		w.awaited, w.answered, w.took = 0, pong.Stamp, d.host.Now()-pong.Stamp
	}
}

// compareWork finds which partners are slow, as seen from here.
func (d *Detector) compareWork(now, step time.Duration) {
	var lags []*health.Lag
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if !d.isPartner(member.ID) {
			s.work = work{}
			continue
		}
		if member.ID == d.host.ID() || !d.View().Reachable(member.ID) {
			continue
		}
		delay := s.work.took
		if s.work.awaited != 0 {
			delay = max(delay, now-s.work.awaited)
		}
		s.work.lag.Measure(step, delay, d.margin(s, delay))
		lags = append(lags, &s.work.lag)
	}
	health.Compare(lags, step)
	if !sameNodes(d.latePartners(), d.own.Slow) {
		d.news, d.changed = true, true
	}
}

// latePartners returns those that this node finds slow.
func (d *Detector) latePartners() (late []peer.Lateness) {
	for _, member := range d.host.Map.Members {
		if lag := &d.state(member.ID).work.lag; lag.Slow() {
			late = append(late, peer.Lateness{Node: member.ID, Delay: lag.Mean()})
		}
	}
	return late
}

// margin returns how much later than the others a node may be. When every connection stalls now
// and then, a few of one node's will do so together by chance. So it is excused as much as the
// timeout has grown for that reason, but not for the pauses that it reports itself.
func (d *Detector) margin(s *state, delay time.Duration) time.Duration {
	general := d.timeout - health.OneLate*d.Suspicion
	inNetwork := delay - 2*s.beat.Paused
	return d.Suspicion/marginsPerSuspicion + max(min(general, inNetwork), 0)
}
