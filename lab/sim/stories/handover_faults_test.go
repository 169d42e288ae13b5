package stories

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

var handoverSeeds = flag.Uint64("handover.seeds", 4, "how many seeds the stories play that aim faults at a handover or a takeover")

// A handover lasts a few milliseconds, so the faults of random scenarios seldom hit one. These are
// aimed at it, under steady traffic. The simulator's checkers judge every answer and delivery.
func TestFaultsThatStrikeInsideAHandover(t *testing.T) { strikeInside(t, (*story).beginHandover) }

// strikeInside aims faults at a change of epoch, of which begin plays the first part.
func strikeInside(t *testing.T, begin func(*story)) {
	for i := range *handoverSeeds {
		t.Run(fmt.Sprint(*seed+i), func(t *testing.T) {
			t.Parallel()
			n := *seed + i
			config := sim.Config{Seed: n, Nodes: 3 + int(n%4), Shards: 3, PackRecords: int(n % 3 * 20)}
			if n%7 < 3 {
				config.Retention = 2 * time.Second
			}
			s := newStory(t, config)
			s.Weather.Torn = n%5 < 2
			stop, watches := s.keepEveryPathBusy()
			s.strike(begin, false)
			s.Settle()
			s.strike(begin, true)
			stop()
			s.Settle()
			s.until(func() bool {
				return !slices.ContainsFunc(watches, func(w *sim.Watch) bool { return !w.Current() })
			})
			for shard := range record.ShardID(len(s.Map().Shards)) {
				s.client.Read(s.NameIn(shard))
			}
		})
	}
}

// keepEveryPathBusy has a direct and a forwarded client write to, renew in, read and watch every shard.
func (s *story) keepEveryPathBusy() (stop func(), watches []*sim.Watch) {
	stopped := false
	for _, client := range []*sim.Client{s.NewClient(), s.NewClientBehindBalancer(true)} {
		client.Timeout = s.Between(30*time.Millisecond, 2*time.Second)
		for shard := range record.ShardID(len(s.Map().Shards)) {
			name, next := s.NameIn(shard), uint64(0)
			registration := s.client.Register(name, client.String(), time.Minute).Must()
			watches = append(watches, client.Subscribe(clientcore.WatchConfig{
				Shard: uint32(shard), Filter: sim.Stream(name), From: new(uint64), Follower: s.Chance(0.5),
			}))
			noteHead := func(op *sim.Op) {
				if op.Err == nil {
					next = op.Response.Offset + 1
				}
			}
			s.Every(s.Between(2*time.Millisecond, 20*time.Millisecond), func() {
				switch kind := s.Rand.IntN(6); {
				case stopped:
				case kind == 0:
					client.Renew(registration)
				case kind == 1:
					client.Lookup(shard, &api.Filter{Kind: api.Filter_SERVICE, Name: name}, 0)
				case kind == 2:
					client.AppendIf(name, next, client.Unique()).Then = noteHead
				default:
					client.Append(name, client.Unique()).Then = noteHead
				}
			})
		}
	}
	return func() { stopped = true }, watches
}

// beginHandover stops a writer, and returns once it has planned or made a handover.
func (s *story) beginHandover() {
	handedOver, atThePlan := s.Reached[string(coverage.HandedOver)], s.Chance(0.4)
	s.Writer(0).Terminate()
	s.Try(3*time.Second, func() bool {
		planned := slices.ContainsFunc(s.Map().Shards, func(shard *shardmap.Shard) bool { return shard.Planned != nil })
		return atThePlan && planned || s.Reached[string(coverage.HandedOver)] > handedOver
	})
}

// strike begins a change of epoch, harms some nodes, and lifts the faults.
func (s *story) strike(begin func(*story), withBadDisk bool) {
	victim := s.Nodes[s.Rand.IntN(len(s.Nodes))]
	oldDisk := victim.Disk.Clone()
	lostCloses := s.Drop(func(sim.Message) bool { return false })
	if s.Chance(0.5) {
		lostCloses = s.dropCloses()
	}
	begin(s)
	pauses := []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond}
	pause, share := pauses[s.Rand.IntN(len(pauses))], 0.2+s.Rand.Float64()
	for _, i := range s.Rand.Perm(len(s.Nodes)) {
		s.Run(s.Between(0, pause))
		if n := s.Nodes[i]; n.Running() && s.Chance(share) {
			other := s.Others(n)[s.Rand.IntN(len(s.Nodes)-1)]
			faults := []func(){n.Crash, n.Crash, n.Kill, n.Reboot, n.Pause, n.StallDisk, func() { s.Isolate(n) }, func() { s.CutOneWay(n, other) }}
			faults[s.Rand.IntN(len(faults))]()
		}
	}
	s.Run(s.Between(0, time.Second))
	if withBadDisk {
		victim.Crash()
		switch s.Rand.IntN(3) {
		case 0:
			victim.Disk = oldDisk
		case 1:
			victim.Disk = new(memdisk.Image)
		default:
			victim.Disk.DamageRuns(s.Rand, 0.3)
			s.After(s.Between(0, 3*time.Second), victim.Disk.Scrub)
		}
	}
	lostCloses.Discard()
	s.Heal()
	for range 2 { // The writer may exit only after the first round.
		for _, n := range s.Nodes {
			n.ResumeDisk()
			n.Resume()
			n.Start()
			s.Run(s.Between(0, pause))
		}
		s.Run(2 * time.Second)
	}
}

// forgetHandover has an event acknowledged by a planned epoch's writer and its stand-in alone. Both then lose
// power with the old writer, so no running node knows of that epoch, and the one before can't be closed.
func (s *story) forgetHandover(event string) (heir, standIn *sim.Node) {
	s.t.Helper()
	old, epoch := s.Replicas(0), s.Epoch(0)
	s.Leader().FillDisk() // As the stand-in, it would record the handover itself.
	s.Run(time.Second)
	s.dropCloses()
	s.Drop(func(m sim.Message) bool {
		if heir != nil && m.To != heir && m.To != standIn && heir.Running() {
			m.Handovers, m.Replicates, m.RaftStatus = nil, nil, nil
		}
		return false
	})
	old[0].Terminate()
	s.untilPlanned()
	planned := s.Map().Shards[0].Planned.Replicas
	heir, standIn = s.NodeOf(planned[0].Node), s.NodeOf(planned[2].Node)
	s.expect(standIn != s.Leader(), "this seed can't tell the story: the stand-in has become the leader, from which the handover is kept")
	s.until(func() bool { return heir.Map().IsAhead(0) })
	s.expectCode(s.offer(heir, event), api.Code_OK)
	for _, n := range []*sim.Node{old[0], heir, standIn} {
		n.Crash()
	}
	s.Run(3 * time.Second)
	s.Heal()
	s.expect(s.Epoch(0) == epoch && !slices.Contains(old, standIn), "the handover was recorded, or has no stand-in")
	return heir, standIn
}

func TestTheSecondReplicaOfAForgottenHandoverIsNotRemoved(t *testing.T) {
	s := beginApart(t, sim.Config{})
	heir, standIn := s.forgetHandover("on two")
	s.remove(heir)
	s.Run(5 * time.Second) // Until no member takes the stand-in for a voter.
	s.expectRemovalRefused(standIn, "last copy")
	s.end("on two")
}

func TestDamageToAForgottenHandoverIsRemembered(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, standIn := s.forgetHandover("acknowledged")
	standIn.Disk.DamageRun(0, s.Epoch(0)+1, s.Map().Shards[0].PlannedFrom(0).Start)
	standIn.Disk.Scrub()
	standIn.Start()
	s.Run(3 * time.Second)
	s.expectCode(s.Dial(standIn).Send(&api.Request{Admin: standIn.Vouching()}), api.Code_INVALID)
	s.end("acknowledged")
}

// A new writer that takes its epoch for a planned one expects the old writer's timers, and meanwhile gives no warning.
func TestATakeoverOfAPlannedEpochWarnsOfLeasesThatMayBeLate(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.client.Register(billing, "1", time.Minute).Must()
	s.Run(time.Second)
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.strand("keeps the drain from ending")
	writer.Terminate()
	s.untilPlanned()
	writer.Kill()
	s.untilClosed(epoch)
	answer := s.client.Lookup(0, sim.Service(billing), 0).Must().Response
	s.expect(answer.ExpiryHeld, "a writer that has no timers gave no warning")
}

// The writer's last record needs a second copy before the epoch can end, and the plan names no other node that is left.
func TestAWriterOutlivesBothFollowersOfItsPlan(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	_, held := s.strand("stranded")
	a.Restart()
	s.untilPlanned()
	planned := s.Map().Shards[0].Planned.Replicas
	s.expect(planned[0].Node == writer.ID(), "the plan moves the writer")
	for _, n := range []*sim.Node{a, b, s.NodeOf(planned[1].Node), s.NodeOf(planned[2].Node)} {
		n.Pause()
	}
	held.Discard()
	s.untilClosed(epoch)
	s.save("after")
	for _, n := range s.Nodes {
		n.Resume()
	}
	s.end("before", "stranded", "after")
}
