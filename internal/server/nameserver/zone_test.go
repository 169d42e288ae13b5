package nameserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/harborline/tideline/api"
)

type registry struct {
	services map[string][]*api.Registration
}

func (r registry) Discover(_ context.Context, request *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if request.GetService() == "app/down" {
		return nil, errors.New("the shard doesn't answer")
	}
	if prefix := request.GetPrefix(); prefix != "" {
		var all []*api.Registration
		for service := range r.services {
			if strings.HasPrefix(service, prefix) {
				all = append(all, &api.Registration{Service: service})
			}
		}
		return &api.DiscoverResponse{Instances: all}, nil
	}
	return &api.DiscoverResponse{Instances: r.services[request.GetService()]}, nil
}

func instances(n int) (list []*api.Registration) {
	for i := range n {
		list = append(list, &api.Registration{Instance: fmt.Sprint(i), Endpoint: fmt.Sprintf("10.0.%d.%d:80", i/256, i%256)})
	}
	return list
}

func testZone() *zone {
	z := &zone{domain: "tideline.", prefixes: []string{"app/"}}
	z.registry = registry{services: map[string][]*api.Registration{
		"app/api": {
			{Endpoint: "10.0.0.1:80"}, {Endpoint: "10.0.0.1:81"}, {Endpoint: "[::2]:82"}, {Endpoint: "10.0.0.3:80", Draining: true}, {},
		},
		"app/named": {{Endpoint: "10.0.0.1:80"}, {Endpoint: "db.example:5432"}},
		"app/odd": {
			{Endpoint: "10.0.0.1:80"}, {Endpoint: "https://db.example/"}, {Endpoint: "10.0.0.2"}, {Endpoint: ":80"},
			{Endpoint: "10.0.0.3 :80"}, {Endpoint: "0.0.0.0:80"}, {Endpoint: "[::]:80"}, {Endpoint: "10.0.0.4:http"},
		},
		"app/urls":            {{Endpoint: "http://10.0.0.1:80/a"}, {Endpoint: "[::2]"}, {Endpoint: "https://[::3]"}, {Endpoint: "10.0.0.2:80"}},
		"app/useless":         {{Endpoint: "https://db.example/"}, {Endpoint: "0.0.0.0:80"}},
		"app/OrderService":    instances(1),
		"app/api/_tcp/_db":    instances(2),
		"app/v1.2":            instances(1),
		"app/eu/shop":         instances(1),
		"app/shop.eu":         instances(2),
		"app/a.b/c.d":         instances(1),
		"app/1/2/3/4/5/6/7/8": instances(1),
		"app/large":           instances(100),
		"app/huge":            instances(5000),
		"app":                 instances(1),
		"secret":              instances(1),
	}}
	return z
}

func ask(name string, kind uint16, overUDP bool) *dns.Msg {
	z := testZone()
	return z.reply(context.Background(), new(dns.Msg).SetQuestion(name, kind), asker{overUDP: overUDP})
}

func TestAnswers(t *testing.T) {
	for _, c := range []struct {
		name string
		kind uint16
		want string
	}{
		{"api.app.tideline.", dns.TypeA, "NOERROR 10.0.0.1"},
		{"aPi.App.TIDELINE.", dns.TypeAAAA, "NOERROR ::2"},
		{"_db._tcp.named.app.tideline.", dns.TypeSRV, "NOERROR 1 1 5432 db.example., 1 1 80 ip--0a000001.tideline."},
		{"ip--0a000001.tideline.", dns.TypeA, "NOERROR 10.0.0.1"},
		{`v1\.2.app.tideline.`, dns.TypeA, "NOERROR 10.0.0.0"},
		{"nobody.app.tideline.", dns.TypeA, "NOERROR "},
		{"api.app.tideline.", dns.TypeTXT, "NOERROR "},

		// Each name is one service's.
		{"8.7.6.5.4.3.2.1.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0"},
		{"shop.eu.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0"},
		{"tl--shop-2eeu.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0, 10.0.0.1"},
		{`shop\.eu.app.tideline.`, dns.TypeA, "NOERROR 10.0.0.0, 10.0.0.1"},
		{"tl--c-2ed.tl--a-2eb.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0"},
		{"TL---oRDer-service.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0"},
		{"_db.tl---5ftcp.api.app.tideline.", dns.TypeA, "NOERROR 10.0.0.0, 10.0.0.1"},
		{"tl--api.app.tideline.", dns.TypeA, "NXDOMAIN "},
		{"tl--api-.app.tideline.", dns.TypeA, "NXDOMAIN "},
		{"eu/shop.app.tideline.", dns.TypeA, "NXDOMAIN "},

		// A name that may be meant for a live service gets neither its address nor an empty answer.
		{"v1.2.app.tideline.", dns.TypeA, "SERVFAIL "},
		{"c.d.a.b.app.tideline.", dns.TypeSRV, "SERVFAIL "},
		{"OrderService.app.tideline.", dns.TypeA, "SERVFAIL "},
		{"v1.3.app.tideline.", dns.TypeA, "NOERROR "},
		{strings.Repeat("a.", 100) + "app.tideline.", dns.TypeA, "NOERROR "},
		{strings.Repeat("a.", 100) + "tideline.", dns.TypeA, "NXDOMAIN "},

		// An odd endpoint hides no other.
		{"named.app.tideline.", dns.TypeA, "NOERROR 10.0.0.1"},
		{"odd.app.tideline.", dns.TypeSRV, "NOERROR 1 1 80 ip--0a000001.tideline."},
		{"odd.app.tideline.", dns.TypeA, "NOERROR 10.0.0.1, 10.0.0.2, 10.0.0.4"},
		{"odd.app.tideline.", dns.TypeAAAA, "NOERROR "},

		// An address counts however it is written.
		{"urls.app.tideline.", dns.TypeA, "NOERROR 10.0.0.1, 10.0.0.2"},
		{"urls.app.tideline.", dns.TypeAAAA, "NOERROR ::2, ::3"},
		{"urls.app.tideline.", dns.TypeSRV, "NOERROR 1 1 80 ip--0a000002.tideline."},

		// Never a short list, nor an empty one for a live service.
		{"down.app.tideline.", dns.TypeA, "SERVFAIL "},
		{"useless.app.tideline.", dns.TypeA, "SERVFAIL "},
		{"useless.app.tideline.", dns.TypeSRV, "SERVFAIL "},

		{"secret.tideline.", dns.TypeA, "NXDOMAIN "},
		{"tideline.", dns.TypeA, "NOERROR "},
		{"tideline.", dns.TypeSOA, "NOERROR tideline. tideline. 0 0 0 0 1"},
		{"tideline.", dns.TypeNS, "NOERROR tideline."},
		{"app.tideline.", dns.TypeA, "NOERROR "},
		{"_tcp.api.app.tideline.", dns.TypeA, "NOERROR "},
		{"_tcp.secret.tideline.", dns.TypeA, "NXDOMAIN "},
		{"api.app.example.", dns.TypeA, "REFUSED "},
	} {
		reply := ask(c.name, c.kind, true)
		var records []string
		for _, r := range reply.Answer {
			records = append(records, strings.TrimPrefix(r.String(), r.Header().String()))
		}
		slices.Sort(records)
		if got := dns.RcodeToString[reply.Rcode] + " " + strings.Join(records, ", "); got != c.want {
			t.Errorf("%s %s: got %q, want %q", c.name, dns.TypeToString[c.kind], got, c.want)
		}
	}
}

func TestALargeServiceFillsTheAnswer(t *testing.T) {
	for _, c := range []struct {
		name               string
		kind               uint16
		overUDP, truncated bool
		records            int
	}{
		{"large", dns.TypeA, true, true, 29},
		{"large", dns.TypeSRV, true, true, 11},
		{"large", dns.TypeA, false, false, 100},
		{"large", dns.TypeSRV, false, false, 100},
		{"huge", dns.TypeA, false, false, 4092}, // The mark takes the room of one more.
		{"huge", dns.TypeSRV, false, false, 1597},
	} {
		if reply := ask(c.name+".app.tideline.", c.kind, c.overUDP); reply.Truncated != c.truncated || len(reply.Answer) != c.records {
			t.Errorf("%+v: truncated is %v, with %d records", c, reply.Truncated, len(reply.Answer))
		}
	}
}

func addressesFor(t *testing.T, z *zone, from asker) (addrs []string) {
	for _, r := range z.reply(t.Context(), new(dns.Msg).SetQuestion("large.app.tideline.", dns.TypeA), from).Answer {
		addrs = append(addrs, r.(*dns.A).A.String())
	}
	slices.Sort(addrs)
	return addrs
}

func TestEachSocketKeepsItsShareOfALargeService(t *testing.T) {
	z, given := testZone(), map[string]int{}
	for port := range 1000 {
		from := asker{true, fmt.Sprint("10.1.0.1:", port)}
		share := addressesFor(t, z, from)
		if again := addressesFor(t, z, from); !slices.Equal(share, again) {
			t.Fatalf("%v got %v, and then %v", from, share, again)
		}
		for _, addr := range share {
			given[addr]++
		}
	}
	if counts := slices.Sorted(maps.Values(given)); len(counts) != 100 || counts[0] < 290/2 || counts[99] > 290*2 {
		t.Errorf("each address should be given about 290 times, not %v", counts)
	}
}

// A changingRegistry has 100 instances, of which each look-up since a cursor finds one more gone.
type changingRegistry struct{ whole, changes int }

func (r *changingRegistry) Discover(_ context.Context, request *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if request.Since != fmt.Sprint(r.changes) {
		r.whole++
		return &api.DiscoverResponse{Instances: instances(100), Cursor: fmt.Sprint(r.changes)}, nil
	}
	r.changes++
	return &api.DiscoverResponse{OnlyChanges: true, Removed: []string{fmt.Sprint(r.changes)}, Cursor: fmt.Sprint(r.changes)}, nil
}

func TestQueriesShareAViewOfALargeService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(changingRegistry)
		z := &zone{domain: "tideline.", prefixes: []string{"app/"}, registry: r}
		for round := range 3 {
			for range 50 {
				if got := len(addressesFor(t, z, asker{})); got != 100-round || r.whole != 1 || r.changes != round {
					t.Fatalf("round %d has %d addresses, after the look-ups %+v", round, got, r)
				}
			}
			time.Sleep(maxStaleness)
		}
		time.Sleep(viewKeptFor)
		if v, _ := z.views.find("app/large"); v != nil {
			t.Error("a view that nobody asks for is kept")
		}
	})
}

// exchange gives a packet to the zone as package dns does, and returns the reply's. It is nil if the packet makes no sense.
func exchange(t *testing.T, z *zone, packet []byte, overUDP bool) *dns.Msg {
	query, reply := new(dns.Msg), new(dns.Msg)
	if query.Unpack(packet) != nil {
		return nil
	}
	packet, err := z.reply(t.Context(), query, asker{overUDP: overUDP}).Pack()
	if err == nil {
		err = reply.Unpack(packet)
	}
	if err != nil || overUDP && len(packet) > maxUDPBytes {
		t.Fatalf("the reply to %v has %d bytes: %v", query, len(packet), err)
	}
	return reply
}

// packetFor returns a query for the address of the name with these labels.
func packetFor(labels ...string) []byte {
	packet := []byte{0, 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0}
	for _, label := range labels {
		packet = append(append(packet, byte(len(label))), label...)
	}
	return append(packet, 0, 0, byte(dns.TypeA), 0, dns.ClassINET)
}

func TestAHeaderWithoutItsQuestionIsRefused(t *testing.T) {
	if reply := exchange(t, testZone(), packetFor()[:12], true); reply.Rcode != dns.RcodeFormatError {
		t.Errorf("the reply is %v", reply)
	}
}

func TestEveryNameInLowerCaseIsFound(t *testing.T) {
	labels := []string{`a\046`, `a\`, `\.`, "café", strings.Repeat("@", 63)}
	for b := byte('!'); b <= '~'; b++ {
		if b != '/' { // It ends a part of a service's name, so it is in no label.
			labels = append(labels, strings.ToLower("a"+string(b)+"b"))
		}
	}
	for _, label := range labels {
		z := testZone()
		z.registry = registry{services: map[string][]*api.Registration{"app/" + label: instances(1)}}
		if reply := exchange(t, z, packetFor(label, "app", "tideline"), true); len(reply.Answer) != 1 {
			t.Errorf("app/%s has an instance, and the reply is %v", label, reply)
		}
	}
}

func TestAFailureSaysWhatToAskFor(t *testing.T) {
	reply := testZone().reply(t.Context(), new(dns.Msg).SetQuestion("OrderService.app.tideline.", dns.TypeA).SetEdns0(1232, false), asker{overUDP: true})
	if !strings.Contains(reply.String(), "For app/OrderService, ask for tl---order-service.app.tideline.") {
		t.Errorf("the reply is %v", reply)
	}
}

// A countingRegistry has no instances, and counts the listings of a prefix, which fail if it is told to.
type countingRegistry struct {
	listings int
	err      error
}

func (r *countingRegistry) Discover(_ context.Context, request *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if request.GetPrefix() == "" {
		return &api.DiscoverResponse{}, nil
	}
	r.listings++
	return &api.DiscoverResponse{}, r.err
}

func TestEmptyAnswersShareOneFreshListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(countingRegistry)
		z := zone{domain: "tideline.", prefixes: []string{"app/"}, registry: r}
		code := func(i int) int {
			return z.reply(t.Context(), new(dns.Msg).SetQuestion(fmt.Sprint("s", i, ".app.tideline."), dns.TypeA), asker{overUDP: true}).Rcode
		}
		for i := range 100 {
			if code(i) != dns.RcodeSuccess || r.listings != 1 {
				t.Fatalf("query %d failed, or made listing %d", i, r.listings)
			}
		}
		time.Sleep(maxStaleness + 1)
		r.err = errors.New("a shard doesn't answer")
		if code(0) != dns.RcodeServerFailure {
			t.Error("a service was called empty on a stale listing")
		}
	})
}

// FuzzNames wants each service's name to survive a resolver's change of case, and to lead back to it alone.
func FuzzNames(f *testing.F) {
	for _, service := range []string{"a/b", "web/shop.eu", "A//b-c/", "tl--a", "a/_tcp/_b", "ip--0a000001", "é.É", "a-2e.b"} {
		f.Add(service)
	}
	f.Fuzz(func(t *testing.T, service string) {
		name := nameOf(service)
		labels := strings.Split(name, ".")
		_, isAddress := addressIn(labels)
		if back, ok := serviceOf(labels); !ok || back != service || isAddress || strings.ContainsFunc(name, isCapital) || slices.ContainsFunc(labels, isProtocol) {
			t.Errorf("%q is %q, which leads to %q", service, name, back)
		}
	})
}

func FuzzPackets(f *testing.F) {
	f.Add(packetFor()[:12], true)
	for _, name := range []string{"api.app", "_db._tcp.named.app", "large.app", `v1\.2.app`, "ip--0a000001"} {
		for _, kind := range []uint16{dns.TypeA, dns.TypeSRV} {
			packet, _ := new(dns.Msg).SetQuestion(name+".tideline.", kind).SetEdns0(4096, false).Pack()
			f.Add(packet, kind == dns.TypeA)
		}
	}
	z := testZone()
	f.Fuzz(func(t *testing.T, packet []byte, overUDP bool) { exchange(t, z, packet, overUDP) })
}

// A lateRegistry's first answer has aged on its way, and lists an instance that has gone.
type lateRegistry struct {
	asked bool
}

func (r *lateRegistry) Discover(context.Context, *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if r.asked {
		return &api.DiscoverResponse{}, nil
	}
	r.asked = true
	return &api.DiscoverResponse{Instances: instances(1), StalenessMs: 1500}, nil
}

func TestAnAnswerThatAgedOnItsWayIsNotGiven(t *testing.T) {
	z := zone{domain: "tideline.", prefixes: []string{"app/"}, registry: new(lateRegistry)}
	if reply := z.reply(t.Context(), new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA), asker{overUDP: true}); reply.Rcode != dns.RcodeSuccess || len(reply.Answer) > 0 {
		t.Errorf("got %v", reply)
	}
}

// A slowRegistry takes a second over its second answer. By then, the service that was empty in its first has an instance.
type slowRegistry struct {
	asked int
}

func (r *slowRegistry) Discover(context.Context, *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	switch r.asked++; r.asked {
	case 1:
		return &api.DiscoverResponse{StalenessMs: 500}, nil
	case 2:
		time.Sleep(time.Second)
	}
	return &api.DiscoverResponse{Instances: instances(1)}, nil
}

func TestAnAnswerThatAgedWhileLookalikesWereListedIsNotGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := zone{domain: "tideline.", prefixes: []string{"app/"}, registry: new(slowRegistry)}
		if reply := z.reply(t.Context(), new(dns.Msg).SetQuestion("a.b.app.tideline.", dns.TypeA), asker{overUDP: true}); len(reply.Answer) != 1 {
			t.Errorf("got %v", reply)
		}
	})
}

func TestOnlyHAProxyIsNotToldThatAddressesAreLeftOut(t *testing.T) {
	for _, c := range []struct {
		asker     string
		offer     uint16
		truncated bool
	}{
		{"the C library, or nginx", 0, true},
		{"Go, or Unbound", 1232, true},
		{"Prometheus", 4096, true},
		{"HAProxy", 512, false},
		{"HAProxy as the docs set it up", 8192, false},
	} {
		query := new(dns.Msg).SetQuestion("huge.app.tideline.", dns.TypeA)
		if c.offer > 0 {
			query.SetEdns0(c.offer, false)
		}
		if reply := testZone().reply(t.Context(), query, asker{overUDP: true}); reply.Truncated != c.truncated || len(reply.Answer) < 28 {
			t.Errorf("%s: truncated is %v, with %d records", c.asker, reply.Truncated, len(reply.Answer))
		}
	}
}

func TestAResolverThatOffersWhatHAProxyDoesIsSentToTCP(t *testing.T) {
	for asks, change := range map[string]func(*dns.Msg){
		"for DNSSEC":        func(q *dns.Msg) { q.IsEdns0().SetDo() },
		"with a cookie":     func(q *dns.Msg) { q.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Cookie: "0123456789abcdef"}} },
		"with AD":           func(q *dns.Msg) { q.AuthenticatedData = true },
		"with CD":           func(q *dns.Msg) { q.CheckingDisabled = true },
		"without recursion": func(q *dns.Msg) { q.RecursionDesired = false },
	} {
		query := new(dns.Msg).SetQuestion("large.app.tideline.", dns.TypeA).SetEdns0(512, false)
		if change(query); !testZone().reply(t.Context(), query, asker{overUDP: true}).Truncated {
			t.Errorf("one that asks %s is not told", asks)
		}
	}
}

func TestAnAnswerSaysWhetherItIsPartial(t *testing.T) {
	for name, partial := range map[string]bool{"huge": true, "api": false} {
		for _, kind := range []uint16{dns.TypeA, dns.TypeSRV} {
			for _, offer := range []uint16{0, 512, 1232, 8192} {
				for overUDP, room := range map[bool]uint16{true: max(offer, dns.MinMsgSize), false: dns.MaxMsgSize} {
					query := new(dns.Msg).SetQuestion(name+".app.tideline.", kind)
					if offer > 0 {
						query.SetEdns0(offer, false)
					}
					reply := testZone().reply(t.Context(), query, asker{overUDP: overUDP})
					says := reply.Truncated || strings.Contains(fmt.Sprint(reply.Extra), "partial")
					if says != partial || reply.Truncated && !overUDP || reply.Len() > int(room) || len(reply.Answer) == 0 {
						t.Errorf("%v, offering %d, with room for %d: %d bytes, %v %v", query.Question, offer, room, reply.Len(), &reply.MsgHdr, reply.Extra)
					}
				}
			}
		}
	}
}

func TestThePlainSpellingOfAnEscapedPrefixIsNeverDenied(t *testing.T) {
	z := &zone{domain: "tideline.", prefixes: []string{"Shop/", "example.com/", "web/Api"}}
	z.registry = registry{services: map[string][]*api.Registration{
		"Shop/api": instances(1), "example.com/api": instances(1), "web/Api2/eu": instances(1), "shop/secret": instances(1),
	}}
	for name, want := range map[string]string{
		"api.shop": "SERVFAIL", "api.example.com": "SERVFAIL", "eu.api2.web": "SERVFAIL",
		// NXDOMAIN for a parent would deny its children too.
		"shop": "NOERROR", "com": "NOERROR", "example.com": "NOERROR", "api2.web": "NOERROR", "secret.shop": "NOERROR",
		"other.com": "NXDOMAIN", "workshop": "NXDOMAIN", "db.web": "NXDOMAIN",
	} {
		reply := z.reply(t.Context(), new(dns.Msg).SetQuestion(name+".tideline.", dns.TypeA), asker{})
		if got := dns.RcodeToString[reply.Rcode]; got != want || len(reply.Answer) > 0 {
			t.Errorf("%s gave %s and %v, want %s", name, got, reply.Answer, want)
		}
	}
}

func TestNoLengthOfAHostsNameSpoilsTheAnswer(t *testing.T) {
	for length, want := range map[int]int{253: 2, 254: 1, 255: 1, 256: 1} {
		host := strings.Repeat(strings.Repeat("a", 49)+".", 5) + strings.Repeat("b", length-250)
		z := testZone()
		z.registry = registry{services: map[string][]*api.Registration{"app/api": {{Endpoint: "10.0.0.1:80"}, {Endpoint: host + ":80"}}}}
		packed, err := z.reply(t.Context(), new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeSRV), asker{}).Pack()
		received := new(dns.Msg)
		if err = errors.Join(err, received.Unpack(packed)); err != nil || len(received.Answer) != want {
			t.Errorf("with a name of %d characters, the answer has %d records, %v", length, len(received.Answer), err)
		}
	}
}

// pausedOnce has its first answer ready when the node is paused, and every instance moves meanwhile.
type pausedOnce struct{ calls int }

func (r *pausedOnce) Discover(context.Context, *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if r.calls++; r.calls > 1 {
		return &api.DiscoverResponse{Instances: []*api.Registration{{Endpoint: "10.9.9.9:80"}}}, nil
	}
	time.Sleep(10 * time.Second)
	return &api.DiscoverResponse{Instances: instances(sharedFrom)}, nil
}

func TestAListFromBeforeAPauseIsNotFreshAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z, query := testZone(), new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA)
		z.registry = new(pausedOnce)
		go z.reply(t.Context(), query.Copy(), asker{})
		time.Sleep(10*time.Second + time.Millisecond)
		if answer := z.reply(t.Context(), query, asker{}).Answer; len(answer) != 1 {
			t.Errorf("the answer has %d records, want the one from after the pause", len(answer))
		}
	})
}

func TestNoServiceAddsARecordToTheNameOfAnAddress(t *testing.T) {
	z := &zone{domain: "tideline.", prefixes: []string{"i"}}
	z.registry = registry{services: map[string][]*api.Registration{"ip--0a000001": {{Endpoint: "[::9]:80"}}}}
	for name, want := range map[string]int{"ip--0a000001": 0, nameOf("ip--0a000001"): 1} {
		reply := z.reply(t.Context(), new(dns.Msg).SetQuestion(name+".tideline.", dns.TypeAAAA), asker{})
		if reply.Rcode != dns.RcodeSuccess || len(reply.Answer) != want {
			t.Errorf("got %v", reply)
		}
	}
}
