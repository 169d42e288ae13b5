package poller

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/datagram"
	"github.com/harborline/tideline/internal/socketio"
)

// Peers are read in the same rounds, and a node that seems silent for 60 ms loses its shards.
func TestCostlyDatagramsDoNotMakeARoundLong(t *testing.T) {
	const count = 100
	if !socketio.ServesDatagrams {
		t.Skip("this system has no datagrams")
	}
	p := start(t)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	sender, err := net.Dial("udp", conn.LocalAddr().String())
	check(t, err)
	defer sender.Close()

	type reading struct {
		round time.Time
		bytes int
	}
	sent, readings := make(chan struct{}), make(chan reading, count)
	err = p.AdoptDatagrams(conn, func(b []byte, _ netip.AddrPort) *Conn {
		<-sent
		time.Sleep(longestRead)
		readings <- reading{p.reading.began, len(b)}
		return nil
	})
	if errors.Is(err, errSmallBuffer) {
		t.Skip(err)
	}
	check(t, err)
	for range count {
		_, err = sender.Write(make([]byte, 4*datagram.MaxBytes))
		check(t, err)
	}
	close(sent)

	inRound, most, largest := map[time.Time]int{}, 0, 0
	for range count {
		r := <-readings
		inRound[r.round]++
		most, largest = max(most, inRound[r.round]), max(largest, r.bytes)
	}
	if most > count/2 {
		t.Errorf("one round read %d datagrams that took %v each", most, longestRead)
	}
	if largest != datagram.MaxBytes+1 {
		t.Errorf("%d bytes of a datagram were copied, want just enough to tell that it is too large", largest)
	}
}
