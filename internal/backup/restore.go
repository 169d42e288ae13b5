package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/operator"
)

// A restore looks at the horizons once in each timing.LongestMarkGap. It counts looks and not
// time, which also passes while the nodes are frozen.
const (
	// settleLooks is how many in a row must find that nothing has moved, or is about to.
	settleLooks = 3
	// stuckLooks is how many a restore waits for a horizon that should move, and doesn't.
	stuckLooks = 60
)

// bytesInFlight bounds the events that are unanswered. An append's timeout also runs while
// it queues behind them, so the link must carry this much in that time.
const bytesInFlight = 4 << 20

// Restored says what Restore did.
type Restored struct {
	Cluster         uint64
	Events          uint64
	Cursors, Fences int
	Timers          int
	// Floor is the lowest offset that the events and any later record can have.
	Floor uint64
	// OvertakenCursors names those after which some events were already gone. They say resync first.
	OvertakenCursors []string
	// TrimmedShards counts those whose oldest events the new cluster's limits have removed already.
	TrimmedShards int
	// RaisedQuotas has the new quota of each namespace whose events would no longer have fitted the old.
	RaisedQuotas map[string]uint64
}

// Unsure says what Restore does with unsure events. The new cluster can't mark them, so
// either choice may be wrong, and only the operator can make it.
type Unsure string

// The zero Unsure refuses a backup that has any.
const (
	KeepUnsure Unsure = "keep"
	DropUnsure Unsure = "drop"
)

// Options are the operator's choices in a Restore.
type Options struct {
	Unsure Unsure
	// Above is a number that every incarnation in the new cluster must exceed, or 0.
	Above uint64
}

// Restore appends a backup's events to a new cluster, and saves its cursors and fences there.
// contents must be what Verify returned for the same file. It calls progress with
// the number of events sent so far.
func Restore(ctx context.Context, c *client.Client, file io.Reader, contents *Contents, o Options, progress func(events uint64)) (Restored, error) {
	return RestoreParts(ctx, c, parts(file), contents, o, progress)
}

// RestoreParts is Restore for what VerifyParts has read.
func RestoreParts(ctx context.Context, c *client.Client, file Parts, contents *Contents, o Options, progress func(events uint64)) (Restored, error) {
	if contents.Unsure > 0 && o.Unsure == "" {
		return Restored{}, fmt.Errorf("%d events are unsure, and would become ordinary history: give --unsure keep or --unsure drop", contents.Unsure)
	}
	c = client.OnBehalfOf(c, request.Origin{Restoring: true, TimeoutPerRequest: true})
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return Restored{}, err
	}
	if old := int(contents.Shards); cluster.Shards%old != 0 {
		return Restored{}, fmt.Errorf("nothing was restored, since the backup has %d shards and this cluster %d: found a new one with --shards %d, or a multiple such as %d", old, cluster.Shards, old, 2*old)
	}
	r := &restoring{client: c, cluster: cluster, contents: contents.withOwnLosses(o.Unsure), unsure: o.Unsure, room: semaphore.NewWeighted(bytesInFlight), writes: map[string]uint64{}}
	if r.reshards() {
		if err := r.followGroups(); err != nil {
			return Restored{}, err
		}
	}
	r.id, r.claimed = rand.Uint64()|1, time.Now()
	floor, err := claimTarget(ctx, c, cluster, contents, r.id, o.Above)
	if err != nil {
		return Restored{}, err
	}
	release := operator.New(c).HoldRetention(ctx)
	defer release()
	r.result = Restored{Cluster: cluster.ID, Floor: floor, RaisedQuotas: map[string]uint64{}}
	err = r.restoreRetentions(ctx)
	if err == nil {
		r.starts, err = r.restoreHeads(ctx)
	}
	if err == nil {
		r.followPlaces()
		err = r.appendEvents(ctx, file, progress)
	}
	if err == nil {
		err = r.saveCursors(ctx)
	}
	if err == nil {
		err = r.importStates(ctx)
	}
	if err == nil {
		err = r.importTimers(ctx)
	}
	if err == nil {
		err = r.raiseFences(ctx)
	}
	if err == nil {
		err = r.checkKept(ctx)
	}
	if err == nil {
		err = r.outwaitSkips(ctx)
	}
	if err == nil {
		err = r.restoreLimits(ctx)
	}
	if err == nil {
		err = operator.New(c).EndRestore(ctx, r.id, contents.InDoubt || len(contents.UnsureState) > 0 && o.Unsure != KeepUnsure)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w (if the link or the cluster is slow, raise --timeout)", err)
	}
	if err != nil {
		// Not wrapped: whether one append took effect says nothing about the whole.
		return Restored{}, fmt.Errorf("the restore stopped part way, so wipe this cluster and start again: %v", err)
	}
	return r.result, nil
}

type restoring struct {
	client   *client.Client
	cluster  client.Cluster
	contents *Contents
	unsure   Unsure
	// shards are the old ones. ends has, for each new one, the offset after the last event that was sent.
	shards      []restoringShard
	ends        []*uint64
	regroupings []*regrouping
	room        *semaphore.Weighted // of bytesInFlight
	// starts has where the events begin in each new shard, and raisedTo the highest floor that the restore has given it.
	starts, raisedTo []uint64
	heads            headBatches
	// namespaces has the new cluster's, which may be more than the backup's. limits has them as they are to be in the end.
	namespaces, limits []*api.Namespace
	// revived has the namespaces that exist only during the restore, each with the one around it. See removednamespaces.go.
	revived map[string]string
	// id and claimed are those of its claim. lastLoss has, for each new shard, the offset after the last loss that it was given.
	id       uint64
	claimed  time.Time
	lastLoss []*uint64
	// writes counts the appends to each namespace.
	writes map[string]uint64
	result Restored
}

var errChanged = fmt.Errorf("%w: it has changed since it was verified", ErrDamaged)

// appendEvents keeps as many appends in flight as there is room for. One client's
// appends to a shard are stored in the order of the calls.
func (r *restoring) appendEvents(ctx context.Context, file Parts, progress func(uint64)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var inFlight sync.WaitGroup
	var lastShard uint32
	for part, err := range file {
		if end := part.GetEnd(); end != nil && end.Events != r.contents.Events {
			err = errChanged
		}
		if page := part.GetPage(); page != nil && err == nil {
			if page.Shard < lastShard {
				inFlight.Wait() // A new round begins, and no shard may run ahead of the others.
			}
			lastShard, err = page.Shard, r.appendPage(ctx, page, &inFlight, fail)
		}
		if err != nil {
			fail(err)
		}
		if ctx.Err() != nil {
			break
		}
		progress(r.result.Events)
	}
	for old := 0; old < len(r.shards) && ctx.Err() == nil; old++ {
		if err := r.restoreLosses(ctx, uint32(old), math.MaxUint64, &inFlight); err != nil {
			fail(err)
		}
	}
	for old := 0; old < len(r.shards) && ctx.Err() == nil; old++ {
		if err := r.restoreLaterHeads(ctx, uint32(old), r.shards[old].heads, &inFlight); err != nil {
			fail(err)
		}
	}
	inFlight.Wait()
	return context.Cause(ctx)
}

func (r *restoring) appendPage(ctx context.Context, page *api.BackupPart_Page, inFlight *sync.WaitGroup, fail func(error)) error {
	if page.Shard >= r.contents.Shards {
		return errChanged
	}
	events := slices.DeleteFunc(slices.Clone(page.Events), func(e *api.Event) bool {
		return r.contents.isVoid(page.Shard, e) || e.Unsure && r.unsure == DropUnsure
	})
	for len(events) > 0 {
		if err := r.restoreDueLosses(ctx, page.Shard, events[0], inFlight); err != nil {
			return err
		}
		// No trim or floor may come after an event that it would remove.
		if err := r.restoreLaterHeads(ctx, page.Shard, r.heads.only(events[0].Stream, r.homeOf(events[0].Stream)), inFlight); err != nil {
			return err
		}
		n, weight := firstBatch(events)
		if err := r.appendBatch(ctx, page.Shard, events[:n], weight, inFlight, fail); err != nil {
			return err
		}
		events = events[n:]
	}
	return nil
}

// firstBatch counts the events that one append can store, and weighs them. Each append takes some room
// of its own, so events that came in a batch would otherwise outgrow their quota.
func firstBatch(events []*api.Event) (n int, weight int64) {
	const framing, batchBytes = 64, 1 << 20
	for _, e := range events[:min(len(events), api.MaxBatchEvents)] {
		first, size := events[0], int64(framing+e.SizeVT())
		if n > 0 && (e.Offset != first.Offset+uint64(n) || e.Stream != first.Stream || e.TimeMs != first.TimeMs || !maps.Equal(e.Headers, first.Headers) || weight+size > batchBytes) {
			break
		}
		n, weight = n+1, weight+size
	}
	return n, min(weight, bytesInFlight)
}

func (r *restoring) appendBatch(ctx context.Context, shard uint32, events []*api.Event, weight int64, inFlight *sync.WaitGroup, fail func(error)) error {
	if err := r.room.Acquire(ctx, weight); err != nil {
		return err
	}
	first, nexts, payloads := events[0], make([]*uint64, len(events)), make([][]byte, len(events))
	for i, e := range events {
		nexts[i], payloads[i] = r.sending(shard, e), e.Data
	}
	inFlight.Add(1)
	err := r.client.AppendAsyncWith(ctx, first.Stream, client.AppendOptions{Headers: first.Headers, Time: new(time.UnixMilli(first.TimeMs))}, func(ack client.Ack, err error) {
		defer inFlight.Done()
		defer r.room.Release(weight)
		if err != nil {
			fail(err)
			return
		}
		for i, next := range nexts {
			*next = ack.Offset + uint64(i) + 1
		}
	}, payloads...)
	if err != nil {
		inFlight.Done()
		return err
	}
	r.result.Events += uint64(len(events))
	r.writes[namespaceOf(r.contents.Namespaces, first.Stream)]++
	return nil
}

// checkKept fails if the cluster's limits have removed any shard's newest event.
func (r *restoring) checkKept(ctx context.Context) error {
	horizons, err := r.settledHorizons(ctx)
	for id, horizon := range horizons {
		switch next := *r.ends[id]; {
		case next == r.starts[id] || horizon <= r.raisedTo[id]:
		case horizon < next:
			r.result.TrimmedShards++
		default:
			return fmt.Errorf("--max-bytes or --retention has removed all the events of shard %d: raise it for the restore", id)
		}
	}
	return err
}

// settledHorizons waits until the horizons stand still and no node means to move one, since a limit takes a while to act.
func (r *restoring) settledHorizons(ctx context.Context) ([]uint64, error) {
	before := make([]uint64, len(r.ends))
	for calm, still := 0, 0; calm < settleLooks; {
		select {
		case <-time.After(timing.LongestMarkGap):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		trimming := r.trimming(ctx)
		horizons, err := r.horizons(ctx)
		switch calm, still = calm+1, still+1; {
		case err != nil:
			return nil, err
		case !slices.Equal(horizons, before):
			before, calm, still = horizons, 0, 0
		case trimming && still >= stuckLooks:
			return nil, errors.New("--max-bytes or --retention is about to remove events, and it is not known which: raise it for the restore")
		case trimming:
			calm = 0
		}
	}
	return before, nil
}

// trimming is false if no node says, as to a token that is not an admin's.
func (r *restoring) trimming(ctx context.Context) bool {
	status, _ := r.client.Status(ctx)
	return slices.ContainsFunc(status.Nodes, (*api.NodeStatus).GetTrimming)
}

// horizons goes no further than each shard's last event.
func (r *restoring) horizons(ctx context.Context) ([]uint64, error) {
	horizons := make([]uint64, len(r.ends))
	err := sideBySide(len(r.ends), cursorsInFlight, func(shard uint32) error {
		page, err := firstPage(ctx, r.client, shard)
		horizons[shard] = min(page.Horizon, *r.ends[shard])
		return err
	})
	if err != nil {
		return nil, err
	}
	return horizons, nil
}
