package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// largestCursor is as large as a saved cursor can be.
var largestCursor = make([]byte, api.MaxInstanceBytes)

func (s *story) saveCursor(name string, cursor []byte) *sim.Op {
	return s.client.Write(&api.Write{Name: name, Cursor: cursor})
}

func TestAFullShardRefusesGrowthAndNothingElse(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	instance := s.client.Register(billing, "a", time.Hour).Must()

	// All are in flight together, so the writer must count those that it has yet to commit.
	var saves []*sim.Op
	for i := range api.MinShardStateBytes/len(largestCursor) + 10 {
		saves = append(saves, s.saveCursor(fmt.Sprint("large-", i), largestCursor))
	}
	stored := 0
	for _, save := range saves {
		if save.Wait().Err == nil {
			stored += len(largestCursor)
		}
	}
	s.expect(stored <= api.MinShardStateBytes && stored > api.MinShardStateBytes*9/10, "the shard took %d bytes", stored)
	for i := 0; s.saveCursor(fmt.Sprint("small-", i), []byte{1}).Wait().Err == nil; i++ {
		s.expect(i < 1000, "the shard never ran out of room for small cursors")
	}

	// The checkpoint of a full shard can be sent, and tells the next writer how full it is.
	s.untilTrimmed()
	s.Weather.Encoded = 1
	for _, n := range s.Nodes {
		n.Wipe()
		n.Start()
		s.Settle()
	}
	s.expectError(s.client.Register(billing, "b", time.Hour), clientcore.ErrRefused, clientcore.ErrStateFull)
	s.expectError(s.saveCursor("another", []byte{1}), clientcore.ErrRefused, clientcore.ErrStateFull)
	s.saveCursor("large-0", largestCursor).Must()
	s.save("events have their own room")
	s.client.Deregister(instance).Must()
	s.saveCursor("large-0", []byte{}).Must()
	s.client.Register(billing, "b", time.Hour).Must()
	s.expectList(s.client.Discover(billing), "b")
}

func TestTheRegistryTakesOnlySoMuchOfAFullDisk(t *testing.T) {
	s := begin(t, sim.Config{})
	_, a, b := s.cast()
	instance := s.client.Register(billing, "a", time.Hour).Must()
	a.FillDisk()
	b.FillDisk() // One alone would be left out of the epoch.
	s.untilSaid("nearly full")
	s.Run(100 * time.Millisecond)

	// Saving one cursor again and again adds nothing to the state, but fills the log.
	written := 0
	for cursor := largestCursor; len(cursor) > 0; cursor = cursor[:len(cursor)/2] {
		for s.saveCursor("reader", cursor).Wait().Err == nil {
			written += len(cursor)
			s.expect(written <= 128<<20, "%d bytes were written to a full disk", written)
		}
	}
	s.expectError(s.client.Register(billing, "b", time.Hour), clientcore.ErrRefused, clientcore.ErrFull)
	s.client.Deregister(instance).Must()
	s.saveCursor("reader", []byte{}).Must()
	s.expectError(s.saveCursor("reader", []byte{}), clientcore.ErrRefused, clientcore.ErrFull) // It removes nothing.

	a.ResumeDisk()
	b.ResumeDisk()
	s.Run(time.Second)
	a.FillDisk()
	b.FillDisk()
	s.Run(time.Second)
	s.saveCursor("reader", largestCursor).Must() // Each time that a disk fills, the allowance is new.
}

func TestANodeWithAnUnusableCheckpointIsNotReady(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	s.client.Register(billing, "a", time.Hour).Must()
	s.untilTrimmed()
	_, follower, _ := s.cast()

	held := s.Hold(all(to(follower), fetched))
	follower.Stop()
	follower.Disk.GarbleCheckpoint(0)
	follower.Start()
	s.untilSaid("shard 0", "checkpoint", "can't be used")
	s.Run(3 * time.Second)
	s.expect(!follower.Status().Ready, "%v is ready without the shard's state", follower)

	// A peer's checkpoint ends the problem, and replaces the one on the disk.
	held.Release()
	s.until(func() bool { return follower.Status().Ready })
	s.Hold(all(to(follower), fetched))
	follower.Stop()
	follower.Start()
	s.until(func() bool { return follower.Status().Ready && follower.Status().Shards[0].Applied > 0 })
}

func TestAnUnusableCheckpointFromAPeerIsReportedAndAnotherIsTried(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	s.client.Register(billing, "a", time.Hour).Must()
	s.untilTrimmed()
	writer, a, b := s.cast()

	garbling := []*sim.Node{writer, b}
	s.Drop(func(m sim.Message) bool {
		for i, answer := range m.Fetched {
			if slices.Contains(garbling, m.From) {
				m.Fetched[i].Checkpoint = answer.Checkpoint[:len(answer.Checkpoint)/2]
			}
		}
		return false
	})
	a.Wipe()
	a.Start()
	s.untilSaid("shard 0", "checkpoint", "can't be used")
	s.Run(3 * time.Second)
	s.expect(!a.Status().Ready, "%v is ready without the shard's state", a)

	garbling = []*sim.Node{s.Writer(0)} // It is asked first.
	s.until(func() bool { return a.Status().Ready && a.Disk.IntactCheckpoint(0) > 0 })
}

func checkpointsIn(m sim.Message) (count int) {
	for _, answer := range m.Fetched {
		if answer.Checkpoint != nil {
			count++
		}
	}
	return count
}

func hasCheckpoint(m sim.Message) bool { return checkpointsIn(m) > 0 }

func TestANewDiskGetsCheckpointsOverASlowLink(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	s.client.Register(billing, "a", time.Hour).Must()
	s.untilTrimmed()
	_, follower, _ := s.cast()

	s.Drop(func(m sim.Message) bool {
		slow := hasCheckpoint(m)
		if slow {
			s.After(3500*time.Millisecond, func() { s.Deliver(m) })
		}
		return slow
	})
	follower.Wipe()
	follower.Start()
	s.until(func() bool { return follower.Disk.IntactCheckpoint(0) > 0 })
}

func TestCheckpointsOfManyShardsAreSentAFewAtATime(t *testing.T) {
	const shards, cursorsEach = 8, 16
	s := begin(t, sim.Config{Shards: shards, Retention: 2 * time.Second})
	for i, saved := 0, make([]int, shards); slices.Min(saved) < cursorsEach; i++ {
		name := fmt.Sprint("cursor-", i)
		if shard := s.ShardOf(name); saved[shard] < cursorsEach {
			s.saveCursor(name, largestCursor).Must()
			saved[shard]++
		}
	}
	// Once its first records are trimmed, a shard's state can be had only as a checkpoint.
	s.until(func() bool {
		return !slices.ContainsFunc(s.Map().Shards, func(shard *shardmap.Shard) bool { return shard.Horizon == 0 })
	})

	// The requests for all the shards reach a peer in one turn.
	wiped := s.Nodes[0]
	requests := s.Hold(all(from(wiped), func(m sim.Message) bool { return len(m.Fetches) > 0 }))
	wiped.Wipe()
	wiped.Start()
	requests.Wait()
	s.Run(500 * time.Millisecond)
	sent := s.overhear(hasCheckpoint)
	requests.Release()

	s.Run(2 * time.Millisecond)
	bytesFrom := map[*sim.Node]int{}
	for _, m := range *sent {
		for _, answer := range m.Fetched {
			if bytesFrom[m.From] += len(answer.Checkpoint); answer.Kept != nil {
				bytesFrom[m.From] += answer.Kept.Size - len(answer.Checkpoint)
			}
		}
		s.expect(m.Weight() < cursorsEach*len(largestCursor), "one envelope has %d bytes of checkpoints", m.Weight())
		s.expect(bytesFrom[m.From] < 4<<20, "%v made %d bytes of checkpoints at once", m.From, bytesFrom[m.From])
	}
	s.expect(len(*sent) > 0, "no checkpoint was sent")
	for shard := range record.ShardID(shards) {
		s.until(func() bool { return wiped.Disk.IntactCheckpoint(shard) > 0 })
	}
}

// firstAppend returns a request to create a stream, from a producer of its own.
func firstAppend(i int) *api.Request {
	r := write(uint64(i+1), "first")
	r.Write.Name, r.Write.IfNext = fmt.Sprint("new-", i), new(uint64)
	return r
}

func TestStartingManyStreamsHoldsUpAClientsOtherWritesBriefly(t *testing.T) {
	s := begin(t, sim.Config{})
	s.saveMany(10)
	s.Run(time.Second) // Until the records are only on the disk.
	began := s.Now()
	for i := range 2000 {
		s.client.AppendIf(fmt.Sprint("new-", i), 0, s.client.Unique())
	}
	s.client.Register(billing, "a", time.Minute).Must()
	atMost(s, "registration's wait", s.Now()-began, time.Second)
}

func TestManyFirstConditionalAppendsAllEnd(t *testing.T) {
	s := begin(t, sim.Config{})
	s.saveMany(10)
	s.Run(time.Second) // Until the records are only on the disk.
	writer := s.Writer(0)
	conn := s.Dial(writer)

	writer.StallDisk()
	var calls []*sim.Call
	for i := range 5000 {
		calls = append(calls, conn.Send(firstAppend(i)))
	}
	s.Run(100 * time.Millisecond)
	held := slices.DeleteFunc(slices.Clone(calls), func(call *sim.Call) bool { return len(call.Answers) > 0 })
	s.expect(len(held) > 0 && len(held) <= 512, "the writer holds %d appends while it looks for their streams", len(held))
	s.expectCode(calls[len(calls)-1], api.Code_BUSY)

	writer.ResumeDisk()
	for _, call := range held {
		s.expectCode(call, api.Code_OK)
	}
	s.expectCode(conn.Send(firstAppend(len(calls))), api.Code_OK)
}

func TestLookUpsAndSnapshotsWaitForACongestedConnection(t *testing.T) {
	for name, ask := range map[string]func() *api.Request{
		"look-ups": func() *api.Request { return &api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}} },
		"snapshots": func() *api.Request {
			return &api.Request{Subscribe: &api.Subscribe{Filter: sim.Service(billing), Credit: 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.client.Register(billing, "a", time.Hour).Must()
			conn := s.Dial(s.Writer(0))
			var calls []*sim.Call
			for range 1500 {
				calls = append(calls, conn.Send(ask()))
			}
			answered, largestBacklog := 0, 0
			s.until(func() bool {
				largestBacklog = max(largestBacklog, conn.Snapshots())
				for answered < len(calls) && len(calls[answered].Answers) > 0 {
					answered++
				}
				return answered == len(calls)
			})
			s.expect(largestBacklog < 20, "%d snapshots were queued on the connection at once", largestBacklog)

			// So many wait, and the rest are told to come back.
			codes := map[api.Code]int{}
			for _, call := range calls {
				codes[call.Wait().Code]++
			}
			s.expect(codes[api.Code_OK] >= 1024 && codes[api.Code_BUSY] > 0 && len(codes) == 2, "the answers were %v", codes)
		})
	}
}

func TestALookUpThatWaitsIsNotAnsweredByANodeThatHasLostTheShard(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	s.client.Register(billing, "a", time.Hour).Must()
	writer := s.Writer(0)
	conn := s.Dial(writer)
	var calls []*sim.Call
	for range 500 {
		calls = append(calls, conn.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}))
	}
	s.until(func() bool { return conn.Snapshots() > 0 })
	conn.Stall()
	s.insist(&api.Admin{Drain: writer.Addr}, func() bool { return !slices.Contains(s.Replicas(0), writer) })
	s.Run(time.Second)

	conn.Resume()
	for _, call := range calls {
		answer := call.Wait()
		s.expect(answer.Code == api.Code_MOVED || len(answer.Snapshot) == 1, "a look-up was answered %v", answer)
	}
	s.expectCode(calls[len(calls)-1], api.Code_MOVED)
}
