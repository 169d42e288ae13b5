package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func TestAQuotaTrimsTheOldestEventsThoughTheirWriterHasRestarted(t *testing.T) {
	s := begin(t, sim.Config{Shards: 3})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
	older, newer := "busy/", "busy/"
	writer := s.Writer(s.ShardOf(older))
	for i := 0; s.Writer(s.ShardOf(newer)) == writer; i++ {
		newer = fmt.Sprint("busy/", i)
	}
	fill := func(stream string, events int) {
		for range events {
			s.appendKilobyte(stream).Must()
		}
	}
	fill(older, 1)
	s.Run(5 * time.Second) // The map's mark has only that one.
	fill(older, 120)
	s.Run(3 * time.Minute)
	fill(newer, 60)
	s.Run(20 * time.Second)
	writer.Restart()
	s.Settle()
	s.RunUntil(time.Minute, func() bool { return s.Writer(s.ShardOf(older)) == writer })
	fill(newer, 40)
	s.Run(5 * time.Second)
	old, recent := len(s.client.Read(older)), len(s.client.Read(newer))
	s.expect(recent == 100 && old >= 80 && old <= 100, "%d of the 100 newer events are left, and %d of the older", recent, old)
}
