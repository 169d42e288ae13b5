// Package links gives the nodes of a local cluster links of limited rate, and distance between their zones.
//
// The whole bench runs in a network namespace of its own, which needs no root where the
// system allows user namespaces. There the kernel shapes the loopback device by the nodes'
// addresses, so TCP meets real queues and real losses, and no proxy ends its connections:
//
//	socket --> lo: a queue for each sender --> (tun0: a delay) --> ifb0: a queue for each receiver --> socket
//
// The clients' own links have no limit. It needs Linux, and the programs ip and tc of iproute2.
package links

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/lab/bench/workload"
)

// burstBytes may pass at once, whatever the rate. It covers the largest packet that the kernel makes.
const burstBytes = 128 << 10

const (
	// Where packets are limited, each is charged packetBytes whatever its size, and burstPackets may pass at once.
	packetBytes  = 1000
	burstPackets = 100
	// They may then be as large as between a cloud's machines. Several that the kernel has yet to cut apart count as one.
	usualMTU, jumboMTU = 1500, 9001
)

// A Host is a node's address and its zone. Any other address is a client's, which is in none.
type Host struct {
	Addr netip.Addr
	Zone int
}

// InNewNamespace reports whether this process has a network that nothing else can be using:
// its loopback device is down.
func InNewNamespace() bool {
	lo, err := net.InterfaceByName("lo")
	return err == nil && lo.Flags&net.FlagUp == 0
}

// Shape brings the network up, with a link for each host. It touches only a new namespace.
// Packets that are delayed pass through this process, until the result is closed.
func Shape(l workload.Links, hosts []Host) (_ io.Closer, err error) {
	if !InNewNamespace() {
		return nil, errors.New("links can be limited only in a new network namespace, as `tideline bench` makes one")
	}
	mtu := usualMTU
	if l.Packets > 0 {
		mtu = jumboMTU
	}
	if err := batch("ip", fmt.Sprintf("link set lo mtu %d up", mtu), "link add ifb0 up type ifb"); err != nil {
		return nil, err
	}
	if l.CongestionControl != "" {
		if err := sysctl("tcp_congestion_control", l.CongestionControl); err != nil {
			return nil, err
		}
	}
	line := newDelayLine(delays(l, hosts))
	commands, entrances := []string{"qdisc add dev lo clsact"}, []string{"lo"}
	if len(l.ZoneDelays) > 0 {
		if err := line.open(); err != nil {
			return nil, errors.Join(err, line.Close())
		}
		commands, entrances = append(commands, "qdisc add dev "+tunnel+" clsact"), append(entrances, tunnel)
		for _, host := range hosts {
			if l.ZoneDelays[host.Zone] > 0 {
				commands = append(commands, redirect("lo", 1, "src", host, tunnel), redirect("lo", 1, "dst", host, tunnel))
			}
		}
	}
	if l.Mbit > 0 {
		commands = append(commands, "qdisc add dev lo root handle 1: htb", "qdisc add dev ifb0 root handle 1: htb")
		for i, host := range hosts {
			commands = slices.Concat(commands, queue(l, "lo", i, "src", host), queue(l, "ifb0", i, "dst", host))
		}
	} else if l.Packets > 0 {
		// The overhead takes any size below zero, and so up to the least, which is the mpu.
		commands = append(commands, fmt.Sprintf("qdisc add dev ifb0 root handle 1: stab overhead -1000000 mpu %d mtu 2047 tsize 128 htb", packetBytes))
		for i, host := range hosts {
			commands = append(commands, queue(l, "ifb0", i, "dst", host)...)
		}
	}
	for _, host := range hosts {
		for _, device := range entrances {
			if l.Queue > 0 {
				commands = append(commands, redirect(device, 2, "dst", host, "ifb0"))
			}
		}
	}
	if err := batch("tc", commands...); err != nil {
		return nil, errors.Join(err, line.Close())
	}
	return line, nil
}

// delays returns the function that says how long a packet is on its way.
func delays(l workload.Links, hosts []Host) func(from, to netip.Addr) time.Duration {
	zones := map[netip.Addr]int{}
	for _, host := range hosts {
		zones[host.Addr] = host.Zone
	}
	return func(from, to netip.Addr) (delay time.Duration) {
		a, fromNode := zones[from]
		b, toNode := zones[to]
		if fromNode && toNode && a == b {
			return 0
		}
		if fromNode {
			delay += l.ZoneDelays[a].D()
		}
		if toNode {
			delay += l.ZoneDelays[b].D()
		}
		return delay
	}
}

// redirect returns the command that diverts the packets arriving at a device whose src or dst is the host.
func redirect(device string, priority int, end string, host Host, to string) string {
	return fmt.Sprintf("filter add dev %s ingress protocol ip prio %d u32 match ip %s %v action mirred egress redirect dev %s", device, priority, end, host.Addr, to)
}

// queue returns the commands that limit the packets on a device whose src or dst is the host.
func queue(l workload.Links, device string, index int, end string, host Host) []string {
	bits, burst := int64(l.Mbit*1e6), int64(burstBytes)
	if l.Packets > 0 {
		bits, burst = int64(l.Packets*8*packetBytes), burstPackets*packetBytes
	}
	class := fmt.Sprintf("1:%x", index+1)
	return []string{
		fmt.Sprintf("class add dev %s parent 1: classid %s htb rate %dbit burst %d cburst %[4]d quantum 1514", device, class, bits, burst),
		fmt.Sprintf("qdisc add dev %s parent %s bfifo limit %d", device, class, int64(float64(bits/8)*l.Queue.D().Seconds())+burst),
		fmt.Sprintf("filter add dev %s parent 1: protocol ip prio 1 u32 match ip %s %v classid %s", device, end, host.Addr, class),
	}
}

// sysctl changes a setting of IPv4 in this namespace.
func sysctl(name, value string) error {
	if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
		return fmt.Errorf("set %s to %q: %w", name, value, err)
	}
	return nil
}

func batch(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("limited links need %s of iproute2, and a kernel with htb, ifb and mirred: %w: %s", program, err, output)
	}
	return nil
}
