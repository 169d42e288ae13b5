package thin

import (
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
)

// A request that is turned away pauses for firstPause, which then doubles up to maxDoublings times.
const (
	firstPause   = 2 * time.Millisecond
	maxDoublings = 6
)

// A shard is what one client knows of a shard, and has waiting on it.
type shard struct {
	client *Client
	id     uint32
	// held says that some write is not in flight. New ones wait behind it, or the node would turn them away.
	held bool
	// inLine says that the shard is in its writer's line for credit.
	inLine bool

	writer                 *link // nil until a route names one.
	epoch, known, sequence uint64
	writes, others         queue
	resumeAt               time.Time // Zero unless it is among the loop's paused.
}

// resume sends what is not in flight, as far as it can.
func (s *shard) resume() {
	for k := s.others.first; k != nil; k = k.next {
		if k.link == nil {
			k.send()
		}
	}
	s.held = false
	for k := s.writes.first; k != nil && !s.held; k = k.next {
		s.held = k.link == nil && !k.send()
	}
}

// pause has the shard resumed soon, and the later the more often a call has been turned away.
func (s *shard) pause(refusals int) {
	if l := s.client.loop; s.resumeAt.IsZero() {
		wait := firstPause << min(refusals, maxDoublings)
		s.resumeAt, l.paused = l.now.Add(wait/2+rand.N(wait)), append(l.paused, s)
	}
}

func (l *Loop) resumePaused() {
	paused := l.paused
	l.paused = nil // A shard that is resumed may pause again.
	for _, s := range paused {
		if s.resumeAt.After(l.now) {
			l.paused = append(l.paused, s)
		} else {
			s.resumeAt = time.Time{}
			s.resume()
		}
	}
}

// leaveWriter gives up the attempts in flight, which are all at the shard's writer.
func (s *shard) leaveWriter() {
	for _, q := range [...]queue{s.writes, s.others} {
		for k := q.first; k != nil; k = k.next {
			if k.link != nil {
				k.abandon()
			}
		}
	}
	s.held, s.inLine = true, false
}

// onRoutes ignores a route without a writer. The old one turns requests away until there is another.
func (c *Client) onRoutes(routes *api.Routes) {
	for _, route := range routes.Shards {
		s := &c.shards[route.Shard]
		if len(route.Replicas) == 0 || route.Epoch <= s.epoch {
			continue
		}
		s.epoch, s.known = route.Epoch, max(s.known, route.Start)
		if writer := c.link(routes.Nodes[route.Replicas[0]]); writer != s.writer {
			s.leaveWriter()
			s.writer = writer
		}
		s.resume()
	}
	select {
	case <-c.routed:
	default:
		close(c.routed)
	}
}
