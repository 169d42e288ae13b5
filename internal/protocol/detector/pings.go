package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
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
	// echoed is like answered, but only an answer moves it.
	echoed time.Duration
	// quickest is the least that one has taken lately, which is the way there and back with no queue.
	// nextQuickest is the least since renewedAt, and takes its place, in case the way has become longer.
	quickest, nextQuickest, renewedAt time.Duration
	// excusedUntil is how long it may be late with what piled up during a short outage.
	excusedUntil time.Duration
	lag          health.Lag
	loss         health.Loss
}

func (d *Detector) ping(s *state) *peer.Ping {
	now := d.host.Now()
	if s.work.awaited == 0 {
		s.work.awaited = now
	}
	return &peer.Ping{Boot: d.host.From.Boot, Stamp: now}
}

// forgetPings gives up on those sent before an outage ended. They waited for that, and not in a
// queue, so a node that returns would otherwise find its link full, and ration appends.
func (w *work) forgetPings(now time.Duration) {
	w.awaited, w.answered, w.took = 0, now-1, w.quickest
}

// Backlog returns about how long what now comes from a partner may have been on its way, or have lain
// unread. Only this node's own stamps can show that, so it is how overdue the answer to a ping is.
func (d *Detector) Backlog(partner shardmap.NodeID) time.Duration {
	w, now := &d.state(partner).work, d.host.Now()
	return max(now-cmp.Or(w.echoed, now)-d.beatGap(), now-cmp.Or(w.awaited, now))
}

func (d *Detector) onPong(s *state, pong peer.Ping) {
	if pong.Boot == d.host.From.Boot {
		s.work.echoed = max(s.work.echoed, pong.Stamp)
	}
	if w := &s.work; pong.Boot == d.host.From.Boot && pong.Stamp > w.answered {
		w.awaited, w.answered, w.took = 0, pong.Stamp, d.host.Now()-pong.Stamp
		w.quickest, w.nextQuickest = min(cmp.Or(w.quickest, w.took), w.took), min(cmp.Or(w.nextQuickest, w.took), w.took)
		// Rationing keeps a queue standing, which would be taken for distance, and then for more.
		if d.clock-w.renewedAt >= timing.QuickestMemory && !d.own.Health.Rationing && !s.beat.Health.Rationing {
			w.quickest, w.nextQuickest, w.renewedAt = w.nextQuickest, w.took, d.clock
		}
	}
}

// queueing returns how long a partner's pongs wait, on a lane that they share with its records and
// acknowledgements. The wait ends with its last heartbeat, since a stall of the whole node is no queue.
func (s *state) queueing() time.Duration {
	w := &s.work
	delay := w.took
	if w.awaited != 0 {
		delay = max(delay, s.heardAt-w.awaited)
	}
	return max(delay-w.quickest, 0)
}

// Queueing is how long replication waits in queues, to or from this node.
type Queueing struct {
	// Own is the wait with most of the partners in reach. A queue at this node's own link
	// delays them all, and one at a partner's only that one.
	Own time.Duration
	// Longest is the wait with any that has no fault.
	Longest time.Duration
	// Least is the wait that the pongs of all partners in reach share. Neither jitter nor a slow partner adds much to it.
	Least time.Duration
	// Dropping is set if packets have just been lost with most of them, as when this node's queue is too short to show as a wait.
	Dropping bool
}

// Queueing is as of the last tick.
func (d *Detector) Queueing() Queueing { return d.queueing }

func (d *Detector) measureQueueing() (q Queueing) {
	delays, view := make([]time.Duration, 0, 8), d.View()
	losing := 0
	for i := range view.Members {
		m := &view.Members[i]
		if !m.Partner || !m.Reachable || m.ID == d.host.ID() {
			continue
		}
		s := d.state(m.ID)
		if len(delays) == 0 || s.queueing() < q.Least {
			q.Least = s.queueing()
		}
		if s.work.loss.Fresh() {
			losing++
		}
		delay := max(s.queueing(), s.beat.Queueing)
		if delays = append(delays, delay); m.Fault == health.None {
			q.Longest = max(q.Longest, delay)
		}
	}
	q.Dropping = 2*losing > len(delays)
	if slices.Sort(delays); len(delays) > 0 {
		q.Own = delays[(len(delays)-1)/2]
	}
	return q
}

// compareWork finds which partners are slow, as seen from here.
func (d *Detector) compareWork(now, step time.Duration) {
	var lags []*health.Lag
	distances := d.distances()
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if !d.isPartner(member.ID) {
			s.work = work{}
			continue
		}
		if member.ID == d.host.ID() || !d.View().Reachable(member.ID) || now < s.work.excusedUntil {
			continue
		}
		delay := s.work.took
		if s.work.awaited != 0 {
			delay = max(delay, now-s.work.awaited)
		}
		// A pong shows only the lane from the partner. The partner's own pings show the lane to it.
		delay = max(delay-distances[member.Zone], s.beat.Queueing)
		s.work.lag.Measure(step, delay, d.margin(s, delay))
		lags = append(lags, &s.work.lag)
	}
	health.Compare(lags, step)
	if !sameNodes(d.latePartners(), d.own.Slow) {
		d.news, d.changed = true, true
	}
}

// distances returns how much of a round trip to a zone is no lateness, for those on the other side of the operator's line
// between writers and standbys. That is what its nearest partner takes, and a quarter for jitter.
func (d *Detector) distances() map[string]time.Duration {
	if len(d.WriterZones) == 0 {
		return nil
	}
	self, _ := d.host.Map.Member(d.host.ID())
	distances := map[string]time.Duration{}
	for i, s := range d.states() {
		zone, allowed := d.host.Map.Members[i].Zone, s.work.quickest+s.work.quickest/4
		if allowed > 0 && slices.Contains(d.WriterZones, zone) != slices.Contains(d.WriterZones, self.Zone) {
			distances[zone] = min(cmp.Or(distances[zone], allowed), allowed)
		}
	}
	return distances
}

// latePartners returns those that this node finds slow.
func (d *Detector) latePartners() (late []peer.Lateness) {
	for _, member := range d.host.Map.Members {
		switch w := &d.state(member.ID).work; {
		case w.loss.Lossy():
			late = append(late, peer.Lateness{Node: member.ID, Delay: w.lag.Mean() + timing.RetransmissionTimeout})
		case w.lag.Slow():
			late = append(late, peer.Lateness{Node: member.ID, Delay: w.lag.Mean()})
		}
	}
	return late
}

// margin returns how much later than the others a node may be. When every connection stalls now
// and then, a few of one node's will do so together by chance. So it is excused as much as the
// timeout has grown for that reason, but not for the pauses that it reports itself.
func (d *Detector) margin(s *state, delay time.Duration) time.Duration {
	general := health.SharedLateness(d.Suspicion, d.timeout)
	inNetwork := delay - 2*s.beat.Paused
	return d.Suspicion/marginsPerSuspicion + max(min(general, inNetwork), 0)
}
