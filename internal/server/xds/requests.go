package xds

import (
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A request is what is kept of a DiscoveryRequest. Its nonce doesn't matter, since each has all the names
// that its caller wants. Nor does a rejection: the list would be the same if it were sent again.
type request struct {
	kind  string
	names []string
	// history is that of the last answer of this kind that the caller has taken, on any stream, or empty.
	history string
	// forAllTargets is set if the caller has one stream for its whole process. Only a stream's first request need say so.
	forAllTargets bool
}

// An inbox has the latest request of each kind that the stream has yet to take. A caller may read no further
// answer until it has written its acknowledgement, so requests must be read even while an answer waits.
type inbox struct {
	mu      sync.Mutex
	waiting []request
}

// put returns the bytes of the request that r has replaced.
func (in *inbox) put(r request) (freed int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	i := slices.IndexFunc(in.waiting, func(earlier request) bool { return earlier.kind == r.kind })
	if i < 0 {
		in.waiting = append(in.waiting, r)
		return 0
	}
	earlier := &in.waiting[i]
	freed = bytesOf(earlier.names) + len(r.history)
	earlier.names = r.names
	return freed
}

func (in *inbox) take() (requests []request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	requests, in.waiting = in.waiting, nil
	return requests
}

func (r request) bytes() int { return bytesOf(r.names) + len(r.history) }

func bytesOf(names []string) (bytes int) {
	for _, name := range names {
		bytes += nameBytes + len(name)
	}
	return bytes
}

// receive reads requests until the call ends.
func (s *stream) receive() error {
	for {
		r, err := s.next()
		if err != nil {
			return err
		}
		s.hold.Give(s.inbox.put(r))
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// next returns the next request, and has charged it.
func (s *stream) next() (request, error) {
	message, err := s.call.Recv()
	switch {
	case err != nil:
		return request{}, err
	case message.TypeUrl != endpointsKind && fixedResources[message.TypeUrl] == nil:
		return request{}, status.Errorf(codes.Unimplemented, "Tideline serves listeners, clusters and endpoints, and not %.200q", message.TypeUrl)
	case len(message.ResourceNames) > maxNames:
		return request{}, errTooManyNames
	}
	history, _, _ := strings.Cut(message.VersionInfo, "/")
	r := request{
		kind: message.TypeUrl, names: slices.Compact(slices.Sorted(slices.Values(message.ResourceNames))), history: strings.Clone(history),
		forAllTargets: strings.HasPrefix(message.GetNode().GetUserAgentName(), "gRPC Node"),
	}
	if !s.hold.Take(r.bytes()) {
		return request{}, errNoRoom
	}
	return r, nil
}
