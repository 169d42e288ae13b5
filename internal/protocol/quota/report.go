package quota

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Shard is one of the node's. An entry is the exact prefix of one of its floors.
type Shard interface {
	// Serving reports whether this node is its writer.
	Serving() bool
	Applied() record.Offset
	// UsedFrom estimates the bytes of an entry's retained events from an offset on. With roundUp it errs on the high side.
	UsedFrom(entry string, from record.Offset, roundUp bool) (bytes uint64, known bool)
	// RemovalsEnd is an offset above every trim and deletion that this node has numbered.
	RemovalsEnd() record.Offset
	// CountExactly counts those in a range.
	CountExactly(entry string, r record.Range) history.Count
	// TimeOfDay is by the clock that its events are stamped with.
	TimeOfDay() time.Time
}

// idleWant keeps buckets that are empty only since their start from taking the rate of those that are in use.
const idleWant = 1.0 / 32

// sentUse is what a writer remembers of its last report, to make sense of the answer.
type sentUse struct {
	// counted is Account.Bytes at the time.
	counted uint64
	wanted  float32
}

// Sweep returns a report for the leader, if one is due.
func (m *Meter) Sweep(now time.Duration, sm *shardmap.Map, shards []Shard) *peer.UseReport {
	m.timeline.note(now, shards)
	m.Hot.sweep(now)
	m.measureSome(sm, shards)
	gap := timing.UseReportGap
	for _, a := range m.limited {
		m.review(a, now, sm)
		if a.awaitsTotal() {
			gap = 0
		}
	}
	if !m.answered {
		gap = timing.UseReportTimeout // A new report would void the answer that is on its way.
	}
	if len(m.limited) == 0 || m.reportedAt != 0 && now-m.reportedAt < gap {
		return nil
	}
	m.reportedAt, m.answered = now, false
	m.noteReport(now, shards)
	report := &peer.UseReport{Revision: m.revision, At: now, InRounds: true, Shards: slices.Clone(m.written), Uses: make([]peer.Use, len(m.limited))}
	for i, a := range m.limited {
		use := &report.Uses[i]
		if a.Rate > 0 {
			use.Wanted = float32(min(1-a.tokens/float64(a.Rate), 1))
			if !a.asked {
				use.Wanted *= idleWant
			}
		}
		a.sent = sentUse{counted: a.Bytes, wanted: use.Wanted}
		if a.Quota > 0 {
			bytes, known := m.Used(a, sm, shards)
			use.Uncounted = len(m.written) - a.measured.shards
			if a.informed {
				use.Believed = a.believed() + 1
			}
			if use.Bytes, use.Counting = bytes, !known; a.survey.asked {
				m.countLadders(a, now, sm, shards)
				use.Newer, use.Round, use.Recounting = a.survey.sum, a.survey.round, !a.survey.complete
			}
		}
	}
	return report
}

// Hear takes the leader's answer, and returns the trims that this writer should propose.
func (m *Meter) Hear(now time.Duration, answer *peer.UseTotals, sm *shardmap.Map, shards []Shard) (trims []shardmap.QuotaTrim) {
	if m.answered || answer.At != m.reportedAt || answer.Revision != m.revision || len(answer.Totals) != len(m.limited) {
		return nil
	}
	m.answered, m.answeredFor = true, answer.At
	for i, a := range m.limited {
		total := answer.Totals[i]
		if total.Wanted > 0 { // While all buckets are full, the writer that was last busy is the best guess.
			a.share = min(float64(a.sent.wanted/total.Wanted), 1)
		}
		a.takeTotal(total)
		m.review(a, now, sm)
		if a.firmUntil = 0; total.Firm {
			a.firmUntil = now + timing.ShareLease
		}
		if total.Keep > 0 {
			a.decideTrims(total.Keep, shards)
		}
		trims = a.appendTrims(trims, sm)
		m.followSurvey(a, now, total)
	}
	return trims
}
