package session

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// This file serves a subscription to several shards. Each part goes to its shard as a request
// of its own, and so is parked, confirmed and turned away like any other.

// partsPerTurn bounds how many parts a turn starts, since one request may have a thousand.
const partsPerTurn = 256

// A bundle is a session's subscription to several shards.
type bundle struct {
	*watch.Bundle
	session *Session
	request *api.Request
	// begun counts the parts that have gone to their shards.
	begun int
}

func (s *Session) startBundle(r *api.Request) *bundle {
	m := r.Subscribe
	giveBack := func() { s.giveSubscriptions(1) }
	b := &bundle{Bundle: s.set.watches.NewBundle(s.watchConn(), r.Id, len(m.Parts), int(m.Credit), giveBack), session: s, request: r}
	s.set.startingBundles = append(s.set.startingBundles, b)
	return b
}

// startParts takes the bundles in turn, so that a large one doesn't keep a small one waiting.
func (set *Set) startParts() {
	for started := 0; started < partsPerTurn && len(set.startingBundles) > 0; started++ {
		b := set.startingBundles[0]
		set.startingBundles[0], set.startingBundles = nil, set.startingBundles[1:]
		for b.begun < b.Len() && b.Part(b.begun).Ended() {
			b.begun++
		}
		if b.begun == b.Len() || b.session.closed {
			continue
		}
		whole := b.request.Subscribe
		p := whole.Parts[b.begun]
		b.begun++
		set.startingBundles = append(set.startingBundles, b)
		set.shards.Serve(b.session, &api.Request{
			Id: b.request.Id, Shard: p.Shard, Epoch: p.Epoch, Hedge: b.request.Hedge,
			Subscribe: &api.Subscribe{Filter: whole.Filter, From: p.From, History: p.History, CountsHeaders: true, Pages: whole.Pages},
		})
	}
}

// partFor returns the part that startParts made r for.
func (b *bundle) partFor(r *api.Request) *watch.Part {
	i, _ := slices.BinarySearchFunc(b.request.Subscribe.Parts, r.Shard, func(p *api.Subscribe_Part, shard uint32) int { return cmp.Compare(p.Shard, shard) })
	return b.Part(i)
}

func (s *Session) dropParts(id uint64, numbers []uint32) {
	if sub := s.subscriptions.find(id); sub != nil && sub.bundle != nil {
		for _, number := range numbers {
			if number-1 < uint32(sub.bundle.Len()) {
				sub.bundle.Part(int(number - 1)).Cancel()
			}
		}
	}
}
