package client_test

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/frame"
)

// A forwarder is the only node in reach, and has one token. The writer of
// the one shard answers pings through it, and at first is cut off, and so misses a revocation.
type forwarder struct {
	answers     chan *api.Response
	cutOffUntil time.Time
	revoked     bool
}

func (f *forwarder) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id, CutOff: r.To != "" && time.Now().Before(f.cutOffUntil)}
	switch {
	case r.Ping:
		answer.TokenRevoked = f.revoked && r.GetTokenSerial() == 1 && !answer.CutOff
	case r.Hello != nil:
		answer.Routes = &api.Routes{
			Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"writer:1", "follower:1", "forwarder:1"},
			Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0, 1, 2}}},
		}
	case r.Tokens != nil:
		answer.Tokens = &api.TokenList{Issued: 1}
		if f.revoked = f.revoked || r.Tokens.Revoke == 1; !f.revoked {
			answer.Tokens.Tokens = []*api.Token{{Name: "leaked", Serial: 1}}
		}
	}
	f.answers <- answer
}

func (f *forwarder) Receive() ([]*api.Response, error) {
	if answer, open := <-f.answers; open {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

func (f *forwarder) Close() { close(f.answers) }

// Whoever forwards to it may be cut off too, and give no list because it has restarted.
func TestARevocationWaitsForAWriterThatSaysThatItIsCutOff(t *testing.T) {
	for cutOffFor, want := range map[time.Duration]error{6 * time.Second: nil, time.Hour: client.ErrOutcomeUnknown} {
		synctest.Test(t, func(t *testing.T) {
			c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 20 * time.Second}, func() clientcore.LocalConn {
				return &forwarder{answers: make(chan *api.Response, 16), cutOffUntil: time.Now().Add(cutOffFor)}
			}))
			defer c.Close()
			wantError(t, c.RevokeToken(t.Context(), "leaked"), want)
		})
	}
}

// A bystander is a forwarder whose writer never says that it is cut off: it hears most nodes, or has yet to notice.
type bystander struct{ forwarder }

func (b *bystander) Receive() ([]*api.Response, error) {
	answers, err := b.forwarder.Receive()
	for _, answer := range answers {
		answer.CutOff = false
	}
	return answers, err
}

func TestARevocationWaitsForAWriterThatHasNotNoticedASplit(t *testing.T) {
	for cutOffFor, want := range map[time.Duration]error{6 * time.Second: nil, time.Hour: client.ErrOutcomeUnknown} {
		synctest.Test(t, func(t *testing.T) {
			c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 20 * time.Second}, func() clientcore.LocalConn {
				return &bystander{forwarder{answers: make(chan *api.Response, 16), cutOffUntil: time.Now().Add(cutOffFor)}}
			}))
			defer c.Close()
			wantError(t, c.RevokeToken(t.Context(), "leaked"), want)
		})
	}
}

// A mover is a forwarder that also writes a second shard, which moves away once the first one's writer has been asked about the token.
// As at a real node, the answer to the first request for a revocation still lists the token.
type mover struct {
	forwarder
	moved    bool
	proposed bool
	// backAt is until when the second shard's new writer is cut off.
	backAt time.Time
}

func (m *mover) Send(r *api.Request) {
	routes := &api.Routes{
		Cluster: 1, Version: 1, ShardCount: 2, Nodes: []string{"writer:1", "follower:1", "forwarder:1"},
		Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0, 1, 2}}, {Shard: 1, Epoch: 1, Replicas: []uint32{2, 1, 0}}},
	}
	if r.Hello != nil {
		m.answers <- &api.Response{Id: r.Id, Routes: routes}
		return
	}
	if m.moved {
		routes.Version, routes.Shards[1] = 2, &api.Route{Shard: 1, Epoch: 2, Replicas: []uint32{0, 1, 2}}
		m.answers <- &api.Response{Routes: routes}
	}
	m.moved = m.moved || r.TokenSerial != nil
	if r.Ping && r.Shard == 1 {
		m.cutOffUntil = m.backAt
	}
	if r.Tokens.GetRevoke() != 0 && !m.proposed {
		m.proposed, r = true, &api.Request{Id: r.Id, Tokens: new(api.Tokens)}
	}
	m.forwarder.Send(r)
}

// Each round waits two seconds for the nodes that are out of reach. One finds the token, one finds it gone, and one follows the pings.
func TestAFailoverCostsARevocationThroughOneNodeNoFurtherRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 7 * time.Second}, func() clientcore.LocalConn {
			return &mover{forwarder: forwarder{answers: make(chan *api.Response, 16)}}
		}))
		defer c.Close()
		wantError(t, c.RevokeToken(t.Context(), "leaked"), nil)
	})
}

// The client may hear late of a move that came before the revocation, so that writer may come back with an old map.
func TestARevocationGivesTimeToANewWriterThatHasJustComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backAt := time.Now().Add(12 * time.Second)
		c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 20 * time.Second}, func() clientcore.LocalConn {
			return &mover{forwarder: forwarder{answers: make(chan *api.Response, 16)}, backAt: backAt}
		}))
		defer c.Close()
		wantError(t, c.RevokeToken(t.Context(), "leaked"), nil)
		if had := time.Since(backAt); had < 2*time.Second {
			t.Fatalf("the writer had %v to hear of the revocation", had)
		}
	})
}

// A latecomer is a node that was cut off while the token was replaced by another of the same name, and then catches up.
type latecomer struct{ forwarder }

func (l *latecomer) Receive() ([]*api.Response, error) {
	answers, err := l.forwarder.Receive()
	for _, answer := range answers {
		if list := answer.Tokens; list != nil && len(list.Tokens) == 0 {
			list.Issued, list.Tokens = 2, []*api.Token{{Name: "leaked", Serial: 2}}
		}
	}
	return answers, err
}

func TestARevocationFailsIfANewerTokenHasTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 20 * time.Second}, func() clientcore.LocalConn {
			return &latecomer{forwarder{answers: make(chan *api.Response, 16)}}
		}))
		defer c.Close()
		wantError(t, c.RevokeToken(t.Context(), "leaked"), client.ErrOutcomeUnknown)
	})
}

// serve plays a node on the listener's connections. A nil answer is lost.
func serve(listener net.Listener, answer func(*api.Request) *api.Response) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			io.CopyN(io.Discard, conn, int64(len(api.SessionPreamble)))
			for {
				r := new(api.Request)
				if payload, err := frame.Read(conn, 1<<20); err != nil || r.UnmarshalVT(payload) != nil {
					return
				}
				if a := answer(r); a != nil {
					a.Id = r.Id
					conn.Write(frame.AppendMessage(nil, a))
				}
			}
		}()
	}
}

// createBesideALaggard asks two nodes for a token. The second is cut off, still has a revoked one of that name, and so refuses.
func createBesideALaggard(t *testing.T, timeout time.Duration, firstAnswers func(*api.Token) *api.Response) error {
	listeners := []net.Listener{must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))}
	addrs := []string{listeners[0].Addr().String(), listeners[1].Addr().String()}
	for i, listener := range listeners {
		defer listener.Close()
		go serve(listener, func(r *api.Request) *api.Response {
			switch made := r.Tokens.GetCreate(); {
			case r.Tokens == nil:
				return &api.Response{Routes: &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: addrs}}
			case made == nil:
				return &api.Response{Tokens: &api.TokenList{Issued: 1}}
			case i == 1:
				return &api.Response{Code: api.Code_INVALID}
			default:
				return firstAnswers(made)
			}
		})
	}
	c := must(client.New(client.Config{Addrs: addrs, Timeout: timeout}))
	defer c.Close()
	_, err := c.CreateToken(t.Context(), "rotated", client.Rights{Read: []string{""}})
	return err
}

func TestATokenThatIsMadeIsReturnedThoughANodeThatIsBehindRefusesIt(t *testing.T) {
	wantError(t, createBesideALaggard(t, time.Minute, func(made *api.Token) *api.Response {
		return &api.Response{Tokens: &api.TokenList{Issued: made.Serial, Tokens: []*api.Token{made}}}
	}), nil)
}

func TestATokenThatASilentNodeMayHaveMadeIsNotSaidToBeRefused(t *testing.T) {
	t.Parallel()
	wantError(t, createBesideALaggard(t, 6*time.Second, func(*api.Token) *api.Response { return nil }), client.ErrOutcomeUnknown)
}
