package gateway

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

// The nodes tell a silent member from a busy one much sooner than a caller can by its pulse. So a caller keeps
// a call of Standby at a second node, which tells it when to come over. See journal/grpc-standby.md.

// Standbys has the calls that wait for a node to fall silent. Its zero value is ready for use.
type Standbys struct {
	mu     sync.Mutex
	silent []string
	// next has, by address, a channel that is closed when that node next falls silent.
	next map[string]chan struct{}
}

// Tell takes the node's reach whenever its Silent changes. It doesn't block.
//
// Only a change moves callers. One that has chosen a node which is silent already may need that side of a split.
// Nor do they move in an overload, which all that they sent again would make worse.
func (s *Standbys) Tell(reach node.Reach) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for addr, fallen := range s.next {
		if slices.Contains(reach.Silent, addr) && !slices.Contains(s.silent, addr) && reach.InTouch() && !reach.Strained {
			go close(fallen) // Waking thousands would hold up the turn.
			delete(s.next, addr)
		}
	}
	s.silent = reach.Silent
}

// await returns a channel that is closed when a member next falls silent.
func (s *Standbys) await(addr string) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = map[string]chan struct{}{}
	}
	if s.next[addr] == nil {
		s.next[addr] = make(chan struct{})
	}
	return s.next[addr]
}

// Standby implements api.TidelineServer.
func (g *Gateway) Standby(stream api.Tideline_StandbyServer) error {
	r, err := stream.Recv()
	if err == io.EOF {
		return toStatus(badRequest("the call has no request"))
	}
	if err != nil {
		return err
	}
	// gRPC would keep whatever else the caller sent, uncharged.
	more := make(chan struct{})
	go func() {
		if _, err := stream.Recv(); err != io.EOF {
			close(more)
		}
	}()
	isMember, err := g.isOtherMember(stream.Context(), r.Node)
	if err != nil {
		return toStatus(err)
	}
	if reach := g.reach(); isMember && reach.Whole() && !reach.Strained && g.callers.hasRoomBeside(int64(r.Callers)) {
		return stream.Send(&api.StandbyResponse{TakeOver: true})
	}
	var fallen <-chan struct{}
	if isMember { // Any other name would stay in the map for good.
		fallen = g.Standbys.await(r.Node)
	}
	if err := stream.Send(new(api.StandbyResponse)); err != nil {
		return err
	}
	select {
	case <-fallen:
		return stream.Send(&api.StandbyResponse{TakeOver: true})
	case <-more:
		return toStatus(cmp.Or[error](stream.Context().Err(), badRequest("this call takes one request")))
	case <-g.watching.Done():
		return toStatus(errStopping)
	case <-stream.Context().Done():
		return toStatus(stream.Context().Err())
	}
}

func (g *Gateway) isOtherMember(ctx context.Context, addr string) (bool, error) {
	t, err := g.enter(ctx)
	if err != nil {
		return false, err
	}
	defer g.leave(t)
	cluster, err := t.client.Cluster(ctx)
	return addr != g.addr && slices.Contains(cluster.Nodes, addr), err
}
