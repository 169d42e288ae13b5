// Package salvage makes a backup without a running cluster: from data directories (disks.go),
// or from an archive (archive.go). It asks no node anything.
//
// Either gives a map, and for each shard a checkpoint and some pieces of its log. The events are
// copied from those, and the saved cursors and other state are what replaying them leads to (state.go).
package salvage

import (
	"errors"
	"fmt"
	"iter"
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
	// known has only the cluster's id, histories and shards for sure.
	known      *shardmap.Map
	namespaces []shardmap.Namespace
	shards     []shardRemains

	// Spared is set by each iteration of Parts. It counts, by stream, the first events that an unsure trim or deletion would have removed.
	Spared map[string]int
}

type shardRemains struct {
	floors record.Floors
	saved  shardlog.SavedState
	// pieces is in order, from the horizon on, and none overlap.
	pieces []piece
	// Whatever the pieces lack below end is a loss. Records from unsureFrom on may never have been committed.
	end, unsureFrom record.Offset
}

// A piece is some consecutive records. read gives them a page at a time, perhaps with others, and fails with errGone if it never can.
type piece struct {
	record.Range
	read func(take func([]record.Entry) error) error
}

var (
	errGone     = errors.New("the records are gone")
	errUnwanted = errors.New("no more parts are wanted")
)

// Parts yields those of a backup, or ends with an error. Each iteration reads all the remains again.
func (r *Remains) Parts() iter.Seq2[*api.BackupPart, error] {
	return func(yield func(*api.BackupPart, error) bool) {
		r.Spared = map[string]int{}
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
	for _, pass := range passes {
		for id := range c.shards {
			if err := pass(record.ShardID(id)); err != nil {
				return fmt.Errorf("shard %d: %w", id, err)
			}
		}
	}
	return c.send(&api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: c.events}}})
}

func (c *copying) sendPage(id record.ShardID, page *api.BackupPart_Page) error {
	page.Shard, page.Horizon = uint32(id), uint64(c.known.Shards[id].Horizon)
	page.End = uint64(max(c.shards[id].end, c.states[id].next))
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
	pages, accounted := []*api.BackupPart_Page{{}}, record.Ranges{}
	for _, lost := range info.Lost {
		if accounted = accounted.Add(lost); lost.To > info.Horizon && len(info.Skipped.Gaps(lost)) > 0 {
			pages = append(pages, &api.BackupPart_Page{LostUntil: uint64(lost.To)})
		}
	}
	// Below the default namespace's floor, the records that would bring the checkpoint up to date may be gone.
	missing := accounted.Gaps(record.Range{From: s.saved.Next, To: s.floors.Of(nil)})
	for _, p := range s.pieces {
		if accounted = accounted.Add(p.Range); p.To > st.next {
			if err := st.replay(p); err != nil && !errors.Is(err, errGone) {
				return err
			}
		}
	}
	for _, gap := range append(missing, accounted.Gaps(record.Range{From: info.Horizon, To: s.end})...) {
		pages = append(pages, &api.BackupPart_Page{LostUntil: uint64(gap.To), LossUnaccepted: true})
	}
	for _, page := range pages {
		if err := c.sendPage(id, page); err != nil {
			return err
		}
	}
	return nil
}

// turn sends a shard's share of one round.
func (c *copying) turn(id record.ShardID, round int) error {
	pieces := c.shards[id].pieces
	for _, p := range pieces[len(pieces)*round/backup.Rounds : len(pieces)*(round+1)/backup.Rounds] {
		err := p.read(func(entries []record.Entry) error { return c.sendEvents(id, p.Range, entries) })
		if errors.Is(err, errGone) {
			err = c.sendPage(id, &api.BackupPart_Page{LostUntil: uint64(p.To), LossUnaccepted: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *copying) sendEvents(id record.ShardID, within record.Range, entries []record.Entry) error {
	const pageBytes = 1 << 20
	st, page, size := c.states[id], new(api.BackupPart_Page), 0
	removal, trims := record.Removal{Floors: c.shards[id].floors}, st.machines.Trims()
	for _, e := range entries {
		if e.Offset < within.From || e.Offset >= within.To {
			continue
		}
		if removal.Removes(e) || e.Record.Kind() == record.Deleted || e.Record.IsOfStream() && e.Offset < trims.Of(string(e.Record.Name())).Before {
			if page.ThinnedBelow = uint64(e.Offset) + 1; e.Record.IsOfStream() {
				c.groups.NoteRemoved(page, string(e.Record.Name()), page.ThinnedBelow)
			}
			continue
		} else if e.Record.Kind() != record.Event {
			continue
		}
		spared := e.Offset < st.perhapsRemoved[string(e.Record.Name())]
		if spared {
			c.Spared[string(e.Record.Name())]++
		}
		fields := e.Record.Fields()
		headers, _ := fields.Get(record.TagHeaders)
		page.Events = append(page.Events, &api.Event{
			Stream: string(e.Record.Name()), Data: e.Record.Data(), Epoch: uint64(e.Epoch), Offset: uint64(e.Offset), TimeMs: fields.Time(), Headers: api.DecodeHeaders(headers),
			Unsure: spared || st.info.Unsure.Has(e.Offset),
		})
		if size += len(e.Record); size >= pageBytes {
			if err := c.sendPage(id, page); err != nil {
				return err
			}
			page, size = new(api.BackupPart_Page), 0
		}
	}
	return c.sendPage(id, page)
}
