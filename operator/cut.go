package operator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// A ShardCut is a shard at one position, for a backup.
type ShardCut struct {
	// End is that position. Floors has each namespace's at that time, and Horizon is the lowest.
	End, Horizon uint64
	Floors       []*api.BackupPart_Floor
	// State is that of its machines, as the nodes encode it.
	State []byte
	// Unconfirmed says that the namespaces were waiting for ConfirmRecovery.
	Unconfirmed bool
	// InDoubt says that the State may have gone back in a loss, and was waiting too.
	InDoubt bool
	// HalfRestored says that a restore had claimed the cluster, and not ended.
	HalfRestored bool
	// OffsetLead is how far the cluster's offsets have been ahead of the time of day.
	OffsetLead uint64
	// UnsureValues has the offset before the revision of each value that stays unsure after ConfirmRecovery.
	UnsureValues []*api.Loss
	// Void has the offsets that were skipped or given up, or one empty range if none were. It is nil if the node doesn't say, as one of 0.4.0.
	Void []*api.Loss
}

const (
	cutAttempts = 8
	// firstCutHold is the longest that the first attempt makes writes wait. It doubles, up to api.LongestCut.
	firstCutHold = 250 * time.Millisecond
)

var errCutGone = &clientcore.Error{Cause: client.ErrConflict, Detail: "a shard's writer changed while its state was being read"}

// CutShards is for a backup. It returns every shard as it was at one moment, for which writes wait about one round trip. If the
// shards never answer closely enough together, each is of its own moment, and together is false. It takes an admin of all names.
// Without a deadline in ctx, each piece of a state has Config.Timeout.
func (op *Operator) CutShards(ctx context.Context) (shards []ShardCut, together bool, err error) {
	backup := rand.Uint64()
	for attempt, hold := uint64(1), firstCutHold; ; attempt, hold = attempt+1, min(2*hold, api.LongestCut) {
		cut := &api.Cut{Backup: backup, Attempt: attempt, HoldMs: uint32(hold.Milliseconds()), Format: api.BackupFormat}
		began, together, err := op.cut(ctx, cut)
		if err == nil && (together || attempt == cutAttempts) {
			shards, err = eachShard(ctx, op, func(ctx context.Context, shard uint32) (ShardCut, error) {
				return op.readCut(ctx, shard, cut, began[shard])
			})
			if err == nil {
				return shards, together, nil
			}
		}
		if err != nil && (!errors.Is(err, client.ErrConflict) || attempt == cutAttempts) {
			return nil, false, err
		}
		select {
		case <-time.After(hold): // The writes get their turn.
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

func (op *Operator) cut(ctx context.Context, cut *api.Cut) (began []*api.Response, together bool, _ error) {
	everywhere := func(operation string) ([]*api.Response, error) {
		return op.calls.AskEveryShard(ctx, &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: operation, Args: marshal(cut)}})
	}
	began, err := everywhere(api.OpBeginCut)
	if err != nil {
		return nil, false, err
	}
	ended, err := everywhere(api.OpEndCut)
	together = true
	for shard, answer := range ended {
		together = together && answer.Revision == 1 && isSameCut(answer, began[shard])
	}
	return began, together, err
}

// isSameCut is false if a late copy of a request has begun the cut again, at another writer.
func isSameCut(a, b *api.Response) bool { return a.Epoch == b.Epoch && a.Offset == b.Offset }

func (op *Operator) readCut(ctx context.Context, shard uint32, cut *api.Cut, began *api.Response) (ShardCut, error) {
	s := ShardCut{End: began.Offset, Horizon: began.Horizon, Floors: began.Floors, Unconfirmed: began.Unconfirmed, InDoubt: began.StateInDoubt, HalfRestored: began.HalfRestored}
	s.OffsetLead = began.OffsetLead
	s.UnsureValues = began.UnsureValues
	s.Void = began.Void
	for {
		piece := &api.Cut{Backup: cut.Backup, Attempt: cut.Attempt, Format: cut.Format, At: uint64(len(s.State))}
		r := op.calls.LookUpIn(ctx, shard, api.OpReadCut, "", marshal(piece))
		if r.Err != nil || !isSameCut(r.Response, began) {
			return s, cmp.Or(r.Err, error(errCutGone))
		}
		if s.State = append(s.State, r.Response.Result...); uint64(len(s.State)) >= r.Response.End {
			return s, nil
		}
	}
}
