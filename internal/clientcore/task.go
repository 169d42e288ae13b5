package clientcore

import (
	"slices"

	"github.com/harborline/tideline/internal/prefetch"
)

// A task is work whose order doesn't matter: a call or a subscription. Only end
// runs callbacks, so the others are safe to call while walking a roster.
type task interface {
	placed
	// resume sends an attempt, if none is in flight and nothing is in the way.
	resume()
	// linkLost takes back an attempt that was in flight on l.
	linkLost(l *link)
	// redirect takes back an attempt that is at the wrong node, and resumes at once.
	redirect()
	// waitsFor reports whether a better way to n would help it.
	waitsFor(n *node) bool
	end(cause error)
}

// markActive must be called for a shard that is given work.
func (s *Session) markActive(sh *shard) {
	if !sh.listed {
		sh.listed, s.active = true, append(s.active, sh)
	}
}

// activeShards returns the shards that have work. Each change to a link visits
// them, which in a large cluster must not cost as much as visiting all.
func (s *Session) activeShards() []*shard {
	for _, sh := range s.active {
		prefetch.Value(sh)
	}
	s.active = slices.DeleteFunc(s.active, func(sh *shard) bool {
		sh.listed = sh.hasWrites() || len(sh.tasks.items) > 0
		sh.stalled = sh.stalled && sh.listed
		return !sh.listed
	})
	return s.active
}

// eachTask visits every task. visit must not start or end any.
func (s *Session) eachTask(visit func(task)) {
	for _, sh := range s.activeShards() {
		for _, t := range sh.tasks.items {
			visit(t)
		}
	}
	for _, t := range s.admin.items {
		visit(t)
	}
	for _, m := range s.groupMembers.items {
		visit(m)
	}
}

func (s *Session) allTasks() (all []task) {
	s.eachTask(func(t task) { all = append(all, t) })
	return all
}

// resumeAll lets all work that was waiting for a link try again. That is also
// how links get dialled: a node that no work asks for is left alone.
func (s *Session) resumeAll() {
	for _, sh := range s.activeShards() {
		sh.eachQueue((*writeQueue).pump)
	}
	s.eachTask(task.resume)
	for _, n := range s.nodes {
		n.serveLine()
	}
	s.keepSpares()
}

// A roster is a set with constant-time changes and, unlike a map, a repeatable order.
type roster[T placed] struct{ items []T }

type placed interface{ place() *slot }

// A slot is embedded in each member of a roster, and holds its index.
type slot struct{ index int }

func (s *slot) place() *slot { return s }

func (r *roster[T]) add(item T) {
	item.place().index = len(r.items)
	r.items = append(r.items, item)
}

func (r *roster[T]) remove(item T) {
	i, last := item.place().index, len(r.items)-1
	r.items[i] = r.items[last]
	r.items[i].place().index = i
	clear(r.items[last:])
	r.items = r.items[:last]
}
