package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A distant story answers every request after a round trip, and a Hello after three, as with TLS.
type distant struct {
	*story
	roundTrip time.Duration
	lease     *Lease
	underWay  []lateAnswer
	// dead nodes answer nothing, and nor do deaf wires.
	dead map[string]bool
	deaf map[*wire]bool
}

type lateAnswer struct {
	received
	due time.Duration
}

func newDistant(t *testing.T, lasts, roundTrip time.Duration) *distant {
	d := &distant{story: newStory(t), roundTrip: roundTrip, dead: map[string]bool{}, deaf: map[*wire]bool{}}
	d.silent = map[string]bool{"a": true, "b": true, "c": true}
	renew := &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}
	d.lease = d.Keep(LeaseConfig{Renew: renew, TTL: lasts, Sent: d.now}, func(LeaseStatus) {})
	return d
}

// hold lets time pass, in which the lease must stay held.
func (d *distant) hold(span time.Duration) {
	d.t.Helper()
	for end := d.now + span; d.now < end; d.pass(10 * ms) {
		for _, addr := range d.nodes {
			for _, r := range d.takeAll(addr) {
				due := d.now + d.roundTrip
				if r.Hello != nil {
					due += 2 * d.roundTrip
				}
				d.underWay = append(d.underWay, lateAnswer{r, due})
			}
		}
		d.underWay = slices.DeleteFunc(d.underWay, d.deliver)
		equal(d.t, "the state", d.lease.Status().State, Held)
	}
}

// deliver reports whether an answer is due.
func (d *distant) deliver(a lateAnswer) bool {
	if a.due <= d.now && !a.wire.closed && !d.deaf[a.wire] && !d.dead[a.wire.addr] && !d.dead[a.To] {
		answer := new(api.Response)
		if a.Hello != nil || a.Ping && a.RoutesVersion < d.epoch {
			answer.Routes = d.routes()
		}
		d.answer(a.received, answer)
	}
	return a.due <= d.now
}

func TestALeaseIsHeldWithAnyRoundTripOfUnderHalfItsTTL(t *testing.T) {
	for _, lasts := range []time.Duration{3 * time.Second, 10 * time.Second, 30 * time.Second, time.Minute} {
		for percent := time.Duration(5); percent < 50; percent += 11 {
			t.Run(fmt.Sprint(lasts, "/", lasts*percent/100), func(t *testing.T) {
				newDistant(t, lasts, lasts*percent/100).hold(4 * lasts)
			})
		}
	}
}

func TestALeaseIsHeldFromAfarThoughEveryConnectionBreaks(t *testing.T) {
	d := newDistant(t, 40*time.Second, 4*time.Second)
	for range 10 {
		d.hold(47 * time.Second)
		for _, addr := range d.nodes {
			d.disconnect(addr)
		}
	}
}

func TestALeaseIsHeldFromAfarThoughItsWriterDies(t *testing.T) {
	for wait := range time.Duration(10) {
		d := newDistant(t, 30*time.Second, 4*time.Second)
		d.hold((30 + wait) * time.Second)
		d.dead["a"] = true
		d.epoch, d.replicas = 2, []uint32{1, 2, 0}
		d.hold(4 * time.Second)
		for _, w := range slices.Concat(d.open("b"), d.open("c")) {
			if l := d.links[w.id]; l.joined() {
				d.Receive(w.id, &api.Response{Routes: d.routes()})
			}
		}
		d.hold(2 * time.Minute)
	}
}

// A proxy has lost the other half of every connection, or one node has frozen.
func TestALeasePutsOffNoEscapeFromSilentLinks(t *testing.T) {
	for _, silent := range [][]string{{"a", "b", "c"}, {"a"}} {
		escape := func(leased bool) time.Duration {
			d := newDistant(t, time.Minute, 0)
			if !leased {
				d.lease.Stop()
				d.lease = new(Lease)
			}
			for _, addr := range silent {
				for _, w := range d.open(addr) {
					d.deaf[w] = true
				}
			}
			began, old := d.now, d.open("a")[0]
			for !old.closed || !d.node("a").link.healthy() {
				d.Ping(0, d.now+time.Second, func(Result) {})
				d.hold(10 * ms)
			}
			return d.now - began
		}
		if with, without := escape(true), escape(false); with > without {
			t.Errorf("with %v silent, a had a new link after %v, and after %v without a lease", silent, with, without)
		}
	}
}

func TestAnOutageKeepsFewConnectionsWaiting(t *testing.T) {
	s := newStory(t)
	for i := range 50 {
		s.nodes = append(s.nodes, fmt.Sprint("n", i))
	}
	s.failOver("a")
	s.Keep(LeaseConfig{Renew: &api.Renew{Service: "billing"}, TTL: time.Hour, Sent: s.now}, func(LeaseStatus) {})
	for _, addr := range s.nodes {
		s.silent[addr] = true
	}
	for range 300 {
		s.pass(time.Second)
		if len(s.links) > 16 {
			t.Fatalf("%d connections are open", len(s.links))
		}
	}
}

func TestALinkThatAloneIsSilentGetsNoRival(t *testing.T) {
	s := newStory(t)
	s.Keep(LeaseConfig{Renew: &api.Renew{Service: "billing"}, TTL: time.Hour, Sent: s.now}, func(LeaseStatus) {})
	s.silent["c"] = true
	for range 300 {
		s.pass(100 * ms)
		if open := len(s.open("c")); open > 1 {
			t.Fatalf("c has %d connections", open)
		}
	}
}
