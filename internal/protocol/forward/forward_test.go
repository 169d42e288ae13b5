package forward

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A pair is a forwarder, and a target that answers only what the test has it answer.
type pair struct {
	forwarder, target *Channels
	// conns has the target's connections, by token.
	conns map[access.TokenID]watch.Conn
}

type idleSession struct{}

func (idleSession) Handle(*api.Request) {}
func (idleSession) Close()              {}

func newPair() *pair {
	p := &pair{conns: map[access.TokenID]watch.Conn{}}
	accept := func(conn watch.Conn, token access.TokenID, _ access.Tenant, _ func()) Session {
		p.conns[token] = conn
		return idleSession{}
	}
	start := func(seed uint64) *Channels {
		now := func() time.Duration { return time.Hour }
		return New(&host.Host{Now: now, Rand: rand.New(rand.NewPCG(seed, 0)), Count: func(coverage.Branch) {}}, accept, func(string, peer.Lane) peer.Inflow { return peer.Inflow{} })
	}
	p.forwarder, p.target = start(1), start(2)
	return p
}

// flush ends a turn, and returns the batches that it has sent.
func flush(cs *Channels) (batches []peer.Batch) {
	cs.Flush()
	cs.host.Flush(func(_ string, _ peer.Lane, e *peer.Envelope) { batches = append(batches, e.Batches...) })
	return batches
}

// exchange runs a few round trips.
func (p *pair) exchange() {
	for range 3 {
		for _, b := range flush(p.forwarder) {
			p.target.Receive("forwarder", &b)
		}
		for _, b := range flush(p.target) {
			p.forwarder.Receive("target", &b)
		}
	}
}

// A tenant is a client that notes its answers.
type tenant struct {
	*Caller
	answers []*api.Response
}

func (c *tenant) Send(r *api.Response) { c.answers = append(c.answers, r) }
func (c *tenant) Backlogged() bool     { return false }

func (p *pair) connect(token access.TokenID) *tenant {
	c := new(tenant)
	c.Caller = p.forwarder.NewCaller(c, token, access.Tenant(token))
	return c
}

func (c *tenant) ask(r *api.Request) {
	r.To = "target"
	c.Forward(r, r.To, nil)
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
		for _, b := range flush(p.forwarder) {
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
	client.Forward(&api.Request{Id: 1, To: "target", Subscribe: new(api.Subscribe)}, "third", nil)
	client.ask(&api.Request{Id: 2, Lookup: new(api.Lookup)})
	client.ask(&api.Request{Id: 1, Credit: 1})

	got := map[string][]uint64{}
	for _, c := range p.forwarder.all {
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
	if knownbug.Expect(t, "one-tenants-flood-slows-others-calls", `waits for the target to take another tenant's flood`) {
		return
	}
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
			flush(p.forwarder) // These are still on their way.
			quiet.ask(request(1))
			return slices.ContainsFunc(flush(p.forwarder), func(b peer.Batch) bool {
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
	for _, m := range flush(p.forwarder)[0].Messages {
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
	p.target.Receive("forwarder", &flush(p.forwarder)[0])
	first := flush(p.target)[0]
	p.target.clock += timing.ChannelKeepalive
	p.target.Tick()
	if p.exchange(); p.conns[1] == nil {
		t.Fatalf("the request has not reached the target, and the client got %v", client.answers)
	}

	p.forwarder.Receive("target", &first) // It was only overtaken.
	p.conns[1].Send(&api.Response{Id: 1})
	if p.exchange(); len(client.answers) != 1 || client.answers[0].Code != api.Code_OK {
		t.Errorf("the client got %v", client.answers)
	}
}
