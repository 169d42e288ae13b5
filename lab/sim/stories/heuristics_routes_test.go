package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show what a node saves by how it tells clients of a new epoch.
// "make heuristics" switches each heuristic off, and wants its story to fail.

// listen opens connections to a node that only count the routes that are pushed on them.
func (s *story) listen(n *sim.Node, count int) (conns []*sim.Conn) {
	for range count {
		conns = append(conns, s.Dial(n))
	}
	s.Run(10 * time.Millisecond)
	return conns
}

// pushes returns the number of updates that the median connection got. Progress marks
// also bring routes, but in a short time to only a few of the connections.
func pushes(conns []*sim.Conn) int {
	var counts []int
	for _, conn := range conns {
		counts = append(counts, len(conn.Pushed))
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// failOverInSteps crashes a node, and has the leader get one heir's closes one by one,
// 4 ms apart, as when recoveries finish at different times. It returns how often that
// heir pushed routes, and how often a node did that took no shard over.
func (s *story) failOverInSteps() (byHeir, byOther int) {
	const steps = 4
	dead := s.bystander()
	orphans := s.writtenBy(dead)
	conns := map[*sim.Node][]*sim.Conn{}
	for _, n := range s.Others(dead) {
		conns[n] = s.listen(n, 9)
	}
	closesIn := func(m sim.Message) (closes []shardmap.Close) {
		for _, proposal := range m.Proposals {
			closes = append(closes, proposal.Command.Closes...)
		}
		return closes
	}
	held := s.Hold(proposals)
	dead.Crash()
	held.Wait()
	s.Run(10 * time.Millisecond)
	m := slices.MaxFunc(held.Caught, func(a, b sim.Message) int { return len(closesIn(a)) - len(closesIn(b)) })
	closes := closesIn(m)
	s.expect(len(closes) >= steps, "no node closes more than %d epochs", len(closes))
	for i := range steps {
		proposal := peer.Proposal{Command: shardmap.Command{Closes: closes[i : i+1]}}
		m.Envelope = &peer.Envelope{From: m.Envelope.From, MetaMessages: peer.MetaMessages{Proposals: []peer.Proposal{proposal}}}
		s.Deliver(m)
		s.Run(4 * time.Millisecond)
	}
	s.Run(timing.OthersPushAfter)

	idle := s.Others(dead, s.Leader())
	for _, shard := range orphans {
		idle = slices.DeleteFunc(idle, func(n *sim.Node) bool { return n == s.Writer(shard) })
	}
	byHeir, byOther = pushes(conns[m.From]), pushes(conns[idle[0]])
	s.expect(byHeir > 0 && byOther > 0, "the heir pushed routes %d times, and another node %d times", byHeir, byOther)
	return byHeir, byOther
}

func TestANodeThatTakesOverInStepsSpacesItsPushes(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 80, Tuning: withoutAgreements.Tuning})
	byHeir, _ := s.failOverInSteps()
	atMost(s, "pushes", byHeir, 2)
}

func TestANodeThatTookNothingOverPushesRoutesOnce(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 80, Tuning: withoutAgreements.Tuning})
	_, byOther := s.failOverInSteps()
	atMost(s, "pushes", byOther, 1)
}

func TestAPlannedHandoverPushesNoRoutes(t *testing.T) {
	s := beginApart(t, sim.Config{})
	home := s.Writer(0)
	home.Stop()
	home.Start()
	s.until(func() bool { return slices.Contains(s.Replicas(0), home) })
	conns := s.listen(home, 9)
	for home.Map().Shards[0].Open().Writer().Node != home.ID() { // It enters the epoch before the store has recorded it.
		for _, conn := range conns {
			conn.Pushed = nil
		}
		s.Run(time.Millisecond)
		s.expect(s.Now() < sim.Patience, "the shard has not gone home")
	}
	s.Run(200 * time.Millisecond)
	atMost(s, "pushes", pushes(conns), 0)
}

func TestAGatewayHearsOfAPlannedHandoverAtOnce(t *testing.T) {
	s := beginApart(t, sim.Config{})
	home, gateway := s.Writer(0), s.NewGatewayOf(s.Leader())
	home.Terminate()
	s.until(func() bool { return s.Writer(0) != home })
	s.Run(20 * time.Millisecond)
	s.expect(gateway.RoutesPushed > 0, "the gateway has not heard of it")
}

func TestARequestThatIsAheadOfItsNodeWaitsForTheEpoch(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, heir, _ := s.cast()
	epoch := s.Epoch(0)
	late := s.Hold(all(to(heir), func(m sim.Message) bool { return raft(m) || standings(m) }))
	writer.Kill()
	s.untilClosed(epoch)
	s.expect(s.Writer(0) == heir, "another node took over")

	request := write(1, "early")
	request.Epoch = uint64(s.Epoch(0))
	call := s.Dial(heir).Send(request)
	s.Run(20 * time.Millisecond)
	s.expect(len(call.Answers) == 0, "it did not wait for the epoch: %v", call.Answers)
	late.Release()
	s.expectCode(call, api.Code_OK)
}

func TestAStoppingNodeTellsItsClientsWhereItsShardsWent(t *testing.T) {
	// The simulator loses what a process sends as it exits. A voter stays a moment longer, for its farewell.
	s := begin(t, sim.Config{})
	clients := []*sim.Client{s.client, s.NewClient(), s.NewClient()}
	s.appendFromEach(clients)
	s.Writer(0).Stop()
	atMost(s, "longest wait", s.appendFromEach(clients), 10*time.Millisecond)
}

func TestClientsHearOfAHandoverWhoseOldWriterThenDies(t *testing.T) {
	s := beginApart(t, sim.Config{})
	home := s.Writer(0)
	home.Stop()
	home.Start()
	standIn := s.Writer(0)
	clients := []*sim.Client{s.client, s.NewClient(), s.NewClient()}
	s.appendFromEach(clients)
	s.until(func() bool { return s.Writer(0) == home })
	standIn.Crash()
	atMost(s, "longest wait", s.appendFromEach(clients), 300*time.Millisecond)
}

// The appends of the last two stories are also saved by their hedges. A watch or a large append has none.
func TestAStoppingNodePushesRoutesBeforeItExits(t *testing.T) {
	s := begin(t, sim.Config{})
	conns := s.listen(s.Writer(0), 9)
	s.Writer(0).Stop()
	s.expect(pushes(conns) > 0, "no routes were pushed")
}

func TestAHandoverIsPushedOnceItsOldWriterHasDied(t *testing.T) {
	s := beginApart(t, sim.Config{})
	home := s.Writer(0)
	home.Stop()
	home.Start()
	standIn := s.Writer(0)
	conns := s.listen(s.Leader(), 9)
	s.until(func() bool { return s.Writer(0) == home })
	for _, conn := range conns {
		conn.Pushed = nil
	}
	standIn.Crash()
	s.Run(300 * time.Millisecond)
	s.expect(pushes(conns) > 0, "no routes were pushed")
}

// appendFromEach has the clients append at the same time, and returns how long the last took.
func (s *story) appendFromEach(clients []*sim.Client) time.Duration {
	began := s.Now()
	var ops []*sim.Op
	for _, client := range clients {
		ops = append(ops, client.Append(orders, client.Unique()))
	}
	for _, op := range ops {
		op.Must()
	}
	return s.Now() - began
}

// rankBehind has a connection say that it would rather hear of a failover from these nodes.
func rankBehind(conn *sim.Conn, nodes ...*sim.Node) {
	informants := new(api.Informants)
	for _, n := range nodes {
		informants.Before = append(informants.Before, n.Addr)
	}
	conn.Send(&api.Request{Ping: true, Informants: informants})
}

func TestEachClientHearsOfAFailoverFromOneNode(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 80})
	var clients []*sim.Client
	for range 40 {
		clients = append(clients, s.NewClient())
	}
	s.Run(4 * time.Second)
	dead := s.bystander()
	orphans := s.writtenBy(dead)
	for _, client := range clients {
		client.RoutesPushed = 0
	}
	dead.Pause()
	s.until(func() bool { return len(s.writtenBy(dead)) == 0 })
	s.Run(timing.OthersPushAfter / 2)
	var counts []int
	for _, client := range clients {
		counts = append(counts, client.RoutesPushed)
	}
	slices.Sort(counts)
	s.expect(counts[0] >= len(orphans), "a client heard of %d of the %d new writers", counts[0], len(orphans))
	atMost(s, "routes pushed to the median client", counts[len(counts)/2], len(orphans))
}

func TestAPushHasNoShardWhoseWriterStays(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 80})
	restarted := s.bystander()
	others, moved := s.Others(restarted), len(s.writtenBy(restarted))
	conn := s.Dial(others[0])
	rankBehind(conn, others[1])
	restarted.Restart() // Each shard that it follows begins a new epoch too.
	s.Run(api.ProgressInterval)
	s.expect(conn.RoutesPushed > 0, "no routes were pushed")
	atMost(s, "routes pushed", conn.RoutesPushed, moved)
}

func TestAClientsSecondInformantTellsItIfTheFirstCannot(t *testing.T) {
	s := beginApart(t, sim.Config{})
	first, second := s.Voters()[0], s.Voters()[1]
	conns, epoch := s.listen(second, 9), s.Epoch(0)
	for _, conn := range conns {
		rankBehind(conn, first, s.Writer(0))
	}
	s.Writer(0).Crash()
	s.untilClosed(epoch)
	s.Run(timing.OthersPushAfter / 2)
	atMost(s, "early pushes", pushes(conns), 0)
	s.Run(timing.OthersPushAfter)
	s.expect(pushes(conns) == 1, "the second informant pushed routes %d times", pushes(conns))
}

func TestRoutesArePushedAtAPace(t *testing.T) {
	s := beginApart(t, sim.Config{})
	conns, epoch := s.listen(s.Leader(), 1500), s.Epoch(0)
	for _, conn := range conns {
		rankBehind(conn)
	}
	s.Writer(0).Crash()
	s.untilClosed(epoch)
	told := func() (count int) {
		for _, conn := range conns {
			count += min(len(conn.Pushed), 1)
		}
		return count
	}
	s.Run(8 * time.Millisecond)
	atMost(s, "clients told in 8 ms", told(), len(conns)/2)
	s.Run(32 * time.Millisecond)
	s.expect(told() == len(conns), "only %d clients were told in 40 ms", told())
}
