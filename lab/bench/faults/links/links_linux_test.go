//go:build slow

package links

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/workload"
)

// Small and large packets cost the same, and each node has a ration of its own.
func TestANodeReceivesOnlyItsRationOfPackets(t *testing.T) {
	const inside = "TIDELINE_TEST_IN_NAMESPACE"
	if os.Getenv(inside) == "" {
		again := exec.Command(os.Args[0], "-test.run", t.Name())
		again.Env = append(os.Environ(), inside+"=1")
		again.SysProcAttr, _ = NewNamespace() // It fails only on other systems.
		runtime.LockOSThread()                // The child is killed when this thread ends.
		defer runtime.UnlockOSThread()
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	const rate, sent, queue = 200, 2000, time.Second / 2
	hosts := []Host{{Addr: netip.MustParseAddr("127.0.0.2")}, {Addr: netip.MustParseAddr("127.0.0.3")}}
	network, err := Shape(workload.Links{Packets: rate, Queue: workload.Duration(queue)}, hosts)
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for i, size := range []int{1, 4000} {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(hosts[i].Addr, 0)))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		began := time.Now()
		for range sent {
			if _, err := conn.WriteTo(make([]byte, size), conn.LocalAddr()); err != nil {
				t.Fatal(err)
			}
		}
		sending := time.Since(began)
		passed := passedTo(t, i)
		least := burstPackets + int(rate*queue.Seconds())
		if most := least + burstPackets + int(rate*sending.Seconds()) + 10; passed < least || passed > most {
			t.Errorf("%d of %d packets of %d bytes passed, want %d to %d", passed, sent, size, least, most)
		}
	}
}

// passedTo returns how many packets a host's queue has let through, once it is empty.
func passedTo(t *testing.T, host int) int {
	for {
		output, err := exec.Command("tc", "-s", "-j", "qdisc", "show", "dev", "ifb0", "parent", fmt.Sprint("1:", host+1)).Output()
		var queues []struct{ Packets, Qlen int }
		if err != nil || json.Unmarshal(output, &queues) != nil || len(queues) != 1 {
			t.Fatalf("%v: %s", err, output)
		}
		if queues[0].Qlen == 0 {
			return queues[0].Packets
		}
		time.Sleep(50 * time.Millisecond)
	}
}
