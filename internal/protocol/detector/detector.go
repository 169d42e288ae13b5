// Package detector watches the other nodes, and publishes what it sees as a health.View.
// Package health has the arithmetic. Nothing that it says is needed for safety.
//
// It observes two things for itself: whether a node is heard at all, and how long the
// node takes over work (pings.go), which lost packets add to (losses.go). Each heartbeat lists whom its sender finds silent
// or slow (heartbeats.go), so every node knows every link. That tells a bad node from a
// bad link between two good ones. view.go puts it all together. lanes.go finds a
// way round a link of which only one lane is dead.
//
// Only near nodes, whose failure this one must act on, are watched closely: its
// partners, the epoch store's leader, and a voter's fellow voters. The rest are
// far, and everything about them is slower, so a large cluster costs a node
// little more than a small one.
package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Config is how the node was started.
type Config struct {
	// Suspicion is the shortest silence after which a node is suspected.
	Suspicion time.Duration
	// Streams lets a node that takes appends be suspected sooner than that. See streams.go.
	Streams bool
	// WriterZones is as in node.Tuning. The other zones may be far away.
	WriterZones []string
	// ClientLag returns how long clients' requests are waiting to be read.
	ClientLag func() time.Duration
	// InTurns returns the total time that the node's turns have taken.
	InTurns func() time.Duration
	// Inflow returns what has arrived on a lane from an address.
	Inflow func(addr string, lane peer.Lane) peer.Inflow
	// Outflow returns what has been sent to an address.
	Outflow func(addr string) peer.Outflow
}

// A Detector's times are on its own clock, which stops while the node doesn't run.
type Detector struct {
	Config
	host  *host.Host
	peers map[shardmap.NodeID]*state
	own   peer.Heartbeat
	// listed has the states of the members of the map listedIn, in its order.
	listed   []*state
	listedIn *shardmap.Map

	partnerships partnerships

	clock, lastBeat, lossesAt time.Duration
	// lastTick, watchedAt and awakeSince are on the host's clock.
	lastTick, watchedAt, awakeSince time.Duration
	// timeout is how late a near node may be, and allowed how long it may be silent, as of the last tick.
	timeout, allowed time.Duration
	// cautious is set while some node has lately stalled, and the others have no room for a false alarm.
	cautious bool
	gaps     health.Gaps
	// This node streams until streamUntil. The rush after the last change in a member's health ends at steadyAt.
	streamUntil, steadyAt time.Duration
	// appends counts those that clients have sent since countedAt.
	appends   int
	countedAt time.Duration
	// stallsUntil is how long the last stall of any node makes more of them likely.
	stallsUntil time.Duration
	// delay is the length of this node's last late tick, until that is known to have been a stall. Late ticks ran
	// from delayedAt to delayEnded, and accusedAt is when a heartbeat last listed this node as unheard. Those are on the host's clock.
	delay, delayedAt, delayEnded, accusedAt time.Duration

	load     health.Load
	queueing Queueing
	// queuedAtBeat is set if the last heartbeat may have told of a queue, so that the next must soon say how it has fared.
	queuedAtBeat bool
	// inTurns is what InTurns returned at the last tick.
	inTurns time.Duration
	// testingDisk is set while a sync that only measures the disk is under way, and syncedAt
	// is when the last sync of any kind ended, on the host's clock.
	testingDisk bool
	syncedAt    time.Duration
	// stallCountsUntil is when its last stall stops counting. See diskstall.go.
	stallCountsUntil time.Duration
	// news is set when the others should hear from us at once.
	news    bool
	changed bool

	// view was made from the map viewOf, and outdated is set if anything else has changed since.
	view     *health.View
	viewOf   *shardmap.Map
	outdated bool
}

// state is what is known of one member. This node has one too.
type state struct {
	boot shardmap.Boot
	// echoed is the latest of this node's heartbeats that boot has echoed, first at echoedAt.
	echoed   uint64
	echoedAt time.Duration
	// beat is its last heartbeat, which came at beatAt, or at heardAt on the host's clock.
	beat            peer.Heartbeat
	beatAt, heardAt time.Duration
	// heard is when anything last came from it, which was at lastAt on the host's clock.
	heard, lastAt time.Duration
	jitter        health.Jitter
	patience      health.Patience
	suspected     bool
	// suspectsSince has when its heartbeats began to list each node that they list as unheard.
	suspectsSince map[shardmap.NodeID]time.Duration
	// far is as of the last tick, and farAt is when it was last true.
	far   bool
	farAt time.Duration
	// owed is set if the node should get the next heartbeat, even though it is far.
	owed bool

	stream stream
	work   work
	lanes  lanes
	// outflow is as of the last look for losses.
	outflow peer.Outflow
	// These are as in the view of the last tick.
	fault                       health.Fault
	relieved                    bool
	wellFor, faultFor, stuckFor time.Duration
	slowFor, goneFor            time.Duration
}

// New returns a detector that has heard no one yet.
func New(c Config, h *host.Host) *Detector {
	d := &Detector{Config: c, host: h, peers: map[shardmap.NodeID]*state{}, lastTick: h.Now(), inTurns: c.InTurns(), view: new(health.View), timeout: health.OneLate * c.Suspicion}
	// A node that has just started knows nothing of the cluster's delays, so it assumes some.
	d.state(h.ID()).jitter.Note(d.timeout / 2)
	return d
}

func (d *Detector) state(id shardmap.NodeID) *state {
	s := d.peers[id]
	if s == nil {
		s = &state{beatAt: d.clock, heard: d.clock, heardAt: d.host.Now(), owed: true}
		d.peers[id] = s
	}
	return s
}

// states returns each member's, in the map's order. Every turn goes through them, and can't afford a look-up for each.
func (d *Detector) states() []*state {
	if d.listedIn != d.host.Map {
		d.listed, d.listedIn = make([]*state, len(d.host.Map.Members)), d.host.Map
		for i, member := range d.host.Map.Members {
			d.listed[i] = d.state(member.ID)
		}
	}
	return d.listed
}

// Tick looks for nodes that have fallen silent or become slow, and judges them all.
func (d *Detector) Tick() {
	now := d.host.Now()
	elapsed := now - d.lastTick
	if elapsed > health.OneLate*d.Suspicion {
		d.awakeSince = now
		for _, member := range d.host.Map.Members {
			d.state(member.ID).work.forgetPings(now)
		}
	}
	if d.clock > 0 { // Before its first tick it only waited to become a member.
		d.noteOwnDelay(now, elapsed)
	}
	step := min(elapsed, timing.LongestTick)
	d.clock, d.lastTick = d.clock+step, now
	d.noteLate(d.state(d.host.ID()), elapsed-timing.Tick)
	d.gaps.Fade(step)
	d.measureLoad(elapsed)
	d.testDisk(now)

	var jitters []health.Jitter
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		s.jitter.Fade(step)
		s.patience.Fade(step)
		s.far = !d.needs(member)
		if s.far {
			s.farAt = d.clock
		} else {
			jitters = append(jitters, s.jitter)
		}
	}
	d.timeout = health.Timeout(d.Suspicion, jitters)
	allowed := min(d.timeout, health.LongestSilence(d.Suspicion, d.view.HasRoom()))
	// Where there is no room for a node's shards, a false alarm costs more than any stall. Then what one
	// node has done is expected of all, but only for a while: each real failover waits for as long.
	d.cautious = d.clock < d.stallsUntil && !d.View().HasRoom()
	if patience := d.longestPatience(); patience > allowed && d.cautious {
		allowed = patience
	}
	if d.deaf() {
		allowed = max(allowed, health.OneLate*d.Suspicion)
	}
	d.allowed = allowed
	for _, member := range d.host.Map.Members {
		if member.ID != d.host.ID() && d.overdue(member.ID, allowed) {
			d.suspect(member, "silent", allowed)
		}
	}
	d.outdated = true
	d.compareLosses()
	d.compareWork(now, step)
	d.queueing = d.measureQueueing()
	d.load.MeasureLinks(step, d.queueing.Own)
	if d.state(d.host.ID()).fault == health.Slow {
		d.load.ForgetCongestion()
	}
	d.record(step)
}

// measureLoad accounts for the time since the last tick.
func (d *Detector) measureLoad(elapsed time.Duration) {
	inTurns := d.InTurns()
	// What came while this tick was late has waited for half of that, on average.
	d.load.Measure(elapsed, inTurns-d.inTurns, max((elapsed-timing.Tick)/2, d.ClientLag()))
	d.inTurns = inTurns
}

// NoteSync takes when a sync began that has just ended. Of those that overlap only one
// counts, or a single stall would seem to be many slow syncs.
func (d *Detector) NoteSync(began time.Duration) {
	if began >= d.syncedAt {
		d.syncedAt = d.host.Now()
		d.load.NoteSync(d.syncedAt - began)
		if d.own.Health.Stuck {
			d.load.NoteStuck(d.syncedAt - began)
		}
	}
}

// testDisk measures an idle disk while any node's is slow. Otherwise one that has lost its
// work would seem slow for ever, and one that never had any would seem fast.
// So would an overloaded node stay so, since the mean time of its syncs falls only with further ones.
func (d *Detector) testDisk(now time.Duration) {
	if d.testingDisk || now-d.syncedAt < timing.Sweep {
		return
	}
	// Verdicts are sticky, so another node may find this disk stuck though this one finds no fault anywhere.
	maySeemStuck := d.load.Syncing() > timing.UselessSync/2
	if !maySeemStuck && !d.load.Overloaded() && !d.View().Any(func(m *health.Member) bool { return m.Fault == health.SlowDisk || m.Fault == health.Stuck }) {
		return
	}
	d.testingDisk = true
	d.host.Disk.TestSync(func() {
		d.testingDisk = false
		d.NoteSync(now)
	})
}

// noteSilence takes how long a node was silent before it was heard again.
func (d *Detector) noteSilence(s *state, silence time.Duration) {
	if s.patience.Learn(silence, d.Suspicion) {
		d.stallsUntil = d.clock + timing.SharedStallMemory
	}
}

// noteOwnDelay takes the time since the last tick. This node's own stalls count like those that it sees. But while it
// streams, keepalives cover a turn that is only long, so a delay was a stall only if another node missed this one.
func (d *Detector) noteOwnDelay(now, elapsed time.Duration) {
	if elapsed > d.Suspicion {
		// The long turn with which a busy node wakes must not hide its stall, since the accusation is read only then.
		if d.delay == 0 || now-elapsed > d.delayEnded {
			d.delay, d.delayedAt = 0, now-elapsed
		}
		d.delay, d.delayEnded = max(d.delay, elapsed), now
	}
	missed := d.accusedAt >= d.delayedAt && d.accusedAt < d.delayEnded+d.timeout
	if d.delay != 0 && (missed || d.clock >= d.streamUntil) {
		d.noteSilence(d.state(d.host.ID()), d.delay)
		d.delay = 0
	}
}

func (d *Detector) longestPatience() (longest time.Duration) {
	for _, member := range d.host.Map.Members {
		longest = max(longest, d.state(member.ID).patience.WithoutRoom(d.Suspicion))
	}
	return longest
}

// deaf reports whether most of the near nodes have fallen silent together. The likelier
// cause is then this node's own reading, which may have stalled only for a moment.
func (d *Detector) deaf() bool {
	var expected, silent int
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		if member.ID == d.host.ID() || s.suspected || !d.beatsFast(s) {
			continue
		}
		expected++
		if d.clock-s.heard > d.timeout/2 {
			silent++
		}
	}
	return 2*silent > expected
}

// noteLate takes how late a node was. It counts for no more than the present timeout,
// so that one outage doesn't slow the detection of the next by seconds.
func (d *Detector) noteLate(s *state, late time.Duration) { s.jitter.Note(min(late, d.timeout)) }

// needs reports whether a member should be near.
func (d *Detector) needs(member shardmap.Member) bool {
	if member.ID == d.host.ID() || d.isPartner(member.ID) || d.own.Health.Leads || d.state(member.ID).beat.Health.Leads {
		return true
	}
	return member.Voter && slices.ContainsFunc(d.host.Map.Members, func(self shardmap.Member) bool {
		return self.ID == d.host.ID() && self.Voter
	})
}

// overdue reports whether a node has been silent for longer than allowed. Any message shows that
// it runs, but its heartbeats must come too, since seals and votes share their lane.
func (d *Detector) overdue(id shardmap.NodeID, allowed time.Duration) bool {
	s := d.state(id)
	if !d.beatsFast(s) {
		return d.clock-s.beatAt > farBeatsMissed*farSlowdown*d.period()
	}
	silence := d.clock - s.heard
	if silence > d.Suspicion && d.accusers(id) >= 2 {
		return true // Those two are taking over already. This node's shards need not wait for a longer timeout.
	}
	allowed = max(allowed, s.patience.WithRoom())
	return silence > allowed || d.clock-s.beatAt > allowed+timing.SilentLane
}

// accusers counts the nodes in reach that have come to suspect another since this one last heard it.
// An older suspicion shows only a broken link, and would cut the timeout short for as long as that lasts.
func (d *Detector) accusers(id shardmap.NodeID) int {
	heard := d.state(id).heard
	return d.View().Count(func(m *health.Member) bool {
		since, suspects := d.state(m.ID).suspectsSince[id]
		return m.Reachable && suspects && since >= heard
	})
}

// beatsFast reports whether a node has been near for long enough to have learnt that
// it should send heartbeats at the full rate.
func (d *Detector) beatsFast(s *state) bool {
	return s.farAt == 0 || d.clock-s.farAt > 2*max(d.timeout, health.OneLate*d.Suspicion)
}

// Timeout returns how late a near node may now be. It grows with the cluster's delays.
func (d *Detector) Timeout() time.Duration { return d.timeout }

// AwakeSince returns when this node's last long pause ended.
func (d *Detector) AwakeSince() time.Duration { return d.awakeSince }

// Disconnected suspects the member at addr without waiting.
func (d *Detector) Disconnected(addr string) {
	if member, ok := d.host.Map.MemberAt(addr); ok && member.ID != d.host.ID() {
		d.suspect(member, "disconnected", 0)
	}
}

func (d *Detector) suspect(member shardmap.Member, why string, timeout time.Duration) {
	if s := d.state(member.ID); !s.suspected {
		s.suspected, d.news = true, true
		d.noteChange()
		d.host.Log.Warn("suspecting a node", "peer", member.Addr, "why", why, "silence", max(s.stream.gap, d.clock-s.heard), "timeout", timeout)
	}
}

// noteChange has a new view made, and acted on at once.
func (d *Detector) noteChange() { d.outdated, d.changed = true, true }

// NoteOwnNews asks for a tick at once, since this node's health may have changed.
func (d *Detector) NoteOwnNews() { d.noteChange() }

// Pending reports whether Changed would be true.
func (d *Detector) Pending() bool { return d.changed }

// Changed reports whether the view has had news since it was last called.
func (d *Detector) Changed() bool {
	changed := d.changed
	d.changed = false
	return changed
}
