package check

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// leases checks P5: an incarnation ends once, and never by expiry within a TTL
// and its linger of the sending of a renewal that was acknowledged, then or later.
// Nor is it marked unheard within that TTL, and only a mark lets if_absent take its name.
//
// An expiry or a mark counts from when its record first reached a disk's queue, which is
// earlier than any client could learn of it.
type leases struct {
	*ledger
	all  map[incarnation]*lease
	live map[instanceName]*lease
	// inOrder is every lease, oldest first.
	inOrder []*lease
}

type instanceName struct{ service, instance string }

type incarnation struct {
	shard  record.ShardID
	number uint64
}

type lease struct {
	registered *entry
	ended      *entry // What deregistered, expired or replaced it.
	marked     *entry // What marked it unheard, while it is.
	ttl        time.Duration
	linger     time.Duration
	// unspent is how many renewals have reached a node, less its revivals.
	unspent int
	renewed time.Duration // When the last acknowledged renewal was sent.
	heard   time.Duration // When any renewal last reached a node.
	kept    time.Duration // Since when a steady holder renews it, or 0.
	// When a crowd of clients was last silent, and when all of its writer's many clients were.
	inCrowd, noneHeard time.Duration
}

func (l *lease) String() string {
	return fmt.Sprintf("lease %v #%d (TTL %v)", l.registered.instanceName(), l.registered.Offset+1, l.ttl)
}

// lastHeard counts a registration from when it was numbered, however long it took to commit.
func (l *lease) lastHeard() time.Duration { return max(l.registered.proposed, l.heard) }

func (e *entry) instanceName() instanceName {
	return instanceName{string(e.Record.Name()), e.instance.Instance}
}

func newLeases(l *ledger) *leases {
	return &leases{ledger: l, all: map[incarnation]*lease{}, live: map[instanceName]*lease{}}
}

func (c *leases) committed(e *entry) {
	if e.instance == nil {
		return
	}
	name, kind := e.instanceName(), e.Record.Kind()
	current := c.live[name]
	if kind == record.Registered {
		if current != nil {
			if current.ended = e; e.instance.Lock && current.marked == nil {
				c.failf("P5", "%v took the name of %v, which was not marked unheard", e, current)
			}
		}
		l := &lease{
			registered: e, renewed: e.proposed, heard: e.repeated,
			ttl: time.Duration(e.instance.TtlMs) * time.Millisecond, linger: time.Duration(e.instance.GetLingerMs()) * time.Millisecond,
		}
		c.live[name], c.all[incarnation{e.shard, uint64(e.Offset) + 1}] = l, l
		c.inOrder = append(c.inOrder, l)
		return
	}
	if current == nil || current != c.all[incarnation{e.shard, e.instance.Incarnation}] {
		c.failf("P5", "%v is about incarnation %d of %v, which is not the live one", e, e.instance.Incarnation, name)
	}
	switch {
	case kind != record.Updated:
		current.ended = e
		delete(c.live, name)
	case e.isFlip() == (e.instance.Unheard == (current.marked != nil)):
		c.failf("P5", "%v has unheard=%v: only a writer's own record changes that, and each does", e, e.instance.Unheard)
	case e.isFlip() && e.instance.Unheard:
		current.marked = e
	case e.isFlip():
		if current.marked, current.unspent = nil, current.unspent-1; current.unspent < 0 && current.registered.repeated == 0 {
			c.failf("P5", "%v was revived without a renewal", current)
		}
	}
	c.notEarly(current)
}

// isFlip reports whether a writer made this record, to set or remove the mark.
func (e *entry) isFlip() bool {
	return e.Record.Kind() == record.Updated && e.Record.Origin().Producer == 0
}

// statesLinger reports whether the lease has given up being held on a guess.
func (l *lease) statesLinger() bool { return l.registered.instance.LingerMs != nil }

func (c *leases) notEarly(l *lease) {
	if l.ended != nil && l.ended.Record.Kind() == record.Expired && l.ended.proposed < l.renewed+l.ttl+l.linger {
		c.failf("P5", "%v was expired at %v, but a renewal sent at %v was acknowledged", l, l.ended.proposed, l.renewed)
	}
	// This also fails a renewal that is acknowledged before its revival is committed.
	if l.marked != nil && l.marked.proposed < l.renewed+l.ttl {
		c.failf("P5", "%v is marked unheard since %v, but a renewal sent at %v was acknowledged", l, l.marked.proposed, l.renewed)
	}
}

func (c *leases) answered(shard record.ShardID, r *api.Renew, sent time.Duration, code api.Code) {
	l := c.all[incarnation{shard, r.Incarnation}]
	if l != nil && l.registered.instanceName() != (instanceName{r.Service, r.Instance}) {
		l = nil
	}
	switch code {
	case api.Code_OK:
		if l == nil || l.ended != nil && l.ended.known < sent {
			c.failf("P5", "incarnation %d of %s/%s was renewed while it was not live", r.Incarnation, r.Service, r.Instance)
		}
		l.renewed = max(l.renewed, sent)
		c.notEarly(l)
	case api.Code_NO_LEASE, api.Code_REPLACED:
		if l != nil && l.ended == nil {
			c.failf("P5", "a renewal of the live %v was answered %v", l, code)
		}
	}
}

// Promised notes that the client library told a holder that its lease is safe
// for a TTL after the true time renewed.
func (c *Checker) Promised(shard record.ShardID, r *api.Renew, renewed time.Duration) {
	if l := c.leases.all[incarnation{shard, r.Incarnation}]; l != nil {
		l.renewed = max(l.renewed, renewed)
		c.leases.notEarly(l)
	}
}
