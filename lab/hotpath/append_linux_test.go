package hotpath

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	realserver "github.com/harborline/tideline/internal/server"
	"github.com/harborline/tideline/internal/server/stampfile"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/workload"
)

// A shape is a load in which each round of a millisecond brings perRound appends.
type shape struct {
	name                       string
	clients, streams, perRound int
	// watched adds the watchers of streams and shards that workloads/failover.json has.
	watched bool
	// stamped gives the nodes a file for their stamps.
	stamped bool
}

const shards = 256

var shapes = []shape{
	{name: "calm", clients: 1500, streams: 10000, perRound: 90, watched: true}, // Each node has as much as one of failover.json's five.
	{name: "stamped", clients: 1500, streams: 10000, perRound: 90, watched: true, stamped: true},
	{name: "pipelined", clients: 16, streams: 10000, perRound: 2000},
	{name: "hot", clients: 16, streams: 1, perRound: 1000},
}

// A load plays a shape's clients. It allocates nothing once it runs, so all allocations are the nodes'.
type load struct {
	shape
	*cluster
	random  *rand.Rand
	zipf    *draw.Zipf
	names   []string
	clients []*client
	// writers has the index of each shard's writer, and watchers how many deliveries an event of each stream leads to.
	writers  [shards]int
	watchers []int
	request  api.Request
	payload  [1024]byte

	sent, acknowledged, owed, delivered int
}

type client struct {
	conns []*conn
	// sent and acknowledged are its last sequences in each shard.
	sent, acknowledged [shards]uint64
}

// An append's id is its shard plus 1, and those of other requests begin here.
const firstOtherID = shards + 1

func newLoad(tb testing.TB, s shape) *load {
	l := &load{shape: s, cluster: newCluster(tb, shards), random: rand.New(rand.NewPCG(1, 2))}
	l.zipf, l.watchers = draw.NewZipf(s.streams, 0.9), make([]int, s.streams)
	l.request.Write = &api.Write{Events: make([][]byte, 1)}
	draw.Bytes(l.random, l.payload[:])
	for i := range s.streams {
		l.names = append(l.names, fmt.Sprintf("orders/stream-%d", i))
	}
	for shard, info := range l.servers[0].Map().Shards {
		for i, server := range l.servers {
			if server.Self() == info.Open().Writer() {
				l.writers[shard] = i
			}
		}
	}
	for range s.clients {
		c := new(client)
		for _, server := range l.servers {
			conn := server.connect(func(payload []byte) { l.receive(c, payload) })
			conn.request(&api.Request{Id: firstOtherID, Hello: &api.Hello{Version: api.Version}})
			c.conns = append(c.conns, conn)
		}
		l.clients = append(l.clients, c)
	}
	if s.stamped {
		l.takeStamps()
	}
	if s.watched {
		l.subscribe()
	}
	for range 200 {
		l.round(time.Millisecond)
	}
	return l
}

func (l *load) takeStamps() {
	for _, server := range l.servers {
		file, err := stampfile.Create(l.TempDir(), server.addr)
		l.check(err)
		l.Cleanup(func() { l.check(file.Close()) })
		server.StampTo(func(s stamp.Stamp) { file.Add(s, time.Now()) })
	}
}

func (l *load) subscribe() {
	id := uint64(firstOtherID)
	watch := func(shard uint32, filter *api.Filter) {
		id++
		conn := l.clients[l.random.IntN(len(l.clients))].conns[l.writers[shard]]
		conn.request(&api.Request{Id: id, Shard: shard, Subscribe: &api.Subscribe{Filter: filter, Credit: math.MaxUint32, CountsHeaders: true}})
	}
	for _, group := range []struct {
		count int
		zipf  float64
	}{{7950, 0.2}, {50, 1.2}} {
		zipf := draw.NewZipf(l.streams, group.zipf)
		for range group.count {
			stream := zipf.Draw(l.random)
			watch(api.ShardOf(l.names[stream], shards), &api.Filter{Kind: api.Filter_STREAM, Name: l.names[stream]})
			l.watchers[stream]++
		}
	}
	for shard := range uint32(shards) {
		watch(shard, &api.Filter{Kind: api.Filter_SHARD})
	}
	for stream := range l.watchers {
		l.watchers[stream]++
	}
}

// play sends so many appends, and waits for all their answers and deliveries.
func (l *load) play(appends int) {
	for ; appends > 0; appends -= l.perRound {
		for range min(appends, l.perRound) {
			l.append()
		}
		l.round(time.Millisecond)
	}
	for began := l.now; l.acknowledged != l.sent || l.delivered != l.owed; l.round(time.Millisecond) {
		if l.now-began > time.Second {
			l.Fatalf("%d of %d appends were acknowledged, and %d of %d deliveries made", l.acknowledged, l.sent, l.delivered, l.owed)
		}
	}
}

func (l *load) append() {
	stream, producer := l.zipf.Draw(l.random), l.random.IntN(len(l.clients))
	c, shard := l.clients[producer], api.ShardOf(l.names[stream], shards)
	c.sent[shard]++
	r, w := &l.request, l.request.Write
	r.Id, r.Shard = uint64(shard)+1, shard
	w.Producer, w.Name = uint64(producer)+1, l.names[stream]
	w.Sequence, w.Floor, w.After = c.sent[shard], c.acknowledged[shard]+1, 0
	if w.Floor < w.Sequence {
		w.After = w.Sequence - 1
	}
	w.Events[0] = l.payload[:draw.Size(l.random, workload.Size{Min: 64, Max: 1024})]
	c.conns[l.writers[shard]].request(r)
	l.sent++
	l.owed += l.watchers[stream]
}

// receive reads only the fields of an api.Response that it counts, since decoding all would allocate.
func (l *load) receive(c *client, payload []byte) {
	const idField, codeField, entriesField = 1, 2, 9
	for rest := payload; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		l.check(protowire.ParseError(size))
		switch number {
		case idField:
			if id, _ := protowire.ConsumeVarint(rest[1:]); id < firstOtherID {
				c.acknowledged[id-1]++
				l.acknowledged++
			}
		case codeField:
			refusal := new(api.Response)
			l.check(refusal.UnmarshalVT(payload))
			l.Fatal("a request was refused:", refusal)
		case entriesField:
			l.delivered++
		}
		rest = rest[size:]
	}
}

// A cost is what the nodes have used so far.
type cost struct {
	stages [stages]time.Duration
	// turns has each node's own, and background is the user time of storage and the collector.
	turns              [3]time.Duration
	background         time.Duration
	allocations, bytes uint64
}

// cost must be called on the thread that plays the load.
func (l *load) cost() (c cost) {
	for i, s := range l.servers {
		c.turns[i] = s.spent[turn]
		for which, spent := range s.spent {
			c.stages[which] += spent
		}
	}
	var process, thread unix.Rusage
	l.check(unix.Getrusage(unix.RUSAGE_SELF, &process))
	l.check(unix.Getrusage(unix.RUSAGE_THREAD, &thread))
	c.background = time.Duration(process.Utime.Nano() - thread.Utime.Nano())
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	c.allocations, c.bytes = heap.Mallocs, heap.TotalAlloc
	return c
}

// The simulator has one thread. Here turns are large enough for several to apply events at once, so the race detector sees what they share.
func TestLargeTurnsAreAppliedOnSeveralThreads(t *testing.T) {
	l := newLoad(t, shape{clients: 16, streams: 1000, perRound: 2000, watched: true})
	l.play(8000)
	for range 30 { // Followers hear of the last commits in a tick, and apply them in the next.
		l.round(time.Millisecond)
	}
	for _, s := range l.servers {
		applied := 0
		for shard := range record.ShardID(shards) {
			applied += int(s.Applied(shard))
		}
		if applied != l.sent {
			t.Errorf("%s has applied %d of %d events", s.addr, applied, l.sent)
		}
	}
}

// BenchmarkAppend reports what one append costs all three nodes together. ns/op is the sum of the
// stages and the background, without the clients. The busiest node's turns are what bounds capacity.
func BenchmarkAppend(b *testing.B) {
	defer realserver.TuneRuntime()()
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			l := newLoad(b, s)
			l.play(min(b.N, 1000*s.perRound)) // Windows and tables reach their size in a second.
			before := l.cost()
			b.ReportAllocs()
			b.ResetTimer()
			l.play(b.N)
			b.StopTimer()
			after := l.cost()
			report := func(d time.Duration, unit string) { b.ReportMetric(math.Round(float64(d)/float64(b.N)), unit) }
			total, busiest := after.background-before.background, time.Duration(0)
			report(total, "background")
			for which, name := range stageNames {
				report(after.stages[which]-before.stages[which], name)
				total += after.stages[which] - before.stages[which]
			}
			for i := range after.turns {
				busiest = max(busiest, after.turns[i]-before.turns[i])
			}
			report(busiest, "turns-of-busiest")
			report(total, "ns/op")
		})
	}
}
