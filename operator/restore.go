package operator

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// RaiseFloor has every shard's offsets, and so its incarnations, go on above a number and above the floor that
// a recovery would take from this machine's time of day. It returns the lowest offset that a new record can have.
// Nothing is lost, and reads and watches pass the offsets between in silence. A restore begins with it, so that
// no fencing token of the old cluster is given out again. It takes an admin's right over all names.
func (op *Operator) RaiseFloor(ctx context.Context, above uint64) (floor uint64, err error) {
	return op.BeginRestore(ctx, 0, above, false)
}

// BeginRestore is RaiseFloor, but first claims the cluster for a restore that has drawn an id other than 0.
// It fails with ErrConflict if another has ever claimed it. The status has a problem until EndRestore.
// If the restore's namespaces are unconfirmed, the cluster drops no event until ConfirmRecovery.
func (op *Operator) BeginRestore(ctx context.Context, id, above uint64, unconfirmed bool) (floor uint64, err error) {
	deadline, err := op.calls.Begin(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	status, err := op.client.Status(ctx)
	if err != nil {
		return 0, err
	}
	now, err := op.checkClock(status)
	if err != nil {
		return 0, err
	}
	if err := checkReleases(status); err != nil {
		return 0, err
	}
	r := op.askUntilDone(ctx, deadline, status, &api.Admin{RaiseFloorAbove: &above, UnixSeconds: now.Unix(), Restore: id, RestoreUnconfirmed: unconfirmed})
	return r.Response.GetNext(), r.Err
}

// RestoreLoss has readers of a shard meet an accepted loss where its log now ends. It returns the offset after that.
func (op *Operator) RestoreLoss(ctx context.Context, id uint64, shard uint32) (next uint64, _ error) {
	const lostOffsets = 1 << 20 // More than registrations can take meanwhile, and a quarter of a second of the clock.
	var refusal error
	for {
		end := op.calls.LookUp(ctx, shard, &api.Lookup{Filter: &api.Filter{Kind: api.Filter_FENCES}})
		if end.Err != nil || end.Response.Next < next { // Otherwise a leap has overtaken the last try.
			return 0, cmp.Or(end.Err, refusal)
		}
		next = end.Response.Next + lostOffsets
		r := op.askOfRestore(ctx, &api.Admin{Restore: id, Losses: []*api.Loss{{Shard: shard, To: next}}})
		if refusal = r.Err; !errors.Is(refusal, client.ErrConflict) {
			return max(next, r.Response.GetNext()), refusal
		}
	}
}

// ListRemoved returns a page of what is left of a shard's removed events, and of its deletions, between two offsets. It is for a backup.
func (op *Operator) ListRemoved(ctx context.Context, shard uint32, from, to uint64) (_ []*api.BackupPart_Floor, next uint64, _ error) {
	r := op.calls.LookUpIn(ctx, shard, api.OpRemoved, "", binary.AppendUvarint(binary.AppendUvarint(nil, from), to))
	return r.Response.GetFloors(), r.Response.GetRevision(), r.Err
}

// RestoreTrim leaves a stream as if it had had events, and all had been trimmed or deleted. It is refused unless a restore is under way.
func (op *Operator) RestoreTrim(ctx context.Context, stream string, deleted bool) (client.Ack, error) {
	if deleted {
		return op.inherit(ctx, stream, api.InheritNoHead)
	}
	return op.inherit(ctx, stream, "")
}

// RestoreHead gives a stream a head that is no event, for RestoreFloors to pass. It takes no room for a trim.
func (op *Operator) RestoreHead(ctx context.Context, stream string) (client.Ack, error) {
	return op.inherit(ctx, stream, api.InheritNoTrim)
}

func (op *Operator) inherit(ctx context.Context, stream, args string) (client.Ack, error) {
	command := &api.Command{Operation: api.OpInheritTrim, Args: []byte(args)}
	return op.calls.CommandStream(ctx, stream, command)
}

// RestoreFloors has the events below each page's NamespaceFloors expire, in its shard.
func (op *Operator) RestoreFloors(ctx context.Context, id uint64, floors []*api.BackupPart_Page) error {
	if len(floors) == 0 {
		return nil
	}
	return op.tellOfRestore(ctx, &api.Admin{Restore: id, RestoreFloors: floors})
}

// RestoreUnsure marks the values that were put at some offsets, until each is written again. It takes one range for a shard.
func (op *Operator) RestoreUnsure(ctx context.Context, id uint64, puts []*api.Loss) error {
	if len(puts) == 0 {
		return nil
	}
	return op.tellOfRestore(ctx, &api.Admin{Restore: id, RestoreUnsure: puts})
}

// EndRestore says that the restore which has claimed the cluster has written everything.
// If its state is in doubt, the cluster serves none of it until ConfirmRecovery.
func (op *Operator) EndRestore(ctx context.Context, id uint64, inDoubt bool) error {
	return op.tellOfRestore(ctx, &api.Admin{Restore: id, RestoreInDoubt: inDoubt})
}

func (op *Operator) tellOfRestore(ctx context.Context, request *api.Admin) error {
	return op.askOfRestore(ctx, request).Err
}

func (op *Operator) askOfRestore(ctx context.Context, request *api.Admin) clientcore.Result {
	deadline, err := op.calls.Begin(ctx)
	if err != nil {
		return clientcore.Result{Err: err}
	}
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	status, err := op.client.Status(ctx)
	if err != nil {
		return clientcore.Result{Err: err}
	}
	return op.askUntilDone(ctx, deadline, status, request)
}

// askUntilDone asks the nodes that have answered in turn, until one succeeds or refuses for good.
func (op *Operator) askUntilDone(ctx context.Context, deadline time.Duration, status client.Status, request *api.Admin) clientcore.Result {
	for try := 0; ; try++ {
		r := op.calls.AskOne(ctx, deadline, status.Nodes[try%len(status.Nodes)].Address, request)
		if r.Err == nil || errors.Is(r.Err, client.ErrDenied) || errors.Is(r.Err, client.ErrInvalid) || errors.Is(r.Err, client.ErrConflict) || errors.Is(r.Err, client.ErrClosed) || !op.calls.Pause(ctx) {
			return r
		}
	}
}
