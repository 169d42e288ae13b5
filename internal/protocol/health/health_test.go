package health

import (
	"strings"
	"testing"
	"time"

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
		{"one very late", []time.Duration{0, 0, 0, 0, time.Second}, 240 * ms},
		{"two of four very late", []time.Duration{0, 0, time.Second, time.Second}, 240 * ms},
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
		{"a slow disk", []delay{well, well, well, always(80 * ms)}, "...S"},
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

// live plays a history on a new record: w is a second of being well, W a minute, L the
// longest probation, f a fault, s a stop in good order, and a an absence.
func live(history string) Record {
	var r Record
	for _, event := range strings.ReplaceAll(history, "W", strings.Repeat("w", 60)) {
		switch event {
		case 'w':
			r.Well(time.Second)
		case 'L':
			r.Well(timing.LongestProbation)
		case 'f':
			r.Failed()
		case 's':
			r.Stopping()
		case 'a':
			r.Absent()
		}
	}
	return r
}

func TestProbation(t *testing.T) {
	for _, test := range []struct {
		name, history string
		left          time.Duration
	}{
		{"a new node", "", 2},
		{"one that is slow to start", "fff", 2},
		{"a first fault", "Wf", 4},
		{"a long one counts once", "Wfff", 4},
		{"a fault on probation starts it again", "Wfwwwf", 4},
		{"a fault after probation doubles it", "Wfwwwwf", 8},
		{"a flapper ends with no work", "W" + strings.Repeat("fwwwwww", 50) + "f", 8},
		{"it has a limit", strings.Repeat("Lf", 20), 1024},
		{"strikes are forgiven", "WfWfLLLLf", 4},
		{"a broken link is no strike", "Wa", 2},
		{"nor is a deploy", "Wsss", 2},
		{"nor one much later", "WsLWs", 2},
		{"but restarts in a loop are", "Wswwswwwws", 8},
	} {
		r := live(test.history)
		if got := r.Left(); got != test.left*time.Second {
			t.Errorf("%s: %v is left, want %d s", test.name, got, test.left)
		}
	}
}

func TestJudge(t *testing.T) {
	kinds := map[rune]Node{
		'.': {Present: true, Record: live("W")},
		'd': {Fault: Silent, Record: live("Wf")},
		'a': {Fault: Silent, Record: live("Wf"), Away: true},
		'f': {Present: true, Fault: Full, Record: live("Wf")},
		's': {Present: true, Fault: Slow, Record: live("Wf")},
		'S': {Present: true, Fault: Slow, Record: live("Wf"), Verdict: Verdict{Relieved: true, Resting: true}},
		'h': {Present: true, Record: live("Wfwww"), Verdict: Verdict{Resting: true}},
		'p': {Present: true, Record: live("Wfwww")},
		'P': {Present: true, Record: live("WfWfwww")},
		'r': {Present: true, Record: live("Wfwwwww")},
	}
	// X is excluded, R relieved, k keeps what it has, K the same as a flapper, + gets some work, and . all.
	for _, test := range []struct{ name, nodes, want string }{
		{"all well", ".....", "....."},
		{"one fault of each kind", "dfs......", "XXR......"},
		{"two slow of five", "ss...", "RR..."},
		{"a third would leave too few", "sss..", "RRk.."},
		{"those relieved already stay so", "sSS..", "kRR.."},
		{"the dead count against the allowance", "dds..", "XXk.."},
		{"but not once they are replaced", "aas....", "XXR...."},
		{"one of three can be relieved", "s..", "R.."},
		{"two full of three can't", "ff.", "kk."},
		{"three full of five can", "fff..", "XXX.."},
		{"probation", "pP...", "kK..."},
		{"work comes back a little at first", "r....", "+...."},
		{"probation gives way to a slow node, the shorter first", "pPs..", "+KR.."},
		{"but not that of a node that was slow itself", "shh..", "kkk.."},
	} {
		var nodes []*Node
		for _, kind := range test.nodes {
			nodes = append(nodes, new(kinds[kind]))
		}
		Judge(nodes)
		var got strings.Builder
		for _, n := range nodes {
			got.WriteString(letterFor(n.Verdict))
		}
		if got.String() != test.want {
			t.Errorf("%s: %s is judged %s, want %s", test.name, test.nodes, &got, test.want)
		}
	}
}

func letterFor(v Verdict) string {
	switch {
	case v.Excluded:
		return "X"
	case v.Relieved:
		return "R"
	case v.Flapping:
		return "K"
	case v.Share == 0:
		return "k"
	case v.Share < 1:
		return "+"
	}
	return "."
}
