package floor

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/lab/bench/netloop"
)

// epoch is that of every shard, for ever.
const epoch = 1

// A session is a client's connection.
type session struct {
	node    *node
	conn    *netloop.Conn
	watches []*watch
}

// A batch is one round's requests.
type batch struct {
	// records has each write as the entries of an encoded api.Response. The same bytes
	// go to the disk, the followers and the watchers.
	records  []byte
	requests []request
}

// A request waits for its batch to commit.
type request struct {
	session *session
	id      uint64
	shard   *shard
	// whole is nil for an append, which needs only the fields below.
	whole *api.Request

	// These are a write's: its offsets, and its part of the batch's records.
	topic        *topic
	offset, next uint64
	from, to     int
}

// scratch has the messages being decoded and encoded, so that an append allocates nothing.
type scratch struct {
	request        api.Request
	write          api.Write
	entry          api.Entry
	entries        [1]*api.Entry
	record, answer api.Response
}

// OnFrame implements netloop.Handler.
func (s *session) OnFrame(payload []byte) error {
	n := s.node
	n.write = api.Write{Events: n.write.Events[:0]}
	n.request = api.Request{Write: &n.write}
	r := &n.request
	if err := r.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if len(n.write.Events) == 0 { // The rest are kept, so they can't point into the payload.
		r = new(api.Request)
		if err := r.UnmarshalVT(payload); err != nil {
			return err
		}
	}
	switch {
	case r.Hello != nil:
		s.conn.SendMessage(&api.Response{Id: r.Id, Routes: n.routes()})
	case r.GetAdmin().GetStatus():
		s.conn.SendMessage(&api.Response{Id: r.Id, Status: n.status()})
	case r.Ping:
		s.conn.SendMessage(&api.Response{Id: r.Id})
	case r.Credit > 0:
	case !n.serves(r):
		s.conn.SendMessage(&api.Response{Id: r.Id, Code: api.Code_INVALID, Message: "the floor doesn't serve this request"})
	default:
		n.enqueue(s, r)
	}
	return nil
}

// OnClose implements netloop.Handler.
func (s *session) OnClose(error) {
	s.node.sessions = slices.DeleteFunc(s.node.sessions, func(other *session) bool { return other == s })
}

func (n *node) writerOf(shard uint32) int { return int(shard) % len(n.Addrs) }

func (n *node) serves(r *api.Request) bool {
	if int(r.Shard) >= n.Shards || n.writerOf(r.Shard) != n.Index {
		return false
	}
	if w := r.Write; w != nil {
		return len(w.Events) > 0 || w.Register != nil || w.Deregister != nil
	}
	return r.Renew != nil || r.GetLookup().GetFilter().GetKind() == api.Filter_SERVICE || r.Subscribe != nil && r.Subscribe.From == nil
}

// enqueue adds a request to the round's batch, and numbers it if it is a write.
func (n *node) enqueue(s *session, r *api.Request) {
	b, sh := n.open, &n.shards[r.Shard]
	queued := request{session: s, id: r.Id, shard: sh, offset: sh.next, from: len(b.records)}
	if r != &n.request {
		queued.whole = r
	}
	if w := r.Write; w != nil {
		queued.topic = sh.topic(w.Name)
		switch {
		case len(w.Events) > 0:
			for _, event := range w.Events {
				n.addRecord(sh, api.Entry_EVENT, w, event)
			}
		case w.Register != nil:
			w.Register.Incarnation = sh.next + 1
			n.addRecord(sh, api.Entry_REGISTERED, w, frame.Marshal(nil, w.Register))
		default:
			n.addRecord(sh, api.Entry_DEREGISTERED, w, frame.Marshal(nil, w.Deregister))
		}
	}
	queued.next, queued.to = sh.next, len(b.records)
	b.requests = append(b.requests, queued)
}

func (n *node) addRecord(sh *shard, kind api.Entry_Kind, w *api.Write, data []byte) {
	n.entry = api.Entry{Kind: kind, Name: w.Name, Epoch: epoch, Offset: sh.next, Data: data, TimeMs: n.now.UnixMilli(), Headers: w.Headers}
	n.entries[0], n.record.Entries = &n.entry, n.entries[:]
	n.open.records = frame.Marshal(n.open.records, &n.record)
	sh.next++
}

func (n *node) routes() *api.Routes {
	routes := &api.Routes{
		Cluster: clusterID, Version: 1, ShardCount: uint32(n.Shards), MaxEventBytes: api.MaxBatchBytes, Nodes: n.Addrs, KnowsHeaders: true,
	}
	for shard := range uint32(n.Shards) {
		routes.Shards = append(routes.Shards, &api.Route{Shard: shard, Epoch: epoch, Replicas: []uint32{uint32(n.writerOf(shard))}})
	}
	return routes
}

// status says as much as the bench needs to see that the cluster has started.
func (n *node) status() *api.NodeStatus {
	status := &api.NodeStatus{Address: n.Addrs[n.Index], Cluster: clusterID, Ready: true}
	for shard := range uint32(n.Shards) {
		status.Shards = append(status.Shards, &api.ShardStatus{Shard: shard, Serving: n.writerOf(shard) == n.Index})
	}
	return status
}
