package test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

type outcomeReader interface{ Recv() (*api.Outcomes, error) }

// outcomes reads until it has n outcomes, and returns them by their index.
func outcomes(t *testing.T, call outcomeReader, n int) map[uint64]*api.Outcome {
	t.Helper()
	all := map[uint64]*api.Outcome{}
	for len(all) < n {
		message, err := call.Recv()
		check(t, err)
		for _, o := range message.Outcomes {
			if all[o.Index] != nil {
				t.Fatalf("request %d has two outcomes", o.Index)
			}
			all[o.Index] = o
		}
	}
	return all
}

// endOf reads a call to its end, which must come without another outcome.
func endOf(t *testing.T, call outcomeReader) error {
	t.Helper()
	for {
		message, err := call.Recv()
		if err != nil {
			return err
		}
		if len(message.Outcomes) > 0 {
			t.Fatalf("got %v", message)
		}
	}
}

func awaitPulse(t *testing.T, call outcomeReader, cutOff bool) {
	t.Helper()
	for {
		message, err := call.Recv()
		check(t, err)
		if message.CutOff == cutOff {
			return
		}
	}
}

func appendsTo(stream string, texts ...string) *api.AppendManyRequest {
	many := new(api.AppendManyRequest)
	for _, text := range texts {
		many.Appends = append(many.Appends, &api.AppendRequest{Stream: stream, Events: payloads(text)})
	}
	return many
}

func TestPipelines(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))

	t.Run("appends keep their order, beyond the window", func(t *testing.T) {
		const messages, each = 10, api.MaxManyRequests
		call, err := service.AppendPipeline(deadline(t))
		check(t, err)
		go func() {
			for range messages {
				call.Send(appendsTo("ordered", make([]string, each)...)) // If it fails, Recv says why.
			}
			call.CloseSend()
		}()
		all := outcomes(t, call, messages*each)
		for i := range uint64(len(all)) {
			if o := all[i]; o.GetWrite() == nil || (i > 0 && o.Write.Offset <= all[i-1].Write.Offset) {
				t.Fatalf("append %d got %v, after %v", i, o, all[i-1])
			}
		}
		if err := endOf(t, call); err != io.EOF {
			t.Errorf("the call ended with %v", err)
		}
	})

	t.Run("each append has its own outcome", func(t *testing.T) {
		call, err := service.AppendPipeline(deadline(t))
		check(t, err)
		many := appendsTo("mixed", "a", "b", "c", "d")
		many.Appends[1].IfLast, many.Appends[2].Stream = new(""), "bad name"
		check(t, call.Send(many))
		all := outcomes(t, call, 4)
		for i, want := range []codes.Code{codes.OK, codes.FailedPrecondition, codes.InvalidArgument, codes.OK} {
			if o := all[uint64(i)]; codes.Code(o.Code) != want {
				t.Errorf("append %d got %v, want %v", i, o, want)
			}
		}
		check(t, call.Send(appendsTo("mixed", make([]string, api.MaxManyRequests+1)...)))
		expectCode(t, endOf(t, call), codes.InvalidArgument)
		c.shell.in(t).expect("a d", "mixed")
	})

	t.Run("renewals", func(t *testing.T) {
		held, err := service.Register(deadline(t), &api.RegisterRequest{Registration: &api.Registration{Service: "s", Instance: "a", TtlMs: 600_000}})
		check(t, err)
		many := &api.RenewManyRequest{Leases: []*api.LeaseRequest{
			{Service: "s", Instance: "gone", Incarnation: 1}, {Service: "s", Instance: "a", Incarnation: held.Incarnation},
		}}
		call, err := service.RenewPipeline(deadline(t))
		check(t, err)
		check(t, call.Send(many))
		if all := outcomes(t, call, 2); codes.Code(all[0].Code) != codes.NotFound || all[1].Code != 0 {
			t.Errorf("the pipeline got %v", all)
		}

		response, err := http.Post("http://"+c.addrs[1]+"/v1/renew-many", "", strings.NewReader(protojson.Format(many)))
		check(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		var got api.Outcomes
		check(t, protojson.Unmarshal(body, &got))
		if o := got.Outcomes; len(o) != 2 || codes.Code(o[0].Code) != codes.NotFound || o[1].Code != 0 {
			t.Errorf("HTTP got %s", body)
		}
	})

	t.Run("a node that is cut off says so, and stops reading when its window is full", func(t *testing.T) {
		ctx, leave := context.WithCancel(deadline(t))
		defer leave()
		call, err := service.AppendPipeline(ctx)
		check(t, err)
		awaitPulse(t, call, false)
		c.Node(1).Pause()
		c.Node(2).Pause()
		awaitPulse(t, call, true)

		// The malformed append is refused as soon as it is read, which is only once the
		// large ones have timed out.
		large := &api.AppendManyRequest{TimeoutMs: 300}
		for range 6 {
			large.Appends = append(large.Appends, &api.AppendRequest{Stream: "large", Events: [][]byte{make([]byte, api.DefaultMaxEventBytes)}})
		}
		for range 3 {
			check(t, call.Send(large))
		}
		check(t, call.Send(appendsTo("bad name", "x")))
		for index, o := range outcomes(t, call, 1) {
			if index == 18 || o.Code == 0 {
				t.Errorf("the first outcome is %v", o)
			}
		}

		c.Node(1).Resume()
		c.Node(2).Resume()
		awaitPulse(t, call, false)
	})

	t.Run("a node that was frozen for long serves nothing that waited for it", func(t *testing.T) {
		call, err := service.AppendPipeline(deadline(t))
		check(t, err)
		awaitPulse(t, call, false)
		c.Node(0).Pause()
		time.Sleep(api.PipelineLapse)
		check(t, call.Send(appendsTo("late", "x")))
		c.Node(0).Resume()
		expectCode(t, endOf(t, call), codes.Unavailable)
		c.shell.in(t).expect("", "late")
	})
}

func TestAPipelineIsHeldToItsToken(t *testing.T) {
	t.Parallel()
	all := startSecure(t, localcluster.Config{Args: leastMemory})

	t.Run("every message is checked", func(t *testing.T) {
		c := all.in(t)
		token := c.token("writer", client.Rights{Read: []string{"app/"}, Write: []string{"app/"}})
		c.leaveWatchRoom(c.addrs[0], token, guard.MinBytes/2/api.SubscriptionBytes, 0) // No pipeline counts as a watch does.
		ctx, conn := c.grpc(token)
		appends, err := api.NewTidelineClient(conn).AppendPipeline(ctx)
		check(t, err)
		renewals, err := api.NewTidelineClient(conn).RenewPipeline(ctx)
		check(t, err)

		check(t, appends.Send(appendsTo("app/s", "allowed")))
		mixed := appendsTo("app/s", "a", "b")
		mixed.Appends[1].Stream = "other/s"
		check(t, appends.Send(mixed))
		if o := outcomes(t, appends, 1)[0]; o.GetWrite() == nil {
			t.Errorf("the allowed append got %v", o)
		}
		expectCode(t, endOf(t, appends), codes.PermissionDenied)

		foreign := &api.RenewManyRequest{Leases: []*api.LeaseRequest{{Service: "app/s", Instance: "a"}, {Service: "other/s", Instance: "a"}}}
		check(t, renewals.Send(foreign))
		expectCode(t, endOf(t, renewals), codes.PermissionDenied)
		expectCode(t, errOf(api.NewTidelineClient(conn).RenewMany(ctx, foreign)), codes.PermissionDenied)
	})

	t.Run("revoking ends it", func(t *testing.T) {
		c := all.in(t)
		ctx, conn := c.grpc(c.token("revoked", writesApp))
		call, err := api.NewTidelineClient(conn).RenewPipeline(ctx)
		check(t, err)
		awaitPulse(t, call, false)
		c.revoke("revoked")
		expectCode(t, endOf(t, call), codes.Unauthenticated)
	})
}
