package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file checks quotas that trim, by the ledger's own count of bytes. An event goes before its
// retention only if its namespace has been over the quota, and keeps fifteen sixteenths of that.
// From cluster version 4, what has been trimmed or deleted by then is no excuse.

// A quota is that of one namespace, in one revision of the table.
type quota struct {
	revision uint64
	place    int
}

// A stay is the time in which an event counted towards its quota.
type stay struct {
	*entry
	until time.Duration
}

// staysIn returns those of a namespace's committed events, shard by shard.
func (l *ledger) staysIn(q quota) (stays []stay) {
	for id := range l.shards {
		s := &l.shards[id]
		for _, e := range s.log {
			if e.Record.Kind() != record.Event || l.tables[q.revision].Of(string(e.Record.Name())) != q.place {
				continue
			}
			until := cmp.Or(e.floored, e.trimmed, timing.Forever)
			removed := false
			for _, t := range s.trims[string(e.Record.Name())] {
				if e.Offset < t.before {
					until, removed = min(until, t.known), true
				}
			}
			if !removed || l.hadOldVersion {
				stays = append(stays, stay{e, until})
			}
		}
	}
	return stays
}

// allowsTrims reports whether at some moment since a time the events were more than
// limit, and those of them that q has not trimmed were fifteen sixteenths of it.
func allowsTrims(q quota, limit uint64, stays []stay, since time.Duration) bool {
	type step struct {
		at        time.Duration
		all, kept int64
	}
	var steps []step
	for _, s := range stays {
		if s.until < since {
			continue
		}
		size, kept := int64(len(s.Record)), int64(len(s.Record))
		if s.trimmedFor == q {
			kept = 0
		}
		steps = append(steps, step{s.safe, size, kept}, step{s.until, -size, -kept})
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.all, a.all)) })
	var all, kept int64
	for _, s := range steps {
		if all, kept = all+s.all, kept+s.kept; all > int64(limit) && kept >= int64(limit-limit/16) {
			return true
		}
	}
	return false
}

// trimmedEarly wants a quota to account for each of the events that a floor has just passed before their retention.
func (l *ledger) trimmedEarly(early []*entry) {
	stays, revisions := map[quota][]stay{}, slices.Sorted(maps.Keys(l.tables))
	slices.Reverse(revisions)
	for _, e := range early {
		accounts := func(revision uint64) bool {
			table := l.tables[revision]
			q := quota{revision, table.Of(string(e.Record.Name()))}
			if revision < e.table || !table[q.place].Trims() {
				return false
			}
			if stays[q] == nil {
				stays[q] = l.staysIn(q)
			}
			e.trimmedFor = q
			return allowsTrims(q, table[q.place].Quota, stays[q], e.safe)
		}
		if !slices.ContainsFunc(revisions, accounts) {
			l.failf("L3", "%v was trimmed before its retention, though its namespace was within its quota, or is left with under fifteen sixteenths", e)
		}
	}
}

// OverQuota says which namespace has yet to be trimmed to its quota, or returns nil.
// A trim divides no batch, so each shard may keep one more.
func (c *Checker) OverQuota(m *shardmap.Map) error {
	for place, n := range m.Table {
		if !n.Trims() || n.Removed {
			continue
		}
		var bytes, batch int
		largest := make([]int, len(m.Shards))
		for _, s := range c.ledger.staysIn(quota{m.TableRevision, place}) {
			if s.until != timing.Forever {
				continue
			}
			bytes, batch = bytes+len(s.Record), batch+len(s.Record)
			if !s.Record.More() {
				largest[s.shard], batch = max(largest[s.shard], batch), 0
			}
		}
		allowed := int(n.Quota)
		for _, size := range largest {
			allowed += size
		}
		if bytes > allowed {
			return fmt.Errorf("the namespace %q has %d bytes, and a quota of %d", n.Prefix, bytes, n.Quota)
		}
	}
	return nil
}
