package calls

import (
	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/protobuf/proto"
)

// An XDSRequest is one message of a call of XDS.
type XDSRequest = discoverypb.DiscoveryRequest

// XDS is the row of xDS's one stream. Package xds checks the right to each service that it names.
var XDS = &Call{
	Method:     discoverypb.AggregatedDiscoveryService_StreamAggregatedResources_FullMethodName,
	NewRequest: func() proto.Message { return new(XDSRequest) },
	Allow:      anyToken[any],
}
