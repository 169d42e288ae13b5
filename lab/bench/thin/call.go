package thin

import (
	"strings"
	"time"

	"github.com/harborline/tideline/api"
)

// watchWindow is a subscription's credit. It is the Go client's default.
const watchWindow = 128 << 10

// A call is a request, through all its attempts, or a subscription.
type call struct {
	shard      *shard
	prev, next *call // In one of the shard's queues.
	done       Done
	began      time.Time

	request api.Request
	// write and event are what the request points to, if it is a write.
	write api.Write
	event [1][]byte

	link     *link // Where an attempt is in flight, or nil.
	refusals int   // How often in a row it has been turned away.
	// inDoubt says that an earlier attempt may have taken effect.
	inDoubt bool
	// consumed is the credit that a subscription has used and not yet given back.
	consumed int
}

// A queue is a list of calls, oldest first.
type queue struct{ first, last *call }

func (q *queue) push(k *call) {
	if k.prev = q.last; k.prev == nil {
		q.first = k
	} else {
		k.prev.next = k
	}
	q.last = k
}

func (q *queue) remove(k *call) {
	before, after := &q.first, &q.last
	if k.prev != nil {
		before = &k.prev.next
	}
	if k.next != nil {
		after = &k.next.prev
	}
	*before, *after = k.next, k.prev
}

func (c *Client) newCall(s *shard, done Done) *call {
	l := c.loop
	if len(l.spare) == 0 {
		l.spare = append(l.spare, new(call))
	}
	k := l.spare[len(l.spare)-1]
	l.spare = l.spare[:len(l.spare)-1]
	*k = call{shard: s, done: done, began: l.now, event: [1][]byte{k.event[0][:0]}}
	k.request.Shard = s.id
	return k
}

func (k *call) queue() *queue {
	if k.request.Write != nil {
		return &k.shard.writes
	}
	return &k.shard.others
}

func (k *call) startWrite() {
	s := k.shard
	s.sequence++
	k.write.Producer, k.write.Sequence, k.write.Known = s.client.producer, s.sequence, s.known
	k.request.Write = &k.write
	s.writes.push(k)
	s.held = s.held || !k.send()
}

func (k *call) start() {
	k.shard.others.push(k)
	k.send()
}

// send makes an attempt, and reports whether it could. If not, the shard is resumed when it can.
func (k *call) send() bool {
	s, c, to := k.shard, k.shard.client, k.shard.writer
	if to == nil || !to.greeted {
		return false
	}
	if w := k.request.Write; w != nil {
		if w.Floor, w.After = s.writes.first.write.Sequence, 0; k.prev != nil {
			w.After = k.prev.write.Sequence
		}
		if w.Sequence-w.Floor >= api.MaxWritesInFlight {
			s.pause(0)
			return false
		}
		if len(w.Events) > 0 && !to.spend(w.Cost(), s) {
			return false
		}
	}
	c.lastID++
	k.link, k.consumed, k.request.Id, k.request.Epoch = to, 0, c.lastID, s.epoch
	c.attempts[c.lastID] = k
	to.conn.SendMessage(&k.request)
	return true
}

// release forgets the attempt in flight, if there is one. An answer to it is then ignored.
func (k *call) release() {
	delete(k.shard.client.attempts, k.request.Id)
	k.link = nil
}

// abandon gives up an attempt whose node is gone, or no longer writes the shard.
func (k *call) abandon() {
	if k.request.Subscribe != nil {
		k.link.conn.SendMessage(&api.Request{Id: k.request.Id, Shard: k.shard.id, Cancel: true})
	}
	k.inDoubt = true
	k.release()
}

func (k *call) onAnswer(r *api.Response) {
	k.shard.known = max(k.shard.known, r.Next)
	switch r.Code {
	case api.Code_OK:
		if k.request.Subscribe != nil {
			k.deliver(r)
		} else {
			k.end(r, nil)
		}
		return
	case api.Code_MOVED, api.Code_RETRY, api.Code_BUSY:
	case api.Code_INTERRUPTED:
		k.inDoubt = true
	default:
		if r.Code != api.Code_FORGOTTEN || k.inDoubt {
			k.end(nil, &Error{r.Code, strings.Clone(r.Message)})
			return
		}
		k.write.Known = r.Next
	}
	k.release()
	k.shard.pause(k.refusals)
	k.shard.held = k.shard.held || k.request.Write != nil
	k.refusals++
}

func (k *call) deliver(r *api.Response) {
	subscribe := k.request.Subscribe
	if subscribe.From == nil {
		subscribe.From = new(uint64)
	}
	*subscribe.From, k.refusals = max(*subscribe.From, r.Next), 0
	for _, e := range r.Entries {
		k.consumed += e.Cost()
	}
	if k.consumed >= watchWindow/2 {
		k.link.conn.SendMessage(&api.Request{Id: k.request.Id, Shard: k.shard.id, Credit: uint32(k.consumed)})
		k.consumed = 0
	}
	k.done(r, nil)
}

func (k *call) end(r *api.Response, err error) {
	k.release()
	k.queue().remove(k)
	k.done(r, err)
	loop := k.shard.client.loop
	loop.spare = append(loop.spare, k)
}

// expireCalls ends the requests that have run out of time.
func (c *Client) expireCalls() {
	overdue := c.loop.now.Add(-c.loop.config.Timeout)
	for i := range c.shards {
		s := &c.shards[i]
		for k := s.writes.first; k != nil && k.began.Before(overdue); k = s.writes.first {
			k.end(nil, ErrTimeout)
		}
		for k, next := s.others.first, (*call)(nil); k != nil; k = next {
			if next = k.next; k.request.Subscribe == nil && k.began.Before(overdue) {
				k.end(nil, ErrTimeout)
			}
		}
	}
}
