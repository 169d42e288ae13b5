package poller

import (
	"testing"
	"time"
)

func TestOnlyClientsThatSendNowAndThenAreACrowd(t *testing.T) {
	const framesPerWindow = 12
	for name, crowd := range map[string]struct {
		clients int
		want    time.Duration
	}{
		"each sends in every tenth window": {10 * framesPerWindow, crowdGap},
		"each comes back at once":          {framesPerWindow, 0},
		"each also calls other nodes":      {3 * framesPerWindow, 0},
	} {
		p, conns := new(pace), make([]Conn, crowd.clients)
		for frame := range 100 * framesPerWindow {
			read := load{frames: 1}
			read.countClient(&conns[frame%crowd.clients].countedIn, p.window.Load())
			if p.add(read); p.frames.Load() == framesPerWindow {
				p.update(p.began+countWindow+time.Microsecond, false)
			}
		}
		if got := time.Duration(p.gap.Load()); got != crowd.want {
			t.Errorf("%s: rounds are %v apart, want %v", name, got, crowd.want)
		}
	}
}

// playCrowd has each client send every 60 ms, in windows of the given length, and returns the gap between rounds.
func playCrowd(p *pace, length, window, waited time.Duration) time.Duration {
	conns, frame := make([]Conn, 600), 0
	for range length / window {
		var read load
		for ; read.frames < 10*window.Milliseconds(); read.frames, frame = read.frames+1, frame+1 {
			read.countClient(&conns[frame%len(conns)].countedIn, p.window.Load())
		}
		p.add(read)
		p.waited = waited
		p.update(p.began+window, true)
	}
	return time.Duration(p.gap.Load())
}

func TestACrowdIsStillOneWhenWindowsEndLate(t *testing.T) {
	if gap := playCrowd(new(pace), time.Second, 2*countWindow, 0); gap != crowdGap {
		t.Errorf("rounds are %v apart, want %v", gap, crowdGap)
	}
}

func TestRoundsMoveApartWhileTheCPUIsShort(t *testing.T) {
	const window = countWindow + time.Millisecond
	p := new(pace)
	for _, step := range []struct {
		name                         string
		length, window, waited, want time.Duration
	}{
		{"with the usual waits", 5 * time.Second, window, window / 10, crowdGap},
		{"after one pause", time.Second, time.Second, time.Second, crowdGap},
		{"when starved", 5 * time.Second, window, window / 2, mostStretch * crowdGap},
		{"afterwards", 2 * time.Second, window, window / 10, crowdGap},
	} {
		playCrowd(p, step.length, step.window, step.waited)
		if gap := playCrowd(p, window, window, 0); gap != step.want {
			t.Errorf("%s, rounds are %v apart, want %v", step.name, gap, step.want)
		}
	}
}

func TestASpacedTurnWaitsForADeadlineThatIsCloseBehind(t *testing.T) {
	const ms, last = time.Millisecond, time.Hour
	for _, c := range []struct{ least, due, want time.Duration }{
		{0, 10 * ms, 0},
		{8 * ms, 0, 0},
		{8 * ms, 3 * ms, 3 * ms},
		{8 * ms, 10 * ms, 10 * ms},
		{2 * ms, 10 * ms, 2 * ms},
	} {
		p := new(Poller)
		p.SetLeastGap(c.least)
		if got := p.nextTurn(last, last+c.due) - last; got != c.want {
			t.Errorf("with a gap of %v and a deadline after %v, the turn comes after %v, want %v", c.least, c.due, got, c.want)
		}
	}
}
