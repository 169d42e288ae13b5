package nameserver

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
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
	// maxUDPBytes is for those who offer that much, as HAProxy can. Resolvers offer 1,232, which no network fragments.
	maxUDPBytes = 8192
)

var (
	errOtherZone    = errors.New("the name is not under the domain")
	errNotPublished = errors.New("the name is not under a published prefix")
	// errNoAnswer stands for the registry's own error, which may name nodes. DNS has no credentials.
	errNoAnswer = errors.New("the registry gave no fresh answer")
)

// A zone turns queries into look-ups.
type zone struct {
	domain   string
	prefixes []string
	registry Registry

	waiting    waitingRoom
	views      views
	lookalikes atomic.Pointer[lookalikes]
	listing    flights[*lookalikes]
}

// An asker is where a query came from.
type asker struct {
	overUDP bool
	// socket is its address and port, which pick its share of a service that is too large for one answer. A load
	// balancer keeps its socket, and so its share. A resolver that asks for many programs takes a new port each time.
	socket string
}

// reply answers a query. Package dns has checked only that its header announces one question.
func (z *zone) reply(ctx context.Context, query *dns.Msg, from asker) *dns.Msg {
	if len(query.Question) != 1 {
		return new(dns.Msg).SetRcodeFormatError(query)
	}
	reply := new(dns.Msg).SetReply(query)
	reply.Compress = true
	room := dns.MinMsgSize
	if edns := query.IsEdns0(); edns != nil {
		reply.SetEdns0(maxUDPBytes, false)
		if edns.Version() != 0 {
			reply.Rcode = dns.RcodeBadVers
			return reply
		}
		room = min(max(int(edns.UDPSize()), room), maxUDPBytes)
	}
	if !from.overUDP {
		room = dns.MaxMsgSize
	}

	strip(query)
	ctx, leave := z.waiting.enter(ctx)
	defer leave()
	switch records, err := z.records(ctx, query.Question[0], from); {
	case errors.Is(err, errOtherZone):
		reply.Rcode = dns.RcodeRefused
		return reply
	case errors.Is(err, errNotPublished):
		reply.Rcode = dns.RcodeNameError // Any other error would stop a resolver from trying the rest of its search list.
	case err != nil:
		reply.Rcode = dns.RcodeServerFailure
		explain(reply, err, room)
		return reply
	case fit(reply, records, room):
	case from.overUDP && !dropsTruncated(query):
		reply.Truncated = true // That sends resolvers to TCP for the rest.
	default:
		markPartial(reply)
		fit(reply, records, room)
	}
	if reply.Authoritative = true; len(reply.Answer) == 0 && !reply.Truncated {
		reply.Ns = []dns.RR{z.authority()}
	}
	return reply
}

// dropsTruncated reports whether a query looks like HAProxy's for addresses. That drops a truncated answer, and doesn't
// try TCP. It offers 512 bytes with EDNS by default, and is usually set to 8,192. It asks for recursion, and nothing else.
func dropsTruncated(query *dns.Msg) bool {
	edns := query.IsEdns0()
	if edns == nil || edns.Do() || len(edns.Option) > 0 || !query.RecursionDesired || query.AuthenticatedData || query.CheckingDisabled {
		return false
	}
	return query.Question[0].Qtype != dns.TypeSRV && (edns.UDPSize() == dns.MinMsgSize || edns.UDPSize() == maxUDPBytes)
}

// markPartial is for where the truncation flag would cost the whole answer: in HAProxy, and over TCP in nginx.
func markPartial(reply *dns.Msg) {
	const mark = "partial"
	if edns := reply.IsEdns0(); edns != nil {
		edns.Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeOther, ExtraText: mark}}
	} else {
		reply.Extra = []dns.RR{&dns.TXT{Hdr: header(reply.Question[0].Name, dns.TypeTXT), Txt: []string{mark}}}
	}
}

func (z *zone) authority() dns.RR {
	return &dns.SOA{Hdr: header(z.domain, dns.TypeSOA), Ns: z.domain, Mbox: z.domain, Minttl: ttlSeconds}
}

func only(records ...dns.RR) iter.Seq[dns.RR] { return slices.Values(records) }

// explain adds the cause of a failure as an extended error (RFC 8914), which dig prints, if it fits.
func explain(reply *dns.Msg, cause error, room int) {
	if edns := reply.IsEdns0(); edns != nil {
		edns.Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeOther, ExtraText: cause.Error()}}
		if reply.Len() > room {
			edns.Option = nil
		}
	}
}

// records returns none, and no error, for a name that has no such records. That goes for an empty service
// and for the parents of a prefix, since NXDOMAIN would also deny every service whose name goes on from theirs.
func (z *zone) records(ctx context.Context, q dns.Question, from asker) (iter.Seq[dns.RR], error) {
	name := dns.CanonicalName(q.Name)
	if q.Qclass != dns.ClassINET || !dns.IsSubDomain(z.domain, name) {
		return nil, errOtherZone
	}
	labels := labelsBefore(name, z.domain)
	addr, isAddress := addressIn(labels)
	service, isService := serviceOf(labels)
	published := isService && slices.ContainsFunc(z.prefixes, func(prefix string) bool { return strings.HasPrefix(service, prefix) })
	switch {
	case len(labels) == 0 && q.Qtype == dns.TypeSOA:
		return only(z.authority()), nil
	case len(labels) == 0 && q.Qtype == dns.TypeNS:
		return only(&dns.NS{Hdr: header(z.domain, dns.TypeNS), Ns: z.domain}), nil
	case isAddress && (q.Qtype == dns.TypeA && addr.Is4() || q.Qtype == dns.TypeAAAA && addr.Is6()):
		return only(target{addr: addr}.record(q, z.domain)), nil
	case isAddress:
		return only(), nil
	case !published && z.mayMeanPublished(strings.Join(labels, ".")):
		return only(), z.checkLookalike(ctx, strings.Join(labels, "."), service)
	case !published && !z.isParent(labels):
		return nil, errNotPublished
	case !published || q.Qtype != dns.TypeSRV && q.Qtype != dns.TypeA && q.Qtype != dns.TypeAAAA:
		return only(), nil
	}
	endpoints, err := z.endpoints(ctx, strings.Join(labels, "."), service)
	if err != nil {
		return nil, err
	}
	return endpoints.records(q, z.domain, api.RingPoint(from.socket))
}

// isParent reports whether there may be published names below the one with these labels.
func (z *zone) isParent(labels []string) bool {
	if len(labels) > 1 && isProtocol(labels[0]) { // It is on the way to _port._tcp.
		labels = labels[1:]
	}
	service, ok := serviceOf(labels)
	return len(labels) == 0 || ok && slices.ContainsFunc(z.prefixes, func(prefix string) bool {
		return strings.HasPrefix(prefix, service+"/") || strings.HasPrefix(service, prefix)
	})
}

// endpoints returns those of a service that was asked for by this name. It asks again
// if an answer has grown too stale on its way, since DNS can't say so.
func (z *zone) endpoints(ctx context.Context, name, service string) (*endpoints, error) {
	for allowed := maxStaleness; ; allowed = 0 {
		r, err := z.rosterOf(ctx, service, allowed)
		if err != nil {
			return nil, errNoAnswer
		}
		if r.empty {
			if err := z.checkLookalike(ctx, name, service); err != nil {
				return nil, err
			}
		}
		if time.Since(r.asOf) <= maxStaleness {
			return r.endpoints, nil
		}
	}
}
