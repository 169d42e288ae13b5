// Package backup copies a running cluster's events, saved cursors, fences and other state
// machines to a file, and from there into a new cluster.
//
// Both are done with the ordinary client, so the protocol knows only of a hold on retention.
// Take reads each shard as any reader would, and Restore appends what was read.
// A restored event therefore has a new position, in a cluster with a new id. Every
// cursor names its cluster, so one from before the restore is refused, and can
// never be mistaken for a place in the new log. Restore translates the cursors
// that were saved in the cluster, and marks those that must say resync first.
//
// The shards are copied side by side, in rounds. The new cluster takes what it gets first
// for the oldest history, so one shard after another would let a limit remove whole shards.
//
// Registrations are left out. A lease says that its holder was alive a moment
// ago, and no backup can know that.
package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Rounds is how many turns each shard has. The last holds every shard's newest records.
const Rounds = 32

// Take gives send the parts of a backup, in order.
func Take(ctx context.Context, c *client.Client, send func(*api.BackupPart) error) error {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	release := c.HoldRetention(ctx)
	defer release()
	t := taking{client: c, cluster: cluster, send: send, copied: new(nameFilter), firstFloors: make([]record.Floors, cluster.Shards)}
	firstPages, err := t.horizons(ctx)
	if err != nil {
		return err
	}
	header := &api.BackupPart_Header{Cluster: cluster.ID, Shards: uint32(cluster.Shards), UnixMs: time.Now().UnixMilli()}
	if header.Namespaces, err = takeNamespaces(ctx, c); err != nil {
		return fmt.Errorf("reading the namespaces: %w", err)
	}
	t.namespaces = header.Namespaces
	if err := send(&api.BackupPart{Part: &api.BackupPart_Header_{Header: header}}); err != nil {
		return err
	}
	// Cursors and states go first, so that none points past the events that are read afterwards.
	if err := t.cursors(ctx); err != nil {
		return fmt.Errorf("reading the saved cursors: %w", err)
	}
	if err := t.states(ctx); err != nil {
		return err
	}
	for _, page := range firstPages {
		if err := send(&api.BackupPart{Part: &api.BackupPart_Page_{Page: page}}); err != nil {
			return err
		}
	}
	if err := t.shards(ctx); err != nil {
		return err
	}
	// Fences go last, so that none is below the token of an event or a cursor that was read.
	if err := t.fences(ctx); err != nil {
		return fmt.Errorf("reading the fences: %w", err)
	}
	return send(&api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: t.events}}})
}

type taking struct {
	client  *client.Client
	cluster client.Cluster
	send    func(*api.BackupPart) error
	events  uint64
	// copied has the streams with events so far, and firstFloors each shard's floors at the start. See floors.go.
	copied      *nameFilter
	firstFloors []record.Floors
	namespaces  []*api.Namespace
	groups      GroupPrefixes
}

// horizons notes where each shard begins, so that whatever retention removes from then on shows.
// It asks all at once, since one that is down would keep the others' from being noted in time.
func (t *taking) horizons(ctx context.Context) (pages []*api.BackupPart_Page, _ error) {
	horizons, errs := make([]uint64, t.cluster.Shards), make([]error, t.cluster.Shards)
	var reading sync.WaitGroup
	for id := range horizons {
		reading.Go(func() {
			horizons[id], errs[id] = t.horizon(ctx, uint32(id))
		})
	}
	reading.Wait()
	for id, err := range errs {
		if _, gap := errors.AsType[*client.GapError](err); gap {
			continue // It begins with a loss, and its first page will say where.
		} else if err != nil {
			return nil, fmt.Errorf("reading shard %d: %w", id, err)
		}
		pages = append(pages, &api.BackupPart_Page{Shard: uint32(id), Horizon: horizons[id]})
	}
	return pages, nil
}

// A node lets only a few reads wait for shards that are down. The others try again for as long as those wait.
const stalledPatience, stalledRest = 30 * time.Second, 250 * time.Millisecond

func outwaitStall[T any](read func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(stalledRest) {
		answer, err := read()
		if !errors.Is(err, clientcore.ErrStalled) || time.Since(began) > stalledPatience {
			return answer, err
		}
	}
}

func (t *taking) read(ctx context.Context, shard uint32, options client.ReadOptions) (client.Page, error) {
	return outwaitStall(func() (client.Page, error) { return t.client.ReadShard(ctx, shard, options) })
}

func (t *taking) horizon(ctx context.Context, shard uint32) (uint64, error) {
	page, err := t.read(ctx, shard, client.ReadOptions{Limit: 1, IncludeUnsure: true, SkipTrimmed: true})
	t.firstFloors[shard], _ = splitFloors(page)
	return page.Horizon, err
}

func (t *taking) cursors(ctx context.Context) error {
	cursors, err := outwaitStall(func() (map[string]client.Cursor, error) { return t.client.SavedCursors(ctx) })
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(cursors)) {
		saved, p := LocateCursor(t.cluster, name, cursors[name])
		for i := range p.Next {
			if err := t.followFork(ctx, p, i, saved); err != nil {
				return err
			}
		}
		if err := t.send(&api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: saved}}); err != nil {
			return err
		}
	}
	return nil
}

// LocateCursor says where a cursor goes on, if it is of one shard, or of the streams of all. Any other value is kept as it is.
// The two results share their offsets.
func LocateCursor(cluster client.Cluster, name string, cursor client.Cursor) (*api.BackupPart_SavedCursor, place.Place) {
	saved := &api.BackupPart_SavedCursor{Name: name, Overtaken: cluster.Overtaken(cursor)}
	p, err := place.Parse(string(cursor))
	switch {
	case err != nil || p.Cluster != cluster.ID:
		p.Next, saved.Value = nil, append([]byte{}, cursor...)
	case slices.Contains(p.Next, place.NotBegun):
		p.Next = nil
	case len(p.Next) == 1 && p.First < uint32(cluster.Shards):
		saved.Shard, saved.Next = p.First, &p.Next[0]
	case len(p.Next) == cluster.Shards && p.First == 0 && p.Source <= place.LogSource:
		saved.Nexts = p.Next
	default:
		p.Next = nil
	}
	return saved, p
}

// followFork moves p's i-th offset, if it is of another history, to where a watch would go on after its resync.
func (t *taking) followFork(ctx context.Context, p place.Place, i int, saved *api.BackupPart_SavedCursor) error {
	other, shard := t.cluster, p.First+uint32(i)
	if other.History = p.History(i); other.History == t.cluster.History {
		return nil
	}
	_, err := t.read(ctx, shard, client.ReadOptions{After: other.CursorAt(shard, p.Next[i]), Limit: 1, IncludeUnsure: true})
	if gap, ok := errors.AsType[*client.GapError](err); ok {
		p.Next[i], saved.Overtaken = gap.Next, true
		return nil
	}
	return err
}

func (t *taking) fences(ctx context.Context) error {
	fences, err := outwaitStall(func() ([]client.KeptFence, error) { return t.client.Fences(ctx, "") })
	for _, f := range fences {
		if err := t.send(&api.BackupPart{Part: &api.BackupPart_Fence{Fence: f.Message()}}); err != nil {
			return err
		}
	}
	return err
}

// A takingShard is how far a shard has been copied.
type takingShard struct {
	id uint32
	// end is where its log ended at the first read, or unknownEnd. If retention gets
	// there first, nothing of the copy can be restored, so the shard begins again.
	next, end, horizon uint64
}

const unknownEnd = math.MaxUint64

// lastTries is how often a shard may begin again after the last round.
const lastTries = 3

// shards sends each shard's events, up to where its log ended at the first read.
func (t *taking) shards(ctx context.Context) error {
	shards := make([]takingShard, t.cluster.Shards)
	for id := range shards {
		shards[id] = takingShard{id: uint32(id), end: unknownEnd}
		if err := t.findEnds(ctx, &shards[id]); err != nil {
			return fmt.Errorf("reading shard %d: %w", id, err)
		}
	}
	for left := uint64(Rounds); left > 0; left-- {
		for id := range shards {
			if err := t.turn(ctx, &shards[id], left); err != nil {
				return fmt.Errorf("reading shard %d: %w", id, err)
			}
		}
	}
	for id := range shards {
		if err := t.finish(ctx, &shards[id]); err != nil {
			return fmt.Errorf("reading shard %d: %w", id, err)
		}
	}
	return nil
}

// finish copies a shard in one turn, if retention overtook it in the last round.
func (t *taking) finish(ctx context.Context, s *takingShard) error {
	for tries := 0; s.end == unknownEnd; tries++ {
		if tries == lastTries {
			return errors.New("retention removes its events faster than they can be copied")
		}
		if err := t.turn(ctx, s, 1); err != nil {
			return err
		}
	}
	return nil
}

func (t *taking) findEnds(ctx context.Context, s *takingShard) error {
	for s.end == unknownEnd {
		if err := t.page(ctx, s, 1); err != nil {
			return err
		}
	}
	return nil
}

// turn sends a share of what is left of a shard. It rounds down, so that the newest record is in the last.
func (t *taking) turn(ctx context.Context, s *takingShard, turnsLeft uint64) error {
	if err := t.findEnds(ctx, s); err != nil {
		return err
	}
	for stop := s.next + (max(s.end, s.next)-s.next)/turnsLeft; s.next < stop; {
		if err := t.page(ctx, s, int(min(stop-s.next, math.MaxInt32))); err != nil {
			return err
		}
	}
	return nil
}

// page sends at most limit records, or a gap. The first that succeeds only finds the log's two ends.
func (t *taking) page(ctx context.Context, s *takingShard, limit int) error {
	options := client.ReadOptions{Limit: limit, IncludeUnsure: true, SkipTrimmed: true}
	if s.next > 0 || s.end != unknownEnd {
		options.After = t.cluster.CursorAt(s.id, s.next)
	}
	page, err := t.read(ctx, s.id, options)
	part := &api.BackupPart_Page{Shard: s.id, End: page.End}
	switch gap, _ := errors.AsType[*client.GapError](err); {
	case gap != nil && errors.Is(err, client.ErrTrimmed):
		if s.next, s.horizon = gap.Next, gap.Next; s.next >= s.end {
			s.end = unknownEnd
		}
	case gap != nil && t.wasRecovered(ctx):
		return errors.New("the cluster was recovered while it was being read: take the backup again")
	case gap != nil:
		s.next, part.LostUntil, part.LossUnaccepted = gap.Next, gap.Next, gap.Unaccepted
	case err != nil:
		return err
	case s.end == unknownEnd:
		s.next, s.end, s.horizon = max(s.next, page.Horizon), page.End, page.Horizon
	default:
		s.next, part.Events = page.Next, eventsBelow(page, s.end)
		t.noteRemoved(part, page, s.end)
	}
	part.Horizon = s.horizon
	t.events += uint64(len(part.Events))
	return t.send(&api.BackupPart{Part: &api.BackupPart_Page_{Page: part}})
}

// wasRecovered reports whether the cluster has begun another history since the backup began.
func (t *taking) wasRecovered(ctx context.Context) bool {
	now, err := t.client.Cluster(ctx)
	return err == nil && now.History != t.cluster.History
}

// eventsBelow stops at end and not with the page, because a page can end in the
// middle of a batch, and a log never does.
func eventsBelow(page client.Page, end uint64) (events []*api.Event) {
	for _, e := range page.Events {
		if e.Type == client.Appended && e.Offset < end {
			events = append(events, &api.Event{Stream: e.Name, Data: e.Data, Epoch: e.Epoch, Offset: e.Offset, Unsure: e.Unsure, TimeMs: e.UnixMs(), Headers: e.Headers})
		}
	}
	return events
}
