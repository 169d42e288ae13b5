// Package links gives each node of a local cluster a network link of limited rate.
//
// The whole bench runs in a network namespace of its own, which needs no root where the
// system allows user namespaces. There the kernel shapes the loopback device by the nodes'
// addresses, so TCP meets real queues and real losses, and no proxy is in the way:
//
//	socket --> lo: a queue for each sending node --> ifb0: a queue for each receiving node --> socket
//
// The clients' own links have no limit. It needs Linux, and the programs ip and tc of iproute2.
package links

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"

	"github.com/harborline/tideline/lab/bench/workload"
)

// burstBytes may pass at once, whatever the rate. It covers the largest packet that the kernel makes.
const burstBytes = 128 << 10

// InNewNamespace reports whether this process has a network that nothing else can be using:
// its loopback device is down.
func InNewNamespace() bool {
	lo, err := net.InterfaceByName("lo")
	return err == nil && lo.Flags&net.FlagUp == 0
}

// Shape brings the network up, with a link for each host. It touches only a new namespace.
func Shape(l workload.Links, hosts []netip.Addr) error {
	if !InNewNamespace() {
		return errors.New("links can be limited only in a new network namespace, as `tideline bench` makes one")
	}
	if err := batch("ip", "link set lo mtu 1500 up", "link add ifb0 up type ifb"); err != nil {
		return err
	}
	if l.CongestionControl != "" {
		if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(l.CongestionControl), 0); err != nil {
			return fmt.Errorf("congestion control %q: %w", l.CongestionControl, err)
		}
	}
	commands := []string{"qdisc add dev lo root handle 1: htb", "qdisc add dev ifb0 root handle 1: htb", "qdisc add dev lo clsact"}
	for i, host := range hosts {
		commands = append(commands, queue(l, "lo", i, "src", host)...)
		commands = append(commands, queue(l, "ifb0", i, "dst", host)...)
		commands = append(commands, fmt.Sprintf("filter add dev lo ingress protocol ip prio 1 u32 match ip dst %v action mirred egress redirect dev ifb0", host))
	}
	return batch("tc", commands...)
}

// queue returns the commands that limit the packets on a device whose src or dst is the host.
func queue(l workload.Links, device string, index int, end string, host netip.Addr) []string {
	bits := int64(l.Mbit * 1e6)
	class := fmt.Sprintf("1:%x", index+1)
	return []string{
		fmt.Sprintf("class add dev %s parent 1: classid %s htb rate %dbit burst %d cburst %[4]d quantum 1514", device, class, bits, burstBytes),
		fmt.Sprintf("qdisc add dev %s parent %s bfifo limit %d", device, class, int64(float64(bits/8)*l.Queue.D().Seconds())+burstBytes),
		fmt.Sprintf("filter add dev %s parent 1: protocol ip prio 1 u32 match ip %s %v classid %s", device, end, host, class),
	}
}

func batch(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("limited links need %s of iproute2, and a kernel with htb, ifb and mirred: %w: %s", program, err, output)
	}
	return nil
}
