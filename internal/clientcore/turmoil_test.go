package clientcore

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

var turmoilSeeds = flag.Int("turmoil", 100, "how many random networks to play")

// A turmoil is a distant story whose network changes at random.
type turmoil struct {
	*distant
	random  *rand.Rand
	appends []*ending
}

// run is hold for a lease that may be at risk.
func (u *turmoil) run(span time.Duration) {
	for end := u.now + span; u.now < end; u.pass(20 * ms) {
		for _, addr := range []string{"a", "b", "c", "d"} {
			for _, r := range u.takeAll(addr) {
				u.underWay = append(u.underWay, lateAnswer{r, u.now + u.roundTrip})
			}
		}
		u.underWay = slices.DeleteFunc(u.underWay, func(a lateAnswer) bool {
			if other := u.answersAt[a.wire.addr]; a.Hello != nil && other != "" && a.due <= u.now && !a.wire.closed {
				u.answer(a.received, &api.Response{Routes: u.routes(), Writer: other})
				return true
			}
			return u.deliver(a)
		})
	}
}

func (u *turmoil) disturb() {
	node := u.nodes[u.random.IntN(len(u.nodes))]
	open := u.open(node)
	switch u.random.IntN(9) {
	case 0:
		u.roundTrip = []time.Duration{ms, 300 * ms, 2 * time.Second, 6 * time.Second}[u.random.IntN(4)]
	case 1:
		u.dead[node] = !u.dead[node]
	case 2:
		if len(open) > 0 {
			u.deaf[open[u.random.IntN(len(open))]] = true
		}
	case 3:
		if len(open) > 0 {
			u.Broken(open[u.random.IntN(len(open))].id, io.EOF)
		}
	case 4:
		u.answersAt = map[string]string{node: map[bool]string{true: "b", false: "a"}[node == "a"]}
	case 5:
		u.answersAt = nil
	case 6:
		u.failOver(node)
	case 7: // One member gives way to another.
		u.nodes = []string{"a", "b", map[string]string{"c": "d", "d": "c"}[u.nodes[2]]}
		u.epoch++
	case 8:
		u.appends = append(u.appends, u.append(5*time.Second))
	}
}

// Slow links get rivals, names pass to other members, and routes close links, in any order.
func TestLinksSurviveARandomNetwork(t *testing.T) {
	for seed := range uint64(*turmoilSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			u := &turmoil{distant: newDistant(t, 30*time.Second, ms), random: rand.New(rand.NewPCG(seed, 0))}
			u.silent["d"] = true
			closeWire := u.world.Close
			u.world.Close = func(id LinkID) {
				if u.wires[id-1].closed {
					t.Errorf("link %d was closed twice", id)
				}
				closeWire(id)
			}
			for range 40 {
				u.disturb()
				u.run(time.Duration(u.random.Int64N(int64([]time.Duration{50 * ms, 3 * time.Second}[u.random.IntN(2)]))))
				if len(u.links) > 12 {
					t.Fatalf("%d links are open to three nodes", len(u.links))
				}
			}
			u.roundTrip, u.answersAt = ms, nil
			clear(u.dead)
			u.run(15 * time.Second)
			equal(t, "the lease's state", u.lease.Status().State, Held)
			last := u.append(5 * time.Second)
			u.run(6 * time.Second)
			u.ended(last)
			for _, e := range u.appends {
				equal(t, "the endings of an append", e.times, 1)
			}
		})
	}
}
