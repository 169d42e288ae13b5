package scenario

import (
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/sim"
)

// serveWithin is how long after the last fault every shard must take a write.
const serveWithin = 10 * time.Second

// calmDown ends every fault, and the load.
func (s *story) calmDown() {
	s.Tracef("the faults stop")
	s.over, s.Weather = true, sim.Weather{}
	s.Heal()
	for _, n := range s.Nodes {
		n.ResumeDisk()
		n.Resume()
	}
	for _, u := range s.users {
		u.Mend()
		for _, w := range u.watches {
			w.Resume()
		}
	}
	// Nodes that are still handing over come back too.
	restart := func() {
		for _, n := range s.Nodes {
			if n.Err == nil {
				s.start(n)
			}
		}
	}
	restart()
	s.Every(100*time.Millisecond, restart)
}

// requireProgress checks L4, and reads every shard back for P1.
func (s *story) requireProgress() {
	var last []*sim.Op
	for _, u := range s.users {
		u.Timeout = serveWithin
	}
	for shard := range record.ShardID(s.config.Shards) {
		u := pick(s.Rand, s.users...)
		last = append(last, u.Append(s.NameIn(shard), u.Unique()))
	}
	for _, op := range last {
		op.Must()
	}
	s.Await("watchers", func() error {
		for _, u := range s.users {
			for _, w := range u.watches {
				if !w.Current() {
					return fmt.Errorf("%v is at %d of %v", u, w.Cursor(), w.Config)
				}
			}
		}
		return nil
	})
	s.Await("the operator", func() error {
		if s.requests > 0 {
			return errors.New("a node is not drained or removed")
		}
		return nil
	})
	s.Await("repair", s.Exposed)
	for shard := range record.ShardID(s.config.Shards) {
		s.users[0].ReadAll(shard, &api.Filter{Kind: api.Filter_SHARD})
	}
	// Rebalancing, and the expiry of silent leases, take seconds that not every seed need spend.
	if s.Chance(0.1) {
		s.Settle()
		s.Run(10 * time.Second)
	}
}
