package clientcore

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

const (
	testCluster = 0xc1
	ms          = time.Millisecond
)

// A story plays a cluster of nodes a, b and c for a session. Nodes
// answer Hello, ping and Want by themselves; the test reads and answers everything else.
type story struct {
	*Session
	t          *testing.T
	now        time.Duration
	wires      []*wire
	epoch      uint64
	shardCount uint32 // All have the same route.
	// replicas are indexes into nodes, the writer first.
	replicas []uint32
	// successor is as in api.Route. Without one, nothing is hedged.
	successor uint32
	nodes     []string
	// unreachable nodes can be reached only through another, and silent ones not at all.
	unreachable, silent map[string]bool
	// rationing nodes leave each Want for the test to answer.
	rationing map[string]bool
	// cutOff is what every pong says.
	cutOff bool
	// unready is set while a new connection finds a node that has not joined the cluster.
	unready bool
	// answersAt names the node that a new connection to another's address finds.
	answersAt map[string]string
}

type wire struct {
	id        LinkID
	addr      string
	closed    bool
	side      bool // It is the side link.
	unready   bool // Its node turns every Hello away.
	resending bool // Nothing that is sent on it arrives.
	unread    []*api.Request
}

// A received request is one that the test has taken off a wire.
type received struct {
	*api.Request
	wire *wire
}

// newStory returns a session that is connected, with a as the writer of epoch 1.
func newStory(t *testing.T) *story {
	s := newUnconnectedStory(t)
	s.pass(ms)
	return s
}

func newUnconnectedStory(t *testing.T) *story { return newStoryOf(t, Config{Seeds: []string{"a"}}) }

func newStoryOf(t *testing.T, config Config) *story {
	s := &story{
		t: t, now: time.Hour, epoch: 1, shardCount: 1, replicas: []uint32{0, 1, 2}, nodes: []string{"a", "b", "c"},
		unreachable: map[string]bool{}, silent: map[string]bool{}, rationing: map[string]bool{},
	}
	s.Session = New(config, World{
		Now:  func() time.Duration { return s.now },
		Rand: rand.New(rand.NewPCG(1, 2)),
		Log:  slog.New(slog.DiscardHandler),
		Dial: func(id LinkID, addr string) {
			side := s.Session != nil && s.links[id].node.isSide()
			s.wires = append(s.wires, &wire{id: id, addr: addr, side: side, unready: s.unready})
		},
		Send: func(id LinkID, r *api.Request) {
			if w := s.wires[id-1]; w.closed {
				t.Errorf("sent %v on a closed link", r)
			} else {
				w.unread = append(w.unread, r)
			}
		},
		Close: func(id LinkID) { s.wires[id-1].closed = true },

		Resending: func(id LinkID) bool { return s.wires[id-1].resending },
	})
	t.Cleanup(func() {
		s.Close()
		if s.attempts.count > 0 || len(s.links) > 0 || s.Next() != Never {
			t.Errorf("Close left %d attempts, %d links and %d timers", s.attempts.count, len(s.links), len(s.timers))
		}
	})
	return s
}

func (s *story) routes() *api.Routes {
	routes := &api.Routes{Cluster: testCluster, Version: s.epoch, ShardCount: s.shardCount, Nodes: s.nodes}
	for shard := range s.shardCount {
		routes.Shards = append(routes.Shards, &api.Route{Shard: shard, Epoch: s.epoch, Replicas: s.replicas, Successor: s.successor})
	}
	return routes
}

func (s *story) works(w *wire) bool {
	return !w.closed && !w.resending && !s.silent[w.addr] && !s.unreachable[w.addr]
}

// pass lets time go by, with nodes answering Hello and ping.
func (s *story) pass(d time.Duration) {
	for end := s.now + d; ; s.now = min(max(s.Next(), s.now), end) {
		s.Tick()
		for i := 0; i < len(s.wires); i++ {
			s.answerProbes(s.wires[i])
		}
		if s.now == end && s.Next() > end {
			return
		}
	}
}

func (s *story) answerProbes(w *wire) {
	for s.works(w) {
		i := slices.IndexFunc(w.unread, func(r *api.Request) bool {
			return r.Hello != nil || ((r.Ping || (r.Want != nil && !s.rationing[cmp.Or(r.To, w.addr)])) && !s.silent[r.To])
		})
		if i < 0 {
			return
		}
		r := w.unread[i]
		w.unread = slices.Delete(w.unread, i, i+1)
		answer := &api.Response{Id: r.Id, CutOff: s.cutOff}
		if w.unready {
			answer.Code = api.Code_RETRY
		} else if r.Hello != nil {
			answer.Routes = s.routes()
			answer.Writer = s.answersAt[w.addr]
		}
		s.Receive(w.id, answer)
	}
}

// failOver begins a new epoch, and every node that can pushes the route.
func (s *story) failOver(writer string) {
	s.epoch++
	first := uint32(slices.Index(s.nodes, writer))
	s.replicas = []uint32{first, (first + 1) % 3, (first + 2) % 3}
	for _, w := range s.wires {
		if s.works(w) {
			s.Receive(w.id, &api.Response{Routes: s.routes()})
		}
	}
	s.pass(0)
}

// disconnect breaks the connections to a node.
func (s *story) disconnect(addr string) {
	for _, w := range s.open(addr) {
		s.Broken(w.id, io.EOF)
	}
}

func (s *story) open(addr string) (wires []*wire) {
	for _, w := range s.wires {
		if w.addr == addr && !w.closed {
			wires = append(wires, w)
		}
	}
	return wires
}

// takeAll returns what has been sent to a node, directly or not, on connections that are still open.
func (s *story) takeAll(addr string) (all []received) {
	s.pass(0)
	for _, w := range s.wires {
		w.unread = slices.DeleteFunc(w.unread, func(r *api.Request) bool {
			taken := !w.closed && cmp.Or(r.To, w.addr) == addr
			if taken {
				all = append(all, received{r, w})
			}
			return taken
		})
	}
	return all
}

func (s *story) takeN(addr string, n int) []received {
	s.t.Helper()
	all := s.takeAll(addr)
	if len(all) != n {
		s.t.Fatalf("%s got %d requests, want %d: %v", addr, len(all), n, all)
	}
	return all
}

func (s *story) take(addr string) received {
	s.t.Helper()
	return s.takeN(addr, 1)[0]
}

// await lets time pass until a node gets one request.
func (s *story) await(addr string, within time.Duration) received {
	s.t.Helper()
	for end := s.now + within; s.now <= end; s.pass(min(s.Next(), end+1) - s.now) {
		if all := s.takeAll(addr); len(all) > 0 {
			return all[0]
		}
	}
	s.t.Fatalf("%s got nothing in %v", addr, within)
	return received{}
}

func (s *story) answer(r received, response *api.Response) {
	response.Id = r.Id
	s.Receive(r.wire.id, response)
}

func (s *story) say(r received, code api.Code) { s.answer(r, &api.Response{Code: code}) }

// An ending records how an operation ended.
type ending struct {
	Result
	times int
}

func (e *ending) record(r Result) { e.Result, e.times = r, e.times+1 }

func (s *story) append(within time.Duration) *ending {
	e := new(ending)
	s.Write(&api.Write{Name: "orders", Events: [][]byte{{1}}}, s.now+within, e.record)
	return e
}

// ended checks that e ended once, with exactly these errors of all that matter here.
func (s *story) ended(e *ending, want ...error) {
	s.t.Helper()
	if e.times != 1 || (e.Err == nil) != (len(want) == 0) {
		s.t.Fatalf("ended %d times with %v, want once with %v", e.times, e.Err, want)
	}
	for _, err := range append([]error{ErrRefused, ErrOutcomeUnknown}, want...) {
		if errors.Is(e.Err, err) != slices.Contains(want, err) {
			s.t.Fatalf("ended with %v, want %v", e.Err, want)
		}
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}
