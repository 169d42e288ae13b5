package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
)

// ReadOptions says where a read starts, and how much it takes.
type ReadOptions struct {
	// After is where to go on. By default, the read starts at the oldest retained record.
	After Cursor
	// Since starts a read without After at the first event whose Time is not before it. Until ends
	// the read before the first event whose Time is not before it, and must be given for every page.
	Since, Until time.Time
	// SkipTrimmed has ReadShard leave out the events of trimmed and deleted streams before they are purged. It is off so that
	// a consumer that lags still gets them. Set it for a copy that will outlast the purge (journal/removing-records.md).
	SkipTrimmed bool
	// ListRemoved has ReadShard set Page.Floors without SkipTrimmed. It is off since only a backup
	// needs that, to go by the trims of its own moment (journal/backup-at-one-moment.md).
	ListRemoved bool
	// Before, unless it is 0, ends a page of ReadShard before this offset, which the shard must have reached.
	// With it, several stretches of one shard can be read at once, each from a page's or an event's cursor.
	// Page.Next may lie beyond it, if no offset between them has a record.
	Before uint64
	// Limit is the most events in the page. By default the node decides.
	Limit int
	// MaxStaleness lets any replica answer that is at most this far behind. By
	// default the read is linearizable, and so is the first page after Since.
	//
	// It lets a read be answered without the shard's writer. It is off because the answer may lack
	// acknowledged writes: set it when an old answer is better than a wait (journal/plain-switches.md).
	MaxStaleness time.Duration
	// IncludeUnsure asks for the records that are [Event.Unsure] too. By default
	// they count as part of the loss that follows them.
	//
	// It gets back events that may have been acknowledged, up to 30 s of them if every survivor
	// restarted. It is off because some may never have been: set it to salvage after an accepted loss.
	// The gain wasn't measured (journal/bugs/unsure-records-read-as-history.md).
	IncludeUnsure bool
}

// A Page is a stretch of one shard's log.
type Page struct {
	// Events are in order of offset. There may be none, even when there is More.
	Events []Event
	Shard  uint32
	// Next is the offset after the stretch. The shard held the records from Horizon
	// up to End when it was read.
	Next, End, Horizon uint64
	// StartMayBeTrimmed says that the read wanted records from below Horizon, so a
	// stream's first events may be missing. It is never set on a read with a cursor,
	// which fails instead, nor if ReadLast found all that it was asked for.
	// It is also set for a stream that began after the horizon.
	StartMayBeTrimmed bool
	// ThinnedBelow is set by ReadShard if the page may lack records below this offset, though they
	// are above Horizon. A namespace with a shorter retention, or a trim, has removed them.
	ThinnedBelow uint64
	// Floors is for a backup, and is set with SkipTrimmed or ListRemoved. It has each namespace's, and then one above each event that was left out.
	Floors []*api.BackupPart_Floor
	// Last is set by ReadLast to the condition for AppendIf, even if the stream's last event has been removed.
	Last Cursor
	// More says that the page stops short of End.
	More bool
	// Staleness bounds the age of End: it lies beyond every write that was
	// acknowledged more than this long before the call.
	Staleness time.Duration
	// AsOf is the same bound as a time, which stays true however long the call took
	// and the page is kept: End lies beyond every write that was acknowledged before then.
	AsOf time.Time

	cluster, history uint64
	notBefore        int64
	// ReadLast keeps api.Response.Applied, and the size of Events.
	applied uint64
	bytes   int
}

// Cursor returns the cursor from which a read or a watch goes on after the page.
func (p Page) Cursor() Cursor {
	return cursorAt(p.cluster, p.history, place.LogSource, p.Shard, p.Next).notBefore(p.notBefore)
}

// Read returns a page of a stream. If records after the cursor are trimmed or lost,
// the error is a *GapError. Without a cursor, see Page.StartMayBeTrimmed.
func (c *Client) Read(ctx context.Context, stream string, o ReadOptions) (Page, error) {
	if err := checkName("stream", stream); err != nil {
		return Page{}, err
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Page{}, err
	}
	return c.read(ctx, deadline, c.cluster.ShardOf(stream), &api.Filter{Kind: api.Filter_STREAM, Name: stream}, o)
}

// ReadShard is Read for all the events and registry changes of a shard.
func (c *Client) ReadShard(ctx context.Context, shard uint32, o ReadOptions) (Page, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return Page{}, err
	}
	if err := c.checkShard(shard); err != nil {
		return Page{}, err
	}
	return c.read(ctx, deadline, shard, &api.Filter{Kind: api.Filter_SHARD}, o)
}

func (c *Client) read(ctx context.Context, deadline time.Duration, shard uint32, filter *api.Filter, o ReadOptions) (Page, error) {
	resumed := o.After != ""
	if resumed || !o.Since.After(Oldest) {
		return c.readAfter(ctx, deadline, shard, filter, o, resumed)
	}
	// A replica that is behind the search may lack a trim, and the event that follows those which the search has passed.
	o.MaxStaleness = 0
	// A trim may overtake the place that is found. The caller has no place yet, so it has missed nothing.
	for {
		tried := o.After
		var err error
		if o.After, err = c.seek(ctx, filter, shard, 1, o.Since); err != nil {
			return Page{}, err
		}
		page, err := c.readAfter(ctx, deadline, shard, filter, o, false)
		if !errors.Is(err, ErrTrimmed) || o.After == tried {
			return page, err
		}
	}
}

func (c *Client) readAfter(ctx context.Context, deadline time.Duration, shard uint32, filter *api.Filter, o ReadOptions, resumed bool) (Page, error) {
	scan := &api.Scan{Filter: filter, Limit: limit(o.Limit), MaxStalenessUs: micros(o.MaxStaleness), IncludeUnsure: o.IncludeUnsure, SkipTrimmed: o.SkipTrimmed, ListRemoved: o.ListRemoved}
	var after place.Place
	if o.After != "" {
		from, err := c.cluster.offset(o.After, shard)
		if err != nil {
			return Page{}, err
		}
		if after, _ = place.Parse(string(o.After)); concerns(after.Missed, filter) {
			return Page{}, &GapError{shard, from, c.logCursor(shard, historyOf(o.After), from).notBefore(after.NotBefore), false, errMissed}
		}
		scan.From, scan.History = &from, new(historyOf(o.After))
	}
	if o.Before > 0 && filter.Kind == api.Filter_SHARD {
		scan.To = &o.Before
	}
	page, err := c.scan(ctx, deadline, shard, scan)
	if gap, ok := errors.AsType[*GapError](err); ok {
		gap.Resume = gap.Resume.notBefore(after.NotBefore)
	}
	if err != nil {
		return Page{}, err
	}
	if o.Limit > 0 && len(page.Events) > o.Limit { // A node ends a whole shard's page only after a whole batch.
		page.Events, page.Next = page.Events[:o.Limit], page.Events[o.Limit].Offset
	}
	page.Next = max(page.Next, scan.GetFrom()) // A replica that is behind must not move the cursor back.
	page.End = max(page.End, page.applied)
	page.More = page.Next < page.End
	page.StartMayBeTrimmed = !resumed && page.Horizon > 0
	if !o.Until.IsZero() {
		page.endBefore(o.Until)
	}
	page.beginAt(after.NotBefore)
	return page, nil
}

func (c *Client) scan(ctx context.Context, deadline time.Duration, shard uint32, scan *api.Scan) (Page, error) {
	called := time.Now()
	result := c.await(ctx, func(done func(clientcore.Result)) clientcore.Op { return c.session.Scan(shard, scan, deadline, done) })
	r := result.Response
	switch {
	case errors.Is(result.Err, ErrTrimmed):
		return Page{}, &GapError{shard, r.Horizon, c.logCursor(shard, r.History, r.Horizon), false, result.Err}
	case errors.Is(result.Err, ErrLost) && scan.Backward:
		// A read fails only if it gets nowhere, so the loss ends where this one began.
		return Page{}, &GapError{shard, r.End, c.logCursor(shard, r.History, r.End), !r.LossAccepted, result.Err}
	case errors.Is(result.Err, ErrLost):
		return Page{}, &GapError{shard, r.Next, c.logCursor(shard, r.History, r.Next), !r.LossAccepted, result.Err}
	case result.Err != nil:
		return Page{}, result.Err
	}
	page := Page{
		Events: make([]Event, len(r.Entries)), Shard: shard, Next: r.Next, End: r.End, Horizon: r.Horizon, ThinnedBelow: r.ThinnedBelow, Floors: r.Floors,
		Staleness: stalenessOf(r, scan.MaxStalenessUs), cluster: c.cluster.ID, history: r.History, applied: r.Applied,
	}
	page.AsOf = called.Add(-page.Staleness)
	for i, entry := range r.Entries {
		var err error
		if page.Events[i], err = c.decodeEntry(shard, r.History, entry); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// logCursor is CursorAt for a read. A watch of the registry refuses it, since it would lack its snapshot.
func (c *Client) logCursor(shard uint32, history, next uint64) Cursor {
	return cursorAt(c.cluster.ID, history, place.LogSource, shard, next)
}

func limit(n int) uint32            { return uint32(min(max(n, 0), math.MaxInt32)) }
func micros(d time.Duration) uint64 { return uint64(max(d, 0).Microseconds()) }

// stalenessOf returns the staleness of a read, counted from when it was sent. The
// node counts to when it answered, however long it read or was paused, but it had
// met any bound that it was given by then.
func stalenessOf(r *api.Response, allowedUs uint64) time.Duration {
	if allowedUs > 0 && r.StalenessUs > allowedUs {
		return time.Duration(allowedUs) * time.Microsecond
	}
	return clientcore.Staleness(r)
}
