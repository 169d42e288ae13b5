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
	host, port, split := SplitEndpoint(endpoint)
	if ip, _ := netip.ParseAddr(host); host == "" && split || ip.Unmap().WithZone("").IsUnspecified() {
		return fmt.Errorf("the endpoint %.255q is an address to listen on: give the host at which callers reach the instance", endpoint)
	}
	if _, err := strconv.ParseUint(port, 10, 16); errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("the endpoint %.255q has a port over 65535", endpoint)
	}
	return nil
}

// SplitEndpoint splits a HOST:PORT or a URL. Any other endpoint is all host, but for its brackets.
func SplitEndpoint(endpoint string) (host, port string, split bool) {
	if strings.Contains(endpoint, "//") { // Parsing is slow, and DNS does this for whole services.
		if u, err := url.Parse(endpoint); err == nil && u.Host != "" {
			return u.Hostname(), u.Port(), true
		}
	}
	if host, port, err := net.SplitHostPort(endpoint); err == nil {
		return host, port, true
	}
	return strings.Trim(endpoint, "[]"), "", false
}
