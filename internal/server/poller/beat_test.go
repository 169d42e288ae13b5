package poller

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// crowdedPoller has no threads, so its pace stays as it is set.
func crowdedPoller(gap time.Duration) *Poller {
	p := &Poller{born: time.Now()}
	p.pace.gap.Store(int64(gap))
	p.pace.crowded.Store(true)
	return p
}

func pacedPair(t *testing.T, p *Poller) (client, accepted net.Conn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer inner.Close()
	client, err = net.Dial("tcp", inner.Addr().String())
	check(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err = PacedListener{Listener{p.Beating(inner)}}.Accept()
	check(t, err)
	t.Cleanup(func() { accepted.Close() })
	return client, accepted
}

func TestACrowdsReaderWaitsForTheBeatAndStillMeetsItsDeadlineAndItsEnd(t *testing.T) {
	const gap = 20 * time.Millisecond
	client, accepted := pacedPair(t, crowdedPoller(gap))
	buffer := make([]byte, 16)
	_, err := client.Write([]byte("one"))
	check(t, err)
	began := time.Now()
	n, err := accepted.Read(buffer)
	if took := time.Since(began); err != nil || string(buffer[:n]) != "one" || took < gap {
		t.Errorf("read %q after %v: %v", buffer[:n], took, err)
	}

	check(t, accepted.SetReadDeadline(time.Now().Add(gap)))
	if _, err := accepted.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read without data got %v", err)
	}
	check(t, accepted.SetReadDeadline(time.Time{}))
	time.AfterFunc(gap, func() { accepted.Close() })
	if _, err := accepted.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read of a closed connection got %v", err)
	}
}

func TestOutsidersThatSendNowAndThenAreACrowd(t *testing.T) {
	p, callers := crowdedPoller(0), make([]Outsider, 4*crowdClients)
	for window := range 4 * outsiderWays {
		for i := range callers {
			p.Count(&callers[i], 1, uint32(window+i))
		}
		p.pace.update(time.Duration(window+1)*(countWindow+1), false)
	}
	if !p.pace.crowded.Load() || p.pace.gap.Load() == 0 {
		t.Errorf("rounds are %v apart", time.Duration(p.pace.gap.Load()))
	}
}
