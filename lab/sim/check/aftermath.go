package check

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// aftermath checks D1 to D5, which hold even after more disks are lost than the cluster can bear. There is no one
// true log then, so it goes by what clients were told:
//
//	D1  no position is given to two records, and no unsure record passes for a sure one
//	D2  a reader gets every event that anyone was told of, or is told of a loss or of a sure removal
//	D3  no value goes back in silence, until an operator confirms the state
//	D4  nothing ages out until the operator confirms the recovery
//	D5  no timer fires until then, nor one that had ended, until the operator confirms the state
type aftermath struct {
	*ledger
	// told has each shard's records that were committed before the disaster, or shown or acknowledged since, in order.
	told [][]*entry
	// removals has the trims and deletions that any writer has numbered, by stream.
	removals map[string][]record.Entry
	// epochs has where each of a shard's epochs starts, since the map forgets them.
	epochs []map[record.Epoch]record.Offset
	// revisions has each value's acknowledged writes.
	revisions map[string][]acknowledged
	// before is the last map from before the disaster, whose floors a recovery may have forgotten.
	before *shardmap.Map
	// confirmed is set once an operator has asked to confirm the state.
	confirmed bool
	// agedAt has each shard's Aged as each recovery found it.
	agedAt map[uint64][]record.Offset
	// confirmedRecoveries has those that an operator has asked to confirm.
	confirmedRecoveries map[uint64]bool
	// endedTimers has the record that ended each timer before the disaster, unless another is like it.
	endedTimers map[timerEvent]*entry
}

type acknowledged struct {
	number uint64
	at     time.Duration
}

// highestBefore returns the highest number that was acknowledged before a time.
func highestBefore(all []acknowledged, at time.Duration) (highest uint64) {
	for _, a := range all {
		if a.at < at {
			highest = max(highest, a.number)
		}
	}
	return highest
}

// WaiveLost is Waive, but goes on checking what holds in one line of histories whatever is lost.
func (c *Checker) WaiveLost() {
	if c.Waived() {
		return
	}
	a := &aftermath{
		ledger: c.ledger, told: make([][]*entry, c.ledger.Shards), removals: map[string][]record.Entry{},
		revisions: map[string][]acknowledged{}, agedAt: map[uint64][]record.Offset{}, before: c.ledger.newest,
		confirmedRecoveries: map[uint64]bool{}, endedTimers: c.timers.ended(),
	}
	for id, s := range c.ledger.shards {
		a.told[id] = slices.Clone(s.log)
		a.epochs = append(a.epochs, map[record.Epoch]record.Offset{})
		for _, e := range s.epochs {
			a.epochs[id][e.epoch] = e.start
		}
		for _, e := range s.keyed {
			if name := string(e.Record.Name()); e.Record.Kind() == record.CursorSaved {
				a.revisions[name] = append(a.revisions[name], acknowledged{uint64(e.Offset) + 1, e.known})
			}
		}
	}
	for _, e := range c.ledger.numbered {
		a.numberedOne(e.Entry)
	}
	c.ledger.waived, c.ledger.aftermath = true, a
}

func (a *aftermath) numberedOne(e record.Entry) {
	if name := string(e.Record.Name()); e.Record.RemovesEvents() {
		a.removals[name] = append(a.removals[name], e)
	}
}

// Mapped notes the newest map that any node has.
func (c *Checker) Mapped(newest *shardmap.Map) {
	a, recovery := c.ledger.aftermath, newest.UnconfirmedRecovery()
	if c.ledger.newest = newest; a == nil {
		return
	}
	for id, s := range newest.Shards {
		for _, segment := range s.Segments {
			a.epochs[id][segment.Epoch] = segment.Start
		}
		if recovery == 0 {
			continue
		}
		if len(a.agedAt[recovery]) == id {
			a.agedAt[recovery] = append(a.agedAt[recovery], s.Aged)
		}
		if was := a.agedAt[recovery][id]; s.Aged > was {
			a.failf("D4", "shard %d has aged from %d to %d, though the recovery is not confirmed", id, was, s.Aged)
		}
	}
}

func (a *aftermath) answered(x *Exchange, r *api.Response, m *shardmap.Map) {
	request := x.request
	if r.Code != api.Code_OK || request.To != "" || request.Admin != nil || m == nil || !m.HasShard(x.shard) {
		return
	}
	switch {
	case request.Write != nil:
		a.written(x, request.Write, r)
	case request.Lookup.GetFilter().GetKind() == api.Filter_CURSOR:
		a.loaded(x, request.Lookup.Filter.Name, r)
	case request.Scan != nil:
		covered := record.Range{From: record.Offset(request.Scan.GetFrom()), To: record.Offset(r.Next)}
		if request.Scan.Backward {
			covered = record.Range{From: record.Offset(max(r.Next, r.Horizon)), To: record.Offset(r.End)}
		}
		a.shown(x.shard, m.Shards[x.shard], request.Scan.Filter, covered, r.Entries, saidRemovedBelow(request.Scan, r))
	}
}

// saidRemovedBelow returns the offset below which an answer tells its reader that events may be gone.
func saidRemovedBelow(scan *api.Scan, r *api.Response) record.Offset {
	switch {
	case scan.Filter.GetKind() != api.Filter_STREAM:
		return record.Offset(r.ThinnedBelow)
	case scan.From == nil:
		return record.Offset(r.Horizon)
	}
	return 0 // A read of one stream from a cursor must fail instead.
}

func (a *aftermath) written(x *Exchange, w *api.Write, r *api.Response) {
	for i, event := range w.Events {
		a.tell(x.shard, &api.Entry{Name: w.Name, Epoch: r.Epoch, Offset: r.Offset + uint64(i), Data: event})
	}
	if w.Cursor != nil {
		a.revisions[w.Name] = append(a.revisions[w.Name], acknowledged{r.Offset + 1, a.Now()})
	}
	if i, known := a.find(x.shard, record.Offset(r.Offset)); known && a.told[x.shard][i].Epoch != record.Epoch(r.Epoch) && r.Epoch != 0 {
		a.failf("D1", "a write was acknowledged in epoch %d at the offset of %v", r.Epoch, a.told[x.shard][i])
	}
}

func (a *aftermath) loaded(x *Exchange, key string, r *api.Response) {
	newest := highestBefore(a.revisions[key], x.sent)
	if i, known := a.find(x.shard, record.Offset(newest-1)); r.Revision == 0 && (!known || len(a.told[x.shard][i].Record.Data()) == 0) {
		return // That write may have deleted it.
	}
	if r.Revision < newest && !r.Unsure && !a.confirmed {
		a.failf("D3", "the value %q has gone back from revision %d to %d in silence", key, newest, r.Revision)
	}
}

func (a *aftermath) find(shard record.ShardID, offset record.Offset) (int, bool) {
	return slices.BinarySearchFunc(a.told[shard], offset, func(e *entry, offset record.Offset) int { return cmp.Compare(e.Offset, offset) })
}

// tell notes that a client was told of a sure event.
func (a *aftermath) tell(shard record.ShardID, e *api.Entry) {
	i, known := a.find(shard, record.Offset(e.Offset))
	if !known {
		event := record.Entry{Epoch: record.Epoch(e.Epoch), Offset: record.Offset(e.Offset), Record: record.New(record.Event, e.Name, record.Origin{}, false, e.Data)}
		a.told[shard] = slices.Insert(a.told[shard], i, &entry{Entry: event, shard: shard})
	} else if was := a.told[shard][i]; string(was.Record.Name()) != e.Name || !bytes.Equal(was.Record.Data(), e.Data) {
		a.failf("D1", "an event of %q passes for sure in the place of %v", e.Name, was)
	}
}

// shown checks the entries that are said to be all that a filter picks in a range.
func (a *aftermath) shown(shard record.ShardID, s *shardmap.Shard, f *api.Filter, covered record.Range, entries []*api.Entry, saidRemovedBelow record.Offset) {
	got := map[record.Offset]bool{}
	for _, e := range entries {
		if got[record.Offset(e.Offset)] = true; e.Kind == api.Entry_EVENT && !e.Unsure {
			a.tell(shard, &api.Entry{Name: cmp.Or(e.Name, f.GetName()), Epoch: e.Epoch, Offset: e.Offset, Data: e.Data})
		}
	}
	first, _ := a.find(shard, covered.From)
	for _, e := range a.told[shard][first:] {
		if e.Offset >= covered.To {
			break
		}
		if e.Offset < saidRemovedBelow && a.before != nil && e.Offset < a.before.Floors(shard).Of(e.Record.Name()) {
			continue // It was gone before the disaster, and the reader is told so.
		}
		// Only a reader that has asked for unsure records gets into their range.
		if e.Record.Kind() == record.Event && e.matches(f) && !got[e.Offset] && !s.Unsure.Has(e.Offset) && !a.mayBeRemoved(e, s) {
			a.failf("D2", "a reader of %d to %d was not told that it lacks %v", covered.From, covered.To, e)
		}
	}
}

func (a *aftermath) mayBeRemoved(e *entry, s *shardmap.Shard) bool {
	return e.Offset < s.Floors().Of(e.Record.Name()) || slices.ContainsFunc(a.removals[string(e.Record.Name())], func(removal record.Entry) bool {
		return removal.Offset > e.Offset && !s.Unsure.Has(removal.Offset)
	})
}

// IsSurelyRemoved is IsRemoved for after WaiveLost. It counts only a trim or a deletion that asked
// for this event, that its epoch has kept, and that the map knows to be committed, and neither lost nor unsure.
func (c *Checker) IsSurelyRemoved(shard record.ShardID, event record.Entry) bool {
	a := c.ledger.aftermath
	s := a.newest.Shards[shard]
	return slices.ContainsFunc(a.removals[string(event.Record.Name())], func(removal record.Entry) bool {
		for epoch, start := range a.epochs[shard] {
			if epoch > removal.Epoch && start <= removal.Offset {
				return false
			}
		}
		return event.Offset < streams.Asked(removal) && removal.Offset < s.Committed() && !s.LostOrUnsure().Has(removal.Offset)
	})
}
