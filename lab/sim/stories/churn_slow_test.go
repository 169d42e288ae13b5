//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// Like Harborline, it abandons fifty leases a second on five writers. Rules that mark every lapsed
// lease, or go by coarse signs of trouble, made every expiry here minutes late.
func TestUnderChurnTheDeadGoOnTime(t *testing.T) {
	const ttl, shards = 10 * time.Second, 5
	rollingRestart := func(s *story) {
		for _, n := range s.Nodes {
			n.Stop()
			s.Run(5 * time.Second)
			n.Start()
			s.Run(10 * time.Second)
		}
	}
	for name, c := range map[string]struct {
		// clientEach makes each lease its own client, as over gRPC.
		clientEach bool
		// crashes says that the event is a crash, after which the dead may be marked instead of expiring.
		crashes bool
		event   func(*story)
	}{
		"Go, a rolling restart":   {event: rollingRestart},
		"gRPC, a rolling restart": {event: rollingRestart, clientEach: true},
		"gRPC, a dead node":       {event: func(s *story) { s.Writer(0).Crash(); s.Run(3 * ttl) }, clientEach: true, crashes: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Shards: shards})
			machines := s.machines(20, ttl, 0, 1, 2, 3, 4)
			s.Drop(func(sim.Message) bool { return false }) // The cluster is not calm while it learns the rate.
			abandoned := map[string]time.Duration{}
			s.Every(20*time.Millisecond, func() {
				machine, service := machines[s.Rand.IntN(len(machines))], s.NameIn(record.ShardID(s.Rand.IntN(shards)))
				in := &api.Instance{Service: service, Instance: machine.Unique(), TtlMs: uint32(ttl.Milliseconds())}
				if c.clientEach {
					in.Holder = s.Rand.Uint64() | 1
				}
				machine.Write(&api.Write{Name: service, Register: in}).Then = func(op *sim.Op) {
					if op.Err == nil {
						lease := machine.Keep(op)
						s.After(s.Between(4*time.Second, 4*time.Second+ttl/3), func() {
							lease.Abandon()
							abandoned[in.Instance] = s.Now()
						})
					}
				}
			})
			s.Run(150 * time.Second)

			looks, began := 0, s.Now()
			s.Every(time.Second, func() {
				for shard := range record.ShardID(shards) {
					sent := s.Now()
					s.client.LookupWith(shard, &api.Lookup{Filter: sim.Service(s.NameIn(shard)), IncludeUnheard: true}).Then = func(op *sim.Op) {
						s.expect(op.Err == nil, "a look-up failed: %v", op.Err)
						looks++
						for _, in := range s.instancesOf(op.Response) {
							at, dead := abandoned[in.Instance]
							if c.crashes {
								at = max(at, began) // The new writer starts each TTL afresh.
							}
							s.expect(!dead || sent-at < ttl+promptly || in.Unheard && c.crashes, "%v is listed %v after it was abandoned", in, sent-at)
						}
					}
				}
			})
			c.event(s)
			s.expect(looks > 100, "only %d look-ups were answered", looks)
		})
	}
}
