package relay

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestHowManyBatchesEachEndSendsInASpacing(t *testing.T) {
	const spacing, requests = 60 * time.Millisecond, 60
	for name, c := range map[string]struct {
		request func() *api.Request
		batches int
	}{
		"writes":   {func() *api.Request { return &api.Request{Write: new(api.Write)} }, stepsPerSpacing},
		"renewals": {func() *api.Request { return &api.Request{Renew: new(api.Renew)} }, stepsPerSpacing / 2},
		"look-ups": {func() *api.Request { return &api.Request{Lookup: new(api.Lookup)} }, stepsPerSpacing / 2},
		"pings":    {func() *api.Request { return &api.Request{Ping: true} }, requests},
		"hedges":   {func() *api.Request { return &api.Request{Renew: new(api.Renew), Hedge: true} }, requests},
	} {
		p := newPair()
		client := p.connect(1)
		client.ask(withID(c.request(), 1000))
		p.exchange()
		p.conns[1].Send(&api.Response{Id: 1000})
		p.exchange()
		p.spacing = spacing
		p.observe(true)

		asking, answering := 0, 0
		for id := range uint64(requests) {
			p.now += spacing / requests
			client.ask(withID(c.request(), id+1))
			for _, b := range p.flushRelay() {
				asking++
				p.target.Receive("relay", &b)
			}
			p.conns[1].Send(&api.Response{Id: 1000})
			answering += len(p.flushTarget())
		}
		if asking != c.batches || answering != c.batches {
			t.Errorf("%s: the relay sent %d and the target %d, want %d", name, asking, answering, c.batches)
		}
	}
}

func TestARelayGoesByItsTargetsSpacingForAsLongAsThatLasts(t *testing.T) {
	const spacing, requests = 60 * time.Millisecond, 60
	p := newPair()
	client, id := p.connect(1), uint64(0)
	batches := func() (count int) {
		for range requests {
			p.now, id = p.now+spacing/requests, id+1
			client.ask(&api.Request{Id: id, Write: new(api.Write)})
			for _, b := range p.flushRelay() {
				count++
				p.target.Receive("relay", &b)
			}
			if conn := p.conns[1]; conn != nil {
				conn.Send(&api.Response{Id: id})
			}
			p.relay.Receive(fromTarget, p.flushTarget())
		}
		return count
	}
	for _, c := range []struct {
		targets time.Duration
		batches int
	}{{spacing, stepsPerSpacing}, {0, requests}} {
		p.spacing = c.targets // The relay doesn't observe it.
		batches()
		if got := batches(); got != c.batches {
			t.Errorf("with a spacing of %v at the target, the relay sent %d batches, want %d", c.targets, got, c.batches)
		}
	}
}

func withID(r *api.Request, id uint64) *api.Request {
	r.Id = id
	return r
}
