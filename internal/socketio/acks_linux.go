package socketio

import "golang.org/x/sys/unix"

// DelayAck has the kernel hold back its acknowledgement of what is about to be read. It forgets that whenever one has had to go alone.
func DelayAck(fd uintptr) { setQuickAck(fd, 0) }

// AckNow sends any acknowledgement that is held back, and ends DelayAck.
func AckNow(fd uintptr) { setQuickAck(fd, 1) }

func setQuickAck(fd uintptr, on int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, on) // A failure costs only a packet.
}
