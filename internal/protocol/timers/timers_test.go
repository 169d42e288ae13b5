package timers

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

const epochMs = 1_800_000_000_000

// A bench is a writer's machine, its log, and a follower's machine.
type bench struct {
	writer, follower *Machine
	room             *machine.Room
	log              []record.Entry
	applied          int
	// full has the namespaces that take no events.
	full  map[string]bool
	nowMs int64
	// paused has the streams that take none, and no payload of tooLarge bytes fits, unless that is 0.
	paused          map[string]bool
	tooLarge, tries int
}

func newBench() *bench {
	b := &bench{room: machine.NewRoom(1 << 30), follower: New(machine.NewRoom(1 << 30)), full: map[string]bool{}, nowMs: epochMs, paused: map[string]bool{}}
	b.writer = New(b.room)
	b.writer.Shard = b
	return b
}

func (b *bench) LatestTime() int64         { return b.nowMs }
func (*bench) IsUnsure(uint64) bool        { return false }
func (*bench) IsBeingRestored() bool       { return false }
func (b *bench) next() record.Offset       { return record.Offset(len(b.log)) }
func (*bench) Namespaces() uint64          { return 0 }
func (*bench) NamespaceOf(s string) string { return s[:1] }

func (b *bench) append(p record.Parts) record.Offset {
	b.log = append(b.log, record.Entry{Offset: b.next(), Record: p.Encode()})
	return b.next() - 1
}

func (b *bench) Fire(t Timer) (record.Offset, Wait) {
	switch b.tries++; {
	case b.paused[t.Stream]:
		return 0, Wait{"paused", ItsStream}
	case b.full[b.NamespaceOf(t.Stream)]:
		return 0, Wait{Reason: "full"}
	case b.tooLarge > 0 && len(t.Data) >= b.tooLarge:
		return 0, Wait{"large", ItsSize}
	}
	fields := record.Fields{}.WithTime(b.nowMs).With(record.TagTimer, []byte(t.ID))
	return b.append(record.Parts{Kind: record.Event, Name: t.Stream, Fields: fields, Data: []byte(t.Data)}), Wait{}
}

// propose makes a write whose caller has seen the log up to an offset.
func (b *bench) propose(operation, stream string, t *api.TimerChange, tenant access.Tenant, seen record.Offset) api.Code {
	args, _ := t.MarshalVT()
	w := &api.Write{Name: stream, Command: &api.Command{Operation: operation, Args: args}, MaxRevision: new(uint64(seen))}
	p := b.writer.Propose(machine.Write{Write: w, Tenant: tenant, Offset: b.next()})
	if p.Refusal != api.Code_OK {
		p = machine.Proposal{Kind: record.Refused, Data: []byte{0}, Refusal: p.Refusal}
	}
	b.append(record.Parts{Kind: p.Kind, Name: stream, Data: p.Data})
	return p.Refusal
}

func (b *bench) set(stream, id string, atMs int64, payload string) api.Code {
	return b.propose(api.OpSetTimer, stream, &api.TimerChange{Id: id, AtMs: atMs, Data: []byte(payload)}, access.Tenant(len(payload)%3), b.next())
}

func (b *bench) tick(most int) {
	b.writer.LineUp(b.nowMs, most, b)
	b.writer.Fire(time.Duration(b.nowMs-epochMs)*time.Millisecond, most, b)
}

func (b *bench) commit(n int) {
	for ; n > 0 && b.applied < len(b.log); n-- {
		e := b.log[b.applied]
		for _, m := range []*Machine{b.writer, b.follower} {
			if id, fired := e.Record.Timer(); fired {
				m.ApplyEvent(e, id, false)
			} else {
				m.Apply(e)
			}
		}
		b.applied++
	}
}

// failOver drops the uncommitted records, and takes the state up from the follower's checkpoint.
func (b *bench) failOver(t *testing.T) {
	b.log = b.log[:b.applied]
	restore, err := b.writer.Decode(b.follower.Capture()())
	if err != nil {
		t.Fatal(err)
	}
	restore()
	b.writer.ForgetProposals()
	b.room.ForgetProposals()
}

// replay returns the timers that the whole log leaves pending. It fails if a record ends one that is not, or fires one early.
func (b *bench) replay(t *testing.T) map[string]change {
	pending := map[string]change{}
	for _, e := range b.log {
		stream := string(e.Record.Name())
		switch id, fired := e.Record.Timer(); {
		case fired:
			key := api.TimerKey(stream, string(id))
			if c, ok := pending[key]; !ok || !bytes.Equal(c.Data, e.Record.Data()) || c.AtMs > e.Record.Fields().Time() {
				t.Fatalf("offset %d fires %s with %q, and pending is %+v", e.Offset, key, e.Record.Data(), c)
			}
			delete(pending, key)
		case e.Record.Kind() == record.Deleted:
			maps.DeleteFunc(pending, func(key string, _ change) bool { return strings.HasPrefix(key, stream+" ") })
		case e.Record.Kind() == record.Command:
			c := changeIn(e.Record)
			key := api.TimerKey(stream, c.ID)
			if _, ok := pending[key]; c.AtMs == 0 && !ok {
				t.Fatalf("offset %d cancels %s, which is not pending", e.Offset, key)
			}
			if pending[key] = c; c.AtMs == 0 {
				delete(pending, key)
			}
		}
	}
	return pending
}

func TestEveryTimerEndsByExactlyOneRecordWhateverIsUncommitted(t *testing.T) {
	streams := []string{"a", "a!", "a/1", "b", "b/1"}
	for seed := range uint64(400) {
		b, random := newBench(), rand.New(rand.NewPCG(seed, 0))
		for step := range 400 {
			stream, id := streams[random.IntN(len(streams))], fmt.Sprint(random.IntN(3))
			switch n := random.IntN(40); {
			case n < 14:
				if code := b.set(stream, id, b.nowMs+random.Int64N(300)-50, fmt.Sprint(step)); code != api.Code_OK {
					t.Fatalf("seed %d: a setting got %v", seed, code)
				}
			case n < 18:
				_, pending := b.replay(t)[api.TimerKey(stream, id)]
				if code := b.propose(api.OpCancelTimer, stream, &api.TimerChange{Id: id}, 0, b.next()); (code == api.Code_OK) != pending {
					t.Fatalf("seed %d: a cancellation got %v, and pending is %v", seed, code, pending)
				}
			case n < 20:
				b.writer.Deleting(stream, b.append(record.Parts{Kind: record.Deleted, Name: stream}))
			case n < 28:
				b.commit(random.IntN(8))
			case n < 37:
				b.nowMs += random.Int64N(60) - 10
				b.tick(random.IntN(6))
			case n < 39:
				b.full[stream[:1]] = random.IntN(2) == 0
				if seed >= 200 {
					b.paused[stream], b.tooLarge = random.IntN(2) == 0, random.IntN(4)
				}
			default:
				b.failOver(t)
			}
		}
		b.commit(len(b.log))
		if got, want := b.follower.Len(), len(b.replay(t)); got != want || !bytes.Equal(b.writer.Capture()(), b.follower.Capture()()) {
			t.Fatalf("seed %d: %d are pending, want %d, and the same at both replicas", seed, got, want)
		}
		if got, want := b.room.Projected().Total(), b.follower.used.Total(); got != want {
			t.Fatalf("seed %d: the writer takes %d bytes to be used, and %d are", seed, got, want)
		}
		clear(b.full)
		clear(b.paused)
		b.tooLarge = 0
		b.nowMs += 1000
		b.tick(1000)
		b.commit(len(b.log))
		if left := b.replay(t); len(left) > 0 || !b.writer.IsIdle() || b.room.Projected().Total() != 0 || b.writer.proposals.firing != 0 {
			t.Fatalf("seed %d: these never fired, or something is left of them: %v", seed, left)
		}
	}
}

func TestALateSettingIsTurnedAwayAfterItsEndIsForgotten(t *testing.T) {
	b := newBench()
	b.set("s", "t", epochMs, "first")
	seen := b.next()
	for i := range 3 * endsKept {
		b.propose(api.OpCancelTimer, "s", &api.TimerChange{Id: []string{"t", fmt.Sprint(i)}[min(i, 1)]}, 0, b.next())
		if i%512 == 0 && b.propose(api.OpSetTimer, "s", &api.TimerChange{Id: "t", AtMs: epochMs}, 0, seen) != api.Code_OVERTAKEN {
			t.Fatalf("after %d more ends, it was taken", i)
		}
	}
	if kept := len(b.writer.proposals.ends.newer) + len(b.writer.proposals.ends.older); kept > 2*endsKept {
		t.Errorf("%d ends are remembered", kept)
	}
}

func TestReplacingATimerThatWaitsTakesNoMoreMemory(t *testing.T) {
	b := newBench()
	b.full["s"] = true
	b.set("s", "first", epochMs-2, "")
	for range 10 * mostStale {
		b.set("s", "t", epochMs-1, "")
		b.commit(2)
		b.tick(10)
	}
	if b.writer.due.inLine > 2*mostStale {
		t.Errorf("%d are in line", b.writer.due.inLine)
	}
}

func TestACheckpointIsOfTheMomentOfItsCapture(t *testing.T) {
	b := newBench()
	for i := range 1000 {
		b.set("s", fmt.Sprint(i), epochMs, "")
	}
	b.commit(1000)
	want, encode := b.writer.Capture()(), b.writer.Capture()
	b.tick(500)
	b.commit(500)
	if b.writer.Len() != 500 || !bytes.Equal(encode(), want) {
		t.Errorf("with %d pending, the checkpoint has changed", b.writer.Len())
	}
}

// These are as the first release with timers stores them, and must be read by every later one.
const (
	storedCommand = "a50166756e70616964021b000001a3185c5000034672656d696e64044805747261636501370505"
	storedSection = "01296f72646572732f313720756e70616964000080a0f1c2b134010508057472616365013772656d696e64"
)

func TestStoredTimersAreReadAsTheyWereWritten(t *testing.T) {
	b := newBench()
	headers := api.EncodeHeaders(map[string]string{"trace": "7"})
	b.propose(api.OpSetTimer, "orders/17", &api.TimerChange{Id: "unpaid", AtMs: epochMs, Data: []byte("remind"), Headers: headers}, 5, 0)
	b.commit(1)
	if command, section := hex.EncodeToString(b.log[0].Record.Data()), hex.EncodeToString(b.writer.Capture()()); command != storedCommand || section != storedSection {
		t.Errorf("the command is %s, and the section %s", command, section)
	}
	section, _ := hex.DecodeString(storedSection)
	decoded, err := decodeTable(section)
	want := Timer{Stream: "orders/17", ID: "unpaid", AtMs: epochMs, Headers: string(headers), Data: "remind", Tenant: 5, revision: 1}
	if got := decoded.find("orders/17 unpaid").decode(); err != nil || got != want {
		t.Errorf("the section has %+v, %v", got, err)
	}
}

func TestAnExportGoesOnAfterAWholeStream(t *testing.T) {
	b := newBench()
	for _, stream := range []string{"a", "a", "a!", "a/1"} {
		b.set(stream, fmt.Sprint(b.next()), epochMs, "")
	}
	b.commit(4)
	var names []string
	for entry := range b.writer.Export("a") {
		names = append(names, entry.Name)
	}
	if !slices.Equal(names, []string{"a!", "a/1"}) {
		t.Errorf("it has %q", names)
	}
}

func FuzzDecode(f *testing.F) {
	section, _ := hex.DecodeString(storedSection)
	f.Add(section)
	f.Fuzz(func(t *testing.T, section []byte) {
		decoded, err := decodeTable(section)
		if err != nil {
			return
		}
		for _, e := range slices.Collect(decoded.under("", "")) {
			decoded.remove(e)
		}
		if decoded.Len() != 0 || decoded.bytes != 0 {
			t.Errorf("%d timers and %d bytes are left", decoded.Len(), decoded.bytes)
		}
	})
}

func TestTimersThatDoNotFitCostLittleAndHoldUpOnlyTheirStreams(t *testing.T) {
	b := newBench()
	b.tooLarge = 30
	for i := range 1000 {
		b.set(fmt.Sprint("s/large-", i), "t", epochMs-3, strings.Repeat(".", 90))
	}
	b.set("s/medium", "first", epochMs-2, strings.Repeat(".", 30))
	b.set("s/medium", "second", epochMs-1, "")
	b.set("s/small", "t", epochMs, "")
	run := func() (fired []string) {
		b.commit(len(b.log))
		from := len(b.log)
		b.nowMs += 1000
		b.tick(10_000)
		for _, e := range b.log[from:] {
			id, _ := e.Record.Timer()
			fired = append(fired, api.TimerKey(string(e.Record.Name()), string(id)))
		}
		return fired
	}
	if fired := run(); fmt.Sprint(fired) != "[s/small t]" || b.writer.Waits() != "large" {
		t.Errorf("%q have fired, and the rest wait for %q", fired, b.writer.Waits())
	}
	if b.tries = 0; len(run()) > 0 || b.tries != 1 {
		t.Errorf("%d were tried again", b.tries)
	}
	b.set("s/large-7", "behind", epochMs, "")
	run()
	b.propose(api.OpCancelTimer, "s/large-7", &api.TimerChange{Id: "t"}, 0, b.next())
	if fired := run(); fmt.Sprint(fired) != "[s/large-7 behind]" {
		t.Errorf("%q have fired once a large one was cancelled", fired)
	}
	if b.tooLarge = 60; fmt.Sprint(run()) != "[s/medium first s/medium second]" {
		t.Error("the stream that fits has not fired in order")
	}
	if b.tooLarge = 0; len(run()) != 999 {
		t.Error("some have not fired, though all fit")
	}
}
