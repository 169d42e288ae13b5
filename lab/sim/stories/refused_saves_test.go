package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// These stories hold a shard without room to one rule: a save that is refused changes nothing.

var smallState = node.Tuning{MaxStateBytes: 256 << 10}

// fillState saves cursors until shard 0 has no room for another, and returns their names.
func (s *story) fillState() (names []string) {
	for _, size := range []int{16 << 10, 1 << 10, 1} {
		for {
			name := s.client.Unique()
			if s.saveCursor(name, make([]byte, size)).Wait().Err != nil {
				break
			}
			names = append(names, name)
		}
	}
	return names
}

func (s *story) deleteCursor(name string) *sim.Op {
	return s.client.Write(clientcore.Replacing(&api.Write{Name: name, Cursor: []byte{}}))
}

func TestAnEventThatAFullShardCouldNotParkOutlivesItsWriter(t *testing.T) {
	const events = 60
	s := beginGroup(t, sim.Config{Tuning: smallState}, 2, 1)
	s.everyHandler(failsOnPoison)
	s.fillState()
	for i := range events {
		s.producer.Append(job(i), "poison").Must()
		s.Run(300 * time.Millisecond)
	}
	s.Run(time.Second)
	s.producer.Append("jobs/good", "good").Must() // Its acknowledgement asks for a record that needs no room.
	s.Run(time.Second)
	s.Writer(0).Crash()
	s.Run(3 * time.Second)
	lag := s.producer.Lag(s.group)
	s.expect(lag.Parked < events, "the shard had room to park them all")
	s.expect(lag.Events+lag.Parked >= events, "of %d events that fail, the group has %v", events, lag)
}

func TestAGroupSkipsNothingWhileItsShardFillsAndEmpties(t *testing.T) {
	for variant := range uint64(8) {
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			s := beginGroup(t, sim.Config{Seed: variant << 8, Tuning: smallState}, uint32(1+variant%2), 2)
			s.everyHandler(failsOnPoison)
			filling, wasFull := s.fillState(), false
			for range 40 {
				for range s.Rand.IntN(16) {
					s.producer.Append(job(s.Rand.IntN(200)), []string{"good", "poison", "poison"}[s.Rand.IntN(3)])
				}
				s.Run(s.Between(0, 400*time.Millisecond))
				switch wasFull = wasFull || s.producer.Lag(s.group).FullShards > 0; s.Rand.IntN(10) {
				case 0:
					s.Writer(0).Restart()
					s.Run(3 * time.Second)
				case 1:
					s.deleteCursor(filling[len(filling)-1]).Must()
					filling = filling[:len(filling)-1]
				case 2:
					filling = append(filling, s.fillState()...)
				case 3:
					s.producer.Unpark(api.OpRetryParked, s.group, 0)
				}
			}
			s.expect(wasFull, "no save was refused")
			for _, name := range filling {
				s.deleteCursor(name).Must()
			}
			s.everyHandler(takes(time.Millisecond))
			s.Run(30 * time.Second) // The longest pause.
			s.AwaitConsumed(s.group)
		})
	}
}

func TestAGroupsBacklogLeavesRoomForItsMembers(t *testing.T) {
	s := beginGroup(t, sim.Config{Tuning: smallState}, 0, 1)
	s.everyHandler(failsOnPoison)
	s.members[0].RetryAfter = time.Hour
	for _, batch := range []int{100, 1} { // The last streams take what a larger record had to leave.
		for full := false; !full; full = s.producer.Lag(s.group).FullShards > 0 {
			for range batch {
				s.producer.Append(fmt.Sprintf("jobs/%0100s", s.producer.Unique()), "poison")
			}
			if s.Run(300 * time.Millisecond); batch > 1 && s.producer.Lag(s.group).Streams >= 1400 {
				break
			}
		}
	}
	k := s.join()
	s.RunUntil(5*time.Second, k.IsMember)
}
