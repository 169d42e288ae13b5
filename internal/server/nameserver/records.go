package nameserver

import (
	"cmp"
	"errors"
	"iter"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"

	"github.com/miekg/dns"

	"github.com/harborline/tideline/api"
)

// The registry takes any text as an endpoint, and DNS can carry only some. An answer leaves the
// others out, so that one odd instance doesn't hide the rest. If that leaves none, the query
// fails, since an empty answer would say that the service has no instances.
var (
	errNoHostAndPort = errors.New("no instance's endpoint is HOST:PORT")
	errNoAddress     = errors.New("no instance's endpoint has an IP address: ask for SRV")
)

// maxNameBytes counts the last dot. Package dns writes slightly longer names, which no resolver reads.
const maxNameBytes = 254

var hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

// endpoints are those of a service, by the type of record that carries them. Each list is in the order of a ring
// of hashes, and an answer that can't hold it all has the stretch that follows its asker's point.
type endpoints struct {
	any                bool
	targets            []target
	version4, version6 []target
}

// A target has a name and a port, or an address.
type target struct {
	point uint64
	name  string
	port  uint16
	addr  netip.Addr
}

func standingOf(in *api.Registration) api.Standing {
	return api.Standing{Draining: in.Draining, Unheard: in.Unheard, Lock: in.Lock, HeardAmong: in.HeardAmong, MarkedAt: in.MarkedAt}
}

// endpointsOf returns those of the offered instances that take new work, once each.
func endpointsOf(instances []*api.Registration) *endpoints {
	e := new(endpoints)
	for _, in := range api.Offered(instances, standingOf) {
		if !in.Draining && in.Endpoint != "" {
			e.add(in.Endpoint)
		}
	}
	for _, list := range []*[]target{&e.targets, &e.version4, &e.version6} {
		slices.SortFunc(*list, func(a, b target) int { return cmp.Compare(a.point, b.point) })
		*list = slices.Compact(*list)
	}
	return e
}

func (e *endpoints) add(endpoint string) {
	e.any = true
	host, _, _ := api.SplitEndpoint(endpoint)
	_, portText, _ := net.SplitHostPort(endpoint) // An SRV record would lose a URL's scheme and path.
	t, ok := targetOf(host)
	switch {
	case !ok:
		return
	case t.addr.Is4():
		e.version4 = append(e.version4, t)
	case t.addr.Is6():
		e.version6 = append(e.version6, t)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err == nil {
		t.port, t.point = uint16(port), api.RingPoint(endpoint)
		e.targets = append(e.targets, t)
	}
}

// targetOf fails for 0.0.0.0 and ::, at which a caller would reach its own machine.
func targetOf(host string) (t target, ok bool) {
	if addr, err := netip.ParseAddr(host); err == nil {
		addr = addr.Unmap().WithZone("")
		return target{point: api.RingPoint(string(addr.AsSlice())), addr: addr}, !addr.IsUnspecified()
	}
	_, ok = dns.IsDomainName(host)
	t.name = dns.Fqdn(host)
	return t, ok && len(t.name) <= maxNameBytes && hostName.MatchString(host)
}

// records returns those that answer a question of type SRV, A or AAAA, from a point of the ring on.
func (e *endpoints) records(q dns.Question, domain string, from uint64) (iter.Seq[dns.RR], error) {
	list := e.targets
	switch {
	case q.Qtype == dns.TypeSRV && e.any && len(list) == 0:
		return nil, errNoHostAndPort
	case q.Qtype == dns.TypeSRV:
	case e.any && len(e.version4)+len(e.version6) == 0:
		return nil, errNoAddress
	case q.Qtype == dns.TypeA:
		list = e.version4
	default:
		list = e.version6
	}
	first, _ := slices.BinarySearchFunc(list, from, func(t target, point uint64) int { return cmp.Compare(t.point, point) })
	return func(yield func(dns.RR) bool) {
		for i := range list {
			if !yield(list[(first+i)%len(list)].record(q, domain)) {
				return
			}
		}
	}, nil
}

func (t target) record(q dns.Question, domain string) dns.RR {
	switch h := header(q.Name, q.Qtype); {
	case q.Qtype == dns.TypeA:
		return &dns.A{Hdr: h, A: t.addr.AsSlice()}
	case q.Qtype == dns.TypeAAAA:
		return &dns.AAAA{Hdr: h, AAAA: t.addr.AsSlice()}
	case t.name == "":
		return &dns.SRV{Hdr: h, Priority: 1, Weight: 1, Port: t.port, Target: addressName(t.addr) + "." + domain}
	default:
		return &dns.SRV{Hdr: h, Priority: 1, Weight: 1, Port: t.port, Target: t.name}
	}
}

func header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: ttlSeconds}
}
