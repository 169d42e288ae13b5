// Package salvage makes a backup without a running cluster: from data directories (disks.go),
// or from an archive (archive.go). It asks no node anything.
//
// Either gives a map, and for each shard a checkpoint and some pieces of its log. The events are
// copied from those, and the saved cursors and other state are what replaying them leads to (state.go).
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Remains is what is left of a cluster.
type Remains struct {
	// Unread says which shards of an archive lack their newest snapshot. Each also counts as a loss.
	Unread []error
	// Backlog is what an archive shows that it had yet to get.
	Backlog Backlog
	// known has only the cluster's id, histories and shards for sure.
	known      *shardmap.Map
	namespaces []shardmap.Namespace
	// unconfirmed says that the cluster may have changed those since.
	unconfirmed bool
	// halfRestored says that a restore into it had not ended.
	halfRestored bool
	// endedInDoubt says that one had just ended, with a doubt that known lacks.
	endedInDoubt bool
	shards       []shardRemains

	// Spared is set by each iteration of Parts. It counts, by stream, the first events that an unsure trim or deletion would have removed.
	Spared map[string]int
	// Lacks is set likewise. It says which records are missing, beside those whose loss was accepted.
	Lacks []error
}

type shardRemains struct {
	floors record.Floors
	saved  shardlog.SavedState
	// pieces is in order, from the horizon or before it, and none overlap.
	pieces []piece
	// skipped has the offsets between epochs that no piece covers, as far as the map lacks them.
	skipped record.Ranges
	// Whatever the pieces lack below end is a loss. Records from unsureFrom on may never have been committed.
	end, unsureFrom record.Offset
	// unreached lies between the last piece and the checkpoint, if that is ahead. Its trims and deletions
	// are not obeyed, since the events that made them safe are missing.
	unreached record.Range
	// uploadedSince has the offsets that come from an archive's packs which are newer than the disks' map.
	uploadedSince record.Ranges
	// openEnded says that the cluster may have acknowledged writes beyond the end, as with any archive that has no final marker.
	openEnded bool
	// lastEventMs is the time of the newest event that has been copied.
	lastEventMs int64
}

// A piece is some consecutive records. read gives them a batch at a time, perhaps with others, and fails with errGone if it never can.
type piece struct {
	record.Range
	read func(take func(batch) error) error
}

// A batch is some records of a piece. void has offsets among them that had none when they were archived.
type batch struct {
	entries []record.Entry
	void    record.Ranges
}

// skipped returns the void offsets that were skipped between epochs. Any others are lost, whether or not the map says so.
func (b batch) skipped(info *shardmap.Shard) (skipped record.Ranges) {
	for _, void := range b.void {
		for _, r := range info.Lost.Gaps(void) {
			if info.FitsSkips(r) {
				skipped = skipped.Add(r)
			}
		}
	}
	return skipped
}

var (
	errGone     = errors.New("the records are gone")
	errUnwanted = errors.New("no more parts are wanted")
)

// Parts yields those of a backup, or ends with an error. Each iteration reads all the remains again.
func (r *Remains) Parts() iter.Seq2[*api.BackupPart, error] {
	return func(yield func(*api.BackupPart, error) bool) {
		r.Spared, r.Lacks = map[string]int{}, nil
		c := copying{Remains: r, send: func(part *api.BackupPart) error {
			if !yield(part, nil) {
				return errUnwanted
			}
			return nil
		}}
		if err := c.run(); err != nil && !errors.Is(err, errUnwanted) {
			yield(nil, err)
		}
	}
}

type copying struct {
	*Remains
	send   func(*api.BackupPart) error
	states []*state
	groups backup.GroupPrefixes
	events uint64

	unsureState []string
	// timersInDoubt says that a timer may have ended by a record which the state lacks. None then fires until an operator confirms.
	timersInDoubt bool
}

func (c *copying) run() error {
	header := &api.BackupPart_Header{Cluster: c.known.Cluster, Shards: uint32(len(c.shards)), UnixMs: time.Now().UnixMilli()}
	for _, n := range c.namespaces {
		if !n.Removed {
			header.Namespaces = append(header.Namespaces, n.Wire())
		}
	}
	if err := c.send(&api.BackupPart{Part: &api.BackupPart_Header_{Header: header}}); err != nil {
		return err
	}
	passes := []func(record.ShardID) error{c.begin, c.sendState}
	for round := range backup.Rounds {
		passes = append(passes, func(id record.ShardID) error { return c.turn(id, round) })
	}
	for _, pass := range append(passes, c.finish) {
		for id := range c.shards {
			if err := pass(record.ShardID(id)); err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
		}
	}
	end := &api.BackupPart_End{Events: c.events, Unconfirmed: c.unconfirmed || c.timersInDoubt, StateInDoubt: c.known.Doubts().State != 0 || c.endedInDoubt}
	end.StateInDoubt = end.StateInDoubt || slices.ContainsFunc(c.states, (*state).hasPassedAHole)
	end.OffsetLead = uint64(c.known.Lead())
	end.UnsureState, end.HalfRestored = c.unsureState, c.halfRestored
	return c.send(&api.BackupPart{Part: &api.BackupPart_End_{End: end}})
}

func (c *copying) endOf(id record.ShardID) record.Offset {
	return max(c.shards[id].end, c.states[id].next)
}

func (c *copying) sendPage(id record.ShardID, page *api.BackupPart_Page) error {
	page.Shard, page.Horizon = uint32(id), uint64(c.known.Shards[id].Horizon)
	page.End = uint64(c.endOf(id))
	c.events += uint64(len(page.Events))
	return c.send(&api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
}

// begin works out a shard's last state, which says what is trimmed, and sends its horizon and its losses.
func (c *copying) begin(id record.ShardID) error {
	s, info := &c.shards[id], c.known.Shards[id]
	st, err := newState(id, s.saved, *info, s.unsureFrom)
	if c.states = append(c.states, st); err != nil {
		return err
	}
	pages, accounted := []*api.BackupPart_Page{{Removed: backup.Risen(s.floors)}}, s.skipped.Union(info.Void())
	for _, lost := range info.Lost {
		if lost.To > info.Horizon && len(info.Skipped.Gaps(lost)) > 0 {
			pages = append(pages, &api.BackupPart_Page{LostUntil: uint64(lost.To)})
		}
	}
	for _, p := range s.pieces {
		if accounted = accounted.Add(p.Range); p.To > st.next {
			err := st.replay(p)
			if err != nil && !errors.Is(err, errGone) {
				return err
			}
			if err != nil {
				st.lacksRecords, st.firstLacking = true, min(st.firstLacking, max(p.From, s.saved.Next))
			}
		}
	}
	// The records that would bring the checkpoint up to date are needed even if they have expired.
	for _, gap := range accounted.Gaps(record.Range{From: min(s.saved.Next, info.Horizon), To: max(s.end, info.Horizon)}) {
		if pages = append(pages, c.lack(id, gap, "are missing")); gap.To > s.saved.Next {
			st.firstLacking = min(st.firstLacking, max(gap.From, s.saved.Next))
		}
	}
	for _, gap := range accounted.Gaps(c.onlyHeads(id)) {
		pages = append(pages, c.lackHeads(id, gap, "are missing"))
	}
	if st.thinned.To > 0 {
		pages = append(pages, c.lack(id, st.thinned, "were thinned out after the last saved state, so values, fences, groups and trims may lack changes"))
	}
	st.lacksRecords = st.lacksRecords || slices.ContainsFunc(pages, (*api.BackupPart_Page).GetLossUnaccepted)
	var firstLoss uint64
	if i := slices.IndexFunc(info.Lost, info.HasLoss); i >= 0 && s.unreached.To == 0 { // Otherwise some trims are not obeyed.
		firstLoss = uint64(info.Lost[i].To)
	}
	for _, page := range append(pages, backup.TrimPages(st.machines.Trims().All(), firstLoss)...) {
		if err := c.sendPage(id, page); err != nil {
			return err
		}
	}
	return nil
}

// lack returns the page that reports a loss which nobody has accepted.
func (c *copying) lack(id record.ShardID, span record.Range, why string) *api.BackupPart_Page {
	c.Lacks = append(c.Lacks, fmt.Errorf("shard %d: the records from offset %d to %d %s", id, span.From, span.To-1, why))
	return &api.BackupPart_Page{LostUntil: uint64(span.To), LossUnaccepted: true}
}

// onlyHeads returns the offsets of which a backup needs nothing but the stubs.
func (c *copying) onlyHeads(id record.ShardID) record.Range {
	info := c.known.Shards[id]
	end := min(info.Horizon, c.shards[id].saved.Next)
	return record.Range{From: min(info.Base(), end), To: end}
}

// lackHeads is lack for some of those. No reader misses an event, so the restored shard gets no loss.
func (c *copying) lackHeads(id record.ShardID, span record.Range, why string) *api.BackupPart_Page {
	page := c.lack(id, span, why+", so streams whose events have all expired may lack their heads")
	page.LostUntil = 0
	return page
}

// turn sends a shard's share of one round.
func (c *copying) turn(id record.ShardID, round int) error {
	pieces := c.shards[id].pieces
	for _, p := range pieces[len(pieces)*round/backup.Rounds : len(pieces)*(round+1)/backup.Rounds] {
		err := p.read(func(b batch) error { return c.sendEvents(id, p.Range, b.entries) })
		if errors.Is(err, errGone) && p.To <= c.onlyHeads(id).To {
			err = c.sendPage(id, c.lackHeads(id, p.Range, "can't all be read"))
		} else if errors.Is(err, errGone) {
			err = c.sendPage(id, c.lack(id, p.Range, "can't all be read"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finish reports the losses that follow all events, or that only the copying has shown.
func (c *copying) finish(id record.ShardID) error {
	if purged := c.states[id].purgedSince; purged.To > 0 {
		return c.sendPage(id, c.lack(id, purged, "have been thinned out in the archive since the disks were last written"))
	}
	if info := c.known.Shards[id]; c.shards[id].openEnded {
		end := info.Lost.Reach(max(c.endOf(id), info.Horizon))
		return c.sendPage(id, &api.BackupPart_Page{LostUntil: uint64(end) + 1, OpenEnded: true})
	}
	return nil
}

func (c *copying) sendEvents(id record.ShardID, within record.Range, entries []record.Entry) error {
	const pageBytes = 1 << 20
	st, page, size := c.states[id], new(api.BackupPart_Page), 0
	removal, trims, base := record.Removal{Floors: c.shards[id].floors}, st.machines.Trims(), st.info.Base()
	startOf := func(stream []byte) record.Offset {
		trim := trims.Of(string(stream))
		if unreached := c.shards[id].unreached; unreached.To > 0 {
			trim.Before = trim.Purged(unreached.From)
		}
		return max(st.info.Horizon, removal.Floors.Of(stream), trim.Before)
	}
	removed := backup.Removed{}
	send := func() error {
		page.Removed = removed.List()
		clear(removed)
		return c.sendPage(id, page)
	}
	for _, e := range entries {
		if e.Offset < max(within.From, base) || e.Offset >= within.To {
			continue
		}
		if size >= pageBytes {
			if err := send(); err != nil {
				return err
			}
			page, size = new(api.BackupPart_Page), 0
		}
		if st.isStrayStub(e) && e.Offset >= startOf(e.Record.Name()) {
			page.ThinnedBelow = uint64(e.Offset) + 1
			continue
		}
		// Only a stub may tell of a later floor. That took the stream's earlier events too, and a hole would follow them.
		if below := st.removedBelow(e); below > 0 && below > startOf(e.Record.Name()) {
			page.Floors, size = append(page.Floors, &api.BackupPart_Floor{Name: string(e.Record.Name()), Offset: uint64(below)}), size+len(e.Record)
			if c.shards[id].uploadedSince.Has(e.Offset) { // The cluster outlived these disks, so they may lack what made that removal safe.
				st.purgedSince = record.Range{From: min(e.Offset, cmp.Or(st.purgedSince, within).From), To: e.Offset + 1}
			}
		}
		if removal.Removes(e) || e.Record.Kind() == record.Deleted || e.Record.IsOfStream() && e.Offset < startOf(e.Record.Name()) {
			if page.ThinnedBelow = uint64(e.Offset) + 1; e.Record.IsOfStream() {
				c.groups.NoteRemoved(page, string(e.Record.Name()), page.ThinnedBelow)
			}
			if e.Record.IsOfStream() && !st.info.IsVoid(e) {
				removed.Add(&api.BackupPart_Floor{Name: string(e.Record.Name()), Offset: page.ThinnedBelow, Deleted: e.Record.EndsStream()})
				size += len(e.Record.Name())
			}
			continue
		} else if e.Record.Kind() != record.Event {
			continue
		}
		if name := string(e.Record.Name()); e.Offset < st.perhapsRemoved[name].Before {
			if c.Spared[name]++; c.Spared[name] == 1 {
				page.LeftOut = append(page.LeftOut, &api.BackupPart_Floor{Name: name, Offset: uint64(st.perhapsRemoved[name].At) + 1})
			}
		}
		if e.Offset < st.info.Fork.At {
			st.lastEvents[string(e.Record.Name())] = e.Offset
		}
		fields := e.Record.Fields()
		headers, _ := fields.Get(record.TagHeaders)
		c.shards[id].lastEventMs = max(c.shards[id].lastEventMs, fields.Time())
		page.Events = append(page.Events, &api.Event{
			Stream: string(e.Record.Name()), Data: e.Record.Data(), Epoch: uint64(e.Epoch), Offset: uint64(e.Offset), TimeMs: fields.Time(), Headers: api.DecodeHeaders(headers),
			Unsure: st.info.Unsure.Has(e.Offset),
		})
		size += len(e.Record)
	}
	return send()
}
