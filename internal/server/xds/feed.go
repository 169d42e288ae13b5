package xds

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/guard"
)

const (
	// instanceBytes and itemBytes are about what a view keeps for an instance and an item of its metadata, besides their text.
	instanceBytes, itemBytes = 512, 64
	// Each change sends the whole list to every caller, so changes are gathered for leastGap, and for gapPerInstance of a large service.
	leastGap, gapPerInstance = 50 * time.Millisecond, 100 * time.Microsecond
)

var errNoRoom = status.Error(codes.ResourceExhausted, "the token follows too many services on this node: ask for fewer, or call another node")

// A source has the client of one token, so that no list passes from one token's rights and budget to another's.
type source struct {
	client  *client.Client
	service string
}

// explain returns the error with which a feed's streams end. Unless the token is at fault, another node may do better.
func (s source) explain(err error) error {
	if err == errNoRoom || errors.Is(err, client.ErrDenied) {
		return err
	}
	return status.Errorf(codes.Unavailable, "this node can't confirm the instances of %q, so call another: %v", s.service, err)
}

// A list is what a feed knows at one time. It is never modified.
type list struct {
	// endpoints stays the same pointer until they change.
	endpoints *anypb.Any
	empty     bool
	asOf      time.Time
	// err is set, and nothing else, once the feed has ended.
	err error
}

// A feed keeps one service's list current and encoded, for all the streams of one token.
type feed struct {
	source
	stop context.CancelCauseFunc
	// latest is nil until the first list.
	latest atomic.Pointer[list]
	// readers has a channel for each stream, which is signalled when the endpoints change or the feed ends.
	readers map[chan<- struct{}]struct{}
}

// join returns the feed of a source, which is started if need be. The reader must leave it.
func (s *Server) join(from source, account *guard.Account, reader chan<- struct{}) (*feed, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[from]
	if f == nil {
		ctx, stop := context.WithCancelCause(context.Background())
		hold := account.NewReservation(guard.Watches, func() { stop(errNoRoom) })
		if !hold.Take(guard.CallBytes) {
			stop(nil)
			return nil, errNoRoom
		}
		f = &feed{source: from, stop: stop, readers: map[chan<- struct{}]struct{}{}}
		s.feeds[from] = f
		go func() {
			defer hold.Close()
			err := s.follow(ctx, f, hold)
			s.publish(f, &list{err: from.explain(cmp.Or(context.Cause(ctx), err))})
		}()
	}
	f.readers[reader] = struct{}{}
	return f, nil
}

func (s *Server) leave(f *feed, reader chan<- struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(f.readers, reader); len(f.readers) == 0 {
		s.drop(f)
	}
}

// drop needs the lock.
func (s *Server) drop(f *feed) {
	if f.stop(nil); s.feeds[f.source] == f {
		delete(s.feeds, f.source)
	}
}

func (s *Server) publish(f *feed, l *list) {
	if before := f.latest.Swap(l); before != nil && before.endpoints == l.endpoints {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.err != nil {
		s.drop(f)
	}
	for reader := range f.readers {
		select {
		case reader <- struct{}{}:
		default:
		}
	}
}

// follow publishes a service's lists, and ends only with an error.
func (s *Server) follow(ctx context.Context, f *feed, hold *guard.Reservation) error {
	opening, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	view, err := f.client.View(opening, f.service)
	if err != nil {
		return err
	}
	defer view.Close()

	var latest list
	// encodedUntil is the view's channel from before the listing that latest was made of.
	var encodedUntil <-chan struct{}
	for {
		changed := view.Changed()
		listing := view.ListingWithUnheard()
		if err := view.Err(); err != nil {
			return err
		}
		if time.Since(listing.AsOf) > giveUpAfter {
			return fmt.Errorf("it has not heard from their shard for %v", giveUpAfter)
		}
		if view.Changed() != encodedUntil {
			endpoints := endpointsOf(f.service, listing.Instances)
			if encoded := pack(endpoints); !bytes.Equal(encoded.Value, latest.endpoints.GetValue()) {
				latest.endpoints, latest.empty = encoded, len(endpoints.Endpoints) == 0
			}
			if encodedUntil = changed; !hold.Resize(guard.CallBytes + heldBytes(listing.Instances) + len(latest.endpoints.Value)) {
				return errNoRoom
			}
		}
		latest.asOf = listing.AsOf
		s.publish(f, new(latest))

		gathered := time.After(min(leastGap+time.Duration(len(listing.Instances))*gapPerInstance, lookInterval))
		select {
		case <-changed:
			<-gathered
		case <-time.After(lookInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func heldBytes(instances []client.Instance) (total int) {
	for _, in := range instances {
		total += instanceBytes + len(in.Service) + len(in.Name) + len(in.Endpoint)
		for key, value := range in.Meta {
			total += itemBytes + len(key) + len(value)
		}
	}
	return total
}
