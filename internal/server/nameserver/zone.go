package nameserver

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/harborline/tideline/api"
)

const (
	maxStaleness = time.Second
	// lookupTimeout is shorter than the 5 s after which resolvers give up.
	lookupTimeout = 2 * time.Second
	// ttlSeconds is how long an answer, or the lack of one, may be cached.
	ttlSeconds = 1
	// maxUDPBytes fits in a packet on any network.
	maxUDPBytes = 1232
	// addressLabel and an address in hexadecimal make a name for that address,
	// since an SRV record can point only to a name.
	addressLabel = "ip--"
	// maxServices bounds the look-ups for one query. It covers five labels beyond a prefix.
	maxServices = 16
)

var (
	errNotPublished = errors.New("the name is not under a published prefix")
	errAmbiguous    = errors.New("the name may be that of more than one service")
)

// A zone turns queries into look-ups.
type zone struct {
	domain   string
	prefixes []string
	registry api.TidelineClient
}

// reply answers a query. Package dns has checked only that its header announces one question.
func (z *zone) reply(ctx context.Context, query *dns.Msg, overUDP bool) *dns.Msg {
	if len(query.Question) != 1 {
		return new(dns.Msg).SetRcodeFormatError(query)
	}
	reply := new(dns.Msg).SetReply(query)
	reply.Compress = true
	room := dns.MinMsgSize
	if edns := query.IsEdns0(); edns != nil {
		reply.SetEdns0(maxUDPBytes, false)
		room = min(max(int(edns.UDPSize()), room), maxUDPBytes)
	}

	records, err := z.records(ctx, query.Question[0])
	switch reply.Answer = records; {
	case errors.Is(err, errNotPublished):
		reply.Rcode = dns.RcodeRefused
	case err != nil || reply.Len() > dns.MaxMsgSize:
		reply.Answer, reply.Rcode = nil, dns.RcodeServerFailure
	case overUDP && reply.Len() > room:
		// With no records at all, a resolver that ignores the flag can't take part for the whole.
		reply.Answer, reply.Truncated = nil, true
	case len(records) == 0:
		// Never NXDOMAIN, which would also deny every service whose name goes on from this one.
		reply.Ns = []dns.RR{&dns.SOA{Hdr: header(z.domain, dns.TypeSOA), Ns: z.domain, Mbox: z.domain, Minttl: ttlSeconds}}
	}
	reply.Authoritative = reply.Rcode == dns.RcodeSuccess
	return reply
}

func (z *zone) records(ctx context.Context, q dns.Question) ([]dns.RR, error) {
	name := dns.CanonicalName(q.Name)
	if q.Qclass != dns.ClassINET || !dns.IsSubDomain(z.domain, name) {
		return nil, errNotPublished
	}
	labels := dns.SplitDomainName(name)
	labels = labels[:len(labels)-dns.CountLabel(z.domain)]
	if addr, ok := addressIn(labels); ok {
		return addressRecords(q, []netip.Addr{addr}), nil
	}

	services := z.servicesIn(labels)
	if len(services) == 0 {
		return nil, errNotPublished
	}
	if q.Qtype != dns.TypeSRV && q.Qtype != dns.TypeA && q.Qtype != dns.TypeAAAA {
		return nil, nil
	}
	endpoints, err := z.endpoints(ctx, services)
	if err != nil {
		return nil, err
	}
	if q.Qtype == dns.TypeSRV {
		return z.serviceRecords(q, endpoints)
	}
	addrs, err := addressesOf(endpoints)
	return addressRecords(q, addrs), err
}

// servicesIn returns the published services that the labels before the domain may name, since a
// dot stands for a slash or for itself. The one with only slashes is first, and it stops at one more
// than maxServices. It ignores a leading _port._tcp, which many programs add to an SRV query.
func (z *zone) servicesIn(labels []string) (services []string) {
	if len(labels) > 2 && strings.HasPrefix(labels[0], "_") && (labels[1] == "_tcp" || labels[1] == "_udp") {
		labels = labels[2:]
	}
	var texts []string
	for _, label := range labels {
		texts = append(texts, unescape(label))
	}
	// extend goes on from the start of a service's name, with a part made of the last labels.
	var extend func(start string, labels []string)
	extend = func(start string, labels []string) {
		for i := len(labels) - 1; i >= 0 && len(services) <= maxServices; i-- {
			switch name := start + strings.Join(labels[i:], "."); {
			case i == 0 && z.publishes(name):
				services = append(services, name)
			case i > 0 && z.publishesUnder(name+"/"):
				extend(name+"/", labels[:i])
			}
		}
	}
	extend("", texts)
	return services
}

func (z *zone) publishes(service string) bool {
	return slices.ContainsFunc(z.prefixes, func(prefix string) bool { return strings.HasPrefix(service, prefix) })
}

// publishesUnder reports whether any name that begins with start is published.
func (z *zone) publishesUnder(start string) bool {
	return z.publishes(start) || slices.ContainsFunc(z.prefixes, func(prefix string) bool { return strings.HasPrefix(prefix, start) })
}

// unescape returns the bytes that a label had in the packet. Package dns writes those
// that mean something in a zone file with a backslash, and those beyond ASCII as numbers.
func unescape(label string) string {
	var packed [1 + 63 + 1]byte // A length, the longest label, and the root.
	if _, err := dns.PackDomainName(label+".", packed[:], 0, nil, false); err != nil {
		return label
	}
	return string(packed[1 : 1+packed[0]])
}

func addressIn(labels []string) (netip.Addr, bool) {
	if len(labels) != 1 {
		return netip.Addr{}, false
	}
	digits, ok := strings.CutPrefix(labels[0], addressLabel)
	raw, err := hex.DecodeString(digits)
	if !ok || err != nil {
		return netip.Addr{}, false
	}
	return netip.AddrFromSlice(raw)
}

// endpoints returns those of the instances that take new work, shuffled, because
// most programs use only the first.
func (z *zone) endpoints(ctx context.Context, services []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	instances, err := z.freshInstances(ctx, services)
	if err != nil {
		return nil, err
	}
	var endpoints []string
	for _, in := range instances {
		if !in.Draining && in.Endpoint != "" {
			endpoints = append(endpoints, in.Endpoint)
		}
	}
	slices.Sort(endpoints)
	endpoints = slices.Compact(endpoints)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return endpoints, nil
}

// freshInstances asks again if an answer has grown too stale on its way, since DNS can't say so.
func (z *zone) freshInstances(ctx context.Context, services []string) ([]*api.Registration, error) {
	for allowed := maxStaleness; ; allowed = 0 {
		instances, asOf, err := z.instances(ctx, services, allowed)
		if err != nil || time.Since(asOf) <= maxStaleness {
			return instances, err
		}
	}
}

// instances returns those of the one service that has any, and the time of the stalest answer.
func (z *zone) instances(ctx context.Context, services []string, allowed time.Duration) (found []*api.Registration, asOf time.Time, err error) {
	asOf = time.Now()
	for _, service := range services[:min(len(services), maxServices)] {
		listing, err := z.registry.Discover(ctx, &api.DiscoverRequest{
			Source: &api.DiscoverRequest_Service{Service: service}, MaxStalenessMs: uint32(allowed.Milliseconds()),
		})
		if err != nil {
			return nil, asOf, err
		}
		if at := time.Now().Add(-time.Duration(min(listing.StalenessMs, math.MaxInt32)) * time.Millisecond); at.Before(asOf) {
			asOf = at
		}
		if len(listing.Instances) > 0 {
			if found != nil {
				return nil, asOf, errAmbiguous
			}
			found = listing.Instances
		}
	}
	if found == nil && len(services) > maxServices {
		return nil, asOf, errAmbiguous
	}
	return found, asOf, nil
}

func (z *zone) serviceRecords(q dns.Question, endpoints []string) (records []dns.RR, err error) {
	for _, endpoint := range endpoints {
		host, portText, splitErr := net.SplitHostPort(endpoint)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		target := dns.Fqdn(host)
		if addr, err := netip.ParseAddr(host); err == nil {
			target = addressLabel + hex.EncodeToString(addr.Unmap().AsSlice()) + "." + z.domain
		}
		if _, ok := dns.IsDomainName(target); !ok || host == "" || splitErr != nil || portErr != nil {
			return nil, fmt.Errorf("the endpoint %q is not HOST:PORT", endpoint)
		}
		records = append(records, &dns.SRV{Hdr: header(q.Name, dns.TypeSRV), Priority: 1, Weight: 1, Port: uint16(port), Target: target})
	}
	return records, nil
}

// addressesOf fails if an endpoint has a host name, rather than leave it out.
func addressesOf(endpoints []string) ([]netip.Addr, error) {
	var addrs []netip.Addr
	seen := make(map[netip.Addr]bool)
	for _, endpoint := range endpoints {
		addrPort, err := netip.ParseAddrPort(endpoint)
		if err != nil {
			return nil, err
		}
		if addr := addrPort.Addr().Unmap(); !seen[addr] {
			addrs, seen[addr] = append(addrs, addr), true
		}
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
