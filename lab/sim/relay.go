package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/relay"
)

// A relayThread runs a process's relay, at times of its own. It goes on during a long turn, but not in a pause.
type relayThread struct {
	process *process
	posted  []func()
	// dueAt is the time of its next round, or never.
	dueAt time.Duration
}

func (t *relayThread) world() node.RelayWorld {
	p := t.process
	return node.RelayWorld{
		ToRelay: func(calls []func(), urgent bool) {
			if t.posted = append(t.posted, calls...); urgent {
				t.wake()
			} else {
				t.round()
			}
		},
		ToNode: func(call func()) { p.cluster.After(0, func() { p.input(call) }) },
		Send:   func(addr string, lane peer.Lane, e *peer.Envelope) { p.cluster.send(p.machine, addr, lane, e) },
	}
}

func (t *relayThread) post(call func()) {
	t.posted = append(t.posted, call)
	t.wake()
}

func (t *relayThread) wake() {
	if c := t.process.cluster; len(t.posted) > 0 {
		t.roundBy(c.Now() + c.Between(0, 100*time.Microsecond))
	}
}

func (t *relayThread) roundBy(at time.Duration) {
	if at >= t.dueAt {
		return
	}
	t.dueAt = at
	t.process.cluster.time.At(at, func() {
		if t.dueAt == at {
			t.dueAt = never
			t.round()
		}
	})
}

func (t *relayThread) round() {
	p := t.process
	if !p.alive() || p.paused {
		return
	}
	calls := t.posted
	t.posted = nil
	for _, call := range calls {
		call()
	}
	if next := p.node.Relay().Flush(); next != 0 {
		t.roundBy(max(p.clock.when(next), p.cluster.Now()+time.Microsecond))
	}
}

// takeAnswers gives the relay its part of an envelope, and returns a copy with the rest. Both may overwrite what they get.
func (t *relayThread) takeAnswers(m Message) *peer.Envelope {
	p := t.process
	e, err := peer.Decode(m.Encode(nil))
	if err != nil {
		p.cluster.Failf("%v sent what can't be decoded: %v", m.From, err)
	}
	if answers := e.TakeAnswers(); len(answers) > 0 {
		t.post(func() { p.node.Relay().Receive(e.From, answers) })
	}
	return e
}

// requestIn returns the request of a forwarded message, or nil.
func requestIn(m peer.Forwarded) *api.Request {
	if m.Append.Encoded == nil {
		return m.Request
	}
	r := new(api.Request)
	if err := r.UnmarshalVT(m.Append.Encoded); err != nil {
		panic(err)
	}
	return r
}

// forward gives a request to the relay as a server does.
func (l *link) forward(r *api.Request) {
	encoded := frame.Marshal(nil, r)
	if decoded := new(flat.Decoder).Decode(encoded); decoded != nil && !l.local {
		l.caller.ForwardAppend(relay.NewAppend(decoded, flat.Append{Encoded: encoded, Producer: r.Write.Producer, Shard: r.Shard}))
	} else {
		l.caller.Forward(r, nil)
	}
}

// SendRelayed implements relay.Client.
func (l *link) SendRelayed(a *relay.Answer) {
	r := a.Response()
	l.relays = true
	l.noteAnswer(r)
	l.write(r)
}

// SendMark implements node.RelayedConn. The relay's answers overtake one that is held for an exchange.
func (l *link) SendMark(r *api.Response) {
	made := l.cluster.Now()
	l.sendInTurn(r, func() {
		if held := l.cluster.Now() - made; l.relays && held > 0 {
			r = proto.CloneOf(r)
			r.StalenessUs = relay.Aged(r.StalenessUs, held)
		}
		l.write(r)
	})
}
