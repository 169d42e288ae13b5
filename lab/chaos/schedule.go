package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	warmup = 3 * time.Second
	// repairTime is left free of faults after a disk is lost. A second loss before
	// the first is repaired would be beyond what Tideline promises.
	repairTime = 10 * time.Second
	// settleTime is left free of faults before a disk fills. A fault that ends later than that
	// counts as one beside the full disk.
	settleTime = time.Second
	// staysFull is how long a disk may refuse events once it has room again: a node
	// waits 5 s after a write has failed, and then has to measure and tell its peers.
	staysFull = 7 * time.Second
	// calmEnd is left after the last episode begins, which is longer than any lasts.
	calmEnd = 15 * time.Second
)

// A schedule is a workload's events while they are being drawn. They come in
// episodes, each of which begins soon after the last has ended.
type schedule struct {
	random  *rand.Rand
	events  []workload.Event
	now     time.Duration // When this episode begins.
	members []int         // The nodes that have not been removed.
	nodes   int           // All that there have been.
}

// newWorkload returns a small Harborline with faults, all decided by the seed.
func newWorkload(seed uint64, duration time.Duration) *workload.Workload {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &schedule{random: random, nodes: pick(random, 3, 3, 4, 5, 5), now: time.Second}
	for i := range s.nodes {
		s.members = append(s.members, i)
	}
	size, second := workload.Size{Min: 64, Max: 1024}, workload.Duration(time.Second)
	w := &workload.Workload{
		Name: fmt.Sprint("chaos-", seed), Seed: &seed,
		Nodes: s.nodes, Shards: pick(random, 4, 16, 64), Retention: pick(random, 0, 0, 20*second),
		Warmup: workload.Duration(warmup), Duration: workload.Duration(duration), Machines: 20,
		Appends: workload.Appends{Rate: pick(random, 300.0, 2000.0), Streams: 200, Zipf: 0.9, Size: size},
		Registrations: []workload.Group{
			{Name: "worker", Live: 100, Services: 10, Zipf: 0.8, Size: size, TTL: 10 * second, RenewEvery: 3 * second},
			{Name: "execution", Live: 300, Services: 30, Zipf: 0.9, Size: size, TTL: 4 * second, RenewEvery: second, Lifetime: 10 * second, Abandon: 0.2},
		},
		Discovery: workload.Discovery{Rate: 100, Groups: []string{"worker", "execution"}, Zipf: 0.5},
		Replays:   workload.Replays{Rate: 10, Limit: 50, Zipf: 0.5},
	}
	w.Watchers = []workload.Watchers{
		{Kind: workload.WatchService, Group: "execution", Count: 40, Zipf: 0.5},
		{Kind: workload.WatchGroup, Group: "execution", Count: 2},
		{Kind: workload.WatchStream, Count: 40, Zipf: 0.5},
		{Kind: workload.WatchShard, Count: w.Shards},
	}
	for s.now < duration-calmEnd {
		pick(random, s.single, s.single, s.overlap, s.overlap, s.everyNode, s.flap, s.loseDisk, s.loseDisk, s.resize,
			s.cutRack, s.cutRack, s.fillDisks)()
		for _, e := range s.events {
			s.now = max(s.now, e.End())
		}
		s.now += s.between(0, 2*time.Second)
	}
	slices.SortStableFunc(s.events, func(a, b workload.Event) int { return int(a.At - b.At) })
	w.Events = s.events
	return w
}

// wayIn returns the bench's --api. Every other seed uses gRPC.
func wayIn(w *workload.Workload) string {
	if *w.Seed%2 == 1 {
		return "grpc"
	}
	return "go"
}

// nodeFlags tunes some seeds' nodes to reach, within a minute, what is otherwise
// rare: homes and voters that are replaced, and suspicions that are wrong.
func nodeFlags(w *workload.Workload) []string {
	random := rand.New(rand.NewPCG(*w.Seed, 1))
	random.IntN(2) // This draw once chose --away-after. It stays so that each seed keeps its --suspicion.
	// A rack that is cut off for longer than --away-after may lose leases, so a schedule with
	// a rack cut gets the default. Most have one, so the others get the short time,
	// unless they cut off every client for longer than a lease's grace.
	awayAfter := "1s"
	if cutsRack(w.Events) || slices.ContainsFunc(w.Events, strandsClients) {
		awayAfter = "5m"
	}
	// Records are packed within seconds, so that faults meet packs and the packer.
	return []string{"--pack-after=4s",
		"--away-after=" + awayAfter,
		"--suspicion=" + pick(random, "60ms", "60ms", "30ms"),
	}
}

func strandsClients(e workload.Event) bool {
	return e.Do == workload.Isolate && e.Node == workload.All && e.From == workload.FromClients && time.Duration(e.For) > timing.Grace
}

// cutsRack reports whether several links are cut at the same moment, as in cutRack.
func cutsRack(events []workload.Event) bool {
	cutAt := map[workload.Duration]bool{}
	for _, e := range events {
		if e.Do != workload.CutLink {
			continue
		}
		if cutAt[e.At] {
			return true
		}
		cutAt[e.At] = true
	}
	return false
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *schedule) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(s.random.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// add schedules e, some time into the episode.
func (s *schedule) add(e workload.Event, after, lasts time.Duration) {
	e.At, e.For = workload.Duration(s.now+after), workload.Duration(lasts)
	s.events = append(s.events, e)
}

// span is either close to the failure detector's patience, or longer than a short TTL.
func (s *schedule) span() time.Duration {
	return s.between(50*time.Millisecond, pick(s.random, 600*time.Millisecond, 6*time.Second))
}

func (s *schedule) member() workload.Node { return workload.NodeAt(pick(s.random, s.members...)) }

// anyNode may name a node by its role, which is known only while the cluster works.
func (s *schedule) anyNode() workload.Node {
	return pick(s.random, s.member(), workload.Busiest, workload.Leader)
}

// mishap returns a fault that loses no synced data, so that any number may overlap.
func (s *schedule) mishap(node workload.Node) workload.Event {
	peer := s.member()
	for peer == node {
		peer = s.member()
	}
	e := pick(s.random,
		workload.Event{Do: workload.Kill, Disk: workload.DiskSame},
		workload.Event{Do: workload.Kill, Disk: workload.DiskPowerCut},
		workload.Event{Do: workload.Stop},
		workload.Event{Do: workload.Pause},
		workload.Event{Do: workload.Isolate, From: pick(s.random, workload.FromAll, workload.FromPeers, workload.FromClients)},
		workload.Event{Do: workload.CutLink, Peer: peer, OneWay: pick(s.random, false, true)},
		workload.Event{Do: workload.SlowDisk, Delay: workload.Duration(s.between(20*time.Millisecond, 3*time.Second))},
		workload.Event{Do: workload.Throttle, Share: pick(s.random, 0.05, 0.2, 0.5), Period: workload.Duration(s.between(20*time.Millisecond, 400*time.Millisecond))},
	)
	e.Node = node
	return e
}

func (s *schedule) single() { s.add(s.mishap(s.anyNode()), 0, s.span()) }

func (s *schedule) everyNode() { s.add(s.mishap(workload.All), 0, s.span()) }

// overlap strikes again while the cluster is still recovering from the first blow.
func (s *schedule) overlap() {
	s.single()
	for range 1 + s.random.IntN(3) {
		s.add(s.mishap(s.member()), s.between(0, time.Second), s.span())
	}
}

func (s *schedule) flap() {
	e, period := s.mishap(s.member()), s.between(200*time.Millisecond, 1500*time.Millisecond)
	for i := range 3 + s.random.IntN(4) {
		s.add(e, time.Duration(i)*period, s.between(period/4, period*3/4))
	}
}

// someMembers returns count members, drawn at random, and the rest.
func (s *schedule) someMembers(count int) (some, rest []int) {
	members := slices.Clone(s.members)
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:count], members[count:]
}

// cutRack cuts several nodes from the others, and perhaps from the clients, while they
// still reach each other. Two of them can be a shard's quorum, and hear no renewals.
func (s *schedule) cutRack() {
	rack, rest := s.someMembers(max(2, len(s.members)/2))
	// Clients that lose a majority of the nodes look like holders that have died, and
	// may lose their leases.
	withClients := len(rack) <= len(rest) && s.random.IntN(3) > 0
	lasts := s.between(500*time.Millisecond, 6*time.Second)
	for _, inside := range rack {
		for _, outside := range rest {
			s.add(workload.Event{Do: workload.CutLink, Node: workload.NodeAt(inside), Peer: workload.NodeAt(outside)}, 0, lasts)
		}
		if withClients {
			s.add(workload.Event{Do: workload.Isolate, Node: workload.NodeAt(inside), From: workload.FromClients}, 0, lasts)
		}
	}
}

// fillDisks has another program take all the room on some disks, or on every one.
// Half of the time a node has other trouble meanwhile, such as a restart on its full disk.
func (s *schedule) fillDisks() {
	s.now += settleTime
	full, _ := s.someMembers(pick(s.random, 1, 1, 2, len(s.members)))
	lasts := s.between(time.Second, 6*time.Second)
	for _, node := range full {
		s.add(workload.Event{Do: workload.FillDisk, Node: workload.NodeAt(node)}, 0, lasts)
	}
	if s.random.IntN(2) == 0 {
		node := pick(s.random, workload.NodeAt(full[0]), s.member())
		s.add(s.mishap(node), s.between(0, lasts/2), s.between(50*time.Millisecond, lasts/2))
	}
}

// loseDisk loses one disk, perhaps while another node has trouble of its own.
func (s *schedule) loseDisk() {
	disk := pick(s.random, workload.DiskEmpty, workload.DiskOld, workload.DiskCorrupt)
	s.add(workload.Event{Do: workload.Kill, Node: s.anyNode(), Disk: disk}, 0, s.span())
	if s.random.IntN(2) == 0 {
		s.add(s.mishap(s.member()), s.between(0, time.Second), s.span())
	}
	s.rest()
}

func (s *schedule) resize() {
	if len(s.members) > 3 && s.random.IntN(2) == 0 {
		i := s.random.IntN(len(s.members))
		s.add(workload.Event{Do: workload.RemoveNode, Node: workload.NodeAt(s.members[i])}, 0, 0)
		s.members = slices.Delete(s.members, i, i+1)
	} else {
		s.add(workload.Event{Do: workload.AddNode}, 0, 0)
		defer func() { s.members, s.nodes = append(s.members, s.nodes), s.nodes+1 }()
	}
	s.add(s.mishap(s.member()), s.between(0, time.Second), s.span())
	s.rest()
}

// rest keeps the next episode away until this one has been repaired.
func (s *schedule) rest() {
	for _, e := range s.events {
		s.now = max(s.now, e.End())
	}
	s.now += repairTime
}
