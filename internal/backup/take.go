// Package backup copies a running cluster's events and saved cursors to a file,
// and from there into a new cluster.
//
// Both are done with the ordinary client, so the protocol knows nothing of them.
// Take reads each shard as any reader would, and Restore appends what was read.
// A restored event therefore has a new position, in a cluster with a new id. Every
// cursor names its cluster, so one from before the restore is refused, and can
// never be mistaken for a place in the new log. Restore translates the cursors
// that were saved in the cluster.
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
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// Take gives send the parts of a backup, in order.
func Take(ctx context.Context, c *client.Client, send func(*api.BackupPart) error) error {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	t := taking{client: c, cluster: cluster, send: send}
	header := &api.BackupPart_Header{Cluster: cluster.ID, Shards: uint32(cluster.Shards), UnixMs: time.Now().UnixMilli()}
	if err := send(&api.BackupPart{Part: &api.BackupPart_Header_{Header: header}}); err != nil {
		return err
	}
	// Cursors go first, so that none points past the events that are read afterwards.
	if err := t.cursors(ctx); err != nil {
		return fmt.Errorf("reading the saved cursors: %w", err)
	}
	for shard := range header.Shards {
		if err := t.shard(ctx, shard); err != nil {
			return fmt.Errorf("reading shard %d: %w", shard, err)
		}
	}
	return send(&api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: t.events}}})
}

type taking struct {
	client  *client.Client
	cluster client.Cluster
	send    func(*api.BackupPart) error
	events  uint64
}

func (t *taking) cursors(ctx context.Context) error {
	cursors, err := t.client.SavedCursors(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(cursors)) {
		saved := &api.BackupPart_SavedCursor{Name: name}
		if shard, next, err := t.cluster.Locate(cursors[name]); err == nil && shard < uint32(t.cluster.Shards) {
			saved.Shard, saved.Next = shard, &next
		}
		if err := t.send(&api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: saved}}); err != nil {
			return err
		}
	}
	return nil
}

// shard sends a shard's events, up to where its log ended at the first read.
func (t *taking) shard(ctx context.Context, shard uint32) error {
	var (
		after         client.Cursor
		next, horizon uint64
	)
	for end := uint64(math.MaxUint64); next < end; {
		page, err := t.client.ReadShard(ctx, shard, client.ReadOptions{After: after})
		part := &api.BackupPart_Page{Shard: shard}
		switch gap, _ := errors.AsType[*client.GapError](err); {
		case gap != nil && errors.Is(err, client.ErrTrimmed):
			after, next, horizon = gap.Resume, gap.Next, gap.Next
		case gap != nil:
			after, next, part.LostUntil = gap.Resume, gap.Next, gap.Next
		case err != nil:
			return err
		default:
			if after == "" {
				horizon = page.Horizon
			}
			after, next, end = page.Cursor(), page.Next, min(end, page.End)
			part.Events = eventsBelow(page, end)
		}
		part.Horizon = horizon
		t.events += uint64(len(part.Events))
		if err := t.send(&api.BackupPart{Part: &api.BackupPart_Page_{Page: part}}); err != nil {
			return err
		}
	}
	return nil
}

// eventsBelow stops at end and not with the page, because a page can end in the
// middle of a batch, and a log never does.
func eventsBelow(page client.Page, end uint64) (events []*api.Event) {
	for _, e := range page.Events {
		if e.Type == client.Appended && e.Offset < end {
			events = append(events, &api.Event{Stream: e.Name, Data: e.Data, Epoch: e.Epoch, Offset: e.Offset})
		}
	}
	return events
}
