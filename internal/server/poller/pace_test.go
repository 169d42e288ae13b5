package poller

import (
	"net"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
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
	if gap := playCrowd(new(pace), time.Second, 2*countWindow, 0); gap != longGap {
		t.Errorf("rounds are %v apart, want %v", gap, longGap)
	}
}

func TestRoundsMoveApartWhileTheCPUIsShort(t *testing.T) {
	const window = countWindow + time.Millisecond
	p := new(pace)
	for _, step := range []struct {
		name                         string
		length, window, waited, want time.Duration
	}{
		{"with the usual waits", 5 * time.Second, window, window / 10, longGap},
		{"after one pause", time.Second, time.Second, time.Second, longGap},
		{"when starved", 5 * time.Second, window, window / 2, mostStretch * longGap},
		{"afterwards", 2 * time.Second, window, window / 10, longGap},
	} {
		playCrowd(p, step.length, step.window, step.waited)
		if gap := playCrowd(p, window, window, 0); gap != step.want {
			t.Errorf("%s, rounds are %v apart, want %v", step.name, gap, step.want)
		}
	}
}

// Short gaps mean thousands of sleeps a second. If their usual lateness counted, they would pass for a shortage of CPU.
func TestOnlyAnUnusuallyLateWakingIsAWaitForTheCPU(t *testing.T) {
	const nap = 300 * time.Microsecond
	for late, want := range map[time.Duration]time.Duration{-nap / 2: 0, 70 * time.Microsecond: 0, usualWaking + time.Millisecond: time.Millisecond} {
		var s spent
		s.addSleep(nap, nap+late)
		if waited := nap + late - s.sleeping; waited != want {
			t.Errorf("a sleep that was %v late counts as a wait of %v, want %v", late, waited, want)
		}
	}
}

// dozingThread returns a connection whose socket thread has begun a round, with an hour of its gap left.
// The test acts for the protocol thread.
func dozingThread(t *testing.T, onFrame func()) (p *Poller, c *Conn, client net.Conn, ended chan struct{}) {
	p, err := newPoller(Config{CPUs: 4})
	check(t, err)
	p.pace.gap.Store(int64(time.Hour))
	p.crew.working.Store(1)
	client, accepted := socketPair(t)
	c = adopt(t, p, accepted, Options{}, newHooks(onFrame))
	ended = make(chan struct{})
	go func() {
		defer close(ended)
		p.sockets[0].socketRound()
	}()
	t.Cleanup(func() {
		p.sockets[0].bell.hurry()
		<-ended
		p.Close(0)
	})
	return p, c, client, ended
}

func TestATurnsAnswersDoNotWaitOutTheGap(t *testing.T) {
	read := make(chan struct{})
	p, c, client, _ := dozingThread(t, func() { close(read) })
	sendFrame(t, client, nil)
	time.Sleep(moment / 10)
	c.Send(message("answer"), 6)
	c.set.post(p.protocol)
	check(t, client.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err := frame.Read(client, 6)
	check(t, err)
	select {
	case <-read:
	case <-time.After(10 * time.Second):
		t.Error("the round that wrote the answer left a request unread")
	}
}

// Otherwise clients, or threads that post to each other, would set the pace.
func TestNothingButATurnEndsTheGap(t *testing.T) {
	_, c, client, ended := dozingThread(t, func() {})
	sendFrame(t, client, nil)
	c.SendNow(message("busy"), 4)
	select {
	case <-ended:
		t.Error("the round ended within its gap")
	case <-time.After(moment / 2):
	}
}

func TestASmallCrowdDoesNotPayForQuickTurns(t *testing.T) {
	for clients, want := range map[float64]time.Duration{30: crowdGap, 300: longGap} {
		if gap := gapFor(2*clients, clients, true, true); gap != want {
			t.Errorf("with %v clients in a window the gap is %v, want %v", clients, gap, want)
		}
	}
}
