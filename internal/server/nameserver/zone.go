package nameserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/singleflight"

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
)

var (
	errNotPublished = errors.New("the name is not under a published prefix")
	// errNoAnswer stands for the registry's own error, which may name nodes. DNS has no credentials.
	errNoAnswer = errors.New("the registry gave no fresh answer")
	errTooLarge = errors.New("the answer is over 64 KB")
)

// A zone turns queries into look-ups.
type zone struct {
	domain   string
	prefixes []string
	registry Registry

	lookalikes atomic.Pointer[lookalikes]
	listing    singleflight.Group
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

	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var err error
	if reply.Answer, err = z.records(ctx, query.Question[0]); reply.Len() > dns.MaxMsgSize {
		reply.Answer, err = nil, errTooLarge
	}
	switch {
	case errors.Is(err, errNotPublished):
		reply.Rcode = dns.RcodeRefused
	case err != nil:
		reply.Rcode = dns.RcodeServerFailure
		explain(reply, err, room)
	case overUDP && reply.Len() > room:
		// With no records at all, a resolver that ignores the flag can't take part for the whole.
		reply.Answer, reply.Truncated = nil, true
	case len(reply.Answer) == 0:
		// Never NXDOMAIN, which would also deny every service whose name goes on from this one.
		reply.Ns = []dns.RR{&dns.SOA{Hdr: header(z.domain, dns.TypeSOA), Ns: z.domain, Mbox: z.domain, Minttl: ttlSeconds}}
	}
	reply.Authoritative = reply.Rcode == dns.RcodeSuccess
	return reply
}

// explain adds the cause of a failure as an extended error (RFC 8914), which dig prints, if it fits.
func explain(reply *dns.Msg, cause error, room int) {
	if edns := reply.IsEdns0(); edns != nil {
		edns.Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeOther, ExtraText: cause.Error()}}
		if reply.Len() > room {
			edns.Option = nil
		}
	}
}

func (z *zone) records(ctx context.Context, q dns.Question) ([]dns.RR, error) {
	name := dns.CanonicalName(q.Name)
	if q.Qclass != dns.ClassINET || !dns.IsSubDomain(z.domain, name) {
		return nil, errNotPublished
	}
	labels := labelsBefore(name, z.domain)
	if addr, ok := addressIn(labels); ok {
		return addressRecords(q, []netip.Addr{addr}), nil
	}
	service, ok := serviceOf(labels)
	if !ok || !slices.ContainsFunc(z.prefixes, func(prefix string) bool { return strings.HasPrefix(service, prefix) }) {
		return nil, errNotPublished
	}
	if q.Qtype != dns.TypeSRV && q.Qtype != dns.TypeA && q.Qtype != dns.TypeAAAA {
		return nil, nil
	}
	instances, err := z.instances(ctx, strings.Join(labels, "."), service)
	if err != nil {
		return nil, err
	}
	if q.Qtype == dns.TypeSRV {
		return serviceRecords(q, z.domain, endpointsOf(instances))
	}
	addrs, err := addressesOf(endpointsOf(instances))
	return addressRecords(q, addrs), err
}

// instances returns those of a service that was asked for by this name. It asks again
// if an answer has grown too stale on its way, since DNS can't say so.
func (z *zone) instances(ctx context.Context, name, service string) ([]*api.Registration, error) {
	for allowed := maxStaleness; ; allowed = 0 {
		listing, err := z.registry.Discover(ctx, &api.DiscoverRequest{
			Source: &api.DiscoverRequest_Service{Service: service}, MaxStalenessMs: uint32(allowed.Milliseconds()),
		})
		if err != nil {
			return nil, errNoAnswer
		}
		asOf := time.Now().Add(-time.Duration(min(listing.StalenessMs, math.MaxInt32)) * time.Millisecond)
		if len(listing.Instances) == 0 {
			other, err := z.lookalike(ctx, name, service)
			if err != nil {
				return nil, errNoAnswer
			}
			if other != "" {
				return nil, fmt.Errorf("%s has no instances. For %s, ask for %s.%s", service, other, nameOf(other), z.domain)
			}
		}
		if time.Since(asOf) <= maxStaleness {
			return listing.Instances, nil
		}
	}
}

// endpointsOf returns those of the instances that take new work, shuffled, because
// most programs use only the first.
func endpointsOf(instances []*api.Registration) (endpoints []string) {
	for _, in := range instances {
		if !in.Draining && in.Endpoint != "" {
			endpoints = append(endpoints, in.Endpoint)
		}
	}
	slices.Sort(endpoints)
	endpoints = slices.Compact(endpoints)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return endpoints
}
