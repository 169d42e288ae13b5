//go:build slow || race

package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestACallerIsChargedForWhatItMakesANodeHold(t *testing.T) {
	const memory = 192 << 20
	const calls, subscriptions = memory / 2 / guard.CallBytes, memory / 2 / api.SubscriptionBytes
	all := startSecure(t, localcluster.Config{Args: []string{"--max-token-memory", fmt.Sprint(memory)}})

	t.Run("an unfinished health check", func(t *testing.T) {
		ctx, conn := all.in(t).grpc("")
		err := beginCall(ctx, t, conn, healthpb.Health_Check_FullMethodName).RecvMsg(new(healthpb.HealthCheckResponse))
		if status.Code(err) != codes.Canceled {
			t.Errorf("the node didn't end it: %v", err)
		}
	})

	t.Run("unfinished calls", func(t *testing.T) {
		c := all.in(t)
		ctx, conn := c.grpc(c.token("unfinished", readsApp))
		for range calls {
			beginCall(ctx, t, conn, api.Tideline_Read_FullMethodName)
		}
		_, err := api.NewTidelineClient(conn).LoadCursor(ctx, &api.LoadCursorRequest{Name: "app/c"})
		if status.Code(err) != codes.ResourceExhausted {
			t.Errorf("one more call got %v", err)
		}
		metrics, _ := io.ReadAll(c.https(0, c.root, "/metrics", "").Body)
		if !bytes.Contains(metrics, []byte(`tideline_limit_hits_total{resource="calls"} 1`)) {
			t.Error("no metric counts the refusal")
		}
	})

	t.Run("a request of a million fields", func(t *testing.T) {
		c := all.in(t)
		conn := c.session(c.addrs[0], c.token("fields", readsApp))
		const adminField, lossesField = 13, 7
		emptyLoss := protowire.AppendBytes(protowire.AppendTag(nil, lossesField, protowire.BytesType), nil)
		request := protowire.AppendTag(frame.Marshal(nil, &api.Request{Id: 2}), adminField, protowire.BytesType)
		request = protowire.AppendBytes(request, bytes.Repeat(emptyLoss, 1<<20))
		_, err := conn.Write(frame.Append(nil, func(b []byte) []byte { return append(b, request...) }))
		check(t, err)
		// This waits for the first answer with that id. DENIED would mean that it was decoded.
		if answer := ask(conn, &api.Request{Id: 2, Cancel: true}); answer.GetCode() != api.Code_INVALID {
			t.Errorf("a session got %v", answer)
		}

		ctx, grpcConn := c.grpc(c.root)
		_, err = api.NewTidelineClient(grpcConn).Append(ctx, &api.AppendRequest{Stream: "s", Events: make([][]byte, 1<<20)})
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "too many fields") {
			t.Errorf("a gRPC call got %v", err)
		}
	})

	t.Run("the last events of a stream", func(t *testing.T) {
		c := all.in(t)
		const fit = api.MaxReadLastBytes / api.DefaultMaxEventBytes
		for range fit + 1 {
			check(t, errOf(c.admin.Append(deadline(t), "large", make([]byte, api.DefaultMaxEventBytes))))
		}
		r := c.https(0, c.root, "/v1/read-last?stream=large&count=1000", "")
		body, _ := io.ReadAll(r.Body)
		if r.StatusCode != http.StatusBadRequest || !bytes.Contains(body, fmt.Appendf(nil, "ask for %d,", fit)) {
			t.Errorf("too many bytes got %s %.200s", r.Status, body)
		}
		if r := c.https(0, c.root, fmt.Sprint("/v1/read-last?stream=large&count=", fit), ""); r.StatusCode != http.StatusOK {
			t.Errorf("as many as fit got %s", r.Status)
		}
	})

	t.Run("a burst of scans", func(t *testing.T) {
		c := all.in(t)
		const scans, name = 400, "app/scanned"
		check(t, errOf(c.admin.Append(deadline(t), name, make([]byte, 100<<10))))
		shard := api.ShardOf(name, shards)
		writer, err := c.Writer(deadline(t), shard)
		check(t, err)
		var burst []byte
		for id := range uint64(scans) {
			scan := &api.Scan{Filter: &api.Filter{Kind: api.Filter_STREAM, Name: name}, KnowsHeaders: true}
			burst = frame.AppendMessage(burst, &api.Request{Id: id + 2, Shard: shard, Scan: scan})
		}
		conn := c.session(writer.Addr, c.token("scans", readsApp))
		_, err = conn.Write(burst)
		check(t, err)
		answers := map[api.Code]int{}
		for count := 0; count < scans; {
			payload, err := frame.Read(conn, api.MaxResponseBytes)
			check(t, err)
			answer := new(api.Response)
			check(t, answer.UnmarshalVTUnsafe(payload))
			if answer.Id != 0 {
				answers[answer.Code]++
				count++
			}
		}
		if answers[api.Code_BUSY] == 0 {
			t.Errorf("the node read a page for every scan at once: %v", answers)
		}
	})

	t.Run("prefix watches", func(t *testing.T) {
		c := all.in(t)
		token := c.token("prefixes", readsApp)
		c.leaveWatchRoom(c.addrs[0], token, subscriptions, 2*(guard.CallBytes+shards*api.SubscriptionBytes)+guard.CallBytes)
		for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
			if r := c.https(0, token, "/v1/watch?prefix=app/", ""); r.StatusCode != want {
				t.Errorf("watch %d got %s", i, r.Status)
			}
		}
	})

	t.Run("the tokens that a tenant makes", func(t *testing.T) {
		c := all.in(t)
		lead := c.token("lead", client.Rights{Admin: []string{"app/"}})
		made, err := c.connect(lead).CreateToken(deadline(t), "made", readsApp)
		check(t, err)
		c.leaveWatchRoom(c.addrs[0], lead, subscriptions, 0)
		if r := c.https(0, made, "/v1/watch?stream=app/s", ""); r.StatusCode != http.StatusTooManyRequests {
			t.Errorf("a new token gained its maker more watches: %s", r.Status)
		}
	})

	t.Run("watches that it has another node serve", func(t *testing.T) {
		c := all.in(t)
		writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
		check(t, err)
		token := c.token("forwarded", readsApp)
		conn := c.session(c.otherThan(writer.Addr), token)
		if got := c.subscribe(conn, writer.Addr, subscriptions+1); got[api.Code_OK] != subscriptions || got[api.Code_DENIED] != 1 {
			t.Errorf("one more than fit got %v", got)
		}
		for _, addr := range c.addrs {
			if answer := ask(c.session(addr, token), forwardedWatch(2, writer.Addr)); answer.GetCode() != api.Code_DENIED {
				t.Errorf("by way of %s, the writer took one more: %v", addr, answer)
			}
		}
	})
}
