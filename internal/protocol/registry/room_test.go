package registry

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A pipeline is a shard's writer, which commits its changes when it is told to.
type pipeline struct {
	*Leases
	// cursors shares the leases' room.
	cursors *cursors.Machine
	next    record.Offset
	pending []record.Entry
}

func newPipeline() *pipeline {
	l := NewLeases(NewTable(), time.Hour, time.Hour)
	return &pipeline{Leases: l, cursors: cursors.New(l.room)}
}

// used returns what the committed state takes of the room. Nothing may be pending.
func (p *pipeline) used() *fairshare.Account {
	p.ForgetProposals()
	return p.room.Projected()
}

// checkpoint returns the sections of the registry and of the cursors.
func (p *pipeline) checkpoint() [2][]byte {
	return [2][]byte{p.table.Capture()(), p.cursors.Capture()()}
}

// restore returns a writer that has begun from a checkpoint.
func restore(t testing.TB, sections [2][]byte) *pipeline {
	table, err := Decode(sections[0])
	if err != nil {
		t.Fatal(err)
	}
	p := &pipeline{Leases: NewLeases(table, time.Hour, time.Hour)}
	p.cursors = cursors.New(p.room)
	restoreCursors, err := p.cursors.Decode(sections[1])
	if err != nil {
		t.Fatal(err)
	}
	restoreCursors()
	return p
}

// propose reports whether the change was taken.
func (p *pipeline) propose(name string, token access.Tenant, c Change) bool {
	if c.Refusal == api.Code_OK {
		r := record.New(c.Kind, name, record.Origin{Producer: math.MaxUint64, Tenant: token}, false, c.Data)
		p.pending = append(p.pending, record.Entry{Offset: p.next, Record: r})
	}
	p.next++
	return c.Refusal == api.Code_OK
}

// flipAll commits the marks and revivals that are due. Nothing else may be pending.
func (p *pipeline) flipAll(now time.Duration) {
	for flip, ok := p.NextFlip(p.next); ok; flip, ok = p.NextFlip(p.next) {
		p.propose(flip.Service, 0, flip.Change)
		p.commitAt(1, now)
	}
}

func (p *pipeline) register(in *api.Instance, token access.Tenant) bool {
	return p.propose(in.Service, token, p.Register(in, false, Caller{Producer: 1, Tenant: token}, p.next, time.Hour))
}

func (p *pipeline) saveCursor(name string, size int, token access.Tenant) bool {
	save := &api.Write{Name: name, Cursor: make([]byte, size), MaxRevision: new(uint64(p.next))}
	return p.propose(name, token, p.cursors.Propose(machine.Write{Write: save, Tenant: token, Offset: p.next}))
}

func (p *pipeline) commit(n int) { p.commitAt(n, time.Hour) }

func (p *pipeline) commitAt(n int, now time.Duration) {
	for _, e := range p.pending[:n] {
		if p.cursors.Apply(e); e.Record.Kind().IsChange() {
			p.Applied(e, p.table.Apply(e.Record), now)
		}
	}
	p.pending = p.pending[n:]
}

// fill commits what add proposes, until that is refused. It returns how many were taken.
func (p *pipeline) fill(add func(p *pipeline, name string) bool) (taken int) {
	for add(p, fmt.Sprintf("%06d", taken)) {
		p.commit(1)
		taken++
	}
	return taken
}

// fullShards are the ways to fill a shard that cost the most, each in its own way.
var fullShards = map[string]func(p *pipeline, name string) bool{
	"small cursors":  func(p *pipeline, name string) bool { return p.saveCursor(name, 1, 0) },
	"large cursors":  func(p *pipeline, name string) bool { return p.saveCursor(name, api.MaxInstanceBytes, 0) },
	"small services": func(p *pipeline, name string) bool { return p.register(&api.Instance{Service: name, Instance: "a"}, 0) },
}

func TestTheCheckpointOfAFullShardIsWithinTheLimit(t *testing.T) {
	for name, add := range fullShards {
		p := newPipeline()
		p.fill(add)
		data := p.checkpoint()
		size, restored := len(data[0])+len(data[1]), restore(t, data).used().Total()
		if size > api.MinShardStateBytes || restored != p.used().Total() {
			t.Errorf("%s: the checkpoint has %d bytes, and its state takes %d of %d", name, size, restored, p.used().Total())
		}
	}
}

func TestOneTokenHasRoomForALargeServiceAndCanAlwaysReplaceIt(t *testing.T) {
	const token = 5
	instance := func(name string) *api.Instance {
		return &api.Instance{Service: "billing", Instance: name, TtlMs: 1000, Meta: map[string]string{"k": strings.Repeat("v", 380)}}
	}
	p := newPipeline()
	if !p.saveCursor("reader", 20, token) {
		t.Fatal("the first cursor was refused")
	}
	p.commit(1)
	if taken := p.fill(func(p *pipeline, name string) bool { return p.register(instance(name), token) }); taken < 18_000 {
		t.Errorf("only %d instances of 400 bytes fit", taken)
	}
	p.fill(func(p *pipeline, name string) bool { return p.saveCursor(name, 1, token) })

	again := instance("000000") // Its incarnation and its TTL take more bytes than before.
	again.Draining, again.TtlMs = true, 1_000_000
	if !p.register(again, token) || !p.saveCursor("reader", 30, token) {
		t.Error("a token that has used its share can't replace what it has")
	}
	if !p.register(instance("other"), token+1) {
		t.Error("one token left no room for another")
	}
}

// Both may write the same names, as while one token replaces another.
func TestTwoTokensCannotFillAShardByTakingOverEachOthersEntries(t *testing.T) {
	const adder, taker, stranger = 1, 2, 3
	endpoint := strings.Repeat("x", 60_000)
	for kind, write := range map[string]func(p *pipeline, name string, token access.Tenant) bool{
		"registrations": func(p *pipeline, name string, token access.Tenant) bool {
			return p.register(&api.Instance{Service: "billing", Instance: name, Endpoint: endpoint}, token)
		},
		"cursors": func(p *pipeline, name string, token access.Tenant) bool {
			return p.saveCursor(name, len(endpoint), token)
		},
	} {
		p := newPipeline()
		p.fill(func(p *pipeline, name string) bool { return write(p, name, adder) && write(p, name, taker) })
		p.commit(len(p.pending))
		if used := p.used().Total(); used > api.MinShardStateBytes/2 || !write(p, "other", stranger) {
			t.Errorf("%s: two tokens took %d bytes", kind, used)
		}
	}
}

// However the writer's changes overlap, its projection ends up as what the
// table has, and a checkpoint keeps who is charged for what.
func TestTheProjectedRoomIsWhatTheTableComesToUse(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), newPipeline()
	for range 5000 {
		name, token, size := fmt.Sprint(random.IntN(5)), access.Tenant(random.Uint64N(3)), 100*random.IntN(4)
		in := &api.Instance{Service: "billing", Instance: name, Endpoint: strings.Repeat("x", size)}
		if live := p.current(Key{in.Service, name}); live != nil {
			in.Incarnation = live.Incarnation
		}
		switch random.IntN(5) {
		case 0:
			p.register(in, token)
		case 1:
			p.propose(in.Service, token, p.Update(in, token, p.next))
		case 2:
			p.propose(in.Service, token, p.Deregister(in, p.next))
		case 3:
			p.saveCursor(name, size, token)
		case 4:
			p.commit(random.IntN(len(p.pending) + 1))
		}
	}
	p.commit(len(p.pending))
	projected, restored := p.room.Projected(), restore(t, p.checkpoint()).used()
	if want := p.used(); !reflect.DeepEqual(projected, want) || !reflect.DeepEqual(restored, want) {
		t.Errorf("the state uses %v, its checkpoint %v, and the projection is %v", want, restored, projected)
	}
}

func BenchmarkTheCheckpointOfAFullShard(b *testing.B) {
	for name, add := range fullShards {
		p := newPipeline()
		p.fill(add)
		data := p.checkpoint()
		b.Run("encode "+name, func(b *testing.B) {
			for b.Loop() {
				p.checkpoint()
			}
		})
		b.Run("decode "+name, func(b *testing.B) {
			for b.Loop() {
				restore(b, data)
			}
		})
	}
}
