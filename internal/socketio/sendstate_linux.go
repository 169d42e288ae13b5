package socketio

import "golang.org/x/sys/unix"

// SendState reports whether a socket has bytes in flight, and whether TCP has timed
// out on them and is resending. That tells lost packets from a peer that is slow or
// frozen, whose kernel goes on acknowledging.
func SendState(fd uintptr) (inFlight, resending bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	inFlight = err == nil && info.Unacked > 0
	// Not Retransmits: a late acknowledgement can clear that, and leave the timer backed off.
	return inFlight, inFlight && info.Backoff > 0
}

// Packets returns how many packets of data a socket has sent, and how many of them were needed again.
func Packets(fd uintptr) (sent, resent uint32) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
}
