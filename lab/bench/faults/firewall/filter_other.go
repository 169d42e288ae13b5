//go:build !linux

package firewall

import (
	"errors"
	"net/netip"
)

func setFilter(int, []netip.Addr) error {
	return errors.New("cutting the network needs Linux")
}
