package session

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/relay"
)

// A RelayedConn is a Conn that the node's relay sends to as well. See relay/answer.go.
type RelayedConn interface {
	relay.Client
	// SendMark is Send for a subscription's progress mark or restart. If the relay has sent
	// anything that goes before it, its staleness must grow by the time since this turn began.
	SendMark(*api.Response)
}

// relaying is a session's side of the node's relay.
type relaying struct {
	// caller is nil before the Hello. Only the relay may use it.
	caller *relay.Caller
	// spaced is set if the client has asked for that.
	spaced bool
	// watches has what gives back the charge for each relayed subscription.
	watches map[uint64]*charge
}

// A charge is given back once, by the first of a cancellation and the relay's word that its request has ended.
type charge struct{ give func() }

func (c *charge) end() {
	if c.give != nil {
		c.give()
		c.give = nil
	}
}

// Caller returns the session's place at the relay, or nil before its Hello. A driver
// may give it the requests of which relay.SkipsTurn is true, once it has checked their rights.
func (s *Session) Caller() *relay.Caller {
	if s.relaying.caller == nil && s.routed != 0 {
		client, direct := s.conn.(relay.Client)
		if !direct {
			client = s.set.addByTurns(s)
		}
		s.relaying.caller = s.set.relay.NewCaller(client, relay.Origin{
			Token: s.token, Tenant: s.tenant, SecondHop: s.forwarded, Spaced: s.relaying.spaced,
			ShareLink: func() { s.set.toNode(s.exchanges.Share) },
		})
	}
	return s.relaying.caller
}

// forward passes on a request that names another node. Its subscription or scan is
// charged to the client's token here, and at the target too.
func (s *Session) forward(r *api.Request) {
	refuse := func(code api.Code, message string) {
		if !r.IsFlowControl() {
			s.Send(&api.Response{Id: r.Id, Code: code, Message: message})
		}
	}
	caller := s.Caller()
	if caller == nil {
		refuse(api.Code_RETRY, noHello)
		return
	}
	var done func()
	switch {
	case r.Cancel && s.relaying.watches[r.Id] != nil:
		s.relaying.watches[r.Id].end() // A watch that moves needs the room at once.
	case r.IsFlowControl():
	case r.Subscribe != nil:
		if !s.takeSubscriptions(r.Subscribe.Shards()) {
			refuse(api.Code_DENIED, tooManyWatches)
			return
		}
		done = s.noteRelayedWatch(r.Id, r.Subscribe.Shards())
	case r.Scan != nil:
		if !s.takeScan() {
			refuse(api.Code_BUSY, tooManyScans)
			return
		}
		done = func() { s.set.toNode(s.EndScan) }
	}
	s.set.toRelay(func() { caller.Forward(r, done) })
}

// noteRelayedWatch returns what the relay calls when the subscription has ended.
func (s *Session) noteRelayedWatch(id uint64, shards int) (done func()) {
	if s.relaying.watches == nil {
		s.relaying.watches = map[uint64]*charge{}
	}
	c := &charge{func() { s.giveSubscriptions(shards) }}
	s.relaying.watches[id] = c
	return func() {
		s.set.toNode(func() {
			if c.end(); s.relaying.watches[id] == c {
				delete(s.relaying.watches, id)
			}
		})
	}
}

// isMark reports whether r is a progress mark or a restart of one of the session's own subscriptions.
func (s *Session) isMark(r *api.Response) bool {
	return r.StalenessUs > 0 && len(r.Entries) == 0 && s.subscriptions.find(r.Id) != nil
}

// byTurns is the relay.Client of a session whose connection only the turns may use, such as another relay's channel.
type byTurns struct {
	session *Session
	// told is what the relay was last told of the backlog. backlogged is its copy, which only it uses.
	told, backlogged bool
}

func (set *Set) addByTurns(s *Session) *byTurns {
	b := &byTurns{session: s}
	set.byTurns = append(set.byTurns, b)
	return b
}

func (b *byTurns) SendRelayed(a *relay.Answer) {
	b.session.set.toNode(func() {
		b.session.Send(a.Response())
		b.tellOfBacklog()
	})
}

func (b *byTurns) Backlogged() bool { return b.backlogged }

func (b *byTurns) tellOfBacklog() {
	if backlogged := b.session.Backlogged(); backlogged != b.told {
		b.told = backlogged
		b.session.set.toRelay(func() { b.backlogged = backlogged })
	}
}

// TickRelayed lets the relay go on with the sessions whose backlog has gone.
func (set *Set) TickRelayed() {
	set.byTurns = slices.DeleteFunc(set.byTurns, func(b *byTurns) bool { return b.session.closed })
	for _, b := range set.byTurns {
		b.tellOfBacklog()
	}
}
