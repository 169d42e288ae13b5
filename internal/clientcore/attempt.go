package clientcore

import (
	"time"

	"github.com/harborline/tideline/api"
)

// triesBeforeWidening is how often work is turned away before the session suspects that its routes are old.
const triesBeforeWidening = 10

// An attempt is one request in flight. It is embedded in the work that sent it,
// and used again for that work's next request.
type attempt struct {
	owner   interface{ onAnswer(*api.Response) }
	link    *link // nil while nothing is in flight
	node    *node // that it is for, which is the link's unless it is forwarded
	id      uint64
	epoch   uint64
	sent    time.Duration
	awaited bool // no answer has come yet
	timed   bool // it is awaited, and counts towards its node's silence
	// pages is nil until a page of a snapshot has come.
	pages *api.PageBuffer
}

// attempts finds those in flight by id. Each has the slot that its id's low bits
// name, and ids whose slot is taken are skipped. A map would cost several cache
// misses for each message, and this costs one.
type attempts struct {
	slots  []*attempt // a power of two, and at most half full
	count  int
	lastID uint64
}

func (t *attempts) slot(id uint64) **attempt { return &t.slots[id&uint64(len(t.slots)-1)] }

func (t *attempts) nextID() uint64 {
	if old := t.slots; 2*t.count >= len(old) {
		t.slots = make([]*attempt, max(2*len(old), 16))
		for _, a := range old {
			if a != nil {
				*t.slot(a.id) = a
			}
		}
	}
	for t.lastID++; *t.slot(t.lastID) != nil; {
		t.lastID++
	}
	return t.lastID
}

func (t *attempts) add(a *attempt)    { *t.slot(a.id), t.count = a, t.count+1 }
func (t *attempts) remove(a *attempt) { *t.slot(a.id), t.count = nil, t.count-1 }

func (t *attempts) find(id uint64) *attempt {
	if t.count == 0 {
		return nil
	}
	if a := *t.slot(id); a != nil && a.id == id {
		return a
	}
	return nil
}

// send puts r in flight to n, on l, which must then answer. sh is nil for a request that is about no shard.
func (s *Session) send(a *attempt, n *node, l *link, sh *shard, r *api.Request) {
	s.begin(a, n, l, sh, r)
	a.await(a.sent)
	l.send(r)
}

// begin is send without the sending.
func (s *Session) begin(a *attempt, n *node, l *link, sh *shard, r *api.Request) {
	r.Id = s.attempts.nextID()
	if sh != nil {
		r.Shard, r.Epoch = sh.id, sh.epoch
	}
	a.link, a.node, a.id, a.epoch, a.sent = l, n, r.Id, r.Epoch, s.world.Now()
	r.To = a.forwardedTo()
	s.attempts.add(a)
}

// forwardedTo returns what goes in the To of the attempt's requests.
func (a *attempt) forwardedTo() string {
	if a.node == a.link.node {
		return ""
	}
	return a.node.addr
}

// stuck reports whether the attempt is on a suspect link, though there is a healthy way to its node.
func (a *attempt) stuck() bool {
	return a.link != nil && a.link.state == suspect && a.node.way().healthy()
}

// release forgets the attempt, if one is in flight. Its answers will be ignored.
func (s *Session) release(a *attempt) {
	if a.link != nil {
		a.settle()
		s.attempts.remove(a)
		a.link, a.pages = nil, nil
	}
}

// takePage keeps a page until its answer comes. The attempt stays awaited, so a node that falls silent meanwhile is left.
func (s *Session) takePage(a *attempt, page *api.Response) {
	if a.pages == nil {
		a.pages = new(api.PageBuffer)
	}
	a.pages.Add(page)
	if _, isCall := a.owner.(*call); !isCall {
		a.link.arrivingAt = s.world.Now() // Other subscriptions' snapshots may be in line behind this one.
	}
}

// retryable reports whether another attempt may succeed after this code.
func retryable(code api.Code) bool {
	return code == api.Code_MOVED || code == api.Code_RETRY || slowsDown(code) || inconclusive(code)
}

// slowsDown reports whether code comes from a node that works, and wants the work later.
func slowsDown(code api.Code) bool { return code == api.Code_BUSY || code == api.Code_AWAIT_KEY }

// inconclusive reports whether the attempt that got this code may have taken effect all the same.
func inconclusive(code api.Code) bool {
	return code == api.Code_INTERRUPTED || code == api.Code_UNREACHABLE
}

// backOff arms rest for work whose attempts have been turned away so many times.
func (s *Session) backOff(rest *timer, code api.Code, tries int) {
	step, limit := retryStep, retryMax
	if slowsDown(code) || code == api.Code_FULL {
		step, limit = busyStep, busyMax
	} else if tries >= triesBeforeWidening {
		s.widen()
	}
	s.timers.set(rest, s.world.Now()+s.jitter(min(step*time.Duration(tries), limit)))
}
