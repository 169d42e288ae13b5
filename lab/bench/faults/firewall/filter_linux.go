package firewall

import (
	"encoding/binary"
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// sourceOffset is where a program finds a packet's source address: 12 bytes into
// the IP header, which the kernel shows at offset -0x100000 (SKF_NET_OFF).
const sourceOffset = 1<<32 - 0x100000 + 12

// randomOffset is where it finds a random number (SKF_AD_OFF + SKF_AD_RANDOM).
const randomOffset = 1<<32 - 0x1000 + 56

// setFilter makes a socket drop the packets that the rules name, and only those.
func setFilter(fd int, rules []Rule) error {
	if len(rules) == 0 {
		err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		if errors.Is(err, unix.ENOENT) {
			return nil // It had none.
		}
		return os.NewSyscallError("detach a socket filter", err)
	}
	// A program returns how many of the packet's bytes to keep.
	var program []unix.SockFilter
	for _, r := range rules {
		// Each test that fails jumps to the next rule.
		program = append(program,
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sourceOffset},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: binary.BigEndian.Uint32(r.Source.AsSlice()), Jf: 5},
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(r.UpToBytes), Jf: 3},
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(r.Spared * math.MaxUint32), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32})
	err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	return os.NewSyscallError("attach a socket filter", err)
}

// setDeaf makes a TCP connection drop every packet, or stop doing so.
func setDeaf(fd int, deaf bool) error {
	leastTTL := 0
	if deaf {
		leastTTL = math.MaxUint8
	}
	return os.NewSyscallError("set the least time to live", unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, leastTTL))
}
