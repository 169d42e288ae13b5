package xds

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/guard"
)

const (
	// maxNames is for each type of resource on one stream.
	maxNames = 1000
	// nameBytes is about what a stream keeps for a name, besides its text.
	nameBytes = 192
	// retryInterval is how often a stream looks again at a list that it has held back.
	retryInterval = 250 * time.Millisecond
)

var (
	errTooManyNames = status.Errorf(codes.InvalidArgument, "a stream may ask for %d services", maxNames)
	// An empty answer would tell Envoy to remove all its clusters or listeners.
	errWildcard = status.Error(codes.Unimplemented, "Tideline serves only what is asked for by name: give Envoy static clusters of type EDS, and no cds_config or lds_config")
)

type call = discoverypb.AggregatedDiscoveryService_StreamAggregatedResourcesServer

// A stream is one call. All but receive runs in the call's goroutine.
type stream struct {
	*Server
	call   call
	client *client.Client
	pass   *guard.Pass
	// hold is charged for the requests.
	hold *guard.Reservation
	// wake is the stream's channel among the readers of its feeds, and tells of requests too.
	wake  chan struct{}
	inbox inbox

	// asked has the latest request of each kind.
	asked    map[string]request
	services map[string]*subscription
	// cameFrom is the history of the first request for endpoints.
	cameFrom string
	// forAllTargets is set once the caller has said so, or has named a refused service beside another.
	forAllTargets bool
	answers       uint64
}

type subscription struct {
	feed  *feed
	since time.Time
	sent  *anypb.Any
}

// StreamAggregatedResources implements discoverypb.AggregatedDiscoveryServiceServer.
func (s *Server) StreamAggregatedResources(c call) error {
	return s.config.Follow(c.Context(), func(ctx context.Context, own *client.Client) error {
		st := &stream{
			Server: s, call: c, client: own, pass: guard.PassOf(ctx), hold: guard.NewWatchReservation(ctx),
			wake: make(chan struct{}, 1), asked: map[string]request{}, services: map[string]*subscription{},
		}
		defer st.hold.Close()
		defer st.keepOnly(nil)
		if err := st.serve(ctx); err != io.EOF {
			return err
		}
		return nil
	})
}

func (s *stream) serve(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(s.receive()) }()
	for {
		// A caller that has ended its side still gets the answers to what it had asked.
		ended := context.Cause(ctx)
		for _, r := range s.inbox.take() {
			if err := s.onRequest(r); err != nil {
				return err
			}
		}
		heldBack, err := s.sendLists()
		if err = cmp.Or(err, ended); err != nil {
			return err
		}
		var retry <-chan time.Time
		if heldBack {
			retry = time.After(retryInterval)
		}
		select {
		case <-s.wake:
		case <-retry:
		case <-ctx.Done():
			if cause := context.Cause(ctx); cause != io.EOF {
				return cause
			}
		}
	}
}

func (s *stream) onRequest(r request) error {
	s.forAllTargets = s.forAllTargets || r.forAllTargets
	before, hasAsked := s.asked[r.kind]
	if hasAsked && slices.Equal(r.names, before.names) {
		s.hold.Give(r.bytes())
		return nil
	}
	s.asked[r.kind] = r
	s.hold.Give(before.bytes())
	if r.kind == endpointsKind {
		if !hasAsked {
			s.cameFrom = r.history
		}
		return s.subscribe(r.names)
	}
	if !hasAsked && len(r.names) == 0 || slices.Contains(r.names, "*") {
		return errWildcard
	}
	return s.sendFixed(r)
}

// sendFixed answers a request for listeners or clusters. Those tell nothing but their names, and to leave one out would say that
// it has been deleted, though another node may serve it. So a name is refused when its endpoints are asked for.
// But a stream that is for refused names alone ends at once, which is how most of gRPC's resolvers show a reason.
func (s *stream) sendFixed(r request) error {
	answer := &discoverypb.DiscoveryResponse{TypeUrl: r.kind}
	var refusal error
	servesAny := s.forAllTargets
	for _, name := range r.names {
		err := s.allow(&s.pass.Rights, name)
		refusal, servesAny = cmp.Or(refusal, err), servesAny || err == nil
		if status.Code(err) != codes.InvalidArgument {
			answer.Resources = append(answer.Resources, pack(fixedResources[r.kind](name)))
		}
	}
	if !servesAny && refusal != nil {
		return refusal
	}
	s.forAllTargets = s.forAllTargets || refusal != nil
	return s.send(answer)
}

// subscribe refuses each name by itself. Envoy has one stream for all its clusters, and one wrong name shouldn't stop the rest.
func (s *stream) subscribe(names []string) error {
	s.keepOnly(names)
	refusals := &discoverypb.DiscoveryResponse{TypeUrl: endpointsKind}
	for _, name := range names {
		if s.services[name] != nil {
			continue
		}
		if err := s.allow(&s.pass.Rights, name); err != nil {
			refusals.ResourceErrors = append(refusals.ResourceErrors, &discoverypb.ResourceError{
				ResourceName: &discoverypb.ResourceName{Name: name}, ErrorDetail: status.Convert(err).Proto(),
			})
			continue
		}
		since := time.Now()
		f, err := s.join(source{s.client, name}, s.pass.Account, s.wake)
		if err != nil {
			return err
		}
		s.services[name] = &subscription{feed: f, since: since}
	}
	if len(refusals.ResourceErrors) == 0 {
		return nil
	}
	return s.send(refusals)
}

// keepOnly ends the subscriptions that are not among some sorted names.
func (s *stream) keepOnly(names []string) {
	maps.DeleteFunc(s.services, func(name string, sub *subscription) bool {
		_, kept := slices.BinarySearch(names, name)
		if !kept {
			s.leave(sub.feed, s.wake)
		}
		return !kept
	})
}

// sendLists gives each list an answer of its own, so that a caller which rejects one still takes the others.
func (s *stream) sendLists() (heldBack bool, _ error) {
	for _, sub := range s.services {
		switch l := sub.feed.latest.Load(); {
		case l == nil:
		case l.err != nil:
			return false, l.err
		case l.endpoints == sub.sent:
		case !sub.mayBeSent(l, time.Now(), s.cameFrom != "" && s.cameFrom != s.config.History()):
			heldBack = true
		default:
			sub.sent = l.endpoints
			if err := s.send(&discoverypb.DiscoveryResponse{TypeUrl: endpointsKind, Resources: []*anypb.Any{l.endpoints}}); err != nil {
				return false, err
			}
		}
	}
	return heldBack, nil
}

// mayBeSent is rule X1. fromElsewhere says that the caller has its lists from another cluster or history.
func (sub *subscription) mayBeSent(l *list, now time.Time, fromElsewhere bool) bool {
	switch {
	case now.Sub(l.asOf) > maxStaleness:
		return false
	case !l.empty || sub.sent != nil:
		return true
	case fromElsewhere: // A backup has no registrations, and a recovery may have lost some, though their holders still serve.
		return l.asOf.Sub(sub.since) >= settleTime
	default: // The caller may have a later list, from another node.
		return !l.asOf.Before(sub.since)
	}
}

func (s *stream) send(answer *discoverypb.DiscoveryResponse) error {
	s.answers++
	answer.Nonce = strconv.FormatUint(s.answers, 10)
	answer.VersionInfo = s.config.History() + "/" + answer.Nonce
	return s.call.Send(answer)
}
