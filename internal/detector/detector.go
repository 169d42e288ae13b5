// Package detector guesses which nodes are working. It is eager, since
// detection is most of an outage and a wrong guess costs only an epoch change:
// nothing that it says is needed for safety.
//
// Each heartbeat lists whom its sender suspects, so every node knows every link.
// That tells a dead node from a broken link between two live ones.
//
// Only near nodes, whose failure this one must act on, are watched closely: its
// partners, the epoch store's leader, and a voter's fellow voters. The rest are
// far, and everything about them is slower, so a large cluster costs a node
// little more than a small one.
package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/host"
	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/shardmap"
)

const (
	beatsPerSuspicion = 5
	// farSlowdown multiplies a far node's time between heartbeats, and its timeout.
	farSlowdown = 20
	// longestTick is the most that one tick counts for. A node that was paused
	// or starved didn't hear the others through no fault of theirs.
	longestTick = 30 * time.Millisecond
	// A node that is heard again within falseAlarm of being suspected was only
	// slow. It is given more time, up to maxPatience, which forgiveAfter halves.
	falseAlarm   = 2 * time.Second
	maxPatience  = 2 * time.Second
	forgiveAfter = 30 * time.Second
	// steadyAfter is how long a node must be fit before work moves back to it.
	steadyAfter = 2 * time.Second
)

// A Detector's times are on its own clock, which stops while the node doesn't run.
type Detector struct {
	host      *host.Host
	suspicion time.Duration
	peers     map[shardmap.NodeID]*state
	own       peer.Heartbeat
	// partners are this node's in the map partnersIn.
	partners   map[shardmap.NodeID]bool
	partnersIn *shardmap.Map

	clock, lastBeat time.Duration
	// lastTick and awakeSince are on the host's clock.
	lastTick, awakeSince time.Duration
	// news is set when the others should hear from us at once.
	news    bool
	changed bool
}

type state struct {
	boot shardmap.Boot
	// echoed is the latest of this node's heartbeats that boot has echoed.
	echoed uint64
	beat   peer.Heartbeat
	heard  time.Duration
	// heardAt is heard on the host's clock.
	heardAt   time.Duration
	suspected bool
	// far is as of the last tick, and farAt is when it was last true.
	far   bool
	farAt time.Duration
	// owed is set if the node should get the next heartbeat, even though it is far.
	owed bool
	// unfitAt is when the node was last seen unfit.
	unfitAt time.Duration
	// patience is added to the suspicion timeout, and was last changed at patienceAt.
	patience, patienceAt time.Duration
}

// New returns a detector that suspects a node after it has been silent for suspicion.
func New(h *host.Host, suspicion time.Duration) *Detector {
	return &Detector{host: h, suspicion: suspicion, peers: map[shardmap.NodeID]*state{}, lastTick: h.Now()}
}

func (d *Detector) state(id shardmap.NodeID) *state {
	s := d.peers[id]
	if s == nil {
		s = &state{heard: d.clock, heardAt: d.host.Now(), unfitAt: d.clock, owed: true}
		d.peers[id] = s
	}
	return s
}

// Tick looks for nodes that have fallen silent.
func (d *Detector) Tick() {
	now := d.host.Now()
	if now-d.lastTick > d.suspicion {
		d.awakeSince = now
	}
	d.clock += min(now-d.lastTick, longestTick)
	d.lastTick = now
	if m := d.host.Map; m != d.partnersIn {
		d.partners, d.partnersIn = m.Partners(d.host.ID()), m
	}
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if s.far = !d.needs(member); s.far {
			s.farAt = d.clock
		}
		if member.ID != d.host.ID() && d.overdue(s) {
			d.suspect(member, "silent")
		}
		if d.clock-s.patienceAt > forgiveAfter {
			s.patience, s.patienceAt = s.patience/2, d.clock
		}
		if !d.Fit(member.ID) {
			s.unfitAt = d.clock
		}
	}
}

// needs reports whether a member should be near.
func (d *Detector) needs(member shardmap.Member) bool {
	if d.Partner(member.ID) || d.own.Health.Leads || d.Health(member.ID).Leads {
		return true
	}
	return member.Voter && slices.ContainsFunc(d.host.Map.Members, func(self shardmap.Member) bool {
		return self.ID == d.host.ID() && self.Voter
	})
}

// overdue reports whether a node has been silent for too long. One that has just
// come near has yet to learn that it should beat faster, so it gets twice as long.
func (d *Detector) overdue(s *state) bool {
	silence, timeout := d.clock-s.heard, d.suspicion+s.patience
	return silence > timeout && (s.farAt == 0 || d.clock-s.farAt > 2*timeout) || silence > farSlowdown*d.suspicion+s.patience
}

// Partner reports whether a node has shards in common with this one.
func (d *Detector) Partner(id shardmap.NodeID) bool { return d.partners[id] }

// Near reports whether a node is watched closely.
func (d *Detector) Near(id shardmap.NodeID) bool { return !d.state(id).far }

// AwakeSince returns when this node's last long pause ended.
func (d *Detector) AwakeSince() time.Duration { return d.awakeSince }

// Disconnected suspects the member at addr without waiting.
func (d *Detector) Disconnected(addr string) {
	if member, ok := d.host.Map.MemberAt(addr); ok && member.ID != d.host.ID() {
		d.suspect(member, "disconnected")
	}
}

func (d *Detector) suspect(member shardmap.Member, why string) {
	if s := d.state(member.ID); !s.suspected {
		s.suspected, d.news, d.changed = true, true, true
		d.host.Log.Warn("suspecting a node", "peer", member.Addr, "why", why)
	}
}

// Heard takes a member's heartbeat.
func (d *Detector) Heard(from peer.Sender, beat peer.Heartbeat) {
	s := d.state(from.Node)
	sameBoot := from.Boot == s.boot
	var echoed uint64
	if beat.Echo.Boot == d.host.From.Boot {
		echoed = beat.Echo.Sequence
	}
	if sameBoot && beat.Sequence <= s.beat.Sequence || !sameBoot && !s.yieldsTo(echoed) {
		s.owed = s.owed || !sameBoot // If it lives, it needs something to echo.
		return
	}
	if s.echoed = echoed; !sameBoot {
		s.boot, s.unfitAt = from.Boot, d.clock
	}
	if s.suspected {
		d.host.Log.Info("heard a suspected node", "peer", from.Addr, "restarted", !sameBoot)
		if sameBoot && d.clock-s.heard < d.suspicion+s.patience+falseAlarm {
			s.patience, s.patienceAt = min(2*s.patience+d.suspicion/2, maxPatience), d.clock
		}
	}
	s.owed = s.owed || s.suspected || !sameBoot
	d.news = d.news || s.suspected || !sameBoot
	d.changed = d.changed || d.news || beat.Health != s.beat.Health || !slices.Equal(beat.Unheard, s.beat.Unheard)
	s.beat, s.suspected, s.heard, s.heardAt = beat, false, d.clock, d.host.Now()
}

// yieldsTo reports whether another boot, which has echoed this much, takes the
// place of the known one. Boots have no order, and a dead one's heartbeats may
// still be arriving, so it must prove that it lived later. That is waived only if
// the known one is silent and never proved anything either, or two nodes that
// each knew a dead boot of the other would never echo the living one.
func (s *state) yieldsTo(echoed uint64) bool {
	return s.boot == 0 || echoed > s.echoed || s.suspected && s.echoed == 0
}

// Beat sends heartbeats if they are due, or if there is news.
func (d *Detector) Beat(health peer.Health) {
	if health != d.own.Health {
		d.news, d.changed = true, true
	}
	if !d.news && d.clock-d.lastBeat < d.suspicion/beatsPerSuspicion {
		return
	}
	d.news, d.lastBeat = false, d.clock
	beat := peer.Heartbeat{Sequence: d.own.Sequence + 1, MapVersion: d.host.Map.Version, Health: health}
	for _, member := range d.host.Map.Members {
		if member.ID != d.host.ID() && d.state(member.ID).suspected {
			beat.Unheard = append(beat.Unheard, member.ID)
		}
	}
	d.own = beat
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		// Two nodes' maps may differ, so it takes both of them to slow down.
		if member.ID == d.host.ID() || s.far && s.beat.Far && !s.owed && beat.Sequence%farSlowdown != 0 {
			continue
		}
		personal := beat
		personal.Echo, personal.Far, s.owed = peer.Echo{Boot: s.boot, Sequence: s.beat.Sequence}, s.far, false
		d.host.To(member.Addr, peer.Control).Heartbeat = &personal
	}
}

// Pending reports whether Changed would be true.
func (d *Detector) Pending() bool { return d.changed }

// Changed reports whether any answer may have changed since it was last called.
func (d *Detector) Changed() bool {
	changed := d.changed
	d.changed = false
	return changed
}

// Boot returns the boot that a node was last heard under, or 0.
func (d *Detector) Boot(id shardmap.NodeID) shardmap.Boot {
	if id == d.host.ID() {
		return d.host.From.Boot
	}
	return d.state(id).boot
}

// Health returns what a node last said of itself.
func (d *Detector) Health(id shardmap.NodeID) peer.Health {
	if id == d.host.ID() {
		return d.own.Health
	}
	return d.state(id).beat.Health
}

// HeardAt returns when a node was last heard, or first listened for, on the host's clock.
func (d *Detector) HeardAt(id shardmap.NodeID) time.Duration { return d.state(id).heardAt }

// Silence returns how long this node has run without hearing another.
func (d *Detector) Silence(id shardmap.NodeID) time.Duration {
	if id == d.host.ID() {
		return 0
	}
	return d.clock - d.state(id).heard
}

// suspects reports whether a, as far as this node knows, suspects b.
func (d *Detector) suspects(a, b shardmap.NodeID) bool {
	if a == d.host.ID() {
		return a != b && d.state(b).suspected
	}
	return slices.Contains(d.state(a).beat.Unheard, b)
}

// Linked reports whether two nodes hear each other.
func (d *Detector) Linked(a, b shardmap.NodeID) bool {
	return !d.suspects(a, b) && !d.suspects(b, a)
}

// Reachable reports whether a node is a member that is linked to this one.
func (d *Detector) Reachable(id shardmap.NodeID) bool {
	return d.host.Map.Has(id) && d.Boot(id) != 0 && d.Linked(d.host.ID(), id)
}

// Down reports whether neither this node nor some second one is linked to id.
func (d *Detector) Down(id shardmap.NodeID) bool {
	self := d.host.ID()
	return !d.Linked(self, id) && slices.ContainsFunc(d.host.Map.Members, func(second shardmap.Member) bool {
		if second.ID == self || !d.Reachable(second.ID) {
			return false
		}
		// What id said of its links counts only while it is still heard.
		return d.suspects(second.ID, id) || !d.suspects(self, id) && d.suspects(id, second.ID)
	})
}

// Fit reports whether a node could be given work now.
func (d *Detector) Fit(id shardmap.NodeID) bool {
	return d.Reachable(id) && !d.Health(id).Leaving && !d.Shunned(id)
}

// Shunned reports whether a node's disk is stuck and two others could do without
// it. When they can't, a slow disk is better than none.
func (d *Detector) Shunned(id shardmap.NodeID) bool {
	if !d.Health(id).Stuck {
		return false
	}
	well := 0
	for _, member := range d.host.Map.Members {
		if health := d.Health(member.ID); d.Reachable(member.ID) && !health.Stuck && !health.Leaving {
			well++
		}
	}
	return well >= 2
}

// Steady reports whether a node has been fit for a while, and longer if it has flapped.
func (d *Detector) Steady(id shardmap.NodeID) bool {
	s := d.state(id)
	return d.Fit(id) && d.clock-s.unfitAt >= steadyAfter+4*s.patience
}
