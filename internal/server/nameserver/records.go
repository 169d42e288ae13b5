package nameserver

import (
	"errors"
	"net"
	"net/netip"
	"regexp"
	"strconv"

	"github.com/miekg/dns"
)

// The registry takes any text as an endpoint, and DNS can carry only some. An answer leaves the
// others out, so that one odd instance doesn't hide the rest. If that leaves none, the query
// fails, since an empty answer would say that the service has no instances.
var (
	errNoHostAndPort = errors.New("no instance's endpoint is HOST:PORT")
	errNoAddress     = errors.New("no instance's endpoint has an IP address: ask for SRV")
)

var hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

// serviceRecords returns an SRV record for each endpoint that is HOST:PORT.
func serviceRecords(q dns.Question, domain string, endpoints []string) (records []dns.RR, err error) {
	for _, endpoint := range endpoints {
		host, portText, splitErr := net.SplitHostPort(endpoint)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if target, ok := targetOf(host, domain); ok && splitErr == nil && portErr == nil {
			records = append(records, &dns.SRV{Hdr: header(q.Name, dns.TypeSRV), Priority: 1, Weight: 1, Port: uint16(port), Target: target})
		}
	}
	if len(records) == 0 && len(endpoints) > 0 {
		return nil, errNoHostAndPort
	}
	return records, nil
}

func targetOf(host, domain string) (name string, ok bool) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return addressName(addr.Unmap()) + "." + domain, isCallable(addr)
	}
	_, ok = dns.IsDomainName(host)
	return dns.Fqdn(host), ok && hostName.MatchString(host)
}

// isCallable is false for 0.0.0.0 and ::, at which a caller would reach its own machine.
func isCallable(addr netip.Addr) bool { return !addr.Unmap().IsUnspecified() }

// addressesOf returns the IP addresses in endpoints, with or without a port, once each.
func addressesOf(endpoints []string) (addrs []netip.Addr, err error) {
	seen := make(map[netip.Addr]bool)
	for _, host := range endpoints {
		if withoutPort, _, err := net.SplitHostPort(host); err == nil {
			host = withoutPort
		}
		if addr, err := netip.ParseAddr(host); err == nil && isCallable(addr) && !seen[addr.Unmap()] {
			seen[addr.Unmap()] = true
			addrs = append(addrs, addr.Unmap())
		}
	}
	if len(addrs) == 0 && len(endpoints) > 0 {
		return nil, errNoAddress
	}
	return addrs, nil
}

func addressRecords(q dns.Question, addrs []netip.Addr) (records []dns.RR) {
	for _, addr := range addrs {
		switch {
		case q.Qtype == dns.TypeA && addr.Is4():
			records = append(records, &dns.A{Hdr: header(q.Name, q.Qtype), A: addr.AsSlice()})
		case q.Qtype == dns.TypeAAAA && addr.Is6():
			records = append(records, &dns.AAAA{Hdr: header(q.Name, q.Qtype), AAAA: addr.AsSlice()})
		}
	}
	return records
}

func header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: ttlSeconds}
}
