package quota

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// surveysAtOnce bounds the work that one report costs a writer.
const surveysAtOnce = 4

// The map notes a namespace's bytes whenever they have changed by one in fillSteps of its quota.
const fillSteps = 16

// A Ledger adds up the writers' reports, on the epoch store's leader.
type Ledger struct {
	reports []heardReport
	// Surveys begin at the namespace with limits whose index is turn, and have since turnSince.
	turn      int
	turnSince time.Duration
	// surveys has the rounds of the namespaces that are being surveyed, by their index at this revision of the table.
	surveys  map[int]*rounds
	revision uint64
}

type heardReport struct {
	*peer.UseReport
	from     shardmap.NodeID
	heardAt  time.Duration
	answered bool
}

// Hear takes a writer's report in place of its last.
func (l *Ledger) Hear(now time.Duration, from shardmap.NodeID, r *peer.UseReport) {
	l.reports = slices.DeleteFunc(l.reports, func(old heardReport) bool { return old.from == from })
	l.reports = append(l.reports, heardReport{UseReport: r, from: from, heardAt: now})
}

// Answer sends the totals to each writer that has reported since it was last called. It returns those that the map should note.
func (l *Ledger) Answer(now time.Duration, m *shardmap.Map, send func(shardmap.NodeID, *peer.UseTotals)) (fills []shardmap.Fill) {
	if len(l.reports) == 0 {
		return nil
	}
	limited := slices.DeleteFunc(slices.Clone(m.Namespaces()), func(n shardmap.Namespace) bool { return !n.HasLimits() })
	l.reports = slices.DeleteFunc(l.reports, func(r heardReport) bool {
		return now-r.heardAt > timing.ShareLease || r.Revision != m.TableRevision || len(r.Uses) != len(limited)
	})
	var totals []peer.UseTotal
	for i := range l.reports {
		if r := &l.reports[i]; !r.answered {
			if totals == nil {
				totals = l.add(now, m, limited)
			}
			r.answered = true
			own := slices.Clone(totals)
			for index, rounds := range l.surveys {
				rounds.answer(&own[index], r, index)
			}
			send(r.from, &peer.UseTotals{Revision: r.Revision, At: r.At, Totals: own})
		}
	}
	for i, total := range totals {
		if n := limited[i]; n.Quota > 0 && !n.Trims() && !total.Partial {
			if noted := m.FillOf(n.Prefix); max(noted, total.Bytes)-min(noted, total.Bytes) > n.Quota/fillSteps {
				fills = append(fills, shardmap.Fill{Revision: m.TableRevision, Prefix: n.Prefix, Bytes: total.Bytes})
			}
		}
	}
	return fills
}

func (l *Ledger) add(now time.Duration, m *shardmap.Map, limited shardmap.Namespaces) []peer.UseTotal {
	// A shard that has moved would count twice, and events that fit the quota would be trimmed.
	current, shards := slices.DeleteFunc(slices.Clone(l.reports), func(r heardReport) bool {
		return slices.ContainsFunc(r.Shards, func(id record.ShardID) bool { return !m.HasShard(id) || m.Shards[id].Open().Writer().Node != r.from })
	}), 0
	for _, r := range current {
		shards += len(r.Shards)
	}
	totals := make([]peer.UseTotal, len(limited))
	var over, unfinished []int
	surveyed := l.surveys
	if l.revision != m.TableRevision {
		surveyed = nil
	}
	heard := l.partHeard(m)
	for i, n := range limited {
		total := &totals[i]
		for _, r := range l.reports {
			total.Wanted += r.Uses[i].Wanted / heard // The rest of the rate is for the writers that the leader doesn't hear.
		}
		total.Partial = shards < len(m.Shards)
		for _, r := range current {
			use := r.Uses[i]
			total.Bytes, total.Partial = total.Bytes+use.Bytes, total.Partial || use.Counting
		}
		if total.Partial && n.Quota > 0 && !n.Trims() {
			total.Lacking = lacking(m, current, i)
		}
		if r := surveyed[i]; r != nil {
			r.followMap(now, m, n.Prefix, current, i)
		}
		switch isOver := total.Bytes > n.Quota; {
		case !n.Trims():
		case surveyed[i].isUnfinished(now), isOver && surveyed[i] != nil && surveyed[i].calledOff > 0:
			unfinished = append(unfinished, i)
		case isOver || surveyed[i].halfDone(current, i):
			over = append(over, i)
		}
	}
	l.surveys, l.revision = map[int]*rounds{}, m.TableRevision
	for _, i := range append(unfinished, l.toSurvey(now, over, surveysAtOnce-len(unfinished))...) {
		l.surveys[i] = cmp.Or(surveyed[i], &rounds{present: round{generation: m.Generation(limited[i].Prefix)}})
		l.surveys[i].advance(now, limited[i].Quota, current, i)
	}
	return totals
}

// partHeard returns the part of the shards whose writers report. It is never 0.
func (l *Ledger) partHeard(m *shardmap.Map) float32 {
	heard := 0
	for _, s := range m.Shards {
		if writer := s.Open().Writer().Node; slices.ContainsFunc(l.reports, func(r heardReport) bool { return r.from == writer }) {
			heard++
		}
	}
	return float32(max(heard, 1)) / float32(len(m.Shards))
}

// lacking describes the shards that some reports have not counted for the i-th namespace.
func lacking(m *shardmap.Map, reports []heardReport, i int) peer.Lacking {
	l := peer.Lacking{Which: 1, Shards: len(m.Shards)}
	for _, r := range reports {
		use := r.Uses[i]
		l.Shards, l.Believed = l.Shards-len(r.Shards), max(l.Believed, use.Believed)
		for _, id := range r.Shards {
			var both [16]byte
			binary.LittleEndian.PutUint64(both[:], uint64(id))
			binary.LittleEndian.PutUint64(both[8:], uint64(use.Uncounted))
			l.Which += xxhash.Sum64(both[:])
		}
	}
	return l
}

// toSurvey has the namespaces that are over take turns at so many places. Some may stay over for good, since a trim divides no write.
func (l *Ledger) toSurvey(now time.Duration, over []int, places int) []int {
	first, _ := slices.BinarySearch(over, l.turn)
	over = slices.Concat(over[first:], over[:first])
	if len(over) <= places {
		l.turnSince = now
	} else if now-l.turnSince >= timing.UseReportTimeout {
		l.turn, l.turnSince = over[places], now
	}
	return over[:min(len(over), places)]
}
