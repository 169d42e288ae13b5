package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/operator"
)

// This file restores values, saved cursors and fences.

// cursorsInFlight lets saves share a sync. Each has a name of its own, so their order doesn't matter.
const cursorsInFlight = 32

func (r *restoring) saveCursors(ctx context.Context) error {
	var sure, unsure []*putValue
	byOffset := func(a, b *api.BackupPart_SavedCursor) int { return cmp.Compare(a.GetNext(), b.GetNext()) }
	unsureNames := slices.Sorted(slices.Values(r.contents.UnsureState))
	for _, old := range slices.SortedStableFunc(slices.Values(r.contents.Cursors), byOffset) {
		moved, placeless := r.moveCursor(old), old.Next == nil && old.Nexts == nil
		if moved.overtaken && !placeless {
			r.result.OvertakenCursors = append(r.result.OvertakenCursors, old.Name)
		}
		cursor, _ := place.Parse(string(r.cluster.RestoredCursorOf(moved.first, moved.nexts, moved.overtaken || placeless))) // It is well formed.
		cursor.NotBefore = old.NotBeforeMs
		v := &putValue{key: old.Name, data: old.Value}
		if v.data == nil {
			v.data = []byte(cursor.String())
		}
		if _, named := slices.BinarySearch(unsureNames, old.Name); named {
			unsure = append(unsure, v)
		} else {
			sure = append(sure, v)
		}
		r.result.Cursors++
	}
	if err := r.putValues(ctx, sure); err != nil {
		return err
	}
	if err := r.putValues(ctx, unsure); err != nil { // They come last, so that one range of each shard has them all.
		return err
	}
	return operator.New(r.client).RestoreUnsure(ctx, r.id, rangesOf(unsure))
}

// A putValue is a value, and where it has been put.
type putValue struct {
	key  string
	data []byte
	ack  client.Ack
}

// rangesOf returns the offsets from the first of some puts to the last, for each shard that has any.
func rangesOf(values []*putValue) []*api.Loss {
	ranges := map[uint32]*api.Loss{}
	for _, v := range values {
		r := cmp.Or(ranges[v.ack.Shard], &api.Loss{Shard: v.ack.Shard, From: v.ack.Offset})
		r.From, r.To, ranges[v.ack.Shard] = min(r.From, v.ack.Offset), max(r.To, v.ack.Offset+1), r
	}
	return slices.Collect(maps.Values(ranges))
}

func (r *restoring) putValues(ctx context.Context, values []*putValue) error {
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(cursorsInFlight)
	for _, v := range values {
		saving.Go(func() (err error) {
			v.ack, err = r.client.Put(ctx, v.key, v.data, client.PutOptions{IfRevision: new(uint64(0))})
			return err
		})
	}
	err := saving.Wait()
	if errors.Is(err, client.ErrConflict) {
		return errors.New("another client has put one of the backup's values meanwhile")
	}
	if errors.Is(err, client.ErrStateFull) {
		return errors.New("the saved cursors need more than this token's share of a shard: restore with an admin's token over all names, or with --certs")
	}
	return err
}

func (r *restoring) raiseFences(ctx context.Context) error {
	raising, ctx := errgroup.WithContext(ctx)
	raising.SetLimit(cursorsInFlight)
	for _, f := range r.contents.Fences {
		raising.Go(func() error {
			_, err := r.client.RaiseFence(ctx, f)
			return err
		})
	}
	r.result.Fences = len(r.contents.Fences)
	err := raising.Wait()
	if errors.Is(err, client.ErrStateFull) {
		return errors.New("the fences need more than this token's share of a shard: restore with an admin's token over all names, or with --certs")
	}
	return err
}
