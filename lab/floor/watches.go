package floor

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
)

// deliveryGap is the least time between two deliveries to a watch. It is the least that real nodes leave.
const deliveryGap = 3 * time.Millisecond

// A watch is a subscription. It lasts as long as its session, and needs no credit.
type watch struct {
	session *session
	id      uint64
	shard   *shard
	prefix  string
	records []byte // Committed, and not yet sent.
	sentAt  time.Time
}

// watches is a node's schedule of deliveries and progress marks.
type watches struct {
	offered  []*watch // Those with records.
	sessions []*session
	marked   int       // How many sessions have been sent their marks.
	markAt   time.Time // When the next one is.
}

// subscribe starts a watch at what is committed, and fills in its first answer.
func subscribe(r *request, first *api.Response) {
	sh, filter := r.shard, r.whole.Subscribe.Filter
	w := &watch{session: r.session, id: r.id, shard: sh}
	r.session.watches = append(r.session.watches, w)
	switch filter.GetKind() {
	case api.Filter_SHARD:
		sh.whole = append(sh.whole, w)
	case api.Filter_PREFIX:
		w.prefix, sh.prefixes, first.Restart = filter.Name, append(sh.prefixes, w), api.Restart_RESTART_FIRST
		for _, t := range sh.topics {
			if strings.HasPrefix(t.name, w.prefix) {
				first.Snapshot = t.appendSnapshot(first.Snapshot)
			}
		}
	default:
		t := sh.topic(filter.Name)
		if t.watches = append(t.watches, w); filter.Kind == api.Filter_SERVICE {
			first.Restart, first.Snapshot = api.Restart_RESTART_FIRST, t.appendSnapshot(nil)
		}
	}
}

// offer queues a committed write of t for those of the watches that it matches.
func (n *node) offer(watches []*watch, t *topic, records []byte) {
	for _, w := range watches {
		if !strings.HasPrefix(t.name, w.prefix) {
			continue
		}
		if len(w.records) == 0 {
			n.offered = append(n.offered, w)
		}
		w.records = append(w.records, records...)
	}
}

func (n *node) deliver() {
	n.offered = slices.DeleteFunc(n.offered, func(w *watch) (sent bool) {
		if n.now.Sub(w.sentAt) < deliveryGap {
			return false
		}
		n.send(w)
		w.sentAt = n.now
		return true
	})
}

// send sends a watch its records. Without any, that is a progress mark.
func (n *node) send(w *watch) {
	n.answer = api.Response{Id: w.id, Next: w.shard.committed}
	w.session.conn.SendMessage(&n.answer, w.records...)
	w.records = w.records[:0]
}

// markProgress goes round the sessions once in each api.ProgressInterval.
func (n *node) markProgress() {
	if longAgo := n.now.Add(-10 * roundGap); n.markAt.Before(longAgo) { // A stall must not end in a burst.
		n.markAt = longAgo
	}
	for ; len(n.sessions) > 0 && !n.markAt.After(n.now); n.marked++ {
		n.markAt = n.markAt.Add(api.ProgressInterval / time.Duration(len(n.sessions)))
		for _, w := range n.sessions[n.marked%len(n.sessions)].watches {
			if len(w.records) == 0 {
				n.send(w)
			}
		}
	}
}
