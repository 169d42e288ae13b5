package stories

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

var (
	trace = flag.Bool("tell", false, "print all that happens")
	seed  = flag.Uint64("seed", 0, "vary the latencies, clocks and identities")
)

// The stream and the service of most stories. With one shard, both are in shard 0.
const (
	orders  = "orders"
	billing = "billing"
)

// A story is a cluster and one client.
type story struct {
	*sim.Cluster
	t      *testing.T
	client *sim.Client
}

func begin(t *testing.T, config sim.Config) *story {
	t.Helper()
	t.Parallel()
	config.Seed += *seed
	return newStory(t, config)
}

// beginApart begins with six nodes, of which three are the replicas of shard 0
// and the other three vote. What happens to one group then spares the other.
func beginApart(t *testing.T, config sim.Config) *story {
	t.Helper()
	t.Parallel()
	for config.Nodes, config.Seed = 6, *seed<<32; ; config.Seed++ {
		config.Unfounded = true
		c := sim.New(t, config)
		for _, n := range c.Nodes {
			n.Start()
		}
		c.Init(c.Nodes...)
		c.RunUntil(sim.Patience, func() bool { return c.Map() != nil })
		votes := func(id shardmap.NodeID) bool { return slices.Contains(c.Voters(), c.NodeOf(id)) }
		if config.Unfounded = false; !slices.ContainsFunc(c.Map().Shards[0].Homes, votes) {
			return newStory(t, config)
		}
	}
}

func newStory(t *testing.T, config sim.Config) *story {
	t.Helper()
	if *trace {
		config.Trace = t.Output()
	}
	config.NoProofs = strings.HasPrefix(t.Name(), "TestWithoutProofs/")
	if strings.HasPrefix(t.Name(), "TestWithoutSkips/") {
		config = withoutSkips(config)
	}
	s := &story{Cluster: sim.New(t, config), t: t}
	if !config.Unfounded {
		s.client = s.NewClient()
		s.Run(3 * time.Second) // Until the nodes trust each other with work.
	}
	clear(s.Reached)
	return s
}

// cast returns the replicas of shard 0.
func (s *story) cast() (writer, a, b *sim.Node) {
	replicas := s.Replicas(0)
	return replicas[0], replicas[1], replicas[2]
}

// save appends events one at a time, and waits for each.
func (s *story) save(events ...string) {
	s.t.Helper()
	for _, event := range events {
		s.client.Append(orders, event).Must()
	}
}

// saveMany appends n events, and returns them.
func (s *story) saveMany(n int) (events []string) {
	s.t.Helper()
	for range n {
		events = append(events, s.client.Unique())
	}
	s.save(events...)
	return events
}

// write returns a request that appends an event as a producer's first write.
func write(producer uint64, event string) *api.Request {
	return &api.Request{Write: &api.Write{Producer: producer, Sequence: 1, Floor: 1, Name: orders, Events: [][]byte{[]byte(event)}}}
}

// offer sends an event to one node, once. Unlike an append it is never retried.
func (s *story) offer(n *sim.Node, event string) *sim.Call {
	return s.Dial(n).Send(write(s.Rand.Uint64()|1, event))
}

// strand has the writer sync an event that no follower gets. The rule holds it.
func (s *story) strand(event string) (*sim.Call, *sim.Rule) {
	s.t.Helper()
	writer, epoch := s.Writer(0), s.Epoch(0)
	tail, held := s.tail(writer, epoch), s.Hold(all(from(writer), records))
	call := s.offer(writer, event)
	s.until(func() bool { return s.tail(writer, epoch) > tail })
	return call, held
}

// tail looks at a node's disk for the end of what it has of an epoch of shard 0.
func (s *story) tail(n *sim.Node, epoch record.Epoch) record.Offset {
	return n.Disk.Intact(0, epoch).End()
}

func (s *story) until(done func() bool) {
	s.t.Helper()
	s.RunUntil(sim.Patience, done)
}

// untilClosed waits until an epoch of shard 0 is closed.
func (s *story) untilClosed(epoch record.Epoch) {
	s.t.Helper()
	s.until(func() bool { return s.Epoch(0) > epoch })
}

// closeWithout isolates a node, and has the others close the open epoch of shard 0.
func (s *story) closeWithout(stale *sim.Node) {
	s.t.Helper()
	epoch := s.Epoch(0)
	s.Isolate(stale)
	s.Seal(0)
	s.untilClosed(epoch)
	s.expect(stale.Map().Shards[0].Open().Epoch <= epoch, "%v knows of the close", stale)
}

// logEnd returns the offset after the last record of shard 0, which a leap puts beyond their number.
func (s *story) logEnd() record.Offset {
	log := s.Log(0)
	if len(log) == 0 {
		return 0
	}
	return log[len(log)-1].Offset + 1
}

// untilTrimmed waits until the records of shard 0 so far are gone from every node's log.
func (s *story) untilTrimmed() {
	s.t.Helper()
	end := s.logEnd()
	s.until(func() bool { return s.Map().Shards[0].Horizon >= end })
	s.Run(2 * time.Second)
}

// untilSaid waits until some node's status has a problem with all these words, and returns that node.
func (s *story) untilSaid(words ...string) (by *sim.Node) {
	s.t.Helper()
	s.Await("a problem in the status", func() error {
		for _, by = range s.Nodes {
			if by.Running() && slices.ContainsFunc(by.Status().Problems, func(problem string) bool {
				return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(problem, word) })
			}) {
				return nil
			}
		}
		return fmt.Errorf("no node says %q", words)
	})
	return by
}

// vouch sends these nodes what `tideline vouch` does, and wants each to agree.
func (s *story) vouch(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.expectCode(s.Dial(n).Send(&api.Request{Admin: n.Vouching()}), api.Code_OK)
	}
}

func advisesVouching(n *sim.Node) bool {
	return strings.Contains(strings.Join(n.Status().Problems, " "), "tideline vouch")
}

func (s *story) expect(ok bool, format string, args ...any) {
	s.t.Helper()
	if !ok {
		s.Failf("%s\n%s", fmt.Sprintf(format, args...), s.Describe())
	}
}

func (s *story) expectList(got []string, want ...string) {
	s.t.Helper()
	s.expect(slices.Equal(got, want), "got %q, want %q", got, want)
}

func (s *story) expectError(op *sim.Op, want ...error) {
	s.t.Helper()
	for _, target := range want {
		s.expect(errors.Is(op.Wait().Err, target), "got error %v, want %v", op.Err, target)
	}
}

func (s *story) expectCode(call *sim.Call, want api.Code) {
	s.t.Helper()
	s.expect(call.Wait().Code == want, "got %v, want %v", call.Wait(), want)
}

// expectReached proves that the story has been where it set out to go.
func (s *story) expectReached(branches ...coverage.Branch) {
	s.t.Helper()
	for _, b := range branches {
		s.expect(s.Reached[string(b)] > 0, "the story never reached %s, only %v", b, s.Reached)
	}
}

// end lifts the faults, waits for the cluster to repair itself, and reads the
// stream back from each replica.
func (s *story) end(want ...string) {
	s.t.Helper()
	s.Heal()
	for _, n := range s.Nodes {
		if _, isMember := s.Map().MemberAt(n.Addr); isMember {
			n.ResumeDisk()
			n.Resume()
			n.Start()
		}
	}
	s.Settle()
	s.expectList(s.client.Read(orders), want...)
	shard := s.ShardOf(orders)
	for _, n := range s.Replicas(shard) {
		answer := s.Dial(n).Send(&api.Request{Shard: uint32(shard), Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait()
		s.expectList(payloads(answer.Entries), want...)
	}
}

func payloads(entries []*api.Entry) (events []string) {
	for _, e := range entries {
		events = append(events, string(e.Data))
	}
	return events
}

// overhear collects the messages that match, and lets them pass.
func (s *story) overhear(ok match) *[]sim.Message {
	heard := new([]sim.Message)
	s.Drop(func(m sim.Message) bool {
		if ok(m) {
			*heard = append(*heard, m)
		}
		return false
	})
	return heard
}

// deliver passes on those of the messages that match.
func (s *story) deliver(messages []sim.Message, ok match) {
	for _, m := range messages {
		if ok(m) {
			s.Deliver(m)
		}
	}
}

// A match picks the messages for Hold and Drop.
type match = func(sim.Message) bool

func all(matches ...match) match {
	return func(m sim.Message) bool {
		return !slices.ContainsFunc(matches, func(ok match) bool { return !ok(m) })
	}
}

func from(nodes ...*sim.Node) match {
	return func(m sim.Message) bool { return slices.Contains(nodes, m.From) }
}

func to(nodes ...*sim.Node) match {
	return func(m sim.Message) bool { return slices.Contains(nodes, m.To) }
}

func records(m sim.Message) bool     { return len(m.Replicates) > 0 }
func acks(m sim.Message) bool        { return len(m.Acks) > 0 }
func seals(m sim.Message) bool       { return len(m.Seals) > 0 }
func sealAnswers(m sim.Message) bool { return len(m.Sealed) > 0 }
func copyOrders(m sim.Message) bool  { return len(m.Copies) > 0 }
func fetched(m sim.Message) bool     { return len(m.Fetched) > 0 }
func raft(m sim.Message) bool        { return len(m.Raft) > 0 }
func heartbeats(m sim.Message) bool  { return m.Heartbeat != nil }
func standings(m sim.Message) bool   { return m.RaftStatus != nil }
func proposals(m sim.Message) bool   { return len(m.Proposals) > 0 }
func anything(sim.Message) bool      { return true }
