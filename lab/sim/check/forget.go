package check

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Forget drops what the checkers know of records that were trimmed, and of writes
// that were last attempted, more than memory ago. A run of hours calls it now and
// then, so that the checkers' size follows the retention and not the run's length.
//
// No fault or operation of that run may last as long as memory. An answer that
// reaches back into what was forgotten fails the run; it is never passed unchecked.
func (c *Checker) Forget(memory time.Duration) {
	cutoff := c.ledger.Now() - memory
	moved := false
	for i := range c.ledger.shards {
		s := &c.ledger.shards[i]
		count := 0
		for count < s.below(s.forgotten) && s.log[count].trimmed < cutoff {
			c.saved.forgetRecord(s.log[count])
			count++
		}
		if count > 0 {
			s.forget(count)
			moved = true
		}
	}
	c.saved.forgetCalls(cutoff)
	c.saved.keys.forget(cutoff)
	c.saved.replaced.forget(cutoff)
	c.store.forget(cutoff)
	c.history.forgetRuns(cutoff - c.ledger.Retention)
	if !moved {
		return
	}
	shards := c.ledger.shards
	forgotten := func(e *entry) bool { return e.Offset < shards[e.shard].base }
	maps.DeleteFunc(c.ledger.numbered, func(_ position, e *entry) bool { return forgotten(e) })
	maps.DeleteFunc(c.sealed.writers, func(at position, _ writer) bool { return at.epoch < shards[at.shard].epochs[0].epoch })

	over := func(l *lease) bool { return l.ended != nil && forgotten(l.ended) }
	maps.DeleteFunc(c.leases.all, func(_ incarnation, l *lease) bool { return over(l) })
	c.leases.inOrder = slices.DeleteFunc(c.leases.inOrder, over)
}

// forget drops the first count records of the log.
func (s *shardLedger) forget(count int) {
	s.base = s.offsetAfter(count)
	s.log = slices.Delete(s.log, 0, count)
	for len(s.epochs) > 1 && s.epochs[1].start < s.base {
		s.epochs = s.epochs[1:]
	}
	s.compactKeyed()
}

// compactKeyed keeps only those forgotten changes that make up the state at base:
// each live instance's registration and last update, and each cursor's last value.
func (s *shardLedger) compactKeyed() {
	type key struct {
		cursor bool
		instanceName
	}
	settled, updated := map[key]bool{}, map[key]bool{}
	matters := func(e *entry) bool {
		k := key{cursor: true, instanceName: instanceName{service: string(e.Record.Name())}}
		if e.instance != nil {
			k = key{instanceName: e.instanceName()}
		}
		if settled[k] {
			return false
		}
		kind := e.Record.Kind()
		if kind == record.Updated {
			last := !updated[k]
			updated[k] = true
			return last
		}
		settled[k] = true
		return kind == record.Registered || (kind == record.CursorSaved && len(e.Record.Data()) > 0)
	}
	var kept []*entry
	for _, e := range slices.Backward(s.keyed) {
		if e.Offset >= s.base || matters(e) {
			kept = append(kept, e)
		}
	}
	slices.Reverse(kept)
	s.keyed = kept
}

// forgetRecord drops what refers to e. A second commit of its write is still
// caught, because its content is not allowed any more.
func (c *saved) forgetRecord(e *entry) {
	from := e.Record.Origin()
	delete(c.written, origin{e.shard, from.Producer, from.Sequence})
	stream := string(e.Record.Name())
	if c.lastEvent[stream] == e.Offset {
		delete(c.lastEvent, stream)
	}
}

func (c *saved) forgetCalls(cutoff time.Duration) {
	maps.DeleteFunc(c.attempts, func(_ origin, a attempt) bool { return a.sent < cutoff })
	maps.DeleteFunc(c.allowed, func(_ content, a allowance) bool { return a.lastCall < cutoff })
	for line, calls := range c.acked {
		c.acked[line] = slices.DeleteFunc(calls, func(call *Call) bool { return call.began < cutoff })
	}
	maps.DeleteFunc(c.acked, func(_ line, calls []*Call) bool { return len(calls) == 0 })
}

func (c *history) forgetRuns(cutoff time.Duration) {
	for serial, runs := range c.stored {
		c.stored[serial] = slices.DeleteFunc(runs, func(run *storedRun) bool { return run.synced < cutoff })
	}
	for serial, spells := range c.spells {
		for len(spells) > 1 && spells[1].began < cutoff {
			spells = spells[1:]
		}
		c.spells[serial] = spells
	}
	maps.DeleteFunc(c.stored, func(_ uint64, runs []*storedRun) bool { return len(runs) == 0 })
}
