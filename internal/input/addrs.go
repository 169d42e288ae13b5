package input

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

// Addrs reads a list of nodes. Each is HOST:PORT, or a URL with no more than that.
// secure is set if one began with https://, which the caller must not serve in plain text.
func Addrs(text string) (addrs []string, secure bool, err error) {
	for _, addr := range List(text) {
		if scheme, rest, found := strings.Cut(addr, "://"); found {
			if scheme, err = Choice(scheme, "http", "https", "grpc", "tcp", "tideline"); err != nil {
				return nil, false, fmt.Errorf("address %q has an unknown scheme: use HOST:PORT", addr)
			}
			addr, secure = rest, secure || scheme == "https"
		}
		addr = strings.TrimSuffix(addr, "/")
		if err := CheckAddr(addr); err != nil {
			return nil, false, err
		}
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) == 0 {
		return nil, false, errors.New("there is no address: use HOST:PORT")
	}
	return addrs, secure, nil
}

// Aliases reads the names of one host, and returns them with only commas between them.
func Aliases(text string) (string, error) {
	for name := range strings.SplitSeq(text, ",") {
		if len(List(name)) > 1 {
			return "", errors.New("a space could separate two hosts, or two names of one: make each host an argument, and put commas between its names")
		}
	}
	return strings.Join(List(text), ","), nil
}

// CheckAddr explains what keeps addr from being dialled.
func CheckAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "" || strings.ContainsFunc(host, invisible) || strings.ContainsAny(host, `/@"'\`) {
		return fmt.Errorf("address %q: use HOST:PORT", addr)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("address %q: use a port from 1 to 65535", addr)
	}
	return nil
}
