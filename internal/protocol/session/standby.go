package session

import (
	"container/list"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Moving a failed writer's watches would cost two packets each, while the appends that it held up wait for the
// same CPUs. So a client leaves a standby at the successor, which begins when that takes over. See watch/standby.go.

const (
	// mostStandbys bounds those of a node, and tokens share it. They are not charged to their watches' budgets until they begin.
	mostStandbys = 1 << 17
	// standbysPerTurn bounds how many a turn begins, and firstMarksPerStep how many get their first marks in a timing.RoutePushStep.
	standbysPerTurn   = 128
	firstMarksPerStep = 8
)

// A Standby is a subscription that waits for this node to become its shard's writer.
type Standby struct {
	Session *Session
	ID      uint64
	Shard   uint32
	Filter  *api.Filter
	Credit  int
	Pages   bool
	// place is in its shard's list.
	place *list.Element
	// started is nil until it begins.
	started *watch.Subscription
}

// standbys are those of one node.
type standbys struct {
	// byShard has lists of *Standby, none of them empty.
	byShard map[uint32]*list.List
	held    fairshare.Account
	// due has the shards whose standbys are to begin, or to be turned away.
	due []uint32
	// unmarked has those that have begun, and may have sent nothing yet. The next few get a progress mark at markAt.
	unmarked []*Standby
	markAt   time.Duration
}

// standBy takes a subscription with Standby. It is answered only if it is turned away.
func (s *Session) standBy(r *api.Request) {
	all, m := &s.set.standbys, r.Subscribe
	isSingle := len(m.Parts) == 0 && m.Subset == nil && m.Filter.GetKind() != api.Filter_GROUP
	if !isSingle || !s.set.shards.MayStandBy(r) || !all.held.Take(s.tenant, 1, mostStandbys) {
		s.Fail(r, api.Code_RETRY, "")
		return
	}
	if all.byShard[r.Shard] == nil {
		all.byShard[r.Shard] = list.New()
	}
	b := &Standby{Session: s, ID: r.Id, Shard: r.Shard, Filter: m.Filter, Credit: int(m.Credit), Pages: m.Pages}
	b.place = all.byShard[r.Shard].PushBack(b)
	s.addSubscription(&subscription{id: r.Id, standby: b})
}

func (all *standbys) remove(b *Standby) {
	waiting := all.byShard[b.Shard]
	if waiting.Remove(b.place); waiting.Len() == 0 {
		delete(all.byShard, b.Shard)
	}
	all.held.Add(b.Session.tenant, -1)
}

// EndStandbys has each of a shard's standbys given to Shards.TakeOver, over the next few turns.
func (set *Set) EndStandbys(shard record.ShardID) {
	if all := &set.standbys; all.byShard[uint32(shard)] != nil {
		all.due = append(all.due, uint32(shard))
	}
}

func (set *Set) continueStandbys(now time.Duration) {
	all := &set.standbys
	for ended := 0; ended < standbysPerTurn && len(all.due) > 0; ended++ {
		if waiting := all.byShard[all.due[0]]; waiting != nil {
			set.endStandby(waiting.Front().Value.(*Standby), now)
		} else {
			all.due = all.due[1:]
		}
	}
	if len(all.unmarked) == 0 || now < all.markAt {
		return
	}
	some := all.unmarked[:min(len(all.unmarked), firstMarksPerStep)]
	for _, b := range some {
		if s := b.Session; !s.Congested() && !s.TokenIsStale() {
			b.started.Mark()
		}
	}
	clear(some)
	all.unmarked, all.markAt = all.unmarked[len(some):], now+timing.RoutePushStep
}

// endStandby makes b a subscription like any other, or turns it away.
func (set *Set) endStandby(b *Standby, now time.Duration) {
	s, all := b.Session, &set.standbys
	if s.closed || !set.shards.MayTakeOver(b) || !s.takeSubscriptions(1) {
		s.cancel(b.ID)
		s.Send(&api.Response{Id: b.ID, Code: api.Code_RETRY})
		return
	}
	all.remove(b)
	b.started = set.shards.TakeOver(b, s.watchConn())
	sub := s.subscriptions.find(b.ID)
	sub.standby, sub.started = nil, b.started
	if len(all.unmarked) == 0 {
		all.markAt = now + timing.FirstMarksAfter
	}
	all.unmarked = append(all.unmarked, b)
}

// standbysDueAt returns when continueStandbys has more to do, or 0.
func (set *Set) standbysDueAt(now time.Duration) time.Duration {
	switch all := &set.standbys; {
	case len(all.due) > 0:
		return now + timing.CatchUpStep
	case len(all.unmarked) > 0:
		return all.markAt
	}
	return 0
}
