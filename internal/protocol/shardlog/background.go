package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
)

// A node that is back has hundreds of shards to catch up on, and then to repair. No append waits
// for either, unless the node is the shard's writer. Asked for all at once, their records would fill
// its link and starve the replication that it has just rejoined. So they go at a pace that yields.

// mayFetch reports whether the shard may take its next step in catching up. If not, it does in its turn.
func (s *Shard) mayFetch() bool {
	if s.writer != nil || s.grant != nil {
		return true
	}
	if !s.awaitsBackground {
		s.awaitsBackground = true
		s.log.Bulk.Ask(flow.Flow{Kind: flow.CatchingUp}, history.PageBytes, s.catchUpWith)
	}
	return false
}

func (s *Shard) catchUpWith(g flow.Grant) {
	s.awaitsBackground = false
	s.grant = &g
	s.catchUp()
	if s.grant != nil {
		s.grant = nil
		g.DoneWithoutReading(0)
	}
}

// suspendToFetch is suspend for a step that may fetch about pageBytes from a peer, or from this disk if they are here. resume is told how many it got.
func (s *Shard) suspendToFetch(here bool) (pageBytes int, resume func(got int, step func())) {
	g, goOn := s.grant, s.suspend()
	if g == nil {
		return history.PageBytes, func(_ int, step func()) { goOn(step) }
	}
	s.grant = nil
	return g.Bytes, func(got int, step func()) {
		if here {
			g.DoneHere(got)
		} else {
			g.Done(got)
		}
		goOn(step)
	}
}
