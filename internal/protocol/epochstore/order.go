package epochstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// No node can tell a first start from one after every disk in its reach was wiped, or a quorum that
// is gone from one that is cut off. So only an operator's order begins a cluster (found.go)
// or a new history of one (recover.go).
//
// The order goes to one node, which asks each node that it names to pledge itself. It names their
// boots, so a copy that arrives after any of them has restarted, perhaps on another disk, does
// nothing. The node that is asked keeps nothing of the order: the operator's client repeats it.

// An Order is an operator's word to begin a cluster or a history.
type Order struct {
	// ID is random, and becomes the id of what the order begins.
	ID      uint64
	Parties []Party
}

// A Party is one boot of a node that an order names.
type Party struct {
	Addr string
	Boot shardmap.Boot
}

// ErrPending means that an order has not been carried out yet, and must be repeated.
var ErrPending = errors.New("not yet")

func pendingf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrPending, fmt.Sprintf(format, args...))
}

// A pledge keeps a node out of other orders, so that two operators at once don't begin two things with it.
type pledge struct {
	order uint64
	// at is when it was last asked for.
	at time.Duration
}

// pledgeTo takes part in an order, unless another is under way.
func (s *Store) pledgeTo(order uint64) bool {
	now := s.host.Now()
	if s.pledge.order != order && s.pledge.order != 0 && now-s.pledge.at < timing.PledgeLasts {
		return false
	}
	s.pledge = pledge{order, now}
	return true
}

// gatherPledges asks every party for its pledge, and returns their answers once all have given it.
// heldFrom is as in peer.Order.
func (s *Store) gatherPledges(o Order, heldFrom []record.Epoch) (answers []answer, err error) {
	if !slices.Contains(o.Parties, Party{s.host.From.Addr, s.host.From.Boot}) {
		return nil, restarted(s.host.From.Addr)
	}
	if !s.pledgeTo(o.ID) {
		return nil, pendingf("%s is carrying out another order", s.host.From.Addr)
	}
	for _, p := range o.Parties {
		s.askAt(p.Addr).Order = &peer.Order{ID: o.ID, Boot: p.Boot, HeldFrom: heldFrom}
	}
	for _, p := range o.Parties {
		switch a := s.pledges[p.Addr]; {
		case a.Order != o.ID || !s.isRecent(a):
			return nil, pendingf("%s has no answer from %s", s.host.From.Addr, p.Addr)
		case a.from.Addr != p.Addr:
			return nil, fmt.Errorf("%s reaches %s when it dials %s: check --advertise", s.host.From.Addr, a.from.Addr, p.Addr)
		case a.from.Boot != p.Boot:
			return nil, restarted(p.Addr)
		case !a.Pledged:
			return nil, pendingf("%s is carrying out another order", p.Addr)
		case slices.ContainsFunc(answers, func(b answer) bool { return b.from.Node == a.from.Node }):
			return nil, fmt.Errorf("%s has a copy of another node's data directory, or is named twice", p.Addr)
		default:
			answers = append(answers, a)
		}
	}
	return answers, nil
}

func restarted(addr string) error {
	return fmt.Errorf("%s has restarted since its status was read, perhaps on another disk: run the command again", addr)
}
