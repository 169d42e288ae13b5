package dispatch

import (
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A group that starts at the oldest retained event has missed nothing that was gone before it. But a shard may begin it long
// after it was defined. So only what is gone during the call that defines it is excused, if the shard's writer hears of it then.

// A start has, for one generation, what was gone from each shard whose dispatcher has yet to start.
type start struct {
	generation uint64
	removed    map[*Shard]*record.Removal
}

// fixStart notes what is gone from the shards that have yet to begin a generation, which has just been defined.
func (g *group) fixStart(generation uint64) {
	if generation != g.start.generation {
		g.start = start{generation, map[*Shard]*record.Removal{}}
	}
	for _, s := range g.groups.leading {
		if p := s.ledger.Current(g.name); (p == nil || p.Generation < generation) && g.start.removed[s] == nil {
			g.start.removed[s] = watch.Removed(s.log)
		}
	}
}

// takeStart returns what a shard's dispatcher is to pass without a gap, or nil.
func (g *group) takeStart(s *Shard) *record.Removal {
	removed := g.start.removed[s]
	delete(g.start.removed, s)
	if g.start.generation != g.definition.Generation || len(g.definition.Start) > 0 {
		return nil
	}
	return removed
}
