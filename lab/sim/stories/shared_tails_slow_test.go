//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func sharedTails(m sim.Message) bool { return len(m.Tails) > 0 }

// The writer and one follower have an acknowledged record. The writer is cut off, and a second fault
// comes while the other follower gets the record from the first. At most one disk is lost or old.
func TestASharedTailOutlastsASecondFaultAtAnyStep(t *testing.T) {
	steps := map[string]match{"sharing": sharedTails, "answering": sealAnswers, "closing": proposals, "agreeing": agreements, "recording": proposals}
	for step, sends := range steps {
		for _, fault := range []string{"crashes", "is wiped", "gets an old disk"} {
			for _, victim := range []string{"the writer", "the holder", "the other"} {
				for order, first := range map[string]int{"first": 1, "second": 2} {
					t.Run(victim+" "+fault+" while "+step+", and the holder is "+order, func(t *testing.T) {
						config := withoutAgreements
						config.Tuning.NoTakeovers = step != "agreeing" && step != "recording"
						s := beginApart(t, config)
						replicas := s.Replicas(0)
						writer, holder, other := replicas[0], replicas[first], replicas[3-first]
						n := map[string]*sim.Node{"the writer": writer, "the holder": holder, "the other": other}[victim]
						old := n.Disk.Clone()
						s.Drop(all(from(writer), to(other), records))
						s.Drop(all(from(writer), records, func(m sim.Message) bool { return m.Replicates[0].Commit > 0 }))
						s.expectCode(s.offer(writer, "acknowledged"), api.Code_OK)

						shared, sent := s.overhear(sharedTails), s.overhear(all(from(holder, other), sends))
						s.Isolate(writer)
						s.until(func() bool { return len(*shared) > 0 && len(*sent) > 0 })
						switch n.Crash(); fault {
						case "is wiped":
							n.Wipe()
						case "gets an old disk":
							n.Disk = old
						}
						n.Start()
						s.Run(time.Second)
						s.end("acknowledged")
					})
				}
			}
		}
	}
}

// The epoch closes without the record that one follower has shared, so the next begins at that record's offset.
func TestASharedTailOfAClosedEpochChangesNothing(t *testing.T) {
	s := beginApart(t, withoutSkips(sim.Config{}))
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	writer.StallDisk()
	s.Drop(all(to(b), records))
	s.offer(writer, "dropped")
	s.until(func() bool { return s.tail(a, epoch) == 1 })
	late := s.Hold(sharedTails)
	writer.Kill() // Its disk is then proven, so the close skips no offsets.
	late.Wait()
	s.Isolate(a)
	writer.ResumeDisk()
	writer.Start()
	s.untilClosed(epoch)
	tails := late.Caught
	late.Discard()
	s.Heal()
	s.Settle()
	s.expect(s.Map().Shards[0].Open().Start == 0 && s.Writer(0) != b, "b is no follower of an epoch that begins at the record")

	s.deliver(tails, to(b))
	s.save("kept")
	s.end("kept")
}
