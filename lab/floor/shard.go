package floor

import (
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

// A shard is the committed state of one shard, and the next offset to give out.
type shard struct {
	next, committed uint64
	topics          map[string]*topic
	whole, prefixes []*watch
}

// A topic is a stream or a service.
type topic struct {
	name      string
	watches   []*watch
	instances map[string]instance
}

type instance struct {
	incarnation uint64
	// encoded is an api.Instances of this one alone. Several of them, end to end, are one too.
	encoded []byte
}

// topic keeps no reference to name.
func (s *shard) topic(name string) *topic {
	t := s.topics[name]
	if t == nil {
		if s.topics == nil {
			s.topics = map[string]*topic{}
		}
		t = &topic{name: strings.Clone(name), instances: map[string]instance{}}
		s.topics[t.name] = t
	}
	return t
}

// apply answers a request whose batch has committed.
func (n *node) apply(r *request, records []byte) {
	sh, answer := r.shard, &n.answer
	*answer = api.Response{Id: r.id, Next: r.next}
	switch whole := r.whole; {
	case r.topic != nil:
		sh.committed = r.next
		answer.Offset, answer.Epoch, answer.Writer, answer.WriterBoot = r.offset, epoch, n.Addrs[n.Index], 1
		record := records[r.from:r.to]
		n.offer(r.topic.watches, r.topic, record)
		n.offer(sh.whole, r.topic, record)
		if whole != nil {
			r.topic.change(whole.Write)
			n.offer(sh.prefixes, r.topic, record)
		}
	case whole.Renew != nil:
		if sh.topic(whole.Renew.Service).instances[whole.Renew.Instance].incarnation != whole.Renew.Incarnation {
			answer.Code = api.Code_NO_LEASE
		}
	case whole.Lookup != nil:
		answer.Snapshot = sh.topic(whole.Lookup.Filter.Name).appendSnapshot(nil)
	default:
		subscribe(r, answer)
	}
	r.session.conn.SendMessage(answer)
}

func (t *topic) change(w *api.Write) {
	if in := w.Register; in != nil {
		t.instances[in.Instance] = instance{in.Incarnation, frame.Marshal(nil, &api.Instances{Instances: []*api.Instance{in}})}
	} else {
		delete(t.instances, w.Deregister.Instance)
	}
}

// appendSnapshot adds the service to a snapshot, unless it is empty. Its instances are in no order.
func (t *topic) appendSnapshot(snapshot [][]byte) [][]byte {
	size := 0
	for _, in := range t.instances {
		size += len(in.encoded)
	}
	if size == 0 {
		return snapshot
	}
	service := make([]byte, 0, size)
	for _, in := range t.instances {
		service = append(service, in.encoded...)
	}
	return append(snapshot, service)
}
