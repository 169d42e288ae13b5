// Package backup copies a running cluster's events, saved cursors, fences and other state
// machines to a file, and from there into a new cluster.
//
// Both are done with the ordinary client, but for a hold on retention, a cut and a claim.
// Take cuts every shard at one moment (moment.go) and reads the events before that, and Restore appends them.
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
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/operator"
)

// Rounds is how many turns each shard has. The last holds every shard's newest records.
const Rounds = 32

// Take gives send the parts of a backup, in order, from any goroutine. It holds about readAhead bytes of events that have yet to be sent.
func Take(ctx context.Context, c *client.Client, readAhead int, send func(*api.BackupPart) error) error {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	release := operator.New(c).HoldRetention(ctx)
	defer release()
	t := taking{client: c, cluster: cluster, send: send, readAhead: readAhead, copied: new(nameFilter), copiedAfterLoss: new(nameFilter)}
	for id := range uint32(cluster.Shards) {
		t.shards = append(t.shards, &takingShard{id: id, stretchRecords: firstStretch, voided: record.Floors{{}}})
	}
	if err := t.horizons(ctx); err != nil {
		return err
	}
	header := &api.BackupPart_Header{Cluster: cluster.ID, Shards: uint32(cluster.Shards), UnixMs: time.Now().UnixMilli()}
	if err := send(&api.BackupPart{Part: &api.BackupPart_Header_{Header: header}}); err != nil {
		return err
	}
	if err := t.eachShard(func(s *takingShard) error { return t.sendPage(s, new(api.BackupPart_Page)) }); err != nil {
		return err
	}
	if err := t.copyEvents(ctx); err != nil {
		return err
	}
	if err := t.sideBySide(max(t.window, 1), func(s *takingShard) error { return t.copyHeads(ctx, s) }); err != nil {
		return err
	}
	if err := t.eachShard(t.finish); err != nil {
		return err
	}
	end := &api.BackupPart_End{Events: t.events, Namespaces: t.namespaces, Apart: !t.together, Unconfirmed: t.unconfirmed, StateInDoubt: t.inDoubt}
	end.OffsetLead = t.lead
	end.HalfRestored = t.halfRestored
	for _, s := range t.shards {
		end.UnsureState = append(end.UnsureState, s.moment.unsure...)
	}
	slices.Sort(end.UnsureState)
	return send(&api.BackupPart{Part: &api.BackupPart_End_{End: end}})
}

type taking struct {
	client  *client.Client
	cluster client.Cluster
	send    func(*api.BackupPart) error
	shards  []*takingShard
	// sending guards send and events.
	sending sync.Mutex
	events  uint64
	// window is how many stretches are read ahead, within readAhead bytes.
	window, readAhead int
	// passedHoles is set once pages have been read ahead of one with holes, as only those of the first moment are. See readahead.go.
	isFirstMoment, passedHoles bool
	// copied has the streams with events so far, and copiedAfterLoss those with any after their shard's first loss. See floors.go.
	copied, copiedAfterLoss *nameFilter
	// together says that the shards' moments are one, and namespaces has those of that time.
	together     bool
	namespaces   []*api.Namespace
	unconfirmed  bool
	inDoubt      bool
	halfRestored bool
	lead         uint64
	groups       GroupPrefixes
}

// A takingShard is how far a shard has been copied.
type takingShard struct {
	id     uint32
	moment *moment
	// outdated is set once some events of that moment may have gone before they were copied.
	outdated bool
	// removals counts the pages that showed that, and stretchRecords is how many records are expected to fit one.
	removals       int
	stretchRecords uint64
	// firstFloors has the floors from when the backup began.
	firstFloors                 record.Floors
	next, horizon, thinnedBelow uint64
	// voidBelow is above the events that were removed after they had been copied. voided has the NamespaceFloors that were last sent.
	voidBelow uint64
	voided    record.Floors
	// firstLoss is where that ends, or 0.
	firstLoss uint64
}

// noteRemoval is called when a page lacks what the backup's moment may have had.
func (s *takingShard) noteRemoval() {
	s.outdated = true
	s.removals++
}

func (t *taking) eachShard(do func(*takingShard) error) error {
	for _, s := range t.shards {
		if err := do(s); err != nil {
			return fmt.Errorf("reading shard %d: %w", s.id, err)
		}
	}
	return nil
}

// sideBySide is eachShard for so many at a time.
func (t *taking) sideBySide(limit int, do func(*takingShard) error) error {
	return sideBySide(len(t.shards), limit, func(shard uint32) error {
		if err := do(t.shards[shard]); err != nil {
			return fmt.Errorf("reading shard %d: %w", shard, err)
		}
		return nil
	})
}

// sideBySide calls do for so many shards at a time, until one fails. It returns the error of the lowest that has.
func sideBySide(shards, limit int, do func(shard uint32) error) error {
	errs := make([]error, shards)
	doing, failed := errgroup.WithContext(context.Background())
	doing.SetLimit(limit)
	for shard := 0; shard < shards && failed.Err() == nil; shard++ {
		doing.Go(func() error {
			errs[shard] = do(uint32(shard))
			return errs[shard]
		})
	}
	_ = doing.Wait() // It is among errs.
	return cmp.Or(errs...)
}

// horizons notes where each shard begins, so that whatever retention removes from then on shows.
// It asks all at once, since one that is down would keep the others' from being noted in time.
func (t *taking) horizons(ctx context.Context) error {
	return t.sideBySide(len(t.shards), func(s *takingShard) error { return t.horizon(ctx, s) })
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

func (t *taking) horizon(ctx context.Context, s *takingShard) error {
	page, err := outwaitStall(func() (client.Page, error) { return firstPage(ctx, t.client, s.id) })
	s.horizon = page.Horizon
	s.firstFloors, _ = splitFloors(page.Floors)
	return err
}

// firstPage reads past any loss with which a shard begins, since only a page gives the horizon and the floors.
func firstPage(ctx context.Context, c *client.Client, shard uint32) (client.Page, error) {
	for after := client.Cursor(""); ; {
		page, err := c.ReadShard(ctx, shard, client.ReadOptions{After: after, Limit: 1, IncludeUnsure: true, ListRemoved: true})
		gap, isGap := errors.AsType[*client.GapError](err)
		if !isGap || gap.Resume == after {
			return page, err
		}
		after = gap.Resume
	}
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

// maxMoments is how many a backup tries, before it settles for one of which it lacks events.
const maxMoments = 12

// copyEvents sends each shard's events up to the present. If some are removed first, as by a quota, it goes on to a
// later moment, at which they were gone anyway. Each time there is only what came since the last, so it catches up.
func (t *taking) copyEvents(ctx context.Context) error {
	for try := range maxMoments {
		t.isFirstMoment = try == 0
		if err := t.moveToNow(ctx); err != nil {
			return err
		}
		if err := t.copyRounds(ctx, max(uint64(Rounds)>>(2*try), 1)); err != nil {
			return err
		}
		if !(t.isFirstMoment && t.passedHoles) && !slices.ContainsFunc(t.shards, func(s *takingShard) bool { return s.outdated }) {
			break
		}
	}
	return nil
}

// finish sends what else a shard had at the backup's moment.
func (t *taking) finish(s *takingShard) error {
	for _, part := range s.moment.state {
		if err := t.send(part); err != nil {
			return err
		}
	}
	if s.outdated {
		return t.sendPage(s, &api.BackupPart_Page{Overtaken: true})
	}
	return nil
}

var errRecovered = errors.New("the cluster was recovered while it was being read: take the backup again")

// page sends what a read from the shard's next offset gave: records, or a gap.
func (t *taking) page(ctx context.Context, s *takingShard, page client.Page, err error) error {
	part := &api.BackupPart_Page{End: page.End}
	switch gap, _ := errors.AsType[*client.GapError](err); {
	case gap != nil && errors.Is(err, client.ErrTrimmed):
		t.passHorizon(s, part, gap.Next)
		s.noteRemoval()
	case gap != nil && t.wasRecovered(ctx):
		return errRecovered
	case gap != nil:
		s.next, part.LostUntil, part.LossUnaccepted = gap.Next, gap.Next, gap.Unaccepted
		s.firstLoss = cmp.Or(s.firstLoss, gap.Next)
	case err != nil:
		return err
	default:
		t.fill(s, part, page)
		if page.ThinnedBelow > 0 {
			t.noteHoles(s)
		}
		s.next = min(page.Next, s.moment.end)
	}
	return t.sendPage(s, part)
}

func (t *taking) sendPage(s *takingShard, page *api.BackupPart_Page) error {
	page.Shard, page.Horizon, s.thinnedBelow = s.id, s.horizon, max(s.thinnedBelow, page.ThinnedBelow)
	t.sending.Lock()
	defer t.sending.Unlock()
	t.events += uint64(len(page.Events))
	return t.send(&api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
}

// wasRecovered reports whether the cluster has begun another history since the backup began.
func (t *taking) wasRecovered(ctx context.Context) bool {
	now, err := t.client.Cluster(ctx)
	return err == nil && now.History != t.cluster.History
}
