package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func (t *Table) register(key Key, incarnation int, ttl time.Duration) {
	reg := &Registration{Key: key, Incarnation: uint64(incarnation), TTL: ttl}
	t.put(reg)
	t.byAge.add(reg)
}

func tableOf(leases int, ttl time.Duration) *Table {
	table := NewTable()
	for i := range leases {
		table.register(Key{"billing", fmt.Sprintf("%06d", i)}, i+1, ttl)
	}
	return table
}

// Each writer is sure of itself for two seconds, and then hands over in a doubt that the next doesn't share.
func TestADoubtThatEndsInAHandoverEarnsTheOneGrace(t *testing.T) {
	const ttl, limit = 4 * sec, time.Minute
	table, now := tableOf(1, ttl), time.Hour
	var counted time.Duration
	for writer := NewLeases(table, now, limit); counted < limit; {
		for range 2 * sec / sweep {
			now, counted = now+sweep, counted+sweep
			if len(writer.Sweep(now, "", &Evidence{ProvenAt: now}, 1)) == 0 {
				continue
			}
			if counted < ttl+timing.Grace || counted > ttl+timing.Grace+2*sweep {
				t.Errorf("it expired after %v without doubt, want %v", counted, ttl+timing.Grace)
			}
			return
		}
		for range sec / sweep {
			now += sweep
			writer.Sweep(now, api.HoldOverloaded, &Evidence{ProvenAt: now}, 1)
		}
		timers := writer.HandOver(now, api.HoldOverloaded)
		writer = NewLeases(table, now, limit)
		writer.Adopt(timers, now, true)
	}
	t.Error("it never expired")
}

func TestAFullShardsSilentLeasesAreExpiredWithinTwoSeconds(t *testing.T) {
	const ttl, leases = 10 * sec, 64_000
	l, expired := NewLeases(tableOf(leases, ttl), time.Hour, time.Minute), 0
	for now := time.Hour; now < time.Hour+ttl+2*sec; now += sweep {
		expired += len(l.Sweep(now, "", &Evidence{ProvenAt: now}, 1))
	}
	if expired != leases {
		t.Errorf("%d of %d have expired", expired, leases)
	}
}

func TestAWriterHasALeaseForEachLiveRegistration(t *testing.T) {
	const names = 20
	random, p := rand.New(rand.NewPCG(1, 2)), newPipeline()
	for step := range 1000 {
		in := &api.Instance{Service: fmt.Sprint(random.IntN(names)), Instance: "a"}
		live := p.table.Get(Key{in.Service, in.Instance})
		switch choice := random.IntN(4); {
		case live == nil || choice == 0:
			p.register(in, 0)
		case choice == 1:
			in.Incarnation = live.Incarnation
			p.propose(in.Service, 0, p.Update(in, 0, p.next))
		default:
			in.Incarnation = live.Incarnation
			p.propose(in.Service, 0, p.Deregister(in, p.next))
		}
		p.commit(1)

		var want []uint64
		for _, s := range p.table.services {
			want = append(want, s.chunks[0].live[0].Incarnation)
		}
		slices.Sort(want)
		restored, err := Decode(p.table.Capture()())
		if err != nil {
			t.Fatal(err)
		}
		if got := slices.Sorted(slices.Values(incarnationsOf(p.Leases))); !slices.Equal(got, want) {
			t.Fatalf("step %d: the writer has leases %v, want %v", step, got, want)
		}
		for _, table := range []*Table{p.table, restored} {
			if got := incarnationsOf(NewLeases(table, time.Hour, time.Hour)); !slices.Equal(got, want) {
				t.Fatalf("step %d: a new writer has leases %v, want %v", step, got, want)
			}
		}
		if slots := len(p.table.byAge.slots); slots > 2*names+1 {
			t.Fatalf("step %d: %d registrations take %d slots", step, len(want), slots)
		}
	}
}

func incarnationsOf(l *Leases) (all []uint64) {
	for _, t := range l.leases {
		all = append(all, t.Incarnation)
	}
	return all
}

// BenchmarkSweep is the work of one sweep for a node with a fifth of Harborline's leases.
func BenchmarkSweep(b *testing.B) {
	const now = time.Hour
	l := NewLeases(tableOf(12_000, 10*sec), now, time.Minute)
	for i := range l.leases {
		l.leases[i].silence.Client.ID, l.leases[i].silence.Basis = uint64(i%1500), silence.Renewed
		l.leases[i].silence.Heard -= time.Duration(i/11_950) * 6 * sec // Fifty have been dropped.
	}
	e := Evidence{ProvenAt: now}
	for b.Loop() {
		weigh(&e.Crowds, []*Leases{l}, now)
		l.Sweep(now, "", &e, 1)
	}
}

// BenchmarkNewWriter is the turns in which a writer takes up the leases of a full shard.
func BenchmarkNewWriter(b *testing.B) {
	const now, leases = time.Hour, 64_000
	table := NewTable()
	for i, name := range rand.New(rand.NewPCG(1, 2)).Perm(leases) {
		key := Key{fmt.Sprint("service-", name%1000), fmt.Sprint("instance-", name)}
		table.register(key, i+1, 10*sec)
	}
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			NewLeases(table, now, time.Minute)
		}
	})
	l := NewLeases(table, now, time.Minute)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			l.restart(now, time.Minute)
		}
	})
	timers := l.HandOver(now, "")
	b.Run("hand over", func(b *testing.B) {
		for b.Loop() {
			l.HandOver(now, "")
		}
	})
	b.Run("adopt", func(b *testing.B) {
		for b.Loop() {
			l.Adopt(timers, now, true)
		}
	})
}

// Its padding for the clocks is 86 s.
func TestTheLongestLeaseOutlivesItsTTLOnlyWithAWarning(t *testing.T) {
	const ttl, start = api.MaxTTL, time.Hour
	l := NewLeases(tableOf(1, ttl), start, time.Minute)
	l.Renew(l.leases[0].Key, 1, start, start)
	for now := start; len(l.Sweep(now, "", &Evidence{ProvenAt: now}, 1)) == 0; now += sweep {
		if late, reason := now-start-ttl, l.Held(now); (late > 2*sec) != (reason != "") {
			t.Fatalf("%v after its TTL, the warning is %q", late, reason)
		}
	}
}

func TestALeaseThatIsLateAsItCommitsIsWarnedOfAtOnce(t *testing.T) {
	p := newPipeline()
	in := &api.Instance{Service: "s", Instance: "a", TtlMs: 1000}
	p.propose(in.Service, 0, p.Register(in, false, Caller{Producer: 1}, p.next, time.Hour-5*sec))
	p.commit(1)
	if reason := p.Held(time.Hour); reason != api.HoldBacklog {
		t.Errorf("the warning is %q", reason)
	}
}
