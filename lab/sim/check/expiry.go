package check

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

const (
	// lateness is how long after its TTL a silent lease may live in a calm cluster.
	lateness = time.Second
	// A mass silence may add holdTTLs, and then the grace.
	holdTTLs = 3
	grace    = 3 * time.Second
	// unwarned is how long after its TTL a silent lease may be listed without a warning, whatever the faults.
	unwarned = 2 * time.Second
)

// expiry checks the two sides of a lease's liveness. L1: a silent lease ends
// or is marked soon after its TTL, even through planned handovers, or look-ups warn of it.
// L2: no fault of the cluster costs the lease of a holder that keeps renewing and states
// no linger, and a calm cluster marks no such holder.
type expiry struct {
	*leases
	calm time.Duration // From when the cluster is known to be free of faults.
	held time.Duration // When a node last saw a mass silence.
	// stopped is when a member was last down after a clean stop that some writer may not know of.
	stopped time.Duration
	// allSilent is when a node last heard none of its many clients, which it may wait longestHold for.
	allSilent, longestHold time.Duration
	// takeovers has, for each shard, the latest epoch that took it from a writer with a full disk.
	takeovers []epochStart
	tenures   []tenure // By shard.
}

// Disturbed notes that faults may hold up expiry until the given time. Every
// lease may live for a full TTL after that.
func (c *Checker) Disturbed(until time.Duration) { c.expiry.calm = max(c.expiry.calm, until) }

// IsCalm reports whether the time that Disturbed was given has passed.
func (c *Checker) IsCalm() bool { return c.ledger.Now() >= c.expiry.calm }

// MemberStopped notes that a member is down after a clean stop that some writer may not know of. That
// delays no mark, but such a writer holds the leases that state no linger, each for at most longestHold.
func (c *Checker) MemberStopped(longestHold time.Duration) {
	c.expiry.stopped = c.ledger.Now()
	c.expiry.longestHold = longestHold
}

// TakenFromFullDisk notes that an epoch has just taken a shard from a writer whose disk is
// full. A calm cluster can fill a disk by itself, but that change of writer isn't planned, so
// the shard's earlier leases may start their TTL afresh, and have at least the grace.
func (c *Checker) TakenFromFullDisk(shard record.ShardID, epoch record.Epoch) {
	c.expiry.takeovers[shard] = epochStart{epoch: epoch, opened: c.ledger.Now()}
}

// MassSilence notes that a node holds expiry because many of its clients are silent. That
// is the only doubt that a calm cluster may have, and only if they are: see silence.go.
func (c *Checker) MassSilence() { c.expiry.held = c.ledger.Now() }

// AllSilent notes a mass silence in which a node hears no client at all.
func (c *Checker) AllSilent(longestHold time.Duration) {
	c.expiry.allSilent, c.expiry.longestHold = c.ledger.Now(), longestHold
}

// Kept notes that a holder whose own connections are sound starts or stops
// renewing an incarnation.
func (c *Checker) Kept(shard record.ShardID, number uint64, kept bool) {
	if c.Waived() {
		return
	}
	l := c.leases.all[incarnation{shard, number}]
	if l == nil {
		return // It ended long ago, and is forgotten.
	}
	if l.kept = 0; kept {
		l.kept = c.ledger.Now()
	}
}

// Tick checks what must have happened by now, given the newest map, if there is one.
func (c *Checker) Tick(m *shardmap.Map) {
	if c.Waived() || m == nil {
		return
	}
	c.expiry.noteWriters(m)
	c.expiry.countSilence()
	for _, l := range c.leases.inOrder {
		heard, allowed := l.lastHeard(), c.expiry.allowed(l)
		takeover := c.expiry.takeovers[l.registered.shard]
		restarted := l.registered.Epoch < takeover.epoch && c.ledger.Now()-takeover.opened <= max(allowed, grace+lateness)
		if silent := c.ledger.Now() - max(heard, c.expiry.calm); l.ended == nil && silent > allowed && !restarted {
			c.ledger.failf("L1", "%v is live after %v of silence in a calm cluster", l, silent)
		}
	}
}

// allowed returns how long a lease may be silent in a calm cluster. A crowd or a stopped member excuses only one that is marked.
func (c *expiry) allowed(l *lease) time.Duration {
	allowed := l.ttl + lateness
	if l.marked == nil {
		return allowed
	}
	if l.statesLinger() {
		return allowed + l.linger
	}
	if held := min(c.held, l.inCrowd); held > 0 && held+grace > l.lastHeard() {
		allowed += holdTTLs*l.ttl + grace
	}
	if outage := min(c.allSilent, l.noneHeard) - max(l.lastHeard(), c.calm); outage > 0 {
		allowed = max(allowed, min(outage, l.ttl+c.longestHold)+max(l.ttl, grace)+lateness)
	}
	// A node may have heard a repeat of the registration and refused it, so only an acknowledged renewal ends this excuse.
	if c.stopped > max(l.registered.proposed, l.renewed, c.calm) {
		stopped := c.stopped - max(l.lastHeard(), c.calm)
		allowed = max(allowed, min(stopped, l.ttl+c.longestHold)+max(l.ttl, grace)+lateness)
	}
	return allowed
}

func (c *expiry) heard(shard record.ShardID, number uint64) {
	if l := c.all[incarnation{shard, number}]; l != nil {
		l.heard, l.unspent = c.Now(), l.unspent+1
	}
}

// warned checks that a linearizable look-up lists no lease as heard that was well overdue when it was sent, unless it says so.
func (c *expiry) warned(shard record.ShardID, r *api.Response, sent time.Duration) {
	if r.ExpiryHeld {
		return
	}
	for _, encoded := range r.Snapshot {
		var service api.Instances
		_ = service.UnmarshalVT(encoded) // The check of the look-up has decoded it.
		for _, in := range service.Instances {
			l := c.all[incarnation{shard, in.Incarnation}]
			if l != nil && !in.Unheard && sent-l.lastHeard() > l.ttl+unwarned {
				c.failf("L1", "%v is listed without a warning, though a node last heard it at %v", l, l.lastHeard())
			}
		}
	}
}

func (c *expiry) committed(e *entry) {
	expired := e.Record.Kind() == record.Expired
	if !expired && (!e.isFlip() || !e.instance.Unheard) {
		return
	}
	l := c.all[incarnation{e.shard, e.instance.Incarnation}]
	if l.kept == 0 || e.proposed-l.kept <= l.ttl/2 {
		return // A holder that heard of its registration late has not had a fair chance.
	}
	if expired && !l.statesLinger() {
		c.failf("L2", "%v was expired at %v while its holder kept renewing; a node last heard it at %v", l, e.proposed, l.heard)
	}
	if e.proposed-c.calm > l.ttl {
		c.failf("L2", "%v lapsed in a calm cluster at %v while its holder kept renewing; a node last heard it at %v", l, e.proposed, l.heard)
	}
}
