package client_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/frame"
)

// A forwarder is the only node in reach, and has one token. The others miss its revocation until enforcedAt.
type forwarder struct {
	answers    chan *api.Response
	enforcedAt time.Time
	revoked    bool
}

func (f *forwarder) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	switch {
	case r.Hello != nil:
		answer.Routes = &api.Routes{
			Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"writer:1", "follower:1", "forwarder:1"},
			Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0, 1, 2}}},
		}
	case r.Tokens != nil && !f.revoked: // As at a real node, the answer to the first request still lists the token.
		answer.Tokens = &api.TokenList{Issued: 1, Tokens: []*api.Token{{Name: "leaked", Serial: 1}}}
		f.revoked = r.Tokens.Revoke == 1
	case r.Tokens != nil:
		if answer.Tokens = (&api.TokenList{Issued: 1, Spent: 1}); !time.Now().Before(f.enforcedAt) {
			answer.Tokens.Enforced = 1
		} else {
			answer.Tokens.Unaware = []string{"follower:1"}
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

// Only the first two rounds wait two seconds for the nodes that are out of reach.
func TestARevocationReturnsAsSoonAsItIsEnforcedAndNoSooner(t *testing.T) {
	for enforcedIn, want := range map[time.Duration]error{6 * time.Second: nil, time.Hour: client.ErrOutcomeUnknown} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			c := must(client.NewLocal(client.Config{Addrs: []string{"forwarder:1"}, Timeout: 6500 * time.Millisecond}, func() clientcore.LocalConn {
				return &forwarder{answers: make(chan *api.Response, 16), enforcedAt: began.Add(enforcedIn)}
			}))
			defer c.Close()
			err := c.RevokeToken(t.Context(), "leaked")
			if wantError(t, err, want); time.Since(began) < 6*time.Second {
				t.Errorf("it returned after %v", time.Since(began))
			}
			if err != nil && !strings.Contains(err.Error(), "follower:1") {
				t.Errorf("%q doesn't say whom it waits for", err)
			}
		})
	}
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

func TestANewTokenIsReturnedOnlyOnceEveryNodeThatAnswersHasIt(t *testing.T) {
	const lateRounds = 4
	listeners := []net.Listener{must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))}
	addrs := []string{listeners[0].Addr().String(), listeners[1].Addr().String()}
	var askedLate atomic.Int32
	for i, listener := range listeners {
		defer listener.Close()
		go serve(listener, func(r *api.Request) *api.Response {
			switch made := r.Tokens.GetCreate(); {
			case r.Tokens == nil:
				return &api.Response{Routes: &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: addrs}}
			case made == nil || i == 1 && askedLate.Add(1) <= lateRounds:
				return &api.Response{Tokens: &api.TokenList{Issued: 1}}
			default:
				return &api.Response{Tokens: &api.TokenList{Issued: made.Serial, Tokens: []*api.Token{made}}}
			}
		})
	}
	c := must(client.New(client.Config{Addrs: addrs, Timeout: time.Minute}))
	defer c.Close()
	_, err := c.CreateToken(t.Context(), "new", client.Rights{Read: []string{""}})
	if wantError(t, err, nil); askedLate.Load() <= lateRounds {
		t.Errorf("it returned after %d rounds, while a node lacked the token", askedLate.Load())
	}
}

func TestATokenThatASilentNodeMayHaveMadeIsNotSaidToBeRefused(t *testing.T) {
	t.Parallel()
	wantError(t, createBesideALaggard(t, 6*time.Second, func(*api.Token) *api.Response { return nil }), client.ErrOutcomeUnknown)
}

// A tunnel or a load balancer has an address that no member advertises.
func TestATokenIsRevokedThroughAnAddressThatIsNoMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &forwarder{answers: make(chan *api.Response, 16), enforcedAt: time.Now().Add(6 * time.Second)}
		c := must(client.NewLocal(client.Config{Addrs: []string{"tunnel:1"}}, func() clientcore.LocalConn { return node }))
		defer c.Close()
		if wantError(t, c.RevokeToken(t.Context(), "leaked"), nil); time.Now().Before(node.enforcedAt) {
			t.Error("it returned before the revocation was enforced")
		}
	})
}

// A slowCommitter proposes a token, and then refuses the repeats until madeAt.
type slowCommitter struct {
	forwarder
	refusal  api.Code
	madeAt   time.Time
	proposed bool
}

func (s *slowCommitter) Send(r *api.Request) {
	switch token := r.Tokens.GetCreate(); {
	case r.Tokens == nil:
		s.forwarder.Send(r)
	case !s.proposed:
		s.proposed = token != nil
		s.answers <- &api.Response{Id: r.Id, Tokens: new(api.TokenList)}
	case time.Now().Before(s.madeAt):
		s.answers <- &api.Response{Id: r.Id, Code: s.refusal}
	default:
		s.answers <- &api.Response{Id: r.Id, Tokens: &api.TokenList{Issued: token.Serial, Tokens: []*api.Token{token}}}
	}
}

func TestATokenThatHasBeenProposedIsNotSaidToBeRefused(t *testing.T) {
	for _, test := range []struct {
		refusal api.Code
		madeIn  time.Duration
		want    error
	}{
		{api.Code_INVALID, 10 * time.Second, nil},
		{api.Code_INVALID, time.Hour, client.ErrOutcomeUnknown},
		{api.Code_DENIED, time.Hour, client.ErrOutcomeUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &slowCommitter{forwarder: forwarder{answers: make(chan *api.Response, 16)}, refusal: test.refusal, madeAt: time.Now().Add(test.madeIn)}
			c := must(client.NewLocal(client.Config{Addrs: []string{"tunnel:1"}, Timeout: time.Minute}, func() clientcore.LocalConn { return node }))
			defer c.Close()
			_, err := c.CreateToken(t.Context(), "slow", client.Rights{Read: []string{""}})
			wantError(t, err, test.want)
		})
	}
}
