package client_test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"github.com/harborline/tideline/client"
)

type traceKey struct{}

func TestATraceReachesTheHandlerAndSpoilsNoKey(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{Tracing: client.Tracing{
		Inject: func(ctx context.Context, headers map[string]string) {
			headers["traceparent"], _ = ctx.Value(traceKey{}).(string)
		},
		Around: func(ctx context.Context, e client.Event, handle func(context.Context, client.Event) error) error {
			return handle(context.WithValue(ctx, traceKey{}, e.Headers["traceparent"]), e)
		},
	}})
	in := func(trace string) context.Context { return context.WithValue(ctx, traceKey{}, trace) }
	name, own := newName(), map[string]string{"type": "order"}
	must(c.AppendWith(in("a"), name, client.AppendOptions{Headers: own}, []byte("append")))
	must(c.AppendWith(in("b"), name, client.AppendOptions{Headers: map[string]string{"traceparent": "given"}}, []byte("own")))
	for _, trace := range []string{"c", "d"} {
		must(c.AppendWith(in(trace), name, client.AppendOptions{IdempotencyKey: "k"}, []byte("keyed")))
	}
	must(c.SetTimerAfter(in("e"), name, "t", 0, []byte("timer"), client.TimerOptions{}))
	if len(own) != 1 {
		t.Errorf("the caller's headers have become %v", own)
	}

	handled := make(chan [2]string)
	defer consume(ctx, t, c, name, client.ConsumeOptions{}, func(ctx context.Context, e client.Event) error {
		select {
		case handled <- [2]string{string(e.Data), fmt.Sprint(ctx.Value(traceKey{}), e.Headers["type"])}:
		case <-ctx.Done():
		}
		return ctx.Err()
	})()
	got, want := map[string]string{}, map[string]string{"append": "aorder", "own": "given", "keyed": "", "timer": "e"}
	for len(got) < len(want) && ctx.Err() == nil {
		select {
		case pair := <-handled:
			got[pair[0]] = pair[1]
		case <-ctx.Done():
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the handlers saw %v", got)
	}
}
