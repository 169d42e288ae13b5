package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// coldStart cuts every node's power, and waits until shard 0 has leapt and all is well.
func (s *story) coldStart() {
	s.t.Helper()
	before := s.Map().Shards[0].Open().Start
	s.cutPower()
	s.Settle()
	s.expect(s.Map().Shards[0].Open().Start > before+1<<20, "the shard did not leap")
}

// snapshot returns a function that cuts the power, and puts every disk back to what it has now.
func (s *story) snapshot() (rollBack func()) {
	s.WaivePromises()
	var images []*memdisk.Image
	for _, n := range s.Nodes {
		images = append(images, n.Disk.Clone())
	}
	return func() {
		for i, n := range s.Nodes {
			n.Crash()
			n.Disk = images[i].Clone()
		}
		s.cutPower()
		s.client = s.NewClient()
	}
}

// expectExactResume watches and reads from just after an acknowledged event.
func (s *story) expectExactResume(filter *api.Filter, ack *api.Response, events ...string) {
	s.t.Helper()
	config := watchFrom(ack)
	config.Filter = filter
	w := s.client.Subscribe(config)
	s.Run(time.Second)
	s.expect(w.Resyncs == 0, "the watch of %v got %d resyncs", filter, w.Resyncs)
	s.expectList(w.Events(), events...)
	page := s.client.Scan(0, &api.Scan{Filter: filter, From: config.From, History: config.History}).Must().Response
	s.expect(page.ThinnedBelow == 0, "the read of %v is told of removed events", filter)
	s.expectList(payloads(page.Entries), events...)
}

func TestColdStartsCostReadersGroupsLocksAndTheArchiveNothing(t *testing.T) {
	s := beginGroup(t, archiving(time.Second), 0, 2)
	first := s.client.Append(orders, "0").Must().Response
	live := s.client.Subscribe(watchFrom(first))
	token := s.client.Register(billing, "lock", ttl).Must().Renewal().Incarnation
	head, events := first.Offset+1, []string{"0"}
	for i := 1; i <= 3; i++ {
		s.round(fmt.Sprint("job", i), 20*time.Second)
		s.AwaitConsumed(s.group)
		s.coldStart()
		events = append(events, fmt.Sprint(i))
		head = s.client.AppendIf(orders, head, events[i]).Must().Response.Offset + 1
		next := s.client.Register(billing, fmt.Sprint("lock", i), ttl).Must().Renewal().Incarnation
		s.expect(next > token, "token %d follows %d", next, token)
		token = next
	}
	s.round("last", 20*time.Second)
	s.AwaitConsumed(s.group)
	for _, event := range []string{"job1", "job2", "job3", "last"} {
		_, times := s.handlers(event)
		s.expect(times == jobStreams, "%s was handled %d times", event, times)
	}
	lag := s.client.Lag(s.group)
	s.expect(lag.SizeVT() == 0, "the group lags by %v", lag)
	s.expect(live.Resyncs == 0, "the open watch got %d resyncs", live.Resyncs)
	s.expectList(live.Events(), events[1:]...)

	s.until(func() bool { return s.archived() >= record.Offset(head) })
	s.untilEvicted()
	s.expectExactResume(sim.Stream(orders), first, events[1:]...)
	s.expectList(s.client.Read(orders), events...)
	salvaged, contents := s.salvageArchive()
	s.expect(len(salvaged) == len(events)+4*jobStreams && contents.Losses == 0, "a restore would have %d events and %d losses", len(salvaged), contents.Losses)
	s.CheckSalvage()
	s.expect(!hasLoss(s.Map().Shards[0]) && len(s.Losses()) == 0, "a loss is reported")
}

// A cursor at the end of an idle shard has missed nothing, though the horizon passes the leaps that follow it.
func TestACursorOutlastsTheRetentionAcrossColdStarts(t *testing.T) {
	s := begin(t, sim.Config{Retention: 10 * time.Second, Tuning: node.Tuning{Remember: 10 * time.Second}})
	last := s.client.Append(orders, "old").Must().Response
	for range 3 {
		s.coldStart()
		s.Run(2 * time.Minute)
	}
	shard := s.Map().Shards[0]
	s.expect(shard.Base() > record.Offset(last.Offset+1), "the story is not staged: the base is %d, and the horizon %d", shard.Base(), shard.Horizon)
	s.save("new")
	for _, filter := range []*api.Filter{sim.Stream(orders), {Kind: api.Filter_STREAMS}, {}} {
		s.expectExactResume(filter, last, "new")
	}
}

func TestAnIdleGroupIsToldOfNoGapAfterColdStarts(t *testing.T) {
	s := beginGroup(t, sim.Config{Retention: 10 * time.Second, Tuning: node.Tuning{Remember: 10 * time.Second}}, 0, 1)
	s.round("old", 20*time.Second)
	s.AwaitConsumed(s.group)
	s.members[0].Leave()
	for range 2 {
		s.Run(time.Minute)
		s.coldStart()
	}
	s.Run(time.Minute)
	s.join()
	s.round("new", 20*time.Second)
	s.AwaitConsumed(s.group)
	lag := s.client.Lag(s.group)
	s.expect(lag.SizeVT() == 0, "the group's lag is %v", lag)
}

func TestColdStartsDoNotGrowTheMap(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Tuning.Remember = 10*time.Second, 10*time.Second
	s := begin(t, config)
	for range 8 {
		s.saveMany(3)
		s.coldStart()
		s.Run(40 * time.Second)
	}
	shard := s.Map().Shards[0]
	s.expect(max(len(shard.Leaps), len(shard.Skipped), len(shard.Lost)) <= 3, "the map has the leaps %v, and has skipped %v", shard.Leaps, shard.Skipped)
	events := s.saveMany(3)
	s.untilAllArchived()
	salvaged, contents := s.salvageArchive()
	s.expectList(salvaged, events...)
	s.expect(contents.Losses == 0, "a restore would have %d losses", contents.Losses)
	s.AwaitCleanStatus()
}

func TestStartsOnOneSnapshotGiveRisingTokensThoughOffsetsAreAheadOfTheClock(t *testing.T) {
	s := begin(t, sim.Config{})
	setClocks(10*time.Minute, s.Nodes...)
	s.coldStart()
	setClocks(0, s.Nodes...)
	s.Run(3 * time.Minute)
	rollBack := s.snapshot()
	var lost *api.Response
	for _, later := range []time.Duration{0, 5 * time.Minute, 20 * time.Minute} {
		setClocks(later, s.Nodes...)
		rollBack()
		next := s.client.Append(orders, fmt.Sprint(later)).Must().Response
		if lost != nil {
			s.expect(next.Offset > lost.Offset, "offset %d follows %d", next.Offset, lost.Offset)
			s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(lost.Offset + 1), History: &lost.History}), clientcore.ErrLost)
		}
		lost = next
	}
}

func TestTheArchiveCarriesTheLead(t *testing.T) {
	s := begin(t, archiving(0))
	setClocks(100*day, s.Nodes...)
	s.coldStart()
	setClocks(0, s.Nodes...)
	s.RunUntil(5*time.Minute, func() bool { return s.Map().Lead() > 0 })
	s.archiveMany(1)
	s.Run(5 * time.Second)
	remains, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, 1, 0)
	s.expect(err == nil, "listing the archive: %v", err)
	var lead uint64
	for part := range remains.Parts() {
		lead = part.GetEnd().GetOffsetLead()
	}
	s.expect(lead == uint64(s.Map().Lead()), "a restore would have a lead of %d, not %d", lead, s.Map().Lead())
}

func TestALeapGoesByMostMembersClocks(t *testing.T) {
	for _, ahead := range []time.Duration{100 * day, -100 * day} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			setClocks(ahead, s.Replicas(0)[:2]...)
			s.cutPower()
			offset := record.Offset(s.client.Append(orders, "event").Must().Response.Offset)
			now := s.TimeOfDay().Unix()
			s.expect(shardmap.FloorAbove(now-60, 0) < offset && offset < shardmap.FloorAbove(now+60, 0), "the leap landed at %d", offset)
		})
	}
}

func TestNoLeapGoesBeyondTheNumbersThatAreExactInJSON(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	epoch := s.Epoch(0)
	setClocks(80*365*day, s.Nodes...)
	s.cutPower()
	s.Run(10 * time.Second)
	s.expect(s.Epoch(0) == epoch, "the shard went on at %d", s.Map().Shards[0].Open().Start)
	s.expect(strings.Contains(fmt.Sprint(s.StatusProblems()), "beyond 2^53"), "status has only %v", s.StatusProblems())
	setClocks(0, s.Nodes...)
	s.expect(s.client.Append(orders, "after").Must().Response.Offset < 1<<53, "the offset is not exact")
	s.expectList(s.client.Read(orders), "before", "after")
}

func TestALeapPutsNoHeadInDoubt(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		s.save("before")
		s.Run(time.Second)
		lose(func() { s.save("lost") })
		head := s.client.Append(orders, "after").Must().Response.Offset + 1
		s.Run(time.Second)
		s.cutPower()
		s.NewClient().AppendIf(orders, head, "next").Must()
	})
}

func TestAGroupsLagCountsNoSkippedOffsets(t *testing.T) {
	s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: 2}}, 0, 0)
	s.appendToAll("waiting")
	s.coldStart()
	s.appendToAll("later")
	lag := s.client.Lag(s.group)
	s.expect(lag.UnreadRecords > 0 && lag.UnreadRecords < 10*jobStreams, "the lag is %v", lag)
}
