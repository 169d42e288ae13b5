package relay

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A pair is a relay, and a target that answers only what the test has it answer.
type pair struct {
	relay  *Relay
	target *Targets
	now    time.Duration
	// spacing is the target's, and the relay's once it has observed it.
	spacing time.Duration
	// sent is what the relay has sent since the last flush.
	sent []peer.Batch
	// conns has the target's connections, by token.
	conns map[access.TokenID]TargetConn
}

type idleSession struct{}

func (idleSession) Handle(*api.Request)                         {}
func (idleSession) HandleAppend(flat.Append)                    {}
func (idleSession) PrefetchAppend(*prefetch.Queue, flat.Append) {}
func (idleSession) Close()                                      {}

var fromTarget = peer.Sender{Node: 2, Boot: 1, Addr: "target"}

func newPair() *pair {
	p := &pair{conns: map[access.TokenID]TargetConn{}, now: time.Hour}
	accept := func(conn TargetConn, token access.TokenID, _ access.Tenant, _ func()) Session {
		p.conns[token] = conn
		return idleSession{}
	}
	now := func() time.Duration { return p.now }
	inflow := func(string, peer.Lane) peer.Inflow { return peer.Inflow{} }
	p.target = NewTargets(&host.Host{Now: now, Rand: rand.New(rand.NewPCG(2, 0)), Count: func(coverage.Branch) {}}, accept, inflow)
	p.target.host.From = fromTarget
	p.relay = New(World{
		Now: now, Rand: rand.New(rand.NewPCG(1, 0)), Inflow: inflow, Report: func(Report) {},
		Send: func(_ string, _ peer.Lane, e *peer.Envelope) { p.sent = append(p.sent, e.Batches...) },
	})
	p.observe(true)
	return p
}

// observe tells the relay whether it reaches the target. A third member always does.
func (p *pair) observe(reachable bool) {
	member := func(id shardmap.NodeID, addr string, reachable bool) health.Member {
		return health.Member{Member: shardmap.Member{ID: id, Addr: addr}, Reachable: reachable}
	}
	view := &health.View{Self: 1, Members: []health.Member{member(1, "relay", true), member(2, "target", reachable), member(3, "third", true)}}
	p.relay.Observe(Outlook{From: peer.Sender{Node: 1, Boot: 1, Addr: "relay"}, View: view, FreshUntil: p.now + timing.LongFreeze, Spacing: p.spacing})
}

// flushRelay returns the batches that the relay sends.
func (p *pair) flushRelay() []peer.Batch {
	p.sent = nil
	p.relay.Flush()
	return p.sent
}

// flushTarget ends a turn, and returns its batches as they arrive.
func (p *pair) flushTarget() (batches []peer.Batch) {
	p.target.Flush(p.spacing)
	p.target.host.Flush(func(_ string, _ peer.Lane, e *peer.Envelope) {
		arrived, err := peer.Decode(e.Encode(nil))
		if err != nil {
			panic(err)
		}
		batches = append(batches, arrived.TakeAnswers()...)
	})
	return batches
}

// exchange runs a few round trips.
func (p *pair) exchange() {
	for range 3 {
		for _, b := range p.flushRelay() {
			p.target.Receive("relay", &b)
		}
		p.relay.Receive(fromTarget, p.flushTarget())
	}
}

// A tenant is a client that notes its answers.
type tenant struct {
	*Caller
	answers []*api.Response
	last    *Answer
}

func (c *tenant) SendRelayed(a *Answer) { c.answers, c.last = append(c.answers, a.Response()), a }
func (c *tenant) Backlogged() bool      { return false }

func (p *pair) connect(token access.TokenID) *tenant {
	c := new(tenant)
	c.Caller = p.relay.NewCaller(c, Origin{Token: token, Tenant: access.Tenant(token)})
	return c
}

func (c *tenant) ask(r *api.Request) {
	r.To = "target"
	c.Forward(r, nil)
}

var megabyte = make([]byte, 1<<20)

func TestATenantCannotBreakAChannelThatOthersUse(t *testing.T) {
	large := &api.Filter{Name: string(megabyte)}
	floods := map[string]func(p *pair, flooder *tenant){
		"large credits": func(_ *pair, flooder *tenant) {
			for range 200 {
				flooder.ask(&api.Request{Id: 1, Credit: 1, Lookup: &api.Lookup{Filter: large}})
			}
		},
		"small credits": func(_ *pair, flooder *tenant) {
			for range 600_000 {
				flooder.ask(&api.Request{Id: 1, Credit: 1})
			}
		},
		"watches that are cancelled": func(_ *pair, flooder *tenant) {
			for range 200 {
				flooder.ask(&api.Request{Id: 2, Subscribe: &api.Subscribe{Filter: large}})
				flooder.ask(&api.Request{Id: 2, Cancel: true})
			}
		},
		"sessions that close": func(p *pair, _ *tenant) {
			for range 200 {
				c := p.connect(2)
				c.ask(&api.Request{Id: 1, Lookup: &api.Lookup{Filter: large}})
				c.Close()
			}
		},
		"large pages": func(p *pair, _ *tenant) {
			for id := range uint64(200) {
				p.conns[2].Send(&api.Response{Id: 2 + id, Entries: []*api.Entry{{Data: megabyte}}, Next: 1, End: 1})
			}
		},
	}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			bystander, flooder := p.connect(1), p.connect(2)
			bystander.ask(&api.Request{Id: 1, Subscribe: &api.Subscribe{}})
			flooder.ask(&api.Request{Id: 1, Subscribe: &api.Subscribe{}})
			p.exchange()

			flood(p, flooder)
			bystander.ask(&api.Request{Id: 2, Lookup: &api.Lookup{}})
			p.exchange()
			p.conns[1].Send(&api.Response{Id: 1})
			for range 50 {
				p.exchange()
			}
			if len(bystander.answers) != 1 || bystander.answers[0].Code != api.Code_OK {
				t.Errorf("another tenant's watch and look-up got %v, want only a progress mark", bystander.answers)
			}
		})
	}
}

// The target queues this lane with its own clients' renewals, in 8 MiB, and can't tell whose it is.
func TestAForwarderTakesLittleOfItsTargetsRoomForRenewals(t *testing.T) {
	for _, padding := range []int{0, len(megabyte)} {
		p := newPair()
		flooder := p.connect(1)
		flooder.ask(&api.Request{Id: 1, Ping: true})
		p.exchange()
		for id := range uint64(20_000) {
			flooder.ask(&api.Request{Id: 2 + id, Ping: true, Write: &api.Write{Cursor: megabyte[:padding]}})
		}
		sent := 0
		for _, b := range p.flushRelay() {
			for _, m := range b.Messages {
				if b.Lane == peer.ForwardedRenewals {
					sent += m.Weight()
				}
			}
		}
		if sent > 512<<10 {
			t.Errorf("pings with %d bytes of padding took %d bytes", padding, sent)
		}
	}
}

// A watch, or any steady load, always has a request under way.
func TestNewRequestsLeaveAThirdMemberThatIsNoLongerNeeded(t *testing.T) {
	p := newPair()
	client := p.connect(1)
	p.observe(false)
	client.ask(&api.Request{Id: 1, Subscribe: new(api.Subscribe)})
	p.observe(true)
	client.ask(&api.Request{Id: 2, Lookup: new(api.Lookup)})
	client.ask(&api.Request{Id: 1, Credit: 1})

	got := map[string][]uint64{}
	for _, c := range p.relay.all {
		for _, m := range c.queue.byTenant[1].messages {
			got[c.addr] = append(got[c.addr], m.Request.GetId())
		}
	}
	if want := (map[string][]uint64{"third": {1, 1}, "target": {2}}); !reflect.DeepEqual(got, want) {
		t.Errorf("the requests went to %v, want %v", got, want)
	}
}

func TestARenewalDoesNotWaitBehindAnotherTenantsFlood(t *testing.T) {
	p := newPair()
	holder, flooder := p.connect(1), p.connect(2)
	flooder.ask(&api.Request{Id: 1, Ping: true})
	p.exchange()
	for id := range uint64(50_000) {
		flooder.ask(&api.Request{Id: 2 + id, Ping: true})
	}
	holder.ask(&api.Request{Id: 1, Renew: new(api.Renew)})
	if p.exchange(); p.conns[1] == nil {
		t.Fatal("the renewal has not reached the target")
	}

	for id := range uint64(50_000) {
		p.conns[2].Send(&api.Response{Id: 2 + id})
	}
	p.conns[1].Send(&api.Response{Id: 1})
	if p.exchange(); len(holder.answers) != 1 {
		t.Errorf("the holder got %v", holder.answers)
	}
}

func TestAnotherTenantsFloodCostsACallNoRoundTrip(t *testing.T) {
	for kind, request := range map[string]func(id uint64) *api.Request{
		"renewal": func(id uint64) *api.Request { return &api.Request{Id: id, Renew: new(api.Renew)} },
		"write": func(id uint64) *api.Request {
			return &api.Request{Id: id, Write: &api.Write{Events: [][]byte{megabyte[:1<<10]}}}
		},
	} {
		leavesAtOnce := func(flood uint64) bool {
			p := newPair()
			quiet, flooder := p.connect(1), p.connect(2)
			flooder.ask(request(1))
			p.exchange()
			for id := range flood {
				flooder.ask(request(2 + id))
			}
			p.flushRelay() // These are still on their way.
			quiet.ask(request(1))
			return slices.ContainsFunc(p.flushRelay(), func(b peer.Batch) bool {
				return slices.ContainsFunc(b.Messages, func(m peer.Forwarded) bool { return m.Tenant == 1 && m.Request != nil })
			})
		}
		if !leavesAtOnce(0) {
			t.Fatalf("a %s waits on an idle channel", kind)
		}
		if !leavesAtOnce(20_000) {
			t.Errorf("a %s waits for the target to take another tenant's flood", kind)
		}
	}
}

func TestTenantsShareAChannelByBytesAndNotByMessages(t *testing.T) {
	p := newPair()
	small, large := p.connect(1), p.connect(2)
	small.ask(&api.Request{Id: 1, Write: new(api.Write)})
	p.exchange()
	for id := range uint64(10) {
		large.ask(&api.Request{Id: 1 + id, Write: &api.Write{Events: [][]byte{megabyte}}})
	}
	for id := range uint64(30_000) {
		small.ask(&api.Request{Id: 2 + id, Write: new(api.Write)})
	}
	sent := map[access.Tenant]int{}
	for _, m := range p.flushRelay()[0].Messages {
		sent[m.Tenant] += m.Weight()
	}
	if min(sent[1], sent[2]) < windowBytes/4 {
		t.Errorf("the tenants' parts of one window are %v", sent)
	}
}

func TestQueuedRequestsOfEmptyEventsCountForWhatTheyHold(t *testing.T) {
	const events, sliceBytes = 1000, 24
	p := newPair()
	flooder, write := p.connect(1), &api.Write{Events: make([][]byte, events)}
	queued := 0
	for ; len(flooder.answers) == 0; queued++ {
		flooder.ask(&api.Request{Id: uint64(1 + queued), Write: write})
	}
	if held := (queued - 1) * events * sliceBytes; held > maxQueuedRequestBytes/2 {
		t.Errorf("one token's requests hold %d MiB", held>>20)
	}
}

// A link drops what waits for it if it takes long to dial, and a channel's first batch is often why it is dialled.
func TestAChannelOpensThoughTheTargetsFirstBatchIsLost(t *testing.T) {
	p := newPair()
	client := p.connect(1)
	client.ask(&api.Request{Id: 1, Lookup: new(api.Lookup)})
	p.target.Receive("relay", &p.flushRelay()[0])
	first := p.flushTarget()
	p.target.clock += timing.ChannelKeepalive
	p.target.Tick()
	if p.exchange(); p.conns[1] == nil {
		t.Fatalf("the request has not reached the target, and the client got %v", client.answers)
	}

	p.relay.Receive(fromTarget, first) // It was only overtaken.
	p.conns[1].Send(&api.Response{Id: 1})
	if p.exchange(); len(client.answers) != 1 || client.answers[0].Code != api.Code_OK {
		t.Errorf("the client got %v", client.answers)
	}
}

func TestAnAppendAndItsAnswerCostTheRelayNoAllocationOfTheirOwn(t *testing.T) {
	const appends = 500
	p := newPair()
	counter := new(counter)
	caller := p.relay.NewCaller(counter, Origin{Token: 1})
	var batch []Append
	var acks []flat.Ack
	for id := range uint64(appends) {
		r := &api.Request{Id: 1 + id, To: "target", Write: &api.Write{Producer: 1, Name: "orders", Events: [][]byte{{1}}}}
		batch, acks = append(batch, NewAppend(r, flat.Append{Encoded: frame.Marshal(nil, r)})), append(acks, flat.Ack{ID: r.Id})
	}
	allocations := testing.AllocsPerRun(10, func() {
		for _, a := range batch {
			caller.ForwardAppend(a)
		}
		p.exchange()
		for i := range acks {
			p.conns[1].SendFlat(&acks[i], flat.AckBytes)
		}
		p.exchange()
	})
	if *counter != 11*appends || allocations > appends/10 {
		t.Errorf("%d answers came, and %d appends took %v allocations", *counter, appends, allocations)
	}
}

// A counter is a client that only counts its answers.
type counter int

func (c *counter) SendRelayed(*Answer) { *c++ }
func (c *counter) Backlogged() bool    { return false }

// The node's own answers may pass it meanwhile, and the client dates a mark by the answers before it.
func TestAMarkAgesUntilItIsEncoded(t *testing.T) {
	p := newPair()
	client := p.connect(1)
	client.ask(&api.Request{Id: 1, Subscribe: new(api.Subscribe)})
	p.exchange()
	p.conns[1].Send(&api.Response{Id: 1, Next: 1, StalenessUs: 5})
	p.exchange()
	p.now += time.Second
	if got := client.last.Response(); got.Next != 1 || got.StalenessUs < api.Micros(time.Second)+5 {
		t.Errorf("a second later, the mark is %v", got)
	}
}

func TestARelayWhoseNodeHasHadNoTurnForLongTakesNoKeyedWrite(t *testing.T) {
	p := newPair()
	client := p.connect(1)
	p.now += timing.LongFreeze
	client.ask(&api.Request{Id: 1, Write: &api.Write{IdempotencyKey: []byte("key")}})
	if p.exchange(); p.conns[1] != nil || len(client.answers) != 1 || client.answers[0].Code != api.Code_RETRY {
		t.Errorf("the client got %v", client.answers)
	}
}

func TestARelayHeedsOnlyMembersOfItsOwnHistory(t *testing.T) {
	for name, change := range map[string]func(*peer.Sender){
		"cluster": func(s *peer.Sender) { s.Cluster++ },
		"history": func(s *peer.Sender) { s.History++ },
		"node":    func(s *peer.Sender) { s.Node++ },
	} {
		p := newPair()
		client := p.connect(1)
		client.ask(&api.Request{Id: 1, Ping: true})
		p.exchange()
		p.conns[1].Send(&api.Response{Id: 1})
		from := fromTarget
		change(&from)
		if p.relay.Receive(from, p.flushTarget()); len(client.answers) > 0 {
			t.Errorf("another %s's answer was passed on", name)
		}
	}
}
