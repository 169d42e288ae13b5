//go:build linux && (amd64 || arm64)

package socketio

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"unsafe"
)

// ServesDatagrams says whether ReadFrom and WriteTo work on this system.
const ServesDatagrams = true

// A sockaddr has room for struct sockaddr_in and sockaddr_in6: the family, the port, and
// then the address at byte 4 or 8.
type sockaddr [syscall.SizeofSockaddrInet6]byte

// ReadFrom reads one datagram without waiting. It fails if there is none.
func ReadFrom(fd uintptr, p []byte) (int, netip.AddrPort, error) {
	var from sockaddr
	size := uint32(len(from))
	n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0,
		uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)))
	if errno != 0 {
		return 0, netip.AddrPort{}, errno
	}
	addr := netip.AddrFrom4([4]byte(from[4:]))
	if binary.NativeEndian.Uint16(from[:]) == syscall.AF_INET6 {
		addr = netip.AddrFrom16([16]byte(from[8:]))
	}
	return int(n), netip.AddrPortFrom(addr, binary.BigEndian.Uint16(from[2:])), nil
}

// WriteTo writes one datagram without waiting, to an address that ReadFrom returned.
func WriteTo(fd uintptr, p []byte, to netip.AddrPort) error {
	var raw sockaddr
	binary.BigEndian.PutUint16(raw[2:], to.Port())
	if to.Addr().Is4() {
		binary.NativeEndian.PutUint16(raw[:], syscall.AF_INET)
		*(*[4]byte)(raw[4:]) = to.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(raw[:], syscall.AF_INET6)
		*(*[16]byte)(raw[8:]) = to.Addr().As16()
	}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0,
		uintptr(unsafe.Pointer(&raw)), uintptr(len(raw)))
	if errno != 0 {
		return errno
	}
	return nil
}
