//go:build !(linux && (amd64 || arm64))

package socketio

import (
	"errors"
	"net/netip"
)

// ServesDatagrams says whether ReadFrom and WriteTo work on this system.
const ServesDatagrams = false

// ReadFrom always fails.
func ReadFrom(uintptr, []byte) (int, netip.AddrPort, error) {
	return 0, netip.AddrPort{}, errors.ErrUnsupported
}

// WriteTo always fails.
func WriteTo(uintptr, []byte, netip.AddrPort) error { return errors.ErrUnsupported }
