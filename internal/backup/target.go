package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/operator"
)

// claimTarget makes sure that a cluster is new, and that no other restore gets it. It returns the lowest offset that a record can now have.
func claimTarget(ctx context.Context, c *client.Client, cluster client.Cluster, contents *Contents, id, above uint64) (floor uint64, _ error) {
	switch {
	case cluster.ID == contents.Cluster:
		return 0, errors.New("the backup is of this very cluster: restore it into a new one")
	case cluster.MaxEventBytes < contents.largestEvent:
		return 0, fmt.Errorf("the backup has an event of %d bytes: start a new cluster with at least that --max-event-bytes", contents.largestEvent)
	}
	if err := checkTakesTimers(ctx, c, contents); err != nil {
		return 0, err
	}
	if found, err := findData(ctx, c, cluster); err != nil {
		return 0, err
	} else if found != "" {
		return 0, fmt.Errorf("this cluster already has %s: restore into a new one", found)
	}
	// The fences' tokens have no say, since any writer may name any number.
	givenOut := shardmap.FloorAfterBackup(record.Offset(contents.lastOffset), record.Offset(contents.lead), contents.Began.Unix(), time.Now().Unix())
	floor, err := operator.New(c).BeginRestore(ctx, id, max(above, uint64(givenOut)), contents.Unconfirmed)
	if err != nil {
		return 0, whyUnclaimed(err)
	}
	return floor, nil
}

// whyUnclaimed explains an error of BeginRestore.
func whyUnclaimed(err error) error {
	switch {
	case errors.Is(err, client.ErrDenied):
		return errors.New("nothing was restored, since only an admin can put fencing tokens above the old cluster's: use an admin's token over all names, or --certs")
	case errors.Is(err, client.ErrConflict):
		return errors.New("nothing was restored, since another restore has claimed this cluster: restore into a new one")
	case errors.Is(err, client.ErrInvalid):
		return fmt.Errorf("nothing was restored, since fencing tokens could not be put above the old cluster's: %v", err)
	}
	return fmt.Errorf("nothing was restored, but the restore may have claimed this cluster: if `tideline status` says so, wipe it and start again: %v", err)
}

// outwaitSkips returns once the time of day has caught up with the offsets that the restore has skipped. A recovery before
// then would put them hours ahead of it, and so above those of the next restore.
func (r *restoring) outwaitSkips(ctx context.Context) error {
	end := r.result.Floor
	for _, next := range r.ends {
		end = max(end, *next)
	}
	at := shardmap.ClockPasses(record.Offset(r.result.Floor), record.Offset(end), r.claimed.Unix())
	select {
	case <-time.After(time.Until(r.claimed.Add(time.Unix(at, 0).Sub(r.claimed)))): // Setting the clock back prolongs nothing.
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findData names a kind of clients' data that a cluster has, or returns "". Registrations don't count, since a restore leaves them alone.
func findData(ctx context.Context, c *client.Client, cluster client.Cluster) (string, error) {
	if found, err := findInShards(cluster, func(shard uint32) (string, error) { return findEvents(ctx, c, shard) }); found != "" || err != nil {
		return found, err
	}
	if values, err := c.SavedCursors(ctx); len(values) > 0 || err != nil {
		return "values or saved cursors", err
	}
	if fences, err := c.Fences(ctx, ""); len(fences) > 0 || err != nil {
		return "fences", err
	}
	for _, machine := range operation.BackedUp() {
		found, err := findInShards(cluster, func(shard uint32) (string, error) {
			entries, err := operator.New(c).ExportState(ctx, machine, shard, "")
			if machine == api.TimersMachine && errors.Is(err, client.ErrInvalid) { // A node of 0.4.0 has none.
				return "", nil
			}
			if len(entries) == 0 {
				return "", err
			}
			return machine, err
		})
		if found != "" || err != nil {
			return found, err
		}
	}
	return "", nil
}

// findInShards returns what find has found in the lowest shard, or "".
func findInShards(cluster client.Cluster, find func(shard uint32) (string, error)) (string, error) {
	found := make([]string, cluster.Shards)
	err := sideBySide(cluster.Shards, cursorsInFlight, func(shard uint32) (err error) {
		found[shard], err = find(shard)
		return err
	})
	return cmp.Or(found...), err
}

func findEvents(ctx context.Context, c *client.Client, shard uint32) (string, error) {
	var removedBelow uint64
	for after, more := client.Cursor(""), true; more; {
		page, err := c.ReadShard(ctx, shard, client.ReadOptions{After: after})
		switch {
		case err != nil:
			return "", err
		case slices.ContainsFunc(page.Events, func(e client.Event) bool { return e.Type == client.Appended || e.Type == client.StreamDeleted }):
			return "events", nil
		}
		after, more, removedBelow = page.Cursor(), page.More, max(removedBelow, page.Horizon, page.ThinnedBelow)
	}
	// Floors also pass offsets that never had records. Only a stream's head shows that it had events.
	for from := uint64(0); from < removedBelow; {
		heads, next, err := operator.New(c).ListRemoved(ctx, shard, from, removedBelow)
		if err != nil {
			return "", err
		}
		if len(heads) > 0 {
			return "a history, some of which has been removed", nil
		}
		from = next
	}
	return "", nil
}
