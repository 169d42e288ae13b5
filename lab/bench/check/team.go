package check

import (
	"cmp"
	"sync"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// A Team is checkers that divide the shards between them, and work at the same time. It finds what one would,
// since every test is of one shard, except those of a reader's whole life: every member hears of those.
type Team struct {
	members []*Checker
	// The members tell filling of their timings, while timings hears those of the frame before.
	filling, full []keptTimings
	timings       Timings
}

// NewTeam returns so many checkers, which have seen nothing. Only the goroutine that calls them uses timings.
func NewTeam(config Config, timings Timings, size int) *Team {
	t := &Team{filling: make([]keptTimings, size), full: make([]keptTimings, size), timings: timings}
	config.MaxEntries = cmp.Or(config.MaxEntries, defaultMaxEntries) / size
	for i := range size {
		c := New(config, &t.filling[i])
		if t.members = append(t.members, c); i > 0 {
			c.common = t.members[0].common
		}
		c.seat, c.seats = uint32(i), uint32(size)
	}
	return t
}

// Take observes a frame and advances to its time. It calls meanwhile before it waits for the members.
func (t *Team) Take(frame history.Frame, meanwhile func()) error {
	errs := make([]error, len(t.members))
	t.together(func(c *Checker) {
		if errs[c.seat] = frame.Select(c.sift, c.Observe); frame.At != history.Never {
			c.Advance(frame.At)
		}
	}, meanwhile)
	return cmp.Or(errs...)
}

// Finish is as for one Checker.
func (t *Team) Finish(loadEnded time.Duration) {
	for _, c := range t.members[1:] {
		for id, w := range c.readers {
			if len(w.places) > 0 {
				t.members[0].readers[id].begunElsewhere = true
			}
		}
	}
	t.together(func(c *Checker) { c.Finish(loadEnded) }, func() {})
	t.tellTimings()
}

// Result returns the findings so far.
func (t *Team) Result() Result {
	sum := t.members[0].Result()
	for _, c := range t.members[1:] {
		sum.Tallies.add(c.tallies)
	}
	return sum
}

func (t *Team) together(work func(*Checker), meanwhile func()) {
	var members sync.WaitGroup
	for _, c := range t.members {
		members.Go(func() { work(c) })
	}
	t.tellTimings()
	meanwhile()
	members.Wait()
	for i := range t.filling {
		t.filling[i], t.full[i] = t.full[i], t.filling[i]
	}
}

func (t *Team) tellTimings() {
	for i := range t.full {
		t.full[i].tell(t.timings)
	}
}

// sift reports whether a record is this member's to observe, and notes what it must know of the others'.
func (c *Checker) sift(h history.Head) bool {
	if h.Shard%c.seats == c.seat || h.Op == history.Attach || h.Op == history.Detach || h.Op == history.Outage {
		return true
	}
	if h.Op == history.Snapshot || h.Op == history.Resync {
		c.readers[h.Reader].begunElsewhere = true
	}
	return false
}

// keptTimings implements Timings for a member of a team.
type keptTimings struct {
	deliveries []keptDelivery
	others     []func(Timings)
	_          [128]byte // Keeps members in different cache lines.
}

type keptDelivery struct {
	kind     history.Kind
	due, got time.Duration
}

func (k *keptTimings) tell(t Timings) {
	for _, d := range k.deliveries {
		t.Delivery(d.kind, d.due, d.got)
	}
	for _, tell := range k.others {
		tell(t)
	}
	k.deliveries, k.others = k.deliveries[:0], nil
}

func (k *keptTimings) Delivery(kind history.Kind, due, got time.Duration) {
	k.deliveries = append(k.deliveries, keptDelivery{kind, due, got})
}

func (k *keptTimings) CaughtUp(returned, current time.Duration) {
	k.others = append(k.others, func(t Timings) { t.CaughtUp(returned, current) })
}

func (k *keptTimings) Expiry(lastRenewal, ttl, reported time.Duration) {
	k.others = append(k.others, func(t Timings) { t.Expiry(lastRenewal, ttl, reported) })
}

func (k *keptTimings) Offered(deadline, late time.Duration, asHeard bool) {
	k.others = append(k.others, func(t Timings) { t.Offered(deadline, late, asHeard) })
}

func (k *keptTimings) EpochChanges(n int, after, before time.Duration) {
	k.others = append(k.others, func(t Timings) { t.EpochChanges(n, after, before) })
}
