package resolver

import (
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"google.golang.org/grpc/resolver"
)

// A lastList is the endpoints that a connection was last given. It outlasts the connection's resolvers, but not the connection.
type lastList = atomic.Pointer[[]resolver.Endpoint]

// lastLists has a *lastList for each connection.
var lastLists sync.Map

type connection struct {
	recorder weak.Pointer[byte]
	source
}

// lastListOf returns that of the connection which a resolver is being built for. gRPC doesn't name it, but gives
// all of a connection's resolvers the same recorder of metrics, which no other has, and which goes with it.
func lastListOf(s source, options resolver.BuildOptions) *lastList {
	recorder := reflect.ValueOf(options.MetricsRecorder)
	if recorder.Kind() != reflect.Pointer || recorder.IsNil() || recorder.Elem().Type().Size() == 0 {
		return new(lastList)
	}
	identity := (*byte)(recorder.UnsafePointer())
	key := connection{weak.Make(identity), s}
	list, known := lastLists.LoadOrStore(key, new(lastList))
	if !known {
		runtime.AddCleanup(identity, func(key connection) { lastLists.Delete(key) }, key)
	}
	return list.(*lastList)
}
