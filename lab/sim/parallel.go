package sim

import "github.com/harborline/tideline/internal/prefetch"

// parallel returns node.World.Parallel. The items run backwards, since their order must not matter.
func (c *Cluster) parallel() func(int, int, func(int, *prefetch.Queue)) {
	if !c.config.Parallel {
		return nil
	}
	var q prefetch.Queue
	return func(items, _ int, work func(int, *prefetch.Queue)) {
		for item := items - 1; item >= 0; item-- {
			work(item, &q)
		}
	}
}
