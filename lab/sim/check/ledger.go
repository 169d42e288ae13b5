package check

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The ledger is the truth that the checkers compare against. It takes the word
// of any node that an offset is committed, and from then on holds every node to
// the record that the newest map puts there.
type ledger struct {
	World
	shards   []shardLedger
	numbered map[position]*entry
	// tables has each table of namespaces that a map has had, by revision.
	tables map[uint64]shardmap.Namespaces
	// hadOldVersion is set once a map has had a cluster version in which a quota's trim may follow a deletion.
	hadOldVersion bool
	onCommit      func(*entry)
	// waived is set once the faults have gone beyond what the promises cover.
	waived bool
	// aftermath checks what is left of them then, or is nil.
	aftermath *aftermath
	newest    *shardmap.Map
}

type shardLedger struct {
	base    record.Offset // Where log begins: 0, unless Forget has moved it.
	log     []*entry      // Committed.
	end     record.Offset // Where log ends.
	leaps   record.Ranges // Offsets that a map has leapt over, which log lacks.
	keyed   []*entry      // The part of log that changes keys.
	epochs  []epochStart
	horizon record.Offset
	removals
	// evicted is where the records end that only the archive need have.
	evicted record.Offset
}

type epochStart struct {
	epoch  record.Epoch
	start  record.Offset
	opened time.Duration // When a map first had it.
}

type position struct {
	shard  record.ShardID
	epoch  record.Epoch
	offset record.Offset
}

// An entry is a record that a writer numbered. It may never commit.
type entry struct {
	record.Entry
	shard    record.ShardID
	instance *api.Instance // Set for a committed change to the registry.
	machines uint64        // A bit for each machine that has ever synced it.
	stored   []*storedRun  // Its last run on each disk, if there is a limit on retained bytes.

	proposed time.Duration // When a disk first saw it.
	appended time.Duration // When a disk last synced it as a new record. See history.
	safe     time.Duration // When the second machine synced it.
	known    time.Duration // When a node first treated it as committed.
	trimmed  time.Duration // When a map's horizon first passed it.
	floored  time.Duration // When its namespace's floor first did.
	// trimmedFor is the quota that accounts for that, if it came before the retention.
	trimmedFor quota
	// table is the revision of the newest table of namespaces when it was proposed.
	table uint64
	// repeated is when a repeat of this registration last reached a node before it was committed.
	repeated time.Duration
}

func (e *entry) String() string {
	return fmt.Sprintf("record %d/%d/%d (kind %d, %q)", e.shard, e.Epoch, e.Offset, e.Record.Kind(), e.Record.Name())
}

func (e *entry) copies() int { return bits.OnesCount64(e.machines) }

func newLedger(w World) *ledger {
	return &ledger{World: w, shards: make([]shardLedger, w.Shards), numbered: map[position]*entry{}, tables: map[uint64]shardmap.Namespaces{}}
}

func (l *ledger) synced(machine int, run record.Run) {
	for offset := run.First; offset < run.End(); offset++ {
		e := l.numbered[position{run.Shard, run.Epoch, offset}]
		if e == nil {
			continue // Forgotten since it was queued.
		}
		if e.copies() < 2 {
			e.safe = l.Now()
		}
		e.machines |= 1 << machine
	}
}

func (l *ledger) next(shard record.ShardID) record.Offset { return l.shards[shard].end }

// below counts the records of log that are below an offset.
func (s *shardLedger) below(offset record.Offset) int {
	if len(s.leaps) == 0 {
		return int(offset - s.base)
	}
	return sort.Search(len(s.log), func(i int) bool { return s.log[i].Offset >= offset })
}

// offsetAfter returns where the first count records of log end.
func (s *shardLedger) offsetAfter(count int) record.Offset {
	if count == 0 {
		return s.base
	}
	return s.log[count-1].Offset + 1
}

// from returns a shard's committed records from an offset on.
func (l *ledger) from(shard record.ShardID, offset record.Offset) []*entry {
	l.requireKnown(shard, offset)
	s := &l.shards[shard]
	return s.log[s.below(offset):]
}

// between is from, up to a committed offset.
func (l *ledger) between(shard record.ShardID, from, to record.Offset) []*entry {
	if from >= to {
		return nil
	}
	s := &l.shards[shard]
	return l.from(shard, from)[:s.below(to)-s.below(from)]
}

// at returns a committed record.
func (l *ledger) at(shard record.ShardID, offset record.Offset) *entry {
	if l.shards[shard].leaps.Has(offset) {
		l.failf("P1", "offset %d of shard %d is said to have a record, though the shard has leapt over it", offset, shard)
	}
	return l.from(shard, offset)[0]
}

// before returns the last known record below a committed offset, or nil.
func (l *ledger) before(shard record.ShardID, offset record.Offset) *entry {
	s := &l.shards[shard]
	if i := s.below(max(offset, s.base)); i > 0 {
		return s.log[i-1]
	}
	return nil
}

// Leapt notes that a map skips some offsets, of which none may be committed.
func (c *Checker) Leapt(shard record.ShardID, r record.Range) {
	s := &c.ledger.shards[shard]
	if r.From = s.leaps.Reach(r.From); c.Waived() || r.From >= r.To {
		return
	}
	if r.From < s.end {
		c.ledger.failf("P2", "shard %d leaps from %d, though it is committed up to %d", shard, r.From, s.end)
	}
	s.leaps = s.leaps.Add(r)
}

// IsSkipped reports whether some map has passed over an offset.
func (c *Checker) IsSkipped(shard record.ShardID, offset record.Offset) bool {
	return c.ledger.shards[shard].leaps.Has(offset)
}

func (l *ledger) requireKnown(shard record.ShardID, offset record.Offset) {
	if base := l.shards[shard].base; offset < base {
		l.failf("P4", "an answer goes back to offset %d of shard %d, though all below %d was trimmed long ago", offset, shard, base)
	}
}

// commit extends a shard's log to next.
func (l *ledger) commit(shard record.ShardID, next record.Offset) {
	s := &l.shards[shard]
	for offset := l.next(shard); offset < next; offset = s.end {
		if s.end = s.leaps.Reach(offset); s.end > offset {
			continue
		}
		e := l.numbered[position{shard, s.epochAt(offset), offset}]
		if e == nil {
			l.failf("P1", "shard %d is committed up to %d, but no disk has seen offset %d of epoch %d",
				shard, next, offset, s.epochAt(offset))
		}
		e.known = l.Now()
		s.log, s.end = append(s.log, e), offset+1
		if kind := e.Record.Kind(); kind.IsChange() || kind == record.CursorSaved {
			s.keyed = append(s.keyed, e)
		}
		if e.Record.Kind().IsChange() {
			e.instance = new(api.Instance)
			if err := e.instance.UnmarshalVT(e.Record.Data()); err != nil {
				l.failf("P1", "%v holds no instance: %v", e, err)
			}
		}
		l.onCommit(e)
	}
}

func (s *shardLedger) epochAt(offset record.Offset) record.Epoch {
	for _, e := range slices.Backward(s.epochs) {
		if e.start <= offset {
			return e.epoch
		}
	}
	return 0
}

// matches reports whether a client's filter picks the entry.
func (e *entry) matches(f *api.Filter) bool {
	kind, name := e.Record.Kind(), e.Record.Name()
	switch f.GetKind() {
	case api.Filter_STREAM:
		return e.Record.IsOfStream() && string(name) == f.Name
	case api.Filter_SERVICE:
		return kind.IsChange() && string(name) == f.Name
	case api.Filter_PREFIX:
		return kind.IsChange() && len(name) >= len(f.Name) && string(name[:len(f.Name)]) == f.Name
	case api.Filter_STREAMS:
		return e.Record.IsOfStream() && strings.HasPrefix(string(name), f.Name)
	case api.Filter_STATE:
		return e.Record.IsCommandOf(f.Machine) && string(name) == f.Name
	case api.Filter_STATE_PREFIX:
		return kind == record.CursorSaved && strings.HasPrefix(string(name), f.Name)
	case api.Filter_CURSOR:
		return kind == record.CursorSaved && string(name) == f.Name
	default:
		return e.Record.IsOfStream() || kind.IsChange()
	}
}
