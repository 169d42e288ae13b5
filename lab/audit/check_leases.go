package main

import (
	"time"

	"github.com/harborline/tideline/client"
)

type leaseID struct {
	service, instance string
	incarnation       uint64
}

func leaseOf(e entry) leaseID { return leaseID{e.Name, e.Instance, e.Incarnation} }

// A lease is the life of one incarnation.
type lease struct {
	registration *fact
	// ending is its expiry or deregistration, or the registration that replaced it.
	ending *fact
	// renewed is when the last acknowledged renewal, or the registration, was sent.
	renewed time.Duration
	letGo   time.Duration
	// heard is the last time at which a renewal may have reached the cluster.
	heard time.Duration
	// renewals are the acknowledged ones, and flips are its marks and revivals, in order.
	renewals []*op
	flips    []*fact
}

// safeUntil returns when the lease may first expire.
func (l *lease) safeUntil() time.Duration { return l.renewed + l.registration.write.TTL + l.linger() }

func (l *lease) linger() time.Duration {
	if linger := l.registration.write.Linger; linger != nil {
		return *linger
	}
	return 0
}

func (c *checker) checkLeases() {
	leases := c.replayRegistry()
	for o := range c.each(kindRenew, kindLetGo) {
		l := leases[leaseOf(o.Entries[0])]
		if l != nil && !o.Refused {
			l.heard = max(l.heard, o.Got)
		}
		switch {
		case l == nil || !o.ok():
		case o.Kind == kindLetGo:
			l.letGo = o.Sent
		default:
			l.renewed, l.renewals = max(l.renewed, o.Sent), append(l.renewals, o)
			if l.ending != nil && l.ending.known < o.Sent {
				c.breach("P5b", "%+v ended by %v, and a renewal sent at %v succeeded", l.ending.entry, l.ending.known, o.Sent)
			}
		}
	}
	for o := range c.each(kindRenew, kindWrite) {
		l := leases[leaseOf(o.Entries[0])]
		if l == nil || !o.failedWith(client.ErrNoLease) && !o.failedWith(client.ErrReplaced) {
			continue
		}
		if l.ending == nil || l.ending.sent() > o.Got || l.ending.Type == client.Expired && o.Got < l.safeUntil() {
			c.breach("P5a", "%+v was safe until %v, but at %v: %s", l.registration.entry, l.safeUntil(), o.Got, o.Error)
		}
	}
	troubles := c.troubles()
	c.checkWarnings(leases, troubles)
	for _, l := range leases {
		c.checkMarks(l)
		c.checkEnding(l, troubles[l.registration.Name])
	}
}

func (c *checker) checkEnding(l *lease, troubles []trouble) {
	if l.ending == nil {
		c.breach("L1", "%+v never expired", l.registration.entry)
		return
	}
	if l.ending.Type != client.Expired {
		return
	}
	c.checkLateness(l, troubles)
	at := l.ending.known
	c.noteWorst("the latest expiry, after its TTL and linger", at-l.safeUntil())
	if at < l.safeUntil() {
		c.breach("P5a", "%+v was known at %v, and the lease was safe until %v", l.ending.entry, at, l.safeUntil())
	}
	if write := l.registration.write; write.ok() && at < l.letGo {
		c.breach("L2", "%+v was known at %v, while its holder kept trying (TTL %v, registered %v to %v, last renewed at %v)",
			l.ending.entry, at, write.TTL, write.Sent, write.Got, l.renewed)
	}
}

// replayRegistry wants each change in the log to make sense after those before it.
func (c *checker) replayRegistry() map[leaseID]*lease {
	leases := map[leaseID]*lease{}
	for _, facts := range c.shards {
		newest := map[[2]string]*lease{}
		for _, f := range facts {
			name := [2]string{f.Name, f.Instance}
			last := newest[name]
			live := last != nil && last.ending == nil
			switch {
			case f.Type == client.Appended || f.write == nil && f.Type != client.Expired && !f.flip:
			case f.Type == client.Registered:
				if last != nil && f.Incarnation <= last.registration.Incarnation {
					c.breach("D5", "%+v follows %+v", f.entry, last.registration.entry)
				}
				if live {
					last.ending = f
					if f.write.IfAbsent && last.mark() == nil {
						c.breach("D5", "%+v took a name that %+v held", f.entry, last.registration.entry)
					}
				}
				newest[name] = &lease{registration: f, renewed: f.sent(), letGo: never, heard: f.known}
				leases[leaseOf(f.entry)] = newest[name]
			case !live || last.registration.Incarnation != f.Incarnation:
				c.breach("P5c", "%+v is about an incarnation that is not live", f.entry)
			case f.isEnding():
				last.ending = f
			case f.flip:
				last.flips = append(last.flips, f)
			case f.Unheard != (last.mark() != nil):
				c.breach("P5a", "%+v is a client's update, and sets or removes the mark", f.entry)
			}
		}
	}
	return leases
}
