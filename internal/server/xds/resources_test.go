package xds

import (
	"fmt"
	"strings"
	"testing"
	"time"

	endpointpb "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	listenerpb "github.com/envoyproxy/go-control-plane/envoy/config/listener/v3"
	managerpb "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/harborline/tideline/client"
)

// describe gives each locality as zone*weight, with its addresses.
func describe(all *endpointpb.ClusterLoadAssignment) string {
	var words []string
	for _, locality := range all.Endpoints {
		words = append(words, fmt.Sprintf("%s*%d", locality.Locality.Zone, locality.LoadBalancingWeight.Value))
		for _, e := range locality.LbEndpoints {
			socket := e.GetEndpoint().Address.GetSocketAddress()
			words = append(words, fmt.Sprintf("%s:%d", socket.Address, socket.GetPortValue()))
		}
	}
	return strings.Join(words, " ")
}

func TestEndpoints(t *testing.T) {
	type instances = []client.Instance
	in := func(zone string) map[string]string { return map[string]string{"zone": zone} }
	for name, c := range map[string]struct {
		instances instances
		want      string
	}{
		"none": {nil, ""},
		"zones": {instances{{Endpoint: "10.0.0.3:1", Meta: in("b")}, {Endpoint: "10.0.0.2:1", Meta: in("b")}, {Endpoint: "[2001:db8::1]:1", Meta: in("a")}, {Endpoint: "10.0.0.4:1"}},
			"*1 10.0.0.4:1 a*1 2001:db8::1:1 b*2 10.0.0.2:1 10.0.0.3:1"},
		"a repeat has the later registration's zone": {
			instances{{Endpoint: "10.0.0.1:1", Incarnation: 9, Meta: in("new")}, {Endpoint: "[::ffff:10.0.0.1]:01", Incarnation: 2, Meta: in("old")}}, "new*1 10.0.0.1:1"},
		"draining": {instances{{Endpoint: "10.0.0.1:1", Draining: true}, {Endpoint: "10.0.0.2:1"}}, "*1 10.0.0.2:1"},
		"unheard":  {instances{{Endpoint: "10.0.0.1:1", Unheard: true}, {Endpoint: "10.0.0.2:1"}}, "*1 10.0.0.2:1"},
		"all unheard, which is more likely a fault in the way": {instances{{Endpoint: "10.0.0.1:1", Unheard: true}}, "*1 10.0.0.1:1"},
		"odd endpoints": {instances{{}, {Endpoint: "host:1"}, {Endpoint: "10.0.0.1"}, {Endpoint: "10.0.0.1:0"}, {Endpoint: "0.0.0.0:1"}, {Endpoint: "[::]:1"},
			{Endpoint: "http://10.0.0.1:1/a"}, {Endpoint: "10.0.0.2:1"}}, "*1 10.0.0.2:1"},
		"a zone that is not UTF-8": {instances{{Endpoint: "10.0.0.1:1", Meta: in("\xff")}}, "\ufffd*1 10.0.0.1:1"},
	} {
		all := endpointsOf("web", c.instances)
		if err := all.ValidateAll(); describe(all) != c.want || err != nil || pack(all).TypeUrl != endpointsKind {
			t.Errorf("%s: got %q, %v, want %q", name, describe(all), err, c.want)
		}
	}
}

// These are the constraints in Envoy's .proto files, which Envoy checks too.
func TestFixedResourcesAreValid(t *testing.T) {
	for kind, of := range fixedResources {
		resource := of("payments/api")
		if err := resource.(interface{ ValidateAll() error }).ValidateAll(); err != nil || pack(resource).TypeUrl != kind {
			t.Errorf("%s: %v", kind, err)
		}
	}
	var manager managerpb.HttpConnectionManager
	if err := listenerOf("payments/api").(*listenerpb.Listener).ApiListener.ApiListener.UnmarshalTo(&manager); err != nil || manager.ValidateAll() != nil {
		t.Error(err, manager.ValidateAll())
	}
}

func TestRuleX1(t *testing.T) {
	const s = time.Second
	asked := time.Now()
	for name, c := range map[string]struct {
		// The times count from when the caller asked.
		asOf, now                        time.Duration
		empty, sentBefore, fromElsewhere bool
		want                             bool
	}{
		"fresh":                              {asOf: -2 * s, want: true},
		"stale":                              {asOf: s, now: 2*s + maxStaleness, sentBefore: true},
		"empty from before the caller asked": {asOf: -s, empty: true},
		"empty since":                        {asOf: s, now: s, empty: true, want: true},
		"emptied":                            {asOf: -s, empty: true, sentBefore: true, want: true},
		"after a restore":                    {asOf: s, now: s, fromElsewhere: true, want: true},
		"empty after a restore":              {asOf: s, now: s, empty: true, fromElsewhere: true},
		"empty long after a restore":         {asOf: settleTime, now: settleTime, empty: true, fromElsewhere: true, want: true},
		"filled and emptied after a restore": {asOf: s, now: s, empty: true, sentBefore: true, fromElsewhere: true, want: true},
	} {
		sub := subscription{since: asked}
		if c.sentBefore {
			sub.sent = new(anypb.Any)
		}
		if got := sub.mayBeSent(&list{empty: c.empty, asOf: asked.Add(c.asOf)}, asked.Add(c.now), c.fromElsewhere); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
