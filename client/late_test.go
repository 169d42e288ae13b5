package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
)

// A stallingConn calls stall before it sends a write.
type stallingConn struct {
	net.Conn
	stall func()
}

func (c stallingConn) Write(p []byte) (int, error) {
	for payload, rest, err := frame.Cut(p, len(p)); err == nil && len(payload) > 0; payload, rest, err = frame.Cut(rest, len(p)) {
		if r := new(api.Request); r.UnmarshalVT(payload) == nil && r.Write != nil {
			c.stall()
		}
	}
	return c.Conn.Write(p)
}

// Each call is given up while its write is held back. That arrives once another client has made the later call.
func TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys(t *testing.T) {
	ctx, other := connect(t, client.Config{})
	type story struct {
		late func(context.Context) error
		// later makes its call, and returns what tells whether that still stands.
		later func() (stands func() bool)
	}
	failure := func(_ client.Ack, err error) error { return err }
	discard := func(c *client.Client, group string) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := c.DiscardParked(ctx, group, client.ParkedFilter{})
			return err
		}
	}
	for what, begin := range map[string]func(c *client.Client, name string) story{
		"a deletion": func(c *client.Client, name string) story {
			return story{func(ctx context.Context) error { return failure(c.DeleteStream(ctx, name, nil)) }, func() func() bool {
				must(other.Append(ctx, name, []byte("new")))
				return func() bool { return len(must(other.ReadLast(ctx, name, 1, 0)).Events) == 1 }
			}}
		},
		"a new key": func(c *client.Client, name string) story {
			ifAbsent := client.PutOptions{IfRevision: new(uint64)}
			return story{func(ctx context.Context) error { return failure(c.Put(ctx, name, []byte("late"), ifAbsent)) }, func() func() bool {
				must(other.Delete(ctx, name, client.PutOptions{}))
				return func() bool { return must(other.LoadCursor(ctx, name)) == "" }
			}}
		},
		"a registration that names an incarnation": func(c *client.Client, name string) story {
			in := client.Instance{Service: name, Name: "a", TTL: time.Hour}
			replacing := client.RegisterOptions{Replaces: new(must(c.RegisterOnce(ctx, in, false)).Incarnation())}
			return story{func(ctx context.Context) error { return failure(c.RegisterWith(ctx, in, replacing)) }, func() func() bool {
				must(other.DrainInstance(ctx, name, "a", true))
				return func() bool { return must(other.FindInstance(ctx, name, "a")).Drained }
			}}
		},
		"a fence's removal": func(c *client.Client, name string) story {
			fence := client.KeptFence{Name: name, Fence: client.Fence{Lock: "job", Token: 5}}
			must(c.RaiseFence(ctx, fence))
			return story{func(ctx context.Context) error { return failure(c.RemoveFence(ctx, fence)) }, func() func() bool {
				must(other.RaiseFence(ctx, fence))
				return func() bool { return len(must(other.Fences(ctx, name))) == 1 }
			}}
		},
		"a group's change": func(c *client.Client, name string) story {
			must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, must(client.ParseStart("now"))))
			t.Cleanup(func() { must(0, other.DeleteGroup(ctx, name)) })
			return story{func(ctx context.Context) error { return c.SetParkAfter(ctx, name, 1) }, func() func() bool {
				must(0, other.SetParkAfter(ctx, name, 0))
				return func() bool { return must(other.GroupStatus(ctx, name)).ParkAfter == 0 }
			}}
		},
		"a group's creation": func(c *client.Client, name string) story {
			g := client.Group{Name: name, Streams: name}
			return story{func(ctx context.Context) error { return c.CreateGroup(ctx, g, client.Start{}) }, func() func() bool {
				must(0, other.CreateGroup(ctx, g, client.Start{}))
				must(0, other.DeleteGroup(ctx, name))
				return func() bool { return len(must(other.Groups(ctx, name))) == 0 }
			}}
		},
		"a group's deletion": func(c *client.Client, name string) story {
			g := client.Group{Name: name, Streams: name}
			must(0, c.CreateGroup(ctx, g, client.Start{}))
			t.Cleanup(func() { _ = other.DeleteGroup(ctx, name) }) // It is gone if the test has failed.
			return story{func(ctx context.Context) error { return c.DeleteGroup(ctx, name) }, func() func() bool {
				must(0, other.CreateGroup(ctx, g, client.Start{}))
				return func() bool { return len(must(other.Groups(ctx, name))) == 1 }
			}}
		},
		"a discard before a retry": func(c *client.Client, name string) story {
			parked := func() []*api.ParkedEvent { return must(other.Parked(ctx, name, client.ParkedFilter{})) }
			stop := consume(ctx, t, other, name, client.ConsumeOptions{ParkAfter: 1}, func(context.Context, client.Event) error { return errors.New("bad") })
			must(0, other.CreateGroup(ctx, client.Group{Name: name, Streams: name, ParkAfter: 1}, client.Start{}))
			for must(other.Append(ctx, name, []byte("bad"))); len(parked()) == 0; {
				time.Sleep(10 * time.Millisecond)
			}
			stop()
			return story{discard(c, name), func() func() bool {
				must(other.RetryParked(ctx, name, client.ParkedFilter{}))
				return func() bool { return len(parked()) == 1 }
			}}
		},
		"a discard": func(c *client.Client, name string) story {
			handled := make(chan struct{}, 100)
			t.Cleanup(consume(ctx, t, other, name, client.ConsumeOptions{ParkAfter: 1}, func(_ context.Context, e client.Event) error {
				if len(e.Data) > 0 {
					return errors.New("no such customer")
				}
				handled <- struct{}{}
				return nil
			}))
			park := func() (isParked func() bool) {
				only := client.ParkedFilter{Stream: name, Offset: new(must(other.Append(ctx, name, []byte("bad"), nil)).Offset)}
				isParked = func() bool { return len(must(other.Parked(ctx, name, only))) == 1 }
				for <-handled; !isParked(); { // An event may be handled twice.
					<-handled
				}
				return isParked
			}
			park()
			return story{discard(c, name), park}
		},
	} {
		t.Run(what, func(t *testing.T) {
			var stalling atomic.Bool
			call, giveUp := context.WithCancel(ctx)
			defer giveUp()
			held, release := context.WithCancel(ctx)
			defer release()
			_, c := connect(t, client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return stallingConn{conn, func() {
					if stalling.Load() {
						giveUp()
						<-held.Done()
					}
				}}, err
			}})
			name := newName()
			s := begin(c, name)
			stalling.Store(true)
			if err := s.late(call); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("the call that was given up got %v", err)
			}
			stands := s.later()
			release()
			if _, err := c.Deregister(ctx, name, "none", 1); !errors.Is(err, client.ErrNoLease) { // It is sent behind the late write.
				t.Fatal(err)
			}
			if !stands() {
				t.Error("the late write has undone the later one")
			}
		})
	}
}
