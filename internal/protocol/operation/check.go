package operation

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// maxPlainBytes is more than any honest renewal or read has. A node keeps those while
// they wait, and a watch keeps its filter, at a price that is too low for anything larger.
const maxPlainBytes = 1 << 10

// maxPartBytes is the same for each part of a subscription.
const maxPartBytes = 48

// Authorize fails unless rights allow a session's request. Of one that asks for several
// operations it judges only the first, since Check keeps the node from serving any.
func Authorize(rights *access.Rights, r *api.Request) error {
	if op := Of(r); op != nil {
		if op.Reads != nil {
			if err := rights.Need(access.Read, op.Reads(r)); err != nil {
				return err
			}
		}
		return cmp.Or(rights.Need(op.Right, op.nameOf(r)), rights.Order(r))
	}
	if parts(r) > 0 && !rights.RunsCluster() {
		return unknown(r) // No right is known to be enough for it.
	}
	return rights.Order(r)
}

// errOldClient is for a client that would drop headers and deletions, and make cursors that name no history.
// Its Hello is like any other's, so only a read or a watch shows its age.
var errOldClient = errors.New("this program was built with the Go client of Tideline 0.2.0 or earlier, whose reads and watches are no longer served:" +
	" rebuild it with the client of 0.4.0 or later, or use a newer `tideline` command")

// Check says what is wrong with a request about a shard. Whatever passes is
// safe for the rest of the node to act on.
func Check(r *api.Request, m *shardmap.Map) error {
	op := Of(r)
	switch {
	case !m.HasShard(record.ShardID(r.Shard)):
		return fmt.Errorf("there is no shard %d: this cluster has %d", r.Shard, len(m.Shards))
	case parts(r) != 1:
		return errors.New("a request must ask for exactly one thing")
	case op == nil:
		return unknown(r)
	case r.Scan != nil && !r.Scan.KnowsHeaders, r.Subscribe != nil && !r.Subscribe.CountsHeaders:
		return errOldClient
	case op.Since > m.ClusterVersion():
		return fmt.Errorf("to %s needs cluster version %d: upgrade every node, and run `tideline upgrade finish`", op.Name, op.Since)
	case len(r.Subscribe.GetParts()) > api.MaxParts:
		return fmt.Errorf("the subscription has %d parts: the limit is %d", len(r.Subscribe.Parts), api.MaxParts)
	case r.Write == nil && r.SizeVT() > maxPlainBytes+maxPartBytes*len(r.Subscribe.GetParts()):
		return fmt.Errorf("the request has %d bytes, and only a write may have over %d: a name has at most %d", r.SizeVT(), maxPlainBytes, api.MaxNameBytes)
	}
	if op.CheckShards != nil {
		if err := op.CheckShards(r, len(m.Shards)); err != nil {
			return err
		}
	}
	if err := cmp.Or(op.checkWrite(r.Write, m), checkParts(r.Subscribe, m), checkSelection(r), op.checkName(r, len(m.Shards))); err != nil || op.Check == nil {
		return err
	}
	return op.Check(r)
}

// parts counts the fields of a request that are about a shard.
func parts(r *api.Request) int {
	return count(r.Write != nil, r.Offer != nil, r.Renew != nil, r.Lookup != nil, r.Scan != nil, r.Subscribe != nil)
}

func count(conditions ...bool) (n int) {
	for _, c := range conditions {
		if c {
			n++
		}
	}
	return n
}

var errNotOneWrite = errors.New("a write must do exactly one thing")

// unknown explains why a request about a shard has no row in the table.
func unknown(r *api.Request) error {
	if c := cmp.Or(r.Write.GetCommand(), r.Lookup.GetCommand()); c != nil {
		return fmt.Errorf("this node has no such operation as %.64q: check its name and whether it is a write, or upgrade the node", c.Operation)
	}
	if r.Write != nil {
		return errNotOneWrite
	}
	return fmt.Errorf("this request can't filter by %v", cmp.Or(r.Lookup.GetFilter(), r.Scan.GetFilter(), r.Subscribe.GetFilter()).GetKind())
}

func (op *Operation) checkName(r *api.Request, shards int) error {
	name := op.nameOf(r)
	if op.About == Prefix || op.About == WholeShard {
		if len(name) > api.MaxNameBytes {
			return fmt.Errorf("the prefix has %d bytes: use at most %d", len(name), api.MaxNameBytes)
		}
		return nil
	}
	if err := api.CheckName(op.About, name); err != nil {
		return err
	}
	if shard := api.ShardOf(name, shards); shard != r.Shard {
		return fmt.Errorf("%s %q belongs to shard %d, not %d", op.About, name, shard, r.Shard)
	}
	return nil
}

// checkWrite checks what all writes have in common. It takes nil for any other request.
func (op *Operation) checkWrite(w *api.Write, m *shardmap.Map) error {
	switch {
	case w == nil:
		return nil
	case w.Producer == 0 || w.Sequence == 0 || w.Floor > w.Sequence || w.After >= w.Sequence || api.SequencesAhead(w.Sequence, w.Floor) > api.MaxWritesInFlight:
		return errors.New("the write's producer, sequence, floor and after don't fit together")
	case count(len(w.Events) > 0, w.Register != nil, w.Update != nil, w.Deregister != nil, w.Cursor != nil, w.FenceChange != nil, w.Command != nil) != 1:
		return errNotOneWrite
	case len(w.IdempotencyKey) > api.MaxKeyBytes:
		return fmt.Errorf("the idempotency key has %d bytes: the limit is %d", len(w.IdempotencyKey), api.MaxKeyBytes)
	case len(w.IdempotencyKey) > 0 && op.Takes&Key == 0:
		return op.takesNo("idempotency key")
	case (len(w.Headers) > 0 || w.TimeMs != nil) && len(w.Events) == 0:
		return op.takesNo("headers or time")
	case w.Revision != nil && op.Takes&Revision == 0:
		return op.takesNo("revision")
	case w.Replaces != nil && op.Takes&Replaces == 0:
		return op.takesNo("incarnation to replace")
	case w.Fence != nil && op.Takes&Fence == 0:
		return op.takesNo("fence")
	case w.Fence != nil && api.CheckFence(w.Fence) != nil:
		return api.CheckFence(w.Fence)
	case len(w.Command.GetArgs()) > max(op.MaxArgs, api.MaxInstanceBytes):
		return fmt.Errorf("the command has %d bytes: the limit is %d", len(w.Command.Args), max(op.MaxArgs, api.MaxInstanceBytes))
	}
	return cmp.Or(api.CheckHeaders(w.Headers), checkEvents(w.Events, len(w.Headers), m.Settings.MaxEventBytes))
}

func (op *Operation) takesNo(option string) error {
	return fmt.Errorf("a request to %s takes no %s", op.Name, option)
}

func checkParts(s *api.Subscribe, m *shardmap.Map) error {
	for i, p := range s.GetParts() {
		if !s.Filter.SpansShards() || !m.HasShard(record.ShardID(p.Shard)) || i > 0 && p.Shard <= s.Parts[i-1].Shard {
			return errors.New("only a subscription to a prefix has parts, and they are different shards of the cluster, in order")
		}
	}
	return nil
}

// checkSelection checks the options that ask for less than all of a service.
func checkSelection(r *api.Request) error {
	subset, since := cmp.Or(r.Lookup.GetSubset(), r.Subscribe.GetSubset()), r.Lookup != nil && r.Lookup.Since != nil
	switch {
	case subset == nil && !since:
		return nil
	case subset != nil && since, cmp.Or(r.Lookup.GetFilter(), r.Subscribe.GetFilter()).GetKind() != api.Filter_SERVICE:
		return errors.New("only a service has subsets and changes since a cursor, and a request takes one of the two")
	case since:
		return nil
	}
	return api.CheckSubsetSize(int(subset.Size))
}

func checkOffer(r *api.Request) error {
	if r.Offer.Producer == 0 || r.Offer.Sequence == 0 {
		return errors.New("the offer has no producer, or no sequence")
	}
	return nil
}

func checkEvents(events [][]byte, headerBytes, limit int) error {
	total := 0
	for _, event := range events {
		if total += len(event) + headerBytes; len(event) > limit {
			return fmt.Errorf("an event has %d bytes, and this cluster's limit is %d: split it, or store it elsewhere and append a reference", len(event), limit)
		}
	}
	if len(events) > api.MaxBatchEvents || total > api.MaxBatchBytes {
		return fmt.Errorf("the batch has %d events and %d bytes, and the limits are %d and %d: split it", len(events), total, api.MaxBatchEvents, api.MaxBatchBytes)
	}
	return nil
}
