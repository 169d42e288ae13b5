// Package detector guesses which nodes are working. It is eager, since
// detection is most of an outage and a wrong guess costs only an epoch change:
// nothing that it says is needed for safety.
//
// Each heartbeat lists whom its sender suspects (heartbeats.go), so every node knows
// every link. That tells a dead node from a broken link between two live ones (verdicts.go).
//
// Only near nodes, whose failure this one must act on, are watched closely: its
// partners, the epoch store's leader, and a voter's fellow voters. The rest are
// far, and everything about them is slower, so a large cluster costs a node
// little more than a small one.
package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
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
	// jitter is the worst recent delay. See timeout.go.
	jitter time.Duration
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

// New returns a detector that suspects a node after it has been silent for suspicion,
// or for as little as three fifths of that once it has seen that nothing is late.
func New(h *host.Host, suspicion time.Duration) *Detector {
	return &Detector{host: h, suspicion: suspicion, jitter: suspicion / 3, peers: map[shardmap.NodeID]*state{}, lastTick: h.Now()}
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
	step := min(now-d.lastTick, longestTick)
	d.clock += step
	d.forgetDelays(step)
	d.noteDelay(now - d.lastTick - step)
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

// overdue reports whether a node has been silent for too long.
func (d *Detector) overdue(s *state) bool {
	silence, timeout := d.clock-s.heard, d.timeout()+s.patience
	return silence > timeout && d.settled(s) || silence > farSlowdown*d.suspicion+s.patience
}

// settled reports whether a node has been near for long enough to have learnt that
// it should beat faster.
func (d *Detector) settled(s *state) bool {
	return s.farAt == 0 || d.clock-s.farAt > 2*(d.suspicion+s.patience)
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
		d.host.Log.Warn("suspecting a node", "peer", member.Addr, "why", why, "silence", d.clock-s.heard)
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
