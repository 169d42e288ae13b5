//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// With a small window, a new run brings only the first of the events whose acknowledgements were lost with the link.
// The newcomer must then join before the rest are sent, which happens in about one round of 150.
func TestABrokenLinkBesideAJoinRepeatsNoEvent(t *testing.T) {
	s := beginGroup(t, sim.Config{}, 0, 0)
	group, machine := s.group, s.NewClient()
	first := machine.NewConsumer(group)
	first.Window, first.MaxBatch, first.Concurrency, first.TTL = 200, 4, 2, 10*time.Second
	first.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		return s.Between(0, 100*time.Millisecond), len(b.Entries)
	}
	first.Start()
	s.Run(time.Second)
	for range 400 {
		for range 24 {
			s.client.Append(fmt.Sprint(group.Streams, s.Rand.IntN(8)), s.client.Unique())
		}
		s.Run(s.Between(0, 200*time.Millisecond))
		machine.Cut(s.Nodes...)
		s.Run(100 * time.Millisecond)
		machine.Mend()
		machine.Disconnect()
		s.Run(s.Between(0, 200*time.Millisecond))
		newcomer := s.client.NewConsumer(group)
		newcomer.Start()
		s.Run(time.Second)
		newcomer.Leave()
		s.Run(time.Second)
	}
	s.AwaitConsumed(group)
}
