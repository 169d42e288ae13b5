package quota

import (
	"math"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Shards that a total lacks must not pass for room. They count for what they last held, and since their writers may still
// be taking appends, their part of the room that is left is theirs. A writer that hears no total lacks all shards but its own.

// A belief is what a writer takes a namespace to hold in the whole cluster.
type belief struct {
	// total is the bytes as of the report for which Account.Bytes was counted.
	total, counted uint64
	// informed is set once total goes back to one with every shard, which this writer or another has heard.
	informed bool
	// assumeEmptyAt, unless it is 0, is when a new quota stops waiting for that.
	assumeEmptyAt time.Duration

	// lacking is as in the last total, and hidden is what those shards held.
	lacking peer.Lacking
	hidden  uint64
	// unseen is the part of the shards that this writer has no news of, and whole the total when it last had news of all.
	unseen float64
	whole  uint64
	// patient is set for a while from doubtSince, which is 0 while there is news of all.
	patient    bool
	doubtSince time.Duration
}

func (a *Account) believed() uint64 { return a.total + a.Bytes - a.counted }

func (a *Account) likelyRoom() int64 { return int64(a.Quota) - int64(a.believed()) }

// mayYetFit reports whether an append without room should wait for a better total.
func (a *Account) mayYetFit(bytes int) bool { return a.patient && int64(bytes) <= a.likelyRoom() }

func (a *Account) awaitsTotal() bool { return a.refuses() && !a.informed && a.patient }

// takeTotal takes the answer to the last report.
func (a *Account) takeTotal(t peer.UseTotal) {
	before := a.total + a.sent.counted - a.counted
	if !a.informed && t.Lacking.Believed > 0 {
		before, a.informed, a.lacking = t.Lacking.Believed-1, true, peer.Lacking{}
		a.whole = before
	}
	switch {
	case !t.Partial:
		a.hidden, a.whole, a.informed = 0, t.Bytes, true
	case a.informed && (t.Lacking.Which == 0 || t.Lacking.Which != a.lacking.Which):
		a.hidden = before - min(before, t.Bytes)
	}
	a.total, a.counted, a.lacking = t.Bytes+a.hidden, a.sent.counted, t.Lacking
}

// review works out an account's room and share anew.
func (m *Meter) review(a *Account, now time.Duration, sm *shardmap.Map) {
	shards := len(sm.Shards)
	own, silence := float64(len(m.written))/float64(shards), now-m.answeredFor
	if silence > timing.ShareLease && m.answeredFor != 0 {
		a.share = own
	}
	if !a.informed && a.assumeEmptyAt != 0 && now >= a.assumeEmptyAt {
		a.informed, a.whole = true, a.total
	}
	if a.unseen = float64(a.lacking.Shards) / float64(shards); silence > timing.UseReportTimeout {
		a.unseen = 1 - own
	}
	switch {
	case a.informed && a.unseen == 0, own == 0:
		a.doubtSince = 0
	case a.doubtSince == 0:
		a.doubtSince = now
	}
	a.patient = a.doubtSince == 0 || now-a.doubtSince < timing.PartialUsePatience
	if !a.informed && !a.patient {
		a.takeFill(sm.FillOf(a.Prefix))
	}
	a.findRoom()
}

// takeFill goes by the map's note, since no writer remembers a whole total. It may be a step behind.
func (a *Account) takeFill(noted uint64) {
	if noted > 0 {
		a.whole, a.informed = max(a.total, noted+a.Quota/fillSteps), true
		a.hidden, a.total = a.whole-a.total, a.whole
	}
}

func (a *Account) findRoom() {
	switch {
	case !a.refuses():
		a.room = math.MaxInt64
	case a.awaitsTotal():
		a.room = 0
	default:
		// The bound keeps the largest quota from overflowing.
		a.room = a.likelyRoom() - int64(min(a.unseen*float64(a.Quota-min(a.Quota, a.whole)), 1<<62))
	}
}
