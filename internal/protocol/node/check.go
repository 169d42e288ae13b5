package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// maxPlainBytes is more than any honest renewal or read has. A node keeps those while
// they wait, and a watch keeps its filter, at a price that is too low for anything larger.
const maxPlainBytes = 1 << 10

// check says what is wrong with a request about a shard. Whatever passes is
// safe for the rest of the node to act on.
func check(r *api.Request, m *shardmap.Map) error {
	if !m.HasShard(record.ShardID(r.Shard)) {
		return fmt.Errorf("there is no shard %d: this cluster has %d", r.Shard, len(m.Shards))
	}
	if count(r.Write != nil, r.Offer != nil, r.Renew != nil, r.Lookup != nil, r.Scan != nil, r.Subscribe != nil) != 1 {
		return errors.New("a request must ask for exactly one thing")
	}
	c := checker{r.Shard, m}
	switch {
	case r.Write != nil:
		return c.write(r.Write)
	case r.SizeVT() > maxPlainBytes:
		return fmt.Errorf("the request has %d bytes, and only a write may have over %d: a name has at most %d", r.SizeVT(), maxPlainBytes, api.MaxNameBytes)
	case r.Offer != nil && (r.Offer.Producer == 0 || r.Offer.Sequence == 0):
		return errors.New("the offer has no producer, or no sequence")
	case r.Offer != nil:
		return c.name("stream", r.Offer.Name)
	case r.Renew != nil:
		return c.name("service", r.Renew.Service)
	case r.Lookup != nil:
		return c.filter(r.Lookup.Filter, api.Filter_SERVICE, api.Filter_PREFIX, api.Filter_CURSOR, api.Filter_CURSORS, api.Filter_FENCES)
	case r.Scan != nil:
		return c.filter(r.Scan.Filter, api.Filter_SHARD, api.Filter_STREAM)
	default:
		return c.filter(r.Subscribe.Filter, api.Filter_SHARD, api.Filter_STREAM, api.Filter_SERVICE, api.Filter_PREFIX)
	}
}

func count(conditions ...bool) (n int) {
	for _, c := range conditions {
		if c {
			n++
		}
	}
	return n
}

type checker struct {
	shard uint32
	m     *shardmap.Map
}

func (c checker) name(what, name string) error {
	if err := api.CheckName(what, name); err != nil {
		return err
	}
	if shard := api.ShardOf(name, len(c.m.Shards)); shard != c.shard {
		return fmt.Errorf("%s %q belongs to shard %d, not %d", what, name, shard, c.shard)
	}
	return nil
}

func (c checker) filter(f *api.Filter, allowed ...api.Filter_Kind) error {
	switch kind := f.GetKind(); {
	case !slices.Contains(allowed, kind):
		return fmt.Errorf("this request can't filter by %v", kind)
	case kind == api.Filter_SHARD || kind == api.Filter_CURSORS:
		return nil
	case kind == api.Filter_PREFIX || kind == api.Filter_FENCES:
		if len(f.Name) > api.MaxNameBytes {
			return fmt.Errorf("the prefix has %d bytes: use at most %d", len(f.Name), api.MaxNameBytes)
		}
		return nil
	default:
		return c.name(strings.ToLower(kind.String()), f.Name)
	}
}

func (c checker) write(w *api.Write) error {
	switch {
	case w.Producer == 0 || w.Sequence == 0 || w.Floor > w.Sequence || w.After >= w.Sequence || w.Sequence-w.Floor > api.MaxWritesInFlight:
		return errors.New("the write's producer, sequence, floor and after don't fit together")
	case count(len(w.Events) > 0, w.Register != nil, w.Update != nil, w.Deregister != nil, w.Cursor != nil, w.FenceChange != nil) != 1:
		return errors.New("a write must do exactly one thing")
	case len(w.IdempotencyKey) > api.MaxKeyBytes:
		return fmt.Errorf("the idempotency key has %d bytes: the limit is %d", len(w.IdempotencyKey), api.MaxKeyBytes)
	case len(w.IdempotencyKey) > 0 && len(w.Events) == 0 && w.Register == nil:
		return errors.New("only an append or a registration can have an idempotency key")
	case (len(w.Headers) > 0 || w.TimeMs != nil) && len(w.Events) == 0:
		return errors.New("only an append can have headers or a time")
	case (len(w.Headers) > 0 || w.GetTimeMs() != 0) && c.m.ClusterVersion() < api.ClusterVersionHeaders:
		return errors.New("events have no headers or times until the cluster's upgrade is finished: run `tideline upgrade finish`")
	case w.Revision != nil && w.Update == nil && w.Cursor == nil, w.Replaces != nil && w.Register == nil:
		return errors.New("only an update or a saved cursor names a revision, and only a registration an incarnation that it replaces")
	case w.Fence != nil && len(w.Events) == 0 && w.Cursor == nil && w.FenceChange == nil:
		return errors.New("only an append or a saved cursor can have a fence")
	case (w.Fence != nil || w.FenceChange != nil) && api.CheckFence(w.Fence) != nil:
		return api.CheckFence(w.Fence)
	case w.FenceChange != nil:
		return c.name("stream or cursor", w.Name)
	case len(w.Events) > 0:
		return cmp.Or(c.name("stream", w.Name), api.CheckHeaders(w.Headers), c.events(w.Events, len(w.Headers)))
	case w.Cursor != nil && len(w.Cursor) > api.MaxInstanceBytes:
		return fmt.Errorf("the cursor has %d bytes: the limit is %d", len(w.Cursor), api.MaxInstanceBytes)
	case w.Cursor != nil:
		return c.name("cursor", w.Name)
	}
	in := cmp.Or(w.Register, w.Update, w.Deregister)
	switch ttl, linger := time.Duration(in.TtlMs)*time.Millisecond, time.Duration(in.GetLingerMs())*time.Millisecond; {
	case in.Service != w.Name:
		return fmt.Errorf("the write is for service %.255q, but its instance is of %.255q", w.Name, in.Service)
	case w.Register != nil && (ttl < api.MinTTL || ttl > api.MaxTTL):
		return fmt.Errorf("the TTL is %v: use %v to %v", ttl, api.MinTTL, api.MaxTTL)
	case w.Register != nil && linger > api.MaxLinger:
		return fmt.Errorf("the linger is %v: use at most %v", linger, api.MaxLinger)
	case api.InstanceBytes(in) > api.MaxInstanceBytes:
		return fmt.Errorf("the registration has %d bytes: the limit is %d", api.InstanceBytes(in), api.MaxInstanceBytes)
	case !validText(in):
		return errors.New("the registration's endpoint and metadata must be UTF-8")
	}
	return cmp.Or(c.name("service", w.Name), api.CheckName("instance", in.Instance))
}

// validText keeps one bad registration from making a whole service unreadable
// to clients whose protobuf library checks strings.
func validText(in *api.Instance) bool {
	for k, v := range in.Meta {
		if !utf8.ValidString(k) || !utf8.ValidString(v) {
			return false
		}
	}
	return utf8.ValidString(in.Endpoint)
}

func (c checker) events(events [][]byte, headerBytes int) error {
	total, limit := 0, c.m.Settings.MaxEventBytes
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
