package latency

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Beyond these many unanswered samples, in a node and in one session, no more are taken. Each answer searches its session's.
const maxTraces, maxPending = 4096, 256

// A Trace follows one request until it is answered. The methods of a nil Trace do nothing.
type Trace struct {
	meter *Meter
	id    uint64
	// pending is its session's list, in which it comes before older. index is its place in traces.open.
	pending *Pending
	older   *Trace
	index   int
	weight  Weight
	request

	// stage began at since. first is the one in which a shard begins to serve it.
	stage, first Stage
	since        time.Duration
}

// A request is what the log says of one.
type request struct {
	op     Op
	name   []byte
	shard  record.ShardID
	tenant access.Tenant
	code   api.Code
	// passed has a bit for each stage that it has been in.
	passed uint16
	spent  [Stages]time.Duration
}

type traces struct {
	open, free []*Trace
	// uncommitted has the writes that are numbered and not yet committed. As a rule they are too few to index.
	uncommitted []numbered
}

type numbered struct {
	shard record.ShardID
	last  record.Offset
	trace *Trace
}

// Pending has the traces of one session. It must not be copied.
type Pending struct {
	newest *Trace
	count  int
}

// IsEmpty reports whether none of the session's requests is being timed.
func (p *Pending) IsEmpty() bool { return p.newest == nil }

// Find returns the trace of a request, or nil.
func (p *Pending) Find(id uint64) *Trace {
	t := p.newest
	for t != nil && t.id != id {
		t = t.older
	}
	return t
}

// Close gives up the traces of a session that has ended.
func (p *Pending) Close() {
	for p.newest != nil {
		p.newest.release()
	}
}

// Begin follows a request that has passed operation.Check, if it is in the sample.
func (m *Meter) Begin(p *Pending, r *api.Request, tenant access.Tenant) {
	op, name, first := classify(r)
	if m == nil || op == Ops {
		return
	}
	weight := m.samplers[op].next(&m.random)
	if weight == 0 || len(m.open) == maxTraces || p.count == maxPending {
		return
	}
	if earlier := p.Find(r.Id); earlier != nil {
		earlier.release() // The client has given up that attempt.
	}
	t := m.newTrace()
	*t = Trace{meter: m, id: r.Id, pending: p, older: p.newest, index: len(m.open), weight: weight, first: first, stage: Queue,
		request: request{op: op, name: append(t.name[:0], name...), shard: record.ShardID(r.Shard), tenant: tenant}}
	m.open, p.newest = append(m.open, t), t
	p.count++
	if m.world.Arrived != nil {
		t.since = m.world.Arrived()
	}
	if t.since == 0 {
		t.since = m.world.Now()
	}
	t.Enter(first)
}

func (m *Meter) newTrace() *Trace {
	if len(m.free) == 0 {
		return new(Trace)
	}
	t := m.free[len(m.free)-1]
	m.free = m.free[:len(m.free)-1]
	return t
}

// Enter ends the stage that the request is in, and begins another.
func (t *Trace) Enter(next Stage) {
	if t == nil {
		return
	}
	now := t.meter.world.Now()
	t.spent[t.stage] += now - t.since
	t.passed |= 1 << t.stage
	t.stage, t.since = next, now
}

// Unpark says that the shard looks at the request again.
func (t *Trace) Unpark() {
	if t != nil {
		t.Enter(t.first)
	}
}

// Numbered says that a write's records end at an offset. Their stamps take it through its next stages.
func (t *Trace) Numbered(last record.Offset) {
	if t != nil && t.stage == Admission {
		t.Enter(Disk)
		t.meter.uncommitted = append(t.meter.uncommitted, numbered{t.shard, last, t})
	}
}

// Stamp says that a shard's records from one offset to just below another have reached a point.
func (m *Meter) Stamp(p stamp.Point, shard record.ShardID, from, to record.Offset) {
	if m == nil || p < stamp.SyncSeen {
		return
	}
	for i := len(m.uncommitted) - 1; i >= 0; i-- {
		switch w := &m.uncommitted[i]; {
		case w.shard != shard || w.last < from || w.last >= to:
		case p == stamp.SyncSeen:
			w.trace.Enter(Replication)
		default:
			w.trace.Enter(Apply)
			m.uncommitted = slices.Delete(m.uncommitted, i, i+1)
		}
	}
}

// End counts a request that is being answered.
func (t *Trace) End(code api.Code) {
	if t != nil {
		t.end(code)
	}
}

func (t *Trace) end(code api.Code) {
	t.Enter(t.stage)
	t.code = code
	m := t.meter
	histograms := &m.histograms[t.op]
	histograms.Whole.add(t.whole(), t.weight)
	for stage, spent := range t.spent {
		if t.passed&(1<<stage) != 0 {
			histograms.ByStage[stage].add(spent, t.weight)
		}
	}
	m.slow[t.op].note(&t.request, t.weight)
	t.release()
}

func (r *request) whole() (sum time.Duration) {
	for _, spent := range r.spent {
		sum += spent
	}
	return sum
}

func (t *Trace) release() {
	m, link := t.meter, &t.pending.newest
	for *link != t {
		link = &(*link).older
	}
	*link = t.older
	t.pending.count--
	m.uncommitted = slices.DeleteFunc(m.uncommitted, func(w numbered) bool { return w.trace == t })
	last := m.open[len(m.open)-1]
	m.open[t.index], last.index = last, t.index
	m.open, m.free = m.open[:len(m.open)-1], append(m.free, t)
	t.pending, t.older = nil, nil
}

func (m *Meter) dropTraces(now time.Duration) {
	for i := len(m.open) - 1; i >= 0; i-- {
		if t := m.open[i]; now-t.since > timing.LongestTrace {
			t.release()
		}
	}
}
