package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// keepALoneTail has a deposed writer give a lost event's offset to "waiting", and restart before a mistaken vouch.
func (s *story) keepALoneTail() (lost *api.Response) {
	_, _, absent, lost := s.forgetATakeover()
	s.client.Append(orders, "waiting")
	s.Run(time.Second)
	s.vouch(s.cutPower(absent)...)
	s.client = s.NewClient()
	s.save("after")
	return lost
}

func scanFrom(next uint64, answer *api.Response) *api.Scan {
	return &api.Scan{Filter: sim.Stream(orders), From: &next, History: new(answer.CursorHistory()), Limit: 1}
}

func TestALostCursorInALoneTailGetsOneResync(t *testing.T) {
	s := begin(t, sim.Config{})
	lost := s.keepALoneTail()
	w := s.client.Subscribe(watchFrom(lost))
	s.Run(time.Second)
	s.expect(w.Resyncs == 1, "the lost event's cursor got %d resyncs", w.Resyncs)
	s.expectList(w.Events(), "after")

	gap := s.client.Scan(0, scanFrom(lost.Offset+1, lost))
	s.expectError(gap, clientcore.ErrLost)
	s.expect(gap.Response.Next == lost.Offset+1, "the read goes on at %d", gap.Response.Next)
	rest := s.client.Scan(0, scanFrom(gap.Response.Next, gap.Response)).Must().Response
	s.expect(len(rest.Entries) == 1, "after its gap the read has %v", rest.Entries)

	// A cursor from before the tail is good, and so is the same offset's if it is made now.
	page := s.client.Scan(0, scanFrom(lost.Offset, lost)).Must().Response
	kept := page.Entries[0]
	s.expect(kept.Offset == lost.Offset && string(kept.Data) == "waiting", "the tail has %v", kept)
	s.client.Scan(0, scanFrom(kept.Offset+1, page)).Must()
}

func TestALostCursorInALoneTailIsNoStreamsHead(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, absent, lost := s.forgetATakeover()
	s.client.Append(orders, "waiting")
	s.Run(time.Second)
	s.vouch(s.cutPower(absent)...)
	s.client = s.NewClient()
	appendAfter := func(answer *api.Response) *sim.Op {
		return s.client.Write(&api.Write{Name: orders, Events: [][]byte{[]byte("next")}, IfNext: new(lost.Offset + 1), IfHistory: new(answer.CursorHistory())})
	}
	s.expectError(appendAfter(lost), clientcore.ErrConflict)
	appendAfter(s.client.Scan(0, scanFrom(lost.Offset, lost)).Must().Response).Must()
	s.expectList(s.client.Read(orders), "before", "waiting", "next")
}

func TestAClientThatNamesNoLeapsReadsThroughALoneTail(t *testing.T) {
	s := begin(t, sim.Config{})
	lost := s.keepALoneTail()
	scan := &api.Request{Epoch: uint64(s.Map().Shards[0].Open().Epoch), Scan: scanFrom(lost.Offset+1, lost)}
	s.expectCode(s.Dial(s.Writer(0)).Send(scan), api.Code_OK)
}

// The checkers are on: the watch that has seen the tail gets its one resync, and misses nothing.
func TestATrueVouchBesideALoneTailLosesNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	_, behind, absent := s.cast()
	shared := s.client.Append(orders, "shared").Must().Response
	s.Run(time.Second)
	behind.Pause()
	s.save("first")
	s.save("second")
	running := s.cutPower(absent)
	s.vouch(running...)
	s.save("after")
	s.expect(s.Map().LastLeap != 0, "no leap has kept a lone tail")

	reader := s.NewClient()
	inTail := watchFrom(shared)
	inTail.From = new(shared.Offset + 2)
	earlier, inside := reader.Subscribe(watchFrom(shared)), reader.Subscribe(inTail)
	s.Run(time.Second)
	s.vouch(s.cutPower(absent)...)
	s.save("last")
	s.Run(2 * time.Second)
	s.expect(earlier.Resyncs == 0 && inside.Resyncs == 1, "the watches got %d and %d resyncs", earlier.Resyncs, inside.Resyncs)
	s.expectList(earlier.Events(), "first", "second", "after", "last")
	s.expectList(inside.Events(), "second", "after", "last")
}

func TestAColdStartWithEveryDiskLeavesCursorsAsTheyAre(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, b := s.cast()
	s.save("before")
	a.Pause()
	b.Pause()
	waiting := s.client.Append(orders, "waiting")
	s.until(func() bool { return writer.Disk.Held(0, writer.Map().Shards[0].Open().Epoch).End() > 1 })
	s.Run(20 * time.Millisecond)
	s.cutPower()
	s.expect(waiting.Must().Response.CursorHistory() == 0, "a cursor names a leap")
}

func TestAGroupGetsALoneTailAtTheOffsetsOfLostEvents(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 0)
	k := s.join()
	k.TTL = time.Minute
	s.round("before", time.Second)
	s.Run(2 * time.Second)
	s.WaivePromises()
	deposed, restored, absent := s.cast()
	old := restored.Disk.Clone()
	s.Isolate(deposed)
	s.NewClientOf(deposed).Append(job(0), "waiting")
	s.Run(time.Second)
	for range 10 {
		s.NewClientOf(absent).Append(job(0), "lost").Must()
	}
	s.untilHandled(5*time.Second, "lost", 1)
	absent.Crash()
	restored.Crash()
	restored.Disk = old
	// The member recaps a stream that is idle, as this one is once its failures have made the waits long.
	k.Handle = func(*clientcore.Batch) (time.Duration, int) { return time.Millisecond, 0 }
	s.vouch(s.cutPowerAndHeal(absent)...)
	s.Run(30 * time.Second)
	k.Handle = takes(time.Millisecond)
	s.Run(time.Minute)
	s.expect(s.Map().LastLeap != 0, "no leap has kept a lone tail")
	_, times := s.handlers("waiting")
	s.expect(times == 1, "the event in the lone tail was handled %d times", times)
}

func (s *story) cutPowerAndHeal(absent *sim.Node) []*sim.Node {
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Heal()
	return s.cutPower(absent)
}

func TestALoneTailGivesNoFencingTokenTwice(t *testing.T) {
	if knownbug.Expect(t, "a-restarted-writers-tail-has-the-offsets-of-lost-writes", `token \d+ was given twice`) {
		return
	}
	s := begin(t, sim.Config{})
	_, _, absent, lost := s.forgetATakeover()
	waiting := s.client.Register(billing, "lock", ttl)
	s.Run(time.Second)
	s.vouch(s.cutPower(absent)...)
	token := waiting.Must().Renewal().Incarnation
	s.expect(token > lost.Offset+1, "token %d was given twice", token)
}

func TestSnapshotsFromAroundAFailoverResyncALostCursor(t *testing.T) {
	if knownbug.Expect(t, "a-restarted-writers-tail-has-the-offsets-of-lost-writes", `cursor got 0 resyncs`) {
		return
	}
	s := begin(t, sim.Config{})
	s.save("first")
	s.Run(2 * time.Second)
	snapshots := map[*sim.Node]*memdisk.Image{}
	for _, n := range s.Nodes {
		snapshots[n] = n.Disk.Clone()
	}
	_, _, third, lost := s.forgetATakeover()
	s.client.Append(orders, "waiting")
	s.Run(time.Second)
	third.Disk = snapshots[third]
	s.cutPower()
	s.expect(third.Map().HasLeaps(), "the shard has not leapt")
	w := s.NewClient().Subscribe(watchFrom(lost))
	s.Run(2 * time.Second)
	s.expect(w.Resyncs == 1, "the lost event's cursor got %d resyncs", w.Resyncs)
}
