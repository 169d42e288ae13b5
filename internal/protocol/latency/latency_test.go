package latency

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const ms = time.Millisecond

type world struct {
	*Meter
	now, arrived time.Duration
	lines        []string
	session      Pending
}

func newWorld() *world {
	w := &world{now: time.Hour}
	w.Meter = New(World{
		Now: func() time.Duration { return w.now }, Arrived: func() time.Duration { return w.arrived },
		TimeOfDay:  func() time.Time { return time.Unix(0, int64(w.now)) },
		TenantName: func(t access.Tenant) string { return fmt.Sprint("tenant-", t) },
		Log: func(message string, attributes ...any) {
			w.lines = append(w.lines, message+" "+fmt.Sprintln(attributes...))
		},
	})
	w.Sweep(w.now)
	return w
}

func appendTo(stream string, id uint64) *api.Request {
	return &api.Request{Id: id, Shard: 3, Write: &api.Write{Name: stream, Events: [][]byte{[]byte("secret")}}}
}

// write takes an append through its stages. Its offset is its id.
func (w *world) write(r *api.Request, disk, replication time.Duration) {
	offset := record.Offset(r.Id)
	w.Begin(&w.session, r, 7)
	w.session.Find(r.Id).Numbered(offset)
	w.now += disk
	w.Stamp(stamp.SyncSeen, 3, offset, offset+1)
	w.now += replication
	w.Stamp(stamp.CommittedByAck, 3, offset, offset+1)
	w.session.Find(r.Id).End(api.Code_OK)
}

func (h *Histogram) count() (n uint64) {
	for _, c := range h.Counts {
		n += c
	}
	return n
}

func (w *world) wantLines(t *testing.T, want ...string) {
	t.Helper()
	if got := strings.TrimSpace(strings.Join(w.lines, "")); got != strings.Join(want, "\n") {
		t.Errorf("the log has\n%s\nwant\n%s", got, strings.Join(want, "\n"))
	}
	w.lines = nil
}

func TestAnAppendsStagesAddUpToItsTime(t *testing.T) {
	w := newWorld()
	w.arrived = w.now - 1*ms
	w.Begin(&w.session, appendTo("orders/1", 9), 7)
	trace := w.session.Find(9)
	trace.Enter(Parked)
	w.now += 2 * ms
	trace.Unpark()
	w.now += 4 * ms
	trace.Numbered(100)
	w.now += 3 * ms
	w.Stamp(stamp.SyncSeen, 3, 90, 100)
	w.Stamp(stamp.SyncSeen, 2, 100, 101)
	w.Stamp(stamp.Stored, 3, 100, 101)
	w.now += 5 * ms
	w.Stamp(stamp.SyncSeen, 3, 100, 101)
	w.now += 64 * ms
	w.Stamp(stamp.CommittedByAck, 3, 95, 105)
	w.now += 16 * ms
	trace.End(api.Code_CONFLICT)
	w.Sweep(w.now)

	w.wantLines(t, "slow request op append name orders/1 tenant tenant-7 shard 3 took 95ms stage replication "+
		"stages queue 1ms, parked 2ms, admission 4ms, disk 8ms, replication 64ms, apply 16ms answer CONFLICT slow 1 of 1")
	got := w.Histograms()[Append]
	if bucket := slices.Index(got.Whole.Counts[:], 1); Bound(bucket) != 128*ms || got.Whole.Seconds != 0.095 {
		t.Errorf("the whole is %v", got.Whole)
	}
	if bucket := slices.Index(got.ByStage[Disk].Counts[:], 1); Bound(bucket) != 8*ms || got.ByStage[History].count() != 0 {
		t.Errorf("the stages are %v", got.ByStage)
	}
}

func TestTheLogBlamesTheUsualStageAndKeepsItsGap(t *testing.T) {
	w := newWorld()
	w.write(appendTo("quick", 1), ms, ms)
	w.Sweep(w.now)
	w.wantLines(t)

	w.write(appendTo("first", 2), 60*ms, 0)
	w.Sweep(w.now)
	w.wantLines(t, "slow request op append name first tenant tenant-7 shard 3 took 60ms stage disk stages disk 60ms slow 1 of 1")

	w.write(appendTo("odd", 3), 0, 200*ms)
	for i := range 4 {
		w.write(appendTo(fmt.Sprint("usual-", i), 4), time.Duration(90-i)*ms, 0)
	}
	w.write(appendTo("quick", 5), ms, ms)
	w.Sweep(w.now)
	w.wantLines(t)
	w.Sweep(w.now + timing.SlowLogGap)
	w.wantLines(t, "slow request op append name usual-0 tenant tenant-7 shard 3 took 90ms stage disk stages disk 90ms slow 5 of 6")
}

// One request in 10 is slow, in step with a sampler that would take every tenth.
func TestTheSampleIsBoundedAndStandsForAll(t *testing.T) {
	w, r := newWorld(), appendTo("s", 1)
	sweeps, requests, samples := 0, 0, 0
	for _, perSweep := range []int{5, 20000, 190, 0, 5, 3000} {
		for range 300 {
			for range perSweep {
				w.Begin(&w.session, r, 0)
				if requests++; requests%10 == 0 {
					w.now += ms
				}
				if trace := w.session.Find(1); trace != nil {
					samples++
					trace.End(api.Code_OK)
				}
			}
			w.Sweep(w.now)
			sweeps++
		}
	}
	whole := w.Histograms()[Append].Whole
	if math.Abs(float64(whole.count())/float64(requests)-1) > 0.02 || math.Abs(whole.Seconds/(float64(requests)/10*0.001)-1) > 0.1 {
		t.Errorf("%d requests were counted as %d, with %v s", requests, whole.count(), whole.Seconds)
	}
	if samples > sweeps*samplesPerSweep {
		t.Errorf("%d sweeps took %d samples", sweeps, samples)
	}
}

func TestRequestsWithoutAnAnswerAreBoundedAndDropped(t *testing.T) {
	w, sessions := newWorld(), make([]Pending, 20)
	for i := range sessions {
		for id := range uint64(2 * maxPending) {
			w.Sweep(w.now)
			w.Begin(&sessions[i], appendTo("s", id), 0)
			sessions[i].Find(id).Numbered(record.Offset(id))
		}
	}
	if len(w.open) != maxTraces || sessions[0].count != maxPending {
		t.Fatalf("%d are followed, and %d of one session", len(w.open), sessions[0].count)
	}
	if sessions[0].Close(); len(w.open) != maxTraces-maxPending {
		t.Errorf("%d are left after a session has closed", len(w.open))
	}
	w.Sweep(w.now + timing.LongestTrace + 1)
	if len(w.open)+len(w.uncommitted) > 0 || !sessions[1].IsEmpty() || *w.Histograms() != (Histograms{}) {
		t.Errorf("%d are left, or some were counted", len(w.open))
	}
}

func TestATimedRequestAllocatesNothing(t *testing.T) {
	w, r := newWorld(), appendTo("orders/1", 1)
	if n := testing.AllocsPerRun(100, func() { w.write(r, ms, ms); w.Sweep(w.now) }); n > 0 || w.Histograms()[Append].Whole.count() != 101 {
		t.Errorf("each made %v allocations", n)
	}
}

func TestADeliveryIsTimedFromItsEvent(t *testing.T) {
	w := newWorld()
	eventMs := w.now.Milliseconds() - 30
	held := w.Hold()
	w.now += 2 * ms
	w.Sent(held, eventMs)
	w.Sent(w.Hold(), 0)
	w.Delivered(Group, eventMs+1000) // The writer's clock is ahead.
	all := w.Histograms()
	if h := all[Watch]; h.Whole.Seconds != 0.032 || h.ByStage[Commit].Seconds != 0.03 || h.ByStage[Batch].Seconds != 0.002 || h.Whole.count() != 1 {
		t.Errorf("the watch has %v", h)
	}
	if h := all[Group].Whole; h.Counts[0] != 1 || h.Seconds != 0 {
		t.Errorf("the group has %v", h)
	}
}

func TestTheHeaviestReaderOfHistoryIsNamed(t *testing.T) {
	w := newWorld()
	for range 100 {
		w.ReadHistory(CatchUp, 1, "small", 50_000)
		w.ReadHistory(Read, 2, "backfill", 300_000)
		w.ReadHistory(Read, 3, "other", 50_000)
	}
	w.Sweep(w.now + timing.SlowLogGap)
	w.wantLines(t, "sending much history bytes_per_second 4000000 op read name backfill tenant tenant-2")
	w.ReadHistory(Read, 2, "backfill", 300_000)
	w.Sweep(w.now + 2*timing.SlowLogGap)
	w.wantLines(t)
}
