package poller

import (
	"net"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/frame"
)

// withLateSocketThread returns a paced poller whose socket thread never gets a CPU. The test acts for the protocol thread.
func withLateSocketThread(t *testing.T, onFrame func()) (p *Poller, c *Conn, client net.Conn) {
	p, err := newPoller(Config{CPUs: 4})
	check(t, err)
	t.Cleanup(func() { p.Close(0) })
	p.pace.gap.Store(int64(longGap))
	p.crew.working.Store(1)
	p.crew.helped.Store(true)
	client, accepted := socketPair(t)
	return p, adopt(t, p, accepted, Options{MaxFrame: 1}, newHooks(onFrame)), client
}

func helpOnce(p *Poller) { p.protocol.help(p.now() + time.Hour) }

func TestTheProtocolThreadDoesWhatALateSocketThreadHasLeft(t *testing.T) {
	read := false
	p, c, client := withLateSocketThread(t, func() { read = true })
	sendFrame(t, client, nil)
	c.Send(message("answer"), 6)
	c.set.post(p.protocol)
	eventually(t, "it read and wrote", func() bool { helpOnce(p); return read && c.Backlog() == 0 })
	_, err := frame.Read(client, 6)
	check(t, err)
}

func TestTheProtocolThreadPutsItsTurnsFirst(t *testing.T) {
	for name, stage := range map[string]func(*testing.T, *Poller, *Conn) (until time.Duration){
		"a turn is due": func(_ *testing.T, p *Poller, _ *Conn) time.Duration { return p.now() },
		"a socket thread is in the set": func(t *testing.T, _ *Poller, c *Conn) time.Duration {
			c.set.serving.Lock()
			t.Cleanup(c.set.serving.Unlock)
			return time.Hour
		},
		"the set relays": func(_ *testing.T, _ *Poller, c *Conn) time.Duration {
			c.CountWay("another node")
			return time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, c, client := withLateSocketThread(t, func() { t.Error("it read a client") })
			sendFrame(t, client, nil)
			p.protocol.help(stage(t, p, c))
		})
	}
}

func TestTheProtocolThreadLeavesALargeAnswerToASocketThread(t *testing.T) {
	p, c, _ := withLateSocketThread(t, func() {})
	c.Send(make(message, bulkBytes), bulkBytes)
	c.set.post(p.protocol)
	p.sockets[0].bell.silence() // It found the set taken.
	eventually(t, "the socket thread was called again", func() bool { helpOnce(p); return !p.sockets[0].bell.doze() })
	if c.Backlog() < bulkBytes {
		t.Error("the protocol thread wrote it")
	}
}

func TestHelpCountsAsWorkButNeedsNoThread(t *testing.T) {
	c, working := crew{most: 6}, 2
	for range 10 * idleWindows {
		c.help.add(countWindow * 6 / 10)
		c.turns.add(countWindow * 3 / 10)
		working = c.next(working, countWindow)
	}
	if working != 1 || !c.helped.Load() {
		t.Errorf("%d socket threads are at work, and helped is %v: want 1 that is helped", working, c.helped.Load())
	}
	for range idleWindows {
		c.sockets.add(countWindow * 2 / 10)
		c.turns.add(countWindow * 3 / 10)
		working = c.next(working, countWindow)
	}
	if c.helped.Load() {
		t.Error("a socket thread with little to do is helped")
	}
}
