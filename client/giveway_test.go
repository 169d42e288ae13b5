package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

// The caller repeats its call as the packages do, while a rival writes many times in each of its round trips.
func TestAGatewaysFarCallerReplacesWhatIsBusy(t *testing.T) {
	for what, tc := range map[string]struct {
		registers, sameGateway bool
		roundTrip              time.Duration
	}{
		"a stream, from afar":              {false, false, 500 * time.Millisecond},
		"a stream, at the same gateway":    {false, true, 100 * time.Millisecond},
		"an instance":                      {true, false, 100 * time.Millisecond},
		"an instance, at the same gateway": {true, true, 100 * time.Millisecond},
	} {
		t.Run(what, func(t *testing.T) {
			ctx, gateway := connect(t, client.Config{})
			rival, name := gateway, newName()
			if !tc.sameGateway {
				_, rival = connect(t, client.Config{})
			}
			change := func() (client.Ack, error) { return rival.Append(ctx, name, nil) }
			replace := func(c *client.Client) (client.Ack, error) { return c.DeleteStream(ctx, name, nil) }
			if in := (client.Instance{Service: name, Name: "a", TTL: time.Minute}); tc.registers {
				must(rival.RegisterOnce(ctx, in, false))
				drained := false
				change = func() (client.Ack, error) {
					drained = !drained
					return rival.DrainInstance(ctx, name, "a", drained)
				}
				replace = func(c *client.Client) (client.Ack, error) {
					return c.RegisterWith(ctx, in, client.RegisterOptions{})
				}
			}
			must(change())
			var rivals sync.WaitGroup
			defer rivals.Wait()
			busy, stop := context.WithCancel(ctx)
			defer stop()
			rivals.Go(func() {
				for ; busy.Err() == nil; time.Sleep(time.Millisecond) {
					if _, err := change(); err != nil && !tc.registers { // The registration ends what is being drained.
						t.Error(err)
					}
				}
			})
			var seen uint64
			for range 20 {
				_, err := replace(client.OnBehalfOf(gateway, request.Origin{Seen: &seen}))
				conflict, ok := errors.AsType[*client.ConflictError](err)
				if !ok {
					must(0, err)
					return
				}
				seen = conflict.Seen
				time.Sleep(tc.roundTrip)
			}
			t.Error("every attempt was overtaken")
		})
	}
}
