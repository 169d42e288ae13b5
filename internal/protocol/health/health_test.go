package health

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const ms = time.Millisecond

func TestTimeout(t *testing.T) {
	for _, test := range []struct {
		name    string
		jitters []time.Duration
		want    time.Duration
	}{
		{"all on time", []time.Duration{0, 2 * ms, 5 * ms, 10 * ms, 10 * ms}, 60 * ms},
		{"one a little late", []time.Duration{0, 0, 0, 0, 50 * ms}, 100 * ms},
		{"one very late", []time.Duration{0, 0, 0, 0, time.Second}, 120 * ms},
		{"two of four very late", []time.Duration{0, 0, time.Second, time.Second}, 120 * ms},
		{"most late", []time.Duration{0, 0, 200 * ms, 200 * ms, 300 * ms}, 800 * ms},
		{"all very late", []time.Duration{time.Minute, time.Minute, time.Minute}, 3 * time.Second},
	} {
		var jitters []Jitter
		for _, j := range test.jitters {
			jitters = append(jitters, Jitter(j))
		}
		if got := Timeout(60*ms, jitters); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestWhoIsSlow(t *testing.T) {
	type delay = func(at time.Duration) time.Duration
	always := func(d time.Duration) delay { return func(time.Duration) time.Duration { return d } }
	// stalls is a node that stops for the first part of each period.
	stalls := func(length, period, phase time.Duration) delay {
		return func(at time.Duration) time.Duration {
			if into := (at + phase) % period; into < length {
				return 4*ms + into
			}
			return 4 * ms
		}
	}
	well := always(4 * ms)
	for _, test := range []struct {
		name   string
		delays []delay
		want   string // An S for each node that is found slow at any time after the first 4 s.
	}{
		{"all well", []delay{well, well, well, well}, "...."},
		{"a distant node", []delay{well, well, well, always(80 * ms)}, "...S"},
		{"one of two", []delay{well, always(80 * ms)}, ".S"},
		{"no one to compare with", []delay{always(time.Second)}, "."},
		{"a little slower than the rest", []delay{always(ms), always(ms), always(12 * ms)}, "..."},
		{"a tenth of a CPU", []delay{well, well, well, stalls(90*ms, 100*ms, 0)}, "...S"},
		{"a hiccup each second", []delay{well, well, well, stalls(200*ms, time.Second, 0)}, "...."},
		{"two slow of five", []delay{well, well, always(80 * ms), always(80 * ms), well}, "..SS."},
		{"most slow", []delay{well, always(80 * ms), always(80 * ms), always(90 * ms)}, "...."},
		{"all stall in turn, as with packet loss", []delay{
			stalls(400*ms, time.Second, 0), stalls(400*ms, time.Second, 250*ms),
			stalls(400*ms, time.Second, 500*ms), stalls(400*ms, time.Second, 750*ms),
		}, "...."},
	} {
		lags := make([]*Lag, len(test.delays))
		for i := range lags {
			lags[i] = new(Lag)
		}
		got := []byte(strings.Repeat(".", len(lags)))
		for at := time.Duration(0); at < 10*time.Second; at += timing.Tick {
			for i, l := range lags {
				l.Measure(timing.Tick, test.delays[i](at), 10*ms)
			}
			Compare(lags, timing.Tick)
			for i, l := range lags {
				if l.Slow() && at >= 4*time.Second {
					got[i] = 'S'
				}
			}
		}
		if string(got) != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestPatience(t *testing.T) {
	for silence, want := range map[time.Duration]struct{ withRoom, without time.Duration }{
		40 * ms: {}, 100 * ms: {125 * ms, 125 * ms}, 160 * ms: {200 * ms, 480 * ms}, 320 * ms: {360 * ms, 480 * ms},
		400 * ms: {0, 480 * ms}, 500 * ms: {}, time.Second: {},
	} {
		var p Patience
		p.Learn(silence, 60*ms)
		if p.WithoutRoom(60*ms) != want.without || p.WithRoom() != 0 {
			t.Errorf("a silence of %v teaches %+v, want %v where there is no room", silence, p, want.without)
		}
		p.Learn(silence, 60*ms)
		if p.WithRoom() != want.withRoom {
			t.Errorf("two silences of %v teach %v, want %v", silence, p.WithRoom(), want.withRoom)
		}
	}
}

func TestASurgeLeavesNoRoomAndIsNoSlowDisk(t *testing.T) {
	var l Load
	for range timing.SlowAfter / (40 * ms) {
		l.Measure(40*ms, 40*ms, 15*ms)
		l.NoteSync(31 * ms) // Of which 30 were spent waiting for turns.
	}
	if l.Use() < 0.75 || l.Syncing() > ms {
		t.Errorf("turns take %.2f of the time, and a sync %v", l.Use(), l.Syncing())
	}
}

func TestOneStallIsNeitherLoadNorASlowDisk(t *testing.T) {
	var l Load
	l.Measure(time.Second, time.Second, time.Second/2)
	l.NoteSync(time.Second)
	if l.Busy() || l.Overloaded() || l.Syncing() > timing.SlowDiskMargin {
		t.Errorf("the load is %+v", l)
	}
}

// judge returns the first node's view of a cluster with one member for each letter. All but the idle are half busy.
//
//	. well   b well and busy   d dead    a dead, and away   q stopping   f full   i well and idle
//	s slow   S three times as slow       r slow, and relieved already    k slow to sync
func judge(cluster string) *View {
	var dead []shardmap.NodeID
	var slow []peer.Lateness
	members, last, everyone := make([]Member, len(cluster)), new(View), map[shardmap.NodeID]bool{}
	for i, kind := range cluster {
		m := &members[i]
		m.ID, m.Boot, m.Partner, m.WellFor = shardmap.NodeID(i+1), 1, true, time.Hour
		m.Said = peer.Health{Busy: kind == 'b', Leaving: kind == 'q', Full: kind == 'f'}
		if everyone[m.ID] = true; kind != 'i' {
			m.Use = 0.5
		}
		switch kind {
		case 'a':
			m.State, dead = shardmap.Away, append(dead, m.ID)
		case 'd':
			dead = append(dead, m.ID)
		case 's':
			slow = append(slow, peer.Lateness{Node: m.ID, Delay: 50 * ms})
		case 'S':
			slow = append(slow, peer.Lateness{Node: m.ID, Delay: 150 * ms})
		case 'r':
			slow = append(slow, peer.Lateness{Node: m.ID, Delay: 40 * ms})
			last.Members = append(last.Members, Member{Member: m.Member, Fault: Slow, Relieved: true})
		case 'k':
			m.Syncing = 80 * ms
		}
	}
	for i := range members {
		members[i].Unheard, members[i].Slow = dead, slow
	}
	return Judge(1, members, func(shardmap.NodeID) map[shardmap.NodeID]bool { return everyone }, last)
}

func TestJudge(t *testing.T) {
	// X may be no replica, R is relieved of its writers only, and . may do anything.
	for _, test := range []struct{ name, cluster, want string }{
		{"all well", ".....", "....."},
		{"a slow node loses only its writers", "....s", "....R"},
		{"one of three too", "..s", "..R"},
		{"a slow disk costs nothing", "....k", "....."},
		{"of two slow nodes, the slowest", "...sS", "....R"},
		{"the first keeps its place", "...rs", "...R."},
		{"unless another is far slower", "...rS", "....R"},
		{"a dead node takes the place", "...ds", "...X."},
		{"and so does one that is stopping", "...qs", "...X."},
		{"but not one that is away", "...as", "...XR"},
		{"a large cluster has a tenth", ".................dsS", ".................X.R"},
		{"beyond the budget, the others need plenty of room", "iiisS", "...RR"},
		{"all of them", "ii.sS", "....R"},
		{"beside a dead node too", "iiids", "...XR"},
		{"and they must be most of the cluster", "iiisss", "...R.."},
		{"nobody is relieved where there is no room", "bbb.s", "....."},
		{"or where even one node is busy", "b...s", "....."},
		{"but one that is relieved stays so", "bbbbr", "....R"},
		{"escapes have no budget", "..dff", "..XXX"},
		{"but two full nodes of three are needed", ".ff", "..."},
	} {
		var got strings.Builder
		for _, m := range judge(test.cluster).Members {
			switch {
			case !m.Usable:
				got.WriteByte('X')
			case m.Relieved:
				got.WriteByte('R')
			default:
				got.WriteByte('.')
			}
		}
		if got.String() != test.want {
			t.Errorf("%s: %s is judged %s, want %s", test.name, test.cluster, &got, test.want)
		}
	}
}

func TestRoomDependsOnHowManyWouldShareTheWork(t *testing.T) {
	for cluster, want := range map[string]bool{"...": false, ".....": true} {
		v := judge(cluster)
		for i := range v.Members {
			v.Members[i].Use = 0.6
		}
		if v.HasRoom() != want {
			t.Errorf("%d nodes that are 60%% busy: HasRoom is %t", len(cluster), !want)
		}
	}
}

// A node that has turned a renewal away gives the longest wait that there is.
func TestAnUnboundedWaitIsNoSlowDisk(t *testing.T) {
	var l Load
	for range 100 {
		l.Measure(40*ms, 40*ms, math.MaxInt64)
		l.NoteSync(31 * ms)
	}
	if l.Syncing() > ms {
		t.Errorf("a sync takes %v", l.Syncing())
	}
}
