package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// Rule S1: a node that states a time has synced every write that was acknowledged before it.
func TestAHomeStatesNoTimeBeyondAWriteThatItLacks(t *testing.T) {
	for name, holdBack := range map[string]func(s *story, far *sim.Node) (release func()){
		"its disk stalls": func(_ *story, far *sim.Node) func() {
			far.StallDisk()
			return far.ResumeDisk
		},
		"it lacks a closed epoch's records": func(s *story, far *sim.Node) func() {
			hasRecords := func(m sim.Message) bool {
				return slices.ContainsFunc(m.Fetched, func(f peer.Fetched) bool { return len(f.Page.Entries) > 0 })
			}
			s.Isolate(far)
			s.saveMany(300) // It then takes a checkpoint, and leaves the records to repair.
			s.closeWithout(far)
			s.Run(2 * timing.CheckpointAfter)
			s.Heal()
			return s.Drop(all(to(far), hasRecords)).Discard
		},
		"it is frozen": func(_ *story, far *sim.Node) func() {
			far.Pause()
			return far.Resume
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Zones: 3})
			_, _, far := s.cast()
			isRecent := func() bool {
				behind := far.Status().Shards[0].BehindMs
				return behind != nil && *behind < 2000
			}
			s.save("a")
			s.until(isRecent)

			release := holdBack(s, far)
			s.save("b")
			acknowledged := s.Now()
			for range 60 {
				s.Run(50 * time.Millisecond)
				s.save(s.client.Unique())
				if behind := far.Status().Shards[0].BehindMs; behind != nil {
					s.expect(time.Duration(*behind)*time.Millisecond >= s.Now()-acknowledged, "it says %d ms, %v after the write", *behind, s.Now()-acknowledged)
				}
			}
			release()
			s.until(isRecent)

			held := s.Hold(to(far))
			far.Restart()
			s.Run(time.Second)
			for _, shard := range far.Status().Shards {
				s.expect(shard.BehindMs == nil, "it states a time that nobody has confirmed")
			}
			held.Discard()
			s.until(func() bool { return len(far.Status().Shards) > 0 && isRecent() })
		})
	}
}
