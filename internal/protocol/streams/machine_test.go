package streams

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A writer applies each record as soon as it is proposed.
type writer struct {
	*Machine
	next   record.Offset
	floors record.Floors
}

func newWriter() *writer {
	w := &writer{Machine: New(), floors: record.Floors{{}}}
	w.Retained = func() (record.Floors, record.Offset) { return w.floors, 0 }
	w.Lead(w)
	return w
}

func (w *writer) Open() bool { return true }

func (w *writer) Append(name string, data []byte) record.Offset {
	w.Apply(record.Entry{Offset: w.next, Record: record.New(record.Command, name, record.Origin{}, false, data)})
	w.next++
	return w.next - 1
}

func (w *writer) delete(stream string) api.Code {
	p := w.Propose(machine.Write{Write: &api.Write{Name: stream, Command: &api.Command{Operation: api.OpDeleteStream}}, Offset: w.next})
	if p.Refusal == api.Code_OK {
		w.Append(stream, p.Data)
	}
	return p.Refusal
}

func TestAFullShardRefusesNewTrimsUntilRetentionHasPassedTheOld(t *testing.T) {
	w := newWriter()
	name := func(i int) string { return fmt.Sprintf("%s%08d", strings.Repeat("s", 184), i) }
	const fit = api.MaxShardTrimBytes / (api.TrimBytes + 192)
	for i := range fit {
		if code := w.delete(name(i)); code != api.Code_OK {
			t.Fatalf("deletion %d of %d got %v", i, fit, code)
		}
	}
	if more, again := w.delete(name(fit)), w.delete(name(0)); more != api.Code_STATE_FULL || again != api.Code_OK {
		t.Errorf("another stream got %v, and the first one again %v", more, again)
	}
	w.floors = record.Floors{{Offset: 10}}
	if w.Sweep(0); w.delete(name(fit)) != api.Code_OK {
		t.Error("retention gave no room back")
	}
}

// A replica's own map may not have the floor yet, and it must not show the events meanwhile.
func TestAForgottenTrimStillHidesItsEvents(t *testing.T) {
	w := newWriter()
	w.next = 5
	w.delete("orders")
	w.floors = record.Floors{{Offset: 6}}
	w.Sweep(0)

	replica := New()
	restore, err := replica.Decode(w.Capture()())
	if err != nil {
		t.Fatal(err)
	}
	if restore(); len(replica.All()) != 0 || replica.Of("orders").Before != 6 {
		t.Errorf("the replica has the trims %v, and the stream begins at %d", replica.All(), replica.Of("orders").Before)
	}
}

// fill deletes streams under a prefix until one is refused, or so many have been, and returns how many were.
func (w *writer) fill(prefix string, most int) (deleted int) {
	for deleted < most && w.delete(fmt.Sprintf("%s%0180d", prefix, deleted)) == api.Code_OK {
		deleted++
	}
	return deleted
}

func TestANamespaceThatFillsTheRoomLeavesSomeForTheOthersAndIsReported(t *testing.T) {
	w := newWriter()
	w.floors = record.Floors{{}, {Prefix: "runs/"}, {Prefix: "users/"}}
	if w.fill("runs/", 1000); w.NearlyFull() {
		t.Error("a thousand deletions are reported")
	}
	if w.fill("runs/", math.MaxInt); !w.NearlyFull() {
		t.Error("a full room is not reported")
	}
	if users, others := w.fill("users/", math.MaxInt), w.fill("other/", 1); users < 1000 || others != 1 {
		t.Errorf("two other namespaces could delete %d and %d streams", users, others)
	}
}

func TestDeletionsNeverRunOut(t *testing.T) {
	if knownbug.Expect(t, "deletions-run-out", `refused after \d+ deletions`) {
		return
	}
	const deletions = 100_000
	w := newWriter()
	w.Retained = func() (record.Floors, record.Offset) { return w.floors, w.next } // Each is purged at once, and kept for ever.
	for round := range deletions / 1000 {
		if deleted := w.fill(fmt.Sprint("runs/", round, "/"), 1000); deleted < 1000 {
			t.Fatalf("refused after %d deletions", 1000*round+deleted)
		}
		w.Sweep(0)
	}
}
