package socketio

import "golang.org/x/sys/unix"

// delayAck has the kernel hold back its acknowledgement of what is about to be read. It forgets that whenever one has had to go alone.
func delayAck(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure costs only a packet.
}
