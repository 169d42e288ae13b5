package api

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"unicode"
)

// CheckEndpoint refuses an endpoint that nobody could call. One that is no address, HOST:PORT or URL
// passes, since its callers may know what it means, and so does port 0, which locks use.
func CheckEndpoint(endpoint string) error {
	if strings.ContainsFunc(endpoint, unicode.IsControl) || endpoint != strings.TrimSpace(endpoint) {
		return fmt.Errorf("the endpoint %.255q has a control character, or a space at one end", endpoint)
	}
	host, port, err := net.SplitHostPort(endpoint)
	if u, failure := url.Parse(endpoint); failure == nil && u.Host != "" {
		host, port, err = u.Hostname(), u.Port(), nil
	}
	if err != nil {
		host = strings.Trim(endpoint, "[]")
	}
	if ip, _ := netip.ParseAddr(host); host == "" && err == nil || ip.Unmap().WithZone("").IsUnspecified() {
		return fmt.Errorf("the endpoint %.255q is an address to listen on: give the host at which callers reach the instance", endpoint)
	}
	if _, err := strconv.ParseUint(port, 10, 16); errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("the endpoint %.255q has a port over 65535", endpoint)
	}
	return nil
}
