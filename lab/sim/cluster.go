// Package sim runs a whole Tideline cluster and its clients on one goroutine, in
// simulated time. The nodes and sessions are the production code. The network,
// the disks and the clocks are not, and do what a seed or a script tells them to.
// Package check watches every step, so a run fails as soon as a promise is broken.
//
// A script reads as a story:
//
//	c := sim.New(t, sim.Config{Nodes: 3})
//	client := c.NewClient()
//	client.Append("orders", "first").Must()
//
//	c.Writer(0).Crash()
//	client.Append("orders", "second").Must()
//
// Time passes only inside Run, RunUntil and the calls that say they wait. The
// same Config and script give the same run, to the nanosecond. Package scenario
// writes scripts from a seed.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim/check"
	"github.com/harborline/tideline/lab/sim/timeline"
)

// T is the part of testing.T that a Cluster uses. Fatalf must not return.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Config describes a cluster. The zero value is three nodes and one shard, on a
// network that loses nothing.
//
// Its faults and limits, such as Drift, Tamper and MaxBytes, are off so that a story meets only
// what it is about: set one to test what handles it (journal/plain-switches.md).
type Config struct {
	// WithoutTLS has the nodes take no part in a client's exchange of notices between two histories. Nothing else is encrypted here anyway.
	WithoutTLS bool

	// Parallel has nodes apply as those with many CPUs do.
	Parallel bool
	// NoProofs makes a node that is killed lose its note, so it must pass the restart check.
	NoProofs  bool
	Seed      uint64
	Nodes     int
	Shards    int
	Zones     int           // Nodes are dealt round the zones. 0 is none.
	Retention time.Duration // An hour by default.
	Tuning    node.Tuning
	// MaxBytes is each node's limit on retained bytes, or 0.
	MaxBytes uint64
	// PackRecords is about how many records each disk puts in a pack, or 0 for no packs.
	PackRecords int
	// ArchiveAfter, if set, gives the nodes an archive and is their --pack-after. Local is their --local.
	ArchiveAfter, Local time.Duration
	// Capacity is the size of each node's volume. The default is AmpleCapacity.
	Capacity uint64
	// Drift is the most by which a clock runs fast or slow, in parts per million.
	Drift int
	// FiniteCPU makes a node's work take time, so that load makes it late: see cpu.go.
	//
	// It showed a collapse that no test had: a p99 of 8.2 s against the control's 16 ms. It is off
	// because its costs are guesses: set it to compare a rule of health with its control
	// (journal/sweep.md).
	FiniteCPU bool
	// StoreCosts also charges a finite CPU for each part of a proposal, and for decoding maps and Raft's entries.
	// Set it where there are hundreds of shards (journal/bugs/zone-return-livelocked-the-epoch-store.md).
	StoreCosts bool
	// LinkRate, if set, is the bytes a second that each node's link carries each way: see wire.go.
	LinkRate int
	// PacketRate, if set, is the packets a second that each node may receive: see packets.go.
	PacketRate int
	// Tamper, if set, returns the envelope that travels in place of the one that a node sent.
	Tamper func(*peer.Envelope) *peer.Envelope
	// Unfounded makes New return before any node has started. See Init.
	Unfounded bool
	// Trace, if set, gets a line for all that happens. In a test, use t.Output().
	Trace io.Writer
}

// Weather is how badly the world behaves apart from the faults of a script.
// Rates are probabilities. The zero value is calm.
type Weather struct {
	// Of the envelopes between nodes, some are lost, some arrive twice, and some
	// take up to Lateness and so are overtaken.
	Lost, Repeated, Late float64
	Lateness             time.Duration
	// Encoded envelopes pass through their wire format.
	Encoded float64
	// Some disk operations take up to Slowness.
	Slow     float64
	Slowness time.Duration
	// Torn lets a crash keep a random part of the unsynced writes, instead of none.
	Torn bool
}

// AmpleCapacity is more than any run can fill.
const AmpleCapacity = 1 << 40

// Patience is how long the calls that wait do so before they fail the test.
const Patience = 30 * time.Second

// A Cluster is the simulated world.
type Cluster struct {
	Nodes []*Node
	// Weather may be changed at any time.
	Weather Weather
	// Distance, unless it is nil, gives what is added to the time of a message between two nodes.
	Distance func(from, to *Node) time.Duration
	// Rand is the source of every choice.
	Rand *rand.Rand
	// Reached counts the rare branches that any node took, by package coverage's names.
	Reached map[string]int
	// ClientBytes and LaneBytes count what clients and nodes have sent on links of limited rate.
	ClientBytes int
	LaneBytes   [peer.Lanes]int
	// Bucket is the archive's, if there is one. ArchiveHarmed stops the check of its objects.
	Bucket        *Bucket
	ArchiveHarmed bool

	t       T
	config  Config
	time    timeline.Timeline
	checker *check.Checker
	newest  *shardmap.Map
	// segments has those of each shard's retained records, in order, including any that the map has forgotten.
	segments [][]shardmap.Segment
	// departures is by shard too.
	departures []departures
	digest     uint64
	// archiveUnchecked is set when the archive has changed.
	archiveUnchecked bool

	cuts      map[[2]*Node]bool
	unplugged []*Node
	rules     []*Rule
	links     []*link
	clients   int
}

// New starts a cluster, and waits for it to Settle.
func New(t T, config Config) *Cluster {
	config.Tuning.MaxStateBytes = cmp.Or(config.Tuning.MaxStateBytes, api.MinShardStateBytes) // So that a story can fill it quickly.
	t.Helper()
	config.Nodes, config.Shards = cmp.Or(config.Nodes, 3), cmp.Or(config.Shards, 1)
	config.Retention = cmp.Or(config.Retention, time.Hour)
	config.Capacity = cmp.Or(config.Capacity, AmpleCapacity)
	c := &Cluster{
		Rand: rand.New(rand.NewPCG(config.Seed, 0)), Reached: map[string]int{},
		t: t, config: config, cuts: map[[2]*Node]bool{},
	}
	c.checker = check.New(check.World{
		Shards: config.Shards, Retention: config.Retention, MaxBytes: config.MaxBytes, Now: c.Now,
		Remember:    cmp.Or(config.Tuning.Remember, api.HeadsKeptFor),
		KeyLifetime: cmp.Or(config.Tuning.KeyLifetime, api.KeysKeptFor),
		Fail:        func(v check.Violation) { c.Failf("%v", v) },
	})
	if config.ArchiveAfter > 0 {
		c.Bucket = c.NewBucket()
	}
	c.Every(250*time.Millisecond, c.patrol)
	for range config.Nodes {
		c.newNode()
	}
	if !config.Unfounded {
		for _, n := range c.Nodes {
			n.Start()
		}
		c.Init(c.Nodes...)
		c.Settle()
	}
	return c
}

// AddNode starts one more machine, with an empty disk.
func (c *Cluster) AddNode() *Node {
	n := c.newNode()
	n.Start()
	return n
}

// AddMachine adds a machine, and doesn't start it.
func (c *Cluster) AddMachine() *Node { return c.newNode() }

// WaivePromises stops the checkers, before a script destroys more than the
// promises allow for. From then on the script must say what it expects.
func (c *Cluster) WaivePromises() { c.checker.Waive() }

// WaiveLost is WaivePromises for a script that goes on in one line of histories. Clients must still
// be told of every record that is lost, and nothing unsure may pass for sure: see check/aftermath.go.
func (c *Cluster) WaiveLost() { c.checker.WaiveLost() }

// Forget lets the checkers drop what has been over for longer than memory. A run of
// hours must call it now and then, and have no fault that lasts that long.
func (c *Cluster) Forget(memory time.Duration) {
	c.checker.Forget(memory)
	for _, l := range c.links {
		maps.DeleteFunc(l.exchanges, func(_ uint64, x *check.Exchange) bool { return x.Idle() > memory })
	}
}

// Losses returns what any node lists in its status.
func (c *Cluster) Losses() (losses []*api.Loss) {
	for _, n := range c.Nodes {
		if n.Running() {
			losses = append(losses, n.Status().Losses...)
		}
	}
	return losses
}

// LossAccepted returns what `tideline accept-loss` would send now.
func (c *Cluster) LossAccepted() *api.Admin {
	return &api.Admin{AcceptLoss: true, Losses: c.Losses(), UnixSeconds: c.TimeOfDay().Unix()}
}

// Failf ends the test.
func (c *Cluster) Failf(format string, args ...any) {
	c.t.Helper()
	c.Tracef("FAILED: "+format, args...)
	c.t.Fatalf("at %v: %s", c.Now(), fmt.Sprintf(format, args...))
}

// TimeOfDay returns the true one.
func (c *Cluster) TimeOfDay() time.Time { return time.Unix(1_800_000_000, 0).Add(c.Now()) }

// Now returns the true time since the cluster was made.
func (c *Cluster) Now() time.Duration { return c.time.Now() }

// After schedules f.
func (c *Cluster) After(d time.Duration, f func()) { c.time.After(d, f) }

// Every schedules f again and again.
func (c *Cluster) Every(d time.Duration, f func()) {
	c.After(d, func() {
		f()
		c.Every(d, f)
	})
}

// Run lets d pass.
func (c *Cluster) Run(d time.Duration) { c.Try(d, func() bool { return false }) }

// Try runs until done, which it asks after every step, but for d at most. It
// reports whether done came true.
func (c *Cluster) Try(d time.Duration, done func() bool) bool {
	for limit := c.Now() + d; !done(); {
		if !c.time.Step(limit) {
			return false
		}
		c.digest = c.digest*1099511628211 + uint64(c.Now())
	}
	return true
}

// RunUntil is Try, but fails the test if d is not enough.
func (c *Cluster) RunUntil(d time.Duration, done func() bool) {
	c.t.Helper()
	if !c.Try(d, done) {
		c.Failf("still waiting after %v\n%s", d, c.Describe())
	}
}

// Digest sums up the timing of every step so far. Equal runs have equal digests.
func (c *Cluster) Digest() uint64 { return c.digest }

// Between returns a random duration from low to high.
func (c *Cluster) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.Rand.Int64N(int64(high-low)+1))
}

// Chance returns true with probability p.
func (c *Cluster) Chance(p float64) bool { return p > 0 && c.Rand.Float64() < p }

// Map returns the newest map that any node has had, or nil before the founding.
func (c *Cluster) Map() *shardmap.Map { return c.newest }

// IsSkipped reports whether some node's map has passed over an offset, even one that is ahead of the epoch store.
func (c *Cluster) IsSkipped(shard record.ShardID, offset record.Offset) bool {
	return c.checker.IsSkipped(shard, offset)
}

// ShardOf returns the shard of a stream or service.
func (c *Cluster) ShardOf(name string) record.ShardID {
	return record.ShardID(api.ShardOf(name, c.config.Shards))
}

// NameIn returns a name for a stream or service in the given shard.
func (c *Cluster) NameIn(shard record.ShardID) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("name", i); c.ShardOf(name) == shard {
			return name
		}
	}
}

// Epoch returns a shard's open epoch.
func (c *Cluster) Epoch(shard record.ShardID) record.Epoch {
	return c.newest.Shards[shard].Open().Epoch
}

// Writer returns the machine of the open epoch's writer.
func (c *Cluster) Writer(shard record.ShardID) *Node {
	return c.NodeOf(c.newest.Shards[shard].Open().Writer().Node)
}

// Replicas returns the machines of the open epoch's replicas, the writer first.
func (c *Cluster) Replicas(shard record.ShardID) []*Node {
	var nodes []*Node
	for _, r := range c.newest.Shards[shard].Open().Replicas {
		nodes = append(nodes, c.NodeOf(r.Node))
	}
	return nodes
}

// RunningReplicas is Replicas without those whose boot has ended.
func (c *Cluster) RunningReplicas(shard record.ShardID) []*Node {
	var nodes []*Node
	for _, r := range c.newest.Shards[shard].Open().Replicas {
		if n := c.NodeOf(r.Node); n.Running() && n.process.node.Self() == r {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Voters returns the machines that vote in the epoch store.
func (c *Cluster) Voters() []*Node {
	var nodes []*Node
	for _, member := range c.newest.VoterList() {
		nodes = append(nodes, c.NodeOf(member.ID))
	}
	return nodes
}

// Leader returns a running node that believes that it leads the epoch store, or nil.
func (c *Cluster) Leader() *Node {
	return c.find(func(n *Node) bool { return n.Running() && !n.Paused() && n.Status().Leader == n.Addr })
}

// Others returns the machines other than these.
func (c *Cluster) Others(nodes ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(nodes, n) })
}

// NodeOf returns the machine that has or once had a disk with this identity, or nil.
func (c *Cluster) NodeOf(id shardmap.NodeID) *Node {
	return c.find(func(n *Node) bool { return slices.Contains(n.identities, id) })
}

func (c *Cluster) nodeAt(addr string) *Node {
	return c.find(func(n *Node) bool { return n.Addr == addr })
}

func (c *Cluster) find(match func(*Node) bool) *Node {
	if i := slices.IndexFunc(c.Nodes, match); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// Log returns all that is known to be committed in a shard, trimmed or not.
func (c *Cluster) Log(shard record.ShardID) []record.Entry { return c.checker.Log(shard) }

// indexIn counts the records of a log that are below an offset.
func indexIn(log []record.Entry, offset record.Offset) int {
	i, _ := slices.BinarySearchFunc(log, offset, func(e record.Entry, offset record.Offset) int { return cmp.Compare(e.Offset, offset) })
	return i
}

// observe shows the checkers what a process takes to be committed.
func (c *Cluster) observe(p *process) {
	m := p.node.Map()
	if m == nil {
		return
	}
	if m != p.seen {
		c.observeMap(p.machine, p.seen, m)
		p.noteDepartures(m)
		p.seen = m
	}
	if c.checker.Waived() {
		return
	}
	for id := range m.Shards {
		c.checker.Applied(record.ShardID(id), p.node.Applied(record.ShardID(id)))
	}
}

// epochs returns a shard's epochs by all the maps so far, the newest of which prevails.
func (c *Cluster) epochs(shard record.ShardID) *shardmap.Epochs {
	return &shardmap.Epochs{Segments: c.segments[shard]}
}

// noteSegments takes the segments of the map that follows the newest.
func (c *Cluster) noteSegments(m *shardmap.Map) {
	if c.newest == nil {
		c.segments = make([][]shardmap.Segment, len(m.Shards))
		c.departures = make([]departures, len(m.Shards))
	}
	for id, s := range m.Shards {
		if c.newest != nil && c.newest.Shards[id] == s {
			continue
		}
		if c.newest != nil && c.newest.Shards[id].Open().Epoch != s.Open().Epoch {
			c.departures[id].note(s.Open().Reason, c.Now())
		}
		all := slices.DeleteFunc(c.segments[id], func(old shardmap.Segment) bool { return old.PreviousEnd() >= s.Start() })
		forgotten := len(all)
		for segment := range s.Backward(shardmap.NoEnd) {
			all = append(all, segment)
		}
		slices.Reverse(all[forgotten:])
		for len(all) > 1 && all[1].PreviousEnd() <= s.Base() {
			all = all[1:]
		}
		c.segments[id] = all
	}
}

func (c *Cluster) observeMap(n *Node, previous, m *shardmap.Map) {
	if c.newest != nil && m.Cluster != c.newest.Cluster {
		if c.checker.Waived() {
			return
		}
		c.Failf("%v has founded a second cluster", n)
	}
	if c.newest == nil || m.Version > c.newest.Version || !c.newest.Includes(m.History()) {
		m := m.Recorded()
		if c.newest != nil {
			c.noteUnplannedChanges(m)
			c.noteArchive(m)
		}
		c.noteSegments(m)
		c.newest = m
		if c.tracing() {
			c.Tracef("%v applies %s", n, c.describeMap(m))
		}
	}
	if c.checker.Mapped(c.newest); c.checker.Waived() {
		return
	}
	c.checker.StorePublished(m.Version, m.Term)
	if c.config.MaxBytes > 0 || slices.ContainsFunc(m.Shards, func(s *shardmap.Shard) bool { return s.Purged > 0 }) {
		kept := make([]bool, len(m.Shards))
		for id, s := range m.Shards {
			kept[id] = slices.Contains(s.Homes, n.ID()) || slices.Contains(s.Usual, n.ID())
		}
		c.checker.Keeps(n.Disk.Serial(), kept)
	}
	for id, s := range m.Shards {
		if previous != nil && previous.Shards[id] == s {
			continue // Maps share the shards that a change has left alone.
		}
		for _, leap := range s.Leaps {
			c.checker.Leapt(record.ShardID(id), leap.Offsets)
		}
		var segments []shardmap.Segment
		for segment := range s.Backward(shardmap.NoEnd) {
			segments = append(segments, segment)
			if previous != nil && segment.Epoch < previous.Shards[id].Segments[0].Epoch {
				break // The rest were packed already when the last map was seen.
			}
		}
		for _, segment := range slices.Backward(segments) {
			c.checker.Leapt(record.ShardID(id), segment.Skip())
			c.checker.Opened(record.ShardID(id), segment.Epoch, segment.Start)
		}
		c.checker.Removed(record.ShardID(id), m)
		c.checker.Evicted(record.ShardID(id), s.Archive.Evicted)
	}
}

// noteUnplannedChanges tells the checkers of the writers that lose their shards in
// the map that follows the newest, though no script has struck them.
func (c *Cluster) noteUnplannedChanges(m *shardmap.Map) {
	for id, s := range m.Shards {
		was, open := c.newest.Shards[id].Open(), s.Open()
		// A writer that is removed without a drain stops at once, as in a crash.
		if w := open.Writer().Node; c.newest.Has(w) && !m.Has(w) {
			c.disturb()
		}
		// The full writer may itself finish the seal that a follower began.
		relieved := open.Reason == shardmap.WriterDiskFull || open.Reason == shardmap.LeftSealed
		if relieved && open.Writer().Node != was.Writer().Node && c.wasFull(was.Writer(), record.ShardID(id), was.Epoch) {
			c.checker.TakenFromFullDisk(record.ShardID(id), open.Epoch)
		}
	}
}

// wasFull reports whether a replica's disk is full, or was when the epoch was sealed. Room that comes later doesn't undo a seal.
func (c *Cluster) wasFull(r shardmap.Replica, shard record.ShardID, epoch record.Epoch) bool {
	n := c.NodeOf(r.Node)
	return n != nil && n.Running() && (n.process.disk.ReportedFull() || n.process.sealedFull[shard] == epoch)
}
