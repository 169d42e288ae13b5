// Package quota keeps each namespace to its limits on bytes and on rate, and counts what it appends.
//
// A namespace's streams are spread over all writers, and an append can't wait for them to agree.
// So each writer has a Meter, which decides alone. A few times a second it reports to the epoch
// store's leader (report.go), whose Ledger adds the reports up (ledger.go) and answers with:
//
//   - the namespace's bytes, to which the writer adds what it has taken since;
//   - the writer's share of the rate, by how empty its token bucket is;
//   - for a namespace that trims, the age from which its events no longer fit (ladder.go).
//
// A stream's deletion and a quota's trim are put in order by removals.go.
//
// Only a coarse total is saved (shardmap.Fill), and nothing is sent while no namespace has a limit. Without a
// leader, each writer has its shards' part of the rate, and of the room that was left (room.go).
package quota

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// eventOverhead is about what a record has beside its name, headers and payload.
const eventOverhead = 30

// A Meter is one writer's view of every namespace.
type Meter struct {
	revision uint64
	followed shardmap.Namespaces
	// table has the namespaces that are not removed, and accounts one for each. limited has those with a quota or a rate.
	table    shardmap.Namespaces
	accounts []*Account
	limited  []*Account
	// Hot has the busiest streams.
	Hot HotStreams

	// written has the shards that this node wrote at the last sweep, and turn is the account that was last measured.
	written []record.ShardID
	turn    int
	// hasServed is set once it has written any. Until then, a limit that is new to it may be one that an earlier process has used up.
	hasServed bool

	timeline   timeline
	refilledAt time.Duration
	// reportedAt is the time of the last report, and answered says whether the leader has answered it.
	reportedAt time.Duration
	answered   bool
	// answeredFor is the time of the last report that was answered.
	answeredFor time.Duration
	// reported has the last two reports, newest first.
	reported [2]moment
}

// An Account is what one writer knows of one namespace.
type Account struct {
	shardmap.Namespace
	// These are totals since the node started.
	Events, Bytes, RefusedForQuota, RefusedForRate uint64
	// QuotaReason and RateReason explain a refusal.
	QuotaReason, RateReason string

	// room is how many more bytes may be appended, and tokens how many more events. Without a limit they never run out.
	room   int64
	tokens float64
	// share is the part of the rate that refills this writer's tokens.
	share float64
	// earning is set while a bucket that began empty has yet to give a second's worth, and asked once an append has come.
	earning, asked bool
	// entries has the places, in the map's table, of the namespace and of the removed ones that it encloses.
	entries []int

	belief
	measured measurement
	sent     sentUse
	// survey is asked for while the leader takes the namespace to be over its quota.
	survey survey
	// decided has the floors that this writer has chosen by the counts of generation countedIn, until its map has them.
	decided map[part]record.Offset
	removals
}

// Follow takes up the namespaces of a map.
func (m *Meter) Follow(sm *shardmap.Map, now time.Duration) {
	// A removed namespace leaves the table without a new revision.
	if m.table != nil && m.revision == sm.TableRevision && slices.Equal(m.followed, sm.Table) {
		return
	}
	if m.table == nil {
		m.refilledAt = now // The clock may have run since before the process.
	}
	all, old, oldAccounts := sm.Namespaces(), m.table, m.accounts
	m.revision, m.table, m.accounts, m.limited, m.reportedAt = sm.TableRevision, nil, nil, nil, 0
	m.followed = sm.Table
	for _, n := range all {
		if n.Removed {
			continue
		}
		a := new(Account)
		if i, known := old.Find(n.Prefix); known {
			a = oldAccounts[i]
		}
		a.set(n, len(sm.Members), m.hasServed, now)
		if m.table, m.accounts = append(m.table, n), append(m.accounts, a); n.HasLimits() {
			m.limited = append(m.limited, a)
		}
	}
	for i, n := range all {
		a := m.Of(n.Prefix)
		a.entries = append(a.entries, i)
	}
}

func (a *Account) set(n shardmap.Namespace, writers int, isNew bool, now time.Duration) {
	a.QuotaReason = fmt.Sprintf("namespace %q may hold %d bytes", n.Prefix, n.Quota)
	a.RateReason = fmt.Sprintf("namespace %q may append %d events a second", n.Prefix, n.Rate)
	if n.Rate == 0 {
		a.tokens = math.Inf(1)
	} else if n.Rate != a.Rate {
		if a.tokens, a.share, a.earning = 0, 1/float64(writers), !isNew; isNew {
			a.tokens = float64(n.Rate)
		}
	}
	if a.Quota == 0 {
		if a.belief = (belief{counted: a.Bytes, patient: true}); isNew {
			a.assumeEmptyAt = now + timing.QuotaWait
		}
	}
	a.Namespace, a.entries = n, nil
	a.survey.abandon()
	a.decided = map[part]record.Offset{}
	a.forgetMeasurement()
	a.findRoom()
}

func (a *Account) refuses() bool { return a.Quota > 0 && !a.Trims() }

// Accounts returns that of each namespace, in order of prefix.
func (m *Meter) Accounts() []*Account { return m.accounts }

// Of returns the account of a stream's namespace.
func (m *Meter) Of(stream string) *Account {
	if len(m.accounts) == 1 {
		return m.accounts[0]
	}
	return m.accounts[m.table.Of(stream)]
}

// A Verdict says what becomes of an append.
type Verdict uint8

const (
	Admitted Verdict = iota
	// Counting says to try again, since the writer has yet to learn what the namespace holds, or has just started.
	Counting
	OverQuota
	OverRate
)

// Take charges an append to its namespace, if that admits it.
func (m *Meter) Take(w *api.Write) Verdict {
	a, bytes := m.Of(w.Name), len(w.Events)*(len(w.Name)+len(w.Headers)+eventOverhead)
	for _, event := range w.Events {
		bytes += len(event)
	}
	a.asked = true
	switch {
	case int64(bytes) > a.room && a.mayYetFit(bytes), a.tokens < 1 && a.earning:
		return Counting
	case int64(bytes) > a.room:
		a.RefusedForQuota++
		return OverQuota
	case a.tokens < 1: // A batch may overdraw, or one that is larger than the rate could never pass.
		a.RefusedForRate++
		return OverRate
	}
	a.room, a.tokens = a.room-int64(bytes), a.tokens-float64(len(w.Events))
	a.Events, a.Bytes = a.Events+uint64(len(w.Events)), a.Bytes+uint64(bytes)
	a.earning = a.earning && a.Events <= a.Rate
	m.Hot.note(w.Name, len(w.Events), bytes)
	return Admitted
}

// Refill adds the tokens that have been earned since it was last called. A bucket holds a second
// of the whole rate, so that a burst at one writer passes while its share has yet to grow.
func (m *Meter) Refill(now time.Duration) {
	for _, a := range m.limited {
		if rate := float64(a.Rate); rate > 0 {
			a.tokens = min(a.tokens+rate*a.share*(now-m.refilledAt).Seconds(), rate)
		}
	}
	m.refilledAt = now
}
