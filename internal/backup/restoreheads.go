package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/operator"
)

// Before a stream's events, a restore removes something of it in the way that the old cluster had: in a namespace whose
// floor had risen by raising the floor past a head that no reader gets, and elsewhere by a trim that is itself the head.
// A deleted stream gets no head. Each follows the losses that it followed before, or its readers would meet those.

// A headBatch has what is removed at one place: before all events, or after a loss.
type headBatch struct {
	trimmed []string
	floors  []prefixInShard
}

// A lossEnd is where a loss ends in an old shard. Zero is before all events.
type lossEnd struct {
	shard  uint32
	offset uint64
}

// headBatches has each by its place, and by those of its streams and floors that are not yet written.
type headBatches struct {
	after    map[lossEnd]*headBatch
	ofStream map[string]*headBatch
	ofFloor  map[prefixInShard]*headBatch
	// expired has the streams that each floor passes.
	expired map[prefixInShard][]string
}

func (h headBatches) at(place lossEnd) *headBatch {
	if h.after[place] == nil {
		h.after[place] = new(headBatch)
	}
	return h.after[place]
}

// only returns a batch of a stream's own trim and floor, or nil if neither is to come.
func (h headBatches) only(stream string, home prefixInShard) *headBatch {
	if h.ofStream[stream] == nil && h.ofFloor[home] == nil {
		return nil
	}
	return &headBatch{[]string{stream}, []prefixInShard{home}}
}

// take empties a batch, and returns what no other has written of it.
func (h headBatches) take(b *headBatch) (left headBatch) {
	left.trimmed = slices.DeleteFunc(b.trimmed, func(stream string) bool { return h.ofStream[stream] == nil })
	left.floors = slices.DeleteFunc(b.floors, func(home prefixInShard) bool { return h.ofFloor[home] == nil })
	for _, stream := range left.trimmed {
		delete(h.ofStream, stream)
	}
	for _, home := range left.floors {
		delete(h.ofFloor, home)
	}
	*b = headBatch{}
	return left
}

func (r *restoring) homeOf(stream string) prefixInShard {
	return prefixInShard{namespaceOf(r.namespaces, stream), r.cluster.ShardOf(stream)}
}

// lossBefore returns the last that is restored, of those that end by an offset.
func (c *Contents) lossBefore(shard uint32, offset uint64) (last lossEnd) {
	for _, end := range c.shards[shard].losses {
		if max(c.shards[shard].horizon, last.offset) < end && end <= offset {
			last = lossEnd{shard, end}
		}
	}
	return last
}

// floorsToRaise returns those of the new shards that had risen in an old one.
// A removed namespace that is not revived shares the floor of the one around it. The lowest counts, or it would hide a loss from the other's readers.
func (r *restoring) floorsToRaise() map[prefixInShard]lossEnd {
	lowest, risen := map[prefixInShard]uint64{}, map[prefixInShard]bool{}
	for old, offset := range r.contents.risen {
		old.prefix = namespaceOf(r.namespaces, old.prefix)
		if _, known := lowest[old]; !known {
			lowest[old] = r.contents.risen[old]
		}
		lowest[old], risen[old] = min(lowest[old], offset), risen[old] || offset > 0
	}
	raised := map[prefixInShard]lossEnd{}
	for old, offset := range lowest {
		if !risen[old] {
			continue
		}
		for _, shard := range r.heirsOf(old.shard) {
			raised[prefixInShard{old.prefix, shard}] = r.contents.lossBefore(old.shard, offset)
		}
	}
	return raised
}

// planHeads also raises the floors of the streams whose trims would not fit.
func (r *restoring) planHeads() headBatches {
	c, trimBytes := r.contents, make([]int, r.cluster.Shards)
	raised := r.floorsToRaise()
	placeOf := func(stream string) lossEnd {
		return c.lossBefore(api.ShardOf(stream, int(c.Shards)), max(c.removed[stream].Offset, c.floors[stream]))
	}
	streams, unfit := slices.Sorted(maps.Keys(c.removed)), map[string]bool{}
	expires := func(stream string) bool {
		floor, isRaised := raised[r.homeOf(stream)]
		return isRaised && (unfit[stream] || placeOf(stream).offset <= floor.offset)
	}
	for _, stream := range streams {
		if home := r.homeOf(stream); !expires(stream) {
			if trimBytes[home.shard] += api.TrimBytes + len(stream); trimBytes[home.shard] > api.MaxShardTrimBytes {
				floor := raised[home] // It is before all events, unless it is raised anyway.
				raised[home], unfit[stream] = floor, true
			}
		}
	}
	h := headBatches{map[lossEnd]*headBatch{}, map[string]*headBatch{}, map[prefixInShard]*headBatch{}, map[prefixInShard][]string{}}
	for home, place := range raised {
		b := h.at(place)
		b.floors, h.ofFloor[home] = append(b.floors, home), b
	}
	for _, stream := range streams {
		if home := r.homeOf(stream); expires(stream) {
			h.expired[home] = append(h.expired[home], stream)
		} else {
			b := h.at(placeOf(stream))
			b.trimmed, h.ofStream[stream] = append(b.trimmed, stream), b
		}
	}
	return h
}

// restoreHeads writes those that follow no loss. It returns where the events will begin in each new shard.
func (r *restoring) restoreHeads(ctx context.Context) (starts []uint64, err error) {
	if len(r.contents.removed)+len(r.contents.risen) > 0 {
		if r.namespaces, err = r.client.Namespaces(ctx, ""); err != nil {
			return nil, err
		}
		if err := r.reviveNamespaces(ctx); err != nil {
			return nil, err
		}
	}
	r.heads, starts = r.planHeads(), slices.Repeat([]uint64{r.result.Floor}, r.cluster.Shards)
	return starts, r.writeHeads(ctx, r.heads.take(r.heads.at(lossEnd{})), starts)
}

// restoreLaterHeads writes a batch that follows an old shard's loss, unless it is nil or written.
func (r *restoring) restoreLaterHeads(ctx context.Context, old uint32, batch *headBatch, inFlight *sync.WaitGroup) error {
	if batch == nil || len(batch.trimmed)+len(batch.floors) == 0 {
		return nil
	}
	b := r.heads.take(batch)
	inFlight.Wait()
	var ends []uint64
	for _, end := range r.ends {
		ends = append(ends, *end)
	}
	err := r.writeHeads(ctx, b, ends)
	for _, home := range b.floors {
		r.raisedTo[home.shard] = ends[home.shard]
	}
	for _, shard := range r.heirsOf(old) {
		if ends[shard] > *r.ends[shard] || slices.ContainsFunc(b.floors, func(home prefixInShard) bool { return home.shard == shard }) {
			r.pass(&r.shards[old], shard, &ends[shard])
		}
	}
	return err
}

// writeHeads takes where each new shard ends, and moves that on.
func (r *restoring) writeHeads(ctx context.Context, b headBatch, ends []uint64) error {
	const headsInFlight = 1024
	streams := slices.Clone(b.trimmed)
	for _, home := range b.floors {
		streams = append(streams, r.heads.expired[home]...)
	}
	slices.Sort(streams[len(b.trimmed):]) // That spreads those in flight over the shards.
	var mu sync.Mutex
	writing, writes := errgroup.WithContext(ctx)
	writing.SetLimit(headsInFlight)
	for i, stream := range streams {
		writing.Go(func() (err error) {
			var ack client.Ack
			if deleted := r.contents.removed[stream].Deleted; i < len(b.trimmed) {
				ack, err = operator.New(r.client).RestoreTrim(writes, stream, deleted)
			} else if !deleted {
				ack, err = operator.New(r.client).RestoreHead(writes, stream)
			}
			mu.Lock()
			defer mu.Unlock()
			shard := r.cluster.ShardOf(stream)
			ends[shard] = max(ends[shard], ack.Offset+1)
			return err
		})
	}
	if err := writing.Wait(); err != nil {
		return fmt.Errorf("restoring the streams' heads: %w", err)
	}
	var floors []*api.BackupPart_Page
	for _, home := range b.floors {
		floor := &api.BackupPart_Floor{Name: home.prefix, IsPrefix: true, Offset: ends[home.shard]}
		floors = append(floors, &api.BackupPart_Page{Shard: home.shard, NamespaceFloors: []*api.BackupPart_Floor{floor}})
	}
	const floorsPerCall = 1024
	for some := range slices.Chunk(floors, floorsPerCall) {
		if err := operator.New(r.client).RestoreFloors(ctx, r.id, some); err != nil {
			return fmt.Errorf("raising the floors: %w", err)
		}
	}
	return nil
}
