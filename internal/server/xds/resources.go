package xds

import (
	"maps"
	"net/netip"
	"slices"

	clusterpb "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"
	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	endpointpb "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	listenerpb "github.com/envoyproxy/go-control-plane/envoy/config/listener/v3"
	routepb "github.com/envoyproxy/go-control-plane/envoy/config/route/v3"
	routerpb "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/router/v3"
	managerpb "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/harborline/tideline/client"
)

// The kinds of resource, by their type URLs. Each resource has its service's name.
const (
	listenerKind  = "type.googleapis.com/envoy.config.listener.v3.Listener"
	clusterKind   = "type.googleapis.com/envoy.config.cluster.v3.Cluster"
	endpointsKind = "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment"
)

// zoneKey is the item of an instance's metadata that gives its locality.
const zoneKey = "zone"

// fixedResources are the steps by which gRPC gets from a target to its endpoints. They follow from the name alone.
var fixedResources = map[string]func(service string) proto.Message{listenerKind: listenerOf, clusterKind: clusterOf}

func listenerOf(service string) proto.Message {
	everyCall := &routepb.Route{
		Match:  &routepb.RouteMatch{PathSpecifier: &routepb.RouteMatch_Prefix{}},
		Action: &routepb.Route_Route{Route: &routepb.RouteAction{ClusterSpecifier: &routepb.RouteAction_Cluster{Cluster: service}}},
	}
	return &listenerpb.Listener{Name: service, ApiListener: &listenerpb.ApiListener{ApiListener: pack(&managerpb.HttpConnectionManager{
		StatPrefix: service,
		RouteSpecifier: &managerpb.HttpConnectionManager_RouteConfig{RouteConfig: &routepb.RouteConfiguration{
			Name:         service,
			VirtualHosts: []*routepb.VirtualHost{{Name: service, Domains: []string{"*"}, Routes: []*routepb.Route{everyCall}}},
		}},
		HttpFilters: []*managerpb.HttpFilter{{Name: "router", ConfigType: &managerpb.HttpFilter_TypedConfig{TypedConfig: pack(&routerpb.Router{})}}},
	})}}
}

func clusterOf(service string) proto.Message {
	sameStream := &corepb.ConfigSource{ResourceApiVersion: corepb.ApiVersion_V3, ConfigSourceSpecifier: &corepb.ConfigSource_Ads{Ads: &corepb.AggregatedConfigSource{}}}
	return &clusterpb.Cluster{
		Name:                 service,
		ClusterDiscoveryType: &clusterpb.Cluster_Type{Type: clusterpb.Cluster_EDS},
		EdsClusterConfig:     &clusterpb.Cluster_EdsClusterConfig{EdsConfig: sameStream},
	}
}

// endpointsOf returns those of the offered instances that take new work. gRPC rejects a whole list for one host name, or for an
// address that it has twice, as after a restart under a new name. It picks a locality by weight, so that is its number of endpoints.
func endpointsOf(service string, instances []client.Instance) *endpointpb.ClusterLoadAssignment {
	byAddress := map[netip.AddrPort]client.Instance{}
	for _, in := range client.Offered(instances) {
		address, ok := addressOf(in.Endpoint)
		if ok && !in.Draining && in.Incarnation >= byAddress[address].Incarnation {
			byAddress[address] = in
		}
	}
	byZone := map[string][]*endpointpb.LbEndpoint{}
	for _, address := range slices.SortedFunc(maps.Keys(byAddress), netip.AddrPort.Compare) {
		zone := string([]rune(byAddress[address].Meta[zoneKey])) // Protobuf encodes only UTF-8.
		byZone[zone] = append(byZone[zone], endpointAt(address))
	}
	all := &endpointpb.ClusterLoadAssignment{ClusterName: service}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		all.Endpoints = append(all.Endpoints, &endpointpb.LocalityLbEndpoints{
			Locality: &corepb.Locality{Zone: zone}, LoadBalancingWeight: wrapperspb.UInt32(uint32(len(byZone[zone]))), LbEndpoints: byZone[zone],
		})
	}
	return all
}

// addressOf fails for all but IP:PORT, and for 0.0.0.0 and ::, at which a caller would reach its own machine.
func addressOf(endpoint string) (netip.AddrPort, bool) {
	parsed, err := netip.ParseAddrPort(endpoint)
	ip := parsed.Addr().Unmap().WithZone("")
	return netip.AddrPortFrom(ip, parsed.Port()), err == nil && parsed.Port() != 0 && !ip.IsUnspecified()
}

func endpointAt(address netip.AddrPort) *endpointpb.LbEndpoint {
	socket := &corepb.SocketAddress{Address: address.Addr().String(), PortSpecifier: &corepb.SocketAddress_PortValue{PortValue: uint32(address.Port())}}
	return &endpointpb.LbEndpoint{HostIdentifier: &endpointpb.LbEndpoint_Endpoint{
		Endpoint: &endpointpb.Endpoint{Address: &corepb.Address{Address: &corepb.Address_SocketAddress{SocketAddress: socket}}},
	}}
}

func pack(m proto.Message) *anypb.Any {
	packed, err := anypb.New(m)
	if err != nil {
		panic(err) // Only text that is not UTF-8 fails, and names have been checked.
	}
	return packed
}
