package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// Repair compares what a home should hold with what its disk does hold, and
// fetches the difference. So one loop mends a wiped, old or damaged disk, a
// spell away, and a change of homes.

const planEvery = 500 * time.Millisecond

type repair struct {
	plan      []gap
	plannedAt time.Duration
	copying   bool
	// readyAt throttles: it is when the bytes copied so far have been paid for.
	readyAt time.Duration
}

type gap struct {
	shard *Shard
	epoch record.Epoch
	record.Range
}

// gaps returns the retained records that this node should hold and doesn't.
func (s *Shard) gaps() (gaps []gap) {
	info := s.Info()
	home := slices.Contains(info.Homes, s.log.ID())
	for i, segment := range info.Segments {
		want := info.Span(i)
		if open := i == len(info.Segments)-1; open && s.isReplica {
			want.To = min(s.synced, s.commit)
		} else if open || !home {
			continue
		}
		if want.From = max(want.From, info.Horizon); want.From >= want.To {
			continue
		}
		for _, lacking := range s.log.Disk.Held(s.ID, segment.Epoch).Gaps(want) {
			for _, r := range info.Lost.Gaps(lacking) {
				gaps = append(gaps, gap{s, segment.Epoch, r})
			}
		}
	}
	return gaps
}

// RepairBacklog counts the records and checkpoints that this node has yet to get.
func (l *Log) RepairBacklog() (backlog uint64) {
	for _, s := range l.shards {
		for _, g := range s.gaps() {
			backlog += uint64(g.To - g.From)
		}
		if slices.Contains(s.Info().Homes, l.ID()) && (!s.Ready() || l.Disk.Checkpointed(s.ID) < s.Horizon()) {
			backlog++
		}
	}
	return backlog
}

func (l *Log) continueRepair(now time.Duration) {
	r := &l.repair
	if len(r.plan) == 0 && !r.copying && now-r.plannedAt >= planEvery && !l.Disk.Usage().Full {
		r.plannedAt = now
		for _, s := range l.shards {
			r.plan = append(r.plan, s.gaps()...)
		}
	}
	// Ticks are coarse, so a little unused time may be made up.
	r.readyAt = max(r.readyAt, now-20*time.Millisecond)
	if len(r.plan) == 0 || r.copying || now < r.readyAt {
		return
	}
	g := &r.plan[0]
	g.From = min(max(g.From, g.shard.Horizon()), g.To)
	if g.From == g.To {
		r.plan = r.plan[1:]
		return
	}
	r.copying = true
	g.shard.bring(g.epoch, g.Range, func(page record.Page, err error) {
		if err != nil {
			_ = g.shard.explain(record.Query{}, err) // The next plan tries again.
			page.Next = g.To
		} else {
			l.Count(tally.Repaired)
		}
		r.readyAt += time.Duration(page.Bytes) * time.Second / time.Duration(l.RepairBytesPerSecond)
		if g.From = page.Next; g.From == g.To {
			r.plan = r.plan[1:]
		}
		// Waiting for the sync keeps repair from outrunning a slow disk.
		l.sync(func() {
			r.copying = false
			l.continueRepair(l.Now())
		})
	})
}
