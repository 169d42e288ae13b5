package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A node that is short of CPU or has a slow disk still sends heartbeats. So each heartbeat
// to a partner carries a ping, which is answered as records are: after a turn, once all that
// the partner has taken is synced, and on the replication lane. Every partner is pinged at
// the same moment, so their answers can be compared, whatever work each has or hasn't.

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
	return &peer.Ping{Boot: d.host.From.Boot, Stamp: now, TestDisk: d.pings.testDisks}
}

func (d *Detector) onPong(s *state, pong peer.Pong) {
	if w := &s.work; pong.Boot == d.host.From.Boot && pong.Stamp > w.answered {
		w.awaited, w.answered, w.took = 0, pong.Stamp, d.host.Now()-pong.Stamp
	}
}

// compareWork finds which partners are slow, as seen from here.
func (d *Detector) compareWork(now, step time.Duration) {
	var lags []*health.Lag
	d.pings.testDisks = false
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if !d.Partner(member.ID) {
			s.work = work{}
			continue
		}
		if member.ID == d.host.ID() || !d.Reachable(member.ID) {
			continue
		}
		delay := s.work.took
		if s.work.awaited != 0 {
			delay = max(delay, now-s.work.awaited)
		}
		s.work.lag.Measure(step, delay, d.margin(s, delay))
		lags = append(lags, &s.work.lag)
		// An idle disk answers at once, however slow it is. That would clear a node that has
		// been relieved, and blame one that has all the work.
		d.pings.testDisks = d.pings.testDisks || s.work.lag.Behind() || s.Record.OnProbation()
	}
	health.Compare(lags, step)
	for _, member := range d.host.Map.Members {
		if d.state(member.ID).work.lag.Slow() != slices.Contains(d.own.Slow, member.ID) {
			d.news, d.changed = true, true
		}
	}
}

// margin returns how much later than the others a node may be. When every connection stalls now
// and then, a few of one node's will do so together by chance. So it is excused as much as the
// timeout has grown for that reason, but not for the pauses and syncs that it reports itself.
func (d *Detector) margin(s *state, delay time.Duration) time.Duration {
	general := d.timeout - health.OneLate*d.Suspicion
	inNetwork := delay - 2*max(s.beat.Paused, s.beat.Syncing)
	return d.Suspicion/marginsPerSuspicion + max(min(general, inNetwork), 0)
}

// slowness says what a slow node's time seems to go on. A pause delays its syncs too.
func (s *state) slowness() string {
	switch third := min(s.work.lag.Delay(), s.work.lag.Mean()) / 3; {
	case s.beat.Paused > third && s.beat.Paused > s.beat.Syncing/3:
		return "short of CPU"
	case s.beat.Syncing > third:
		return "slow disk"
	}
	return "slow network"
}

// pings is this node's side of them.
type pings struct {
	// testDisks is set while this node's own pings ask for a real sync.
	testDisks bool
	// waiting has the latest ping of each partner that is yet to be answered.
	waiting []waitingPing
	// syncingSince is when the sync for some others began, or 0. Those before took about lastSync.
	syncingSince, lastSync time.Duration
}

type waitingPing struct {
	from shardmap.NodeID
	peer.Ping
}

func (p *pings) take(from shardmap.NodeID, ping peer.Ping) {
	p.waiting = slices.DeleteFunc(p.waiting, func(w waitingPing) bool { return w.from == from })
	p.waiting = append(p.waiting, waitingPing{from, ping})
}

func (p *pings) syncTime(now time.Duration) time.Duration {
	if p.syncingSince == 0 {
		return p.lastSync
	}
	return max(p.lastSync, now-p.syncingSince)
}

// AnswerPings answers those that have come, once all that the disk has been given is synced.
func (d *Detector) AnswerPings() {
	p := &d.pings
	if p.syncingSince != 0 || len(p.waiting) == 0 {
		return
	}
	answered := p.waiting
	p.waiting, p.syncingSince = nil, d.host.Now()
	sync := d.host.Disk.Sync
	if slices.ContainsFunc(answered, func(w waitingPing) bool { return w.TestDisk }) {
		sync = d.host.Disk.TestSync
	}
	sync(func() {
		for _, w := range answered {
			d.host.ToNode(w.from, peer.Replication).Pong = &peer.Pong{Boot: w.Boot, Stamp: w.Stamp}
		}
		// A disk that limits its operations is quick and slow in turn, so a slow sync fades.
		p.syncingSince, p.lastSync = 0, max(d.host.Now()-p.syncingSince, p.lastSync-p.lastSync/8)
	})
}
