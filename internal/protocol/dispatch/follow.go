package dispatch

import (
	"time"

	"github.com/harborline/tideline/api"
)

const (
	followerCredit = 1 << 20
	// longestSilence is how long a follower waits for an answer or a progress mark.
	longestSilence = 2 * api.ProgressInterval
)

// A follower keeps a copy of some state of another shard. After any trouble it begins again with
// a snapshot, which is linearizable, so the copy never goes back.
type follower struct {
	groups *Groups
	filter *api.Filter
	// apply takes a snapshot, or changes.
	apply func(*api.Response)
	// next is the offset that the copy is of, or 0 before the first snapshot.
	next uint64

	// subscription is nil while it waits for the next sweep.
	subscription Subscription
	answers      []*api.Response
	// begun is set once the subscription has had its snapshot.
	begun   bool
	heardAt time.Duration
}

func (gs *Groups) follow(filter *api.Filter, apply func(*api.Response)) *follower {
	f := &follower{groups: gs, filter: filter, apply: apply}
	f.restart()
	return f
}

func (f *follower) restart() {
	f.stop()
	f.heardAt = f.groups.Now()
	f.subscription = f.groups.Subscribe(f.filter, followerCredit, f.receive)
}

func (f *follower) stop() {
	if f.subscription != nil {
		f.subscription.Cancel()
	}
	f.subscription, f.answers, f.begun = nil, nil, false
}

// receive may be called while a record is being applied, so it leaves the work to Flush.
func (f *follower) receive(r *api.Response) {
	if f.answers = append(f.answers, r); len(f.answers) == 1 {
		f.groups.news = append(f.groups.news, f)
	}
}

func (f *follower) digest() {
	for len(f.answers) > 0 {
		r := shift(&f.answers)
		if r.Code != api.Code_OK {
			f.stop()
			return
		}
		f.next, f.begun, f.heardAt = r.Next, true, f.groups.Now()
		if len(r.Entries) > 0 {
			f.subscription.Credit(costOf(r.Entries))
		}
		f.apply(r)
	}
}

// reaches reports whether the copy has got to an offset. If not, it gets a fresh one, since the
// offset may be that of no change, and the next progress mark would take seconds.
func (f *follower) reaches(next uint64) bool {
	if f.next < next && f.begun {
		f.restart()
	}
	return f.next >= next
}

func (f *follower) checkPlace() {
	if f.subscription == nil || f.subscription.Misplaced() {
		f.restart()
	}
}

func (f *follower) sweep(now time.Duration) {
	if f.checkPlace(); now-f.heardAt > longestSilence {
		f.restart()
	}
}

func costOf(entries []*api.Entry) (cost int) {
	for _, e := range entries {
		cost += e.Cost()
	}
	return cost
}
