package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// post sends a request with an Idempotency-Key header, which waits in the socket if the
// node is frozen. The function that it returns waits for the answer.
func post(t *testing.T, n *localcluster.Node, path, key, body string) (answer func() (int, string)) {
	conn, err := net.Dial("tcp", n.Addr)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	request, err := http.NewRequest(http.MethodPost, "http://"+n.Addr+path, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Idempotency-Key", key)
	check(t, request.Write(conn))
	return func() (int, string) {
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		check(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		check(t, err)
		return response.StatusCode, string(text)
	}
}

func TestARetryOnAnotherNodeWhileTheFirstIsFrozen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	frozen, other := c.Node(0), c.Node(1)
	frozenGRPC, otherGRPC := api.NewTidelineClient(dialGRPC(t, frozen)), api.NewTidelineClient(dialGRPC(t, other))
	_, err := frozenGRPC.Append(deadline(t), &api.AppendRequest{Stream: "warm-up", Events: payloads("x")})
	check(t, err)

	const event = `{"stream": "http", "events": ["aGk="]}`
	writes := []struct{ path, body string }{
		{"/v1/append", event},
		{"/v1/register", `{"registration": {"service": "web", "instance": "1", "meta": {"a": "1", "b": "2"}, "ttl_ms": 600000}}`},
		{"/v1/register", `{"registration": {"service": "lock", "instance": "1", "ttl_ms": 600000}, "if_absent": true}`},
	}
	overGRPC := &api.AppendRequest{Stream: "grpc", Events: payloads("hi"), IdempotencyKey: "k"}

	frozen.Pause()
	var late []func() (int, string)
	for _, w := range writes {
		late = append(late, post(t, frozen, w.path, "k", w.body))
	}
	lateGRPC := make(chan string, 1)
	go func() {
		ack, err := frozenGRPC.Append(deadline(t), overGRPC)
		lateGRPC <- fmt.Sprint(ack.GetCursor(), err)
	}()
	var retried []string
	for _, w := range writes {
		code, text := post(t, other, w.path, "k", w.body)()
		if code != http.StatusOK {
			t.Fatalf("%s answered %d %s", w.path, code, text)
		}
		retried = append(retried, text)
	}
	ack, err := otherGRPC.Append(deadline(t), overGRPC)
	check(t, err)

	frozen.Resume()
	for i, w := range writes {
		if _, text := late[i](); text != retried[i] {
			t.Errorf("%s: the thawed node answered %s, and the other %s", w.path, text, retried[i])
		}
	}
	if got, want := <-lateGRPC, fmt.Sprint(ack.Cursor, nil); got != want {
		t.Errorf("gRPC: the thawed node answered %s, and the other %s", got, want)
	}
	var lease struct {
		Incarnation uint64 `json:",string"`
	}
	check(t, json.Unmarshal([]byte(retried[1]), &lease))
	_, err = otherGRPC.Renew(deadline(t), &api.LeaseRequest{Service: "web", Instance: "1", Incarnation: lease.Incarnation})
	check(t, err)

	t.Log("a repeat is a renewal, so it fails once the lease has ended")
	_, err = otherGRPC.Deregister(deadline(t), &api.LeaseRequest{Service: "web", Instance: "1", Incarnation: lease.Incarnation})
	check(t, err)
	if _, text := post(t, other, writes[1].path, "k", writes[1].body)(); !strings.Contains(text, "NOT_FOUND") {
		t.Errorf("it was answered %s", text)
	}

	t.Log("the command line has the same keys")
	if again := c.start("append", "grpc", "--idempotency-key", "k").feed("hi\n").finish(0); again[0].Cursor != ack.Cursor {
		t.Errorf("it answered %+v, and gRPC %v", again, ack)
	}
	c.start("append", "grpc", "other", "--idempotency-key", "k").fails("used for a different request")

	t.Log("wrong uses of a key are refused")
	for _, wrong := range []struct{ key, body string }{
		{"k", `{"stream": "http", "events": ["aG8="]}`},
		{"k", `{"stream": "http", "events": ["aGk="], "if_last": ""}`},
		{"k", `{"stream": "http", "events": ["aGk="], "idempotency_key": "another"}`},
		{"", event},
		{strings.Repeat("k", api.MaxKeyBytes+1), event},
	} {
		if _, text := post(t, other, "/v1/append", wrong.key, wrong.body)(); !strings.Contains(text, "INVALID_ARGUMENT") {
			t.Errorf("%+v was answered %s", wrong, text)
		}
	}
	c.expect("hi", "http")
	c.expect("hi", "grpc")
}

func TestAKeyBelongsToItsToken(t *testing.T) {
	t.Parallel()
	c, ctx := startSecure(t, localcluster.Config{}), deadline(t)
	for _, name := range []string{"red", "blue"} {
		token := c.token(name, client.Rights{Write: []string{"shared"}})
		goClient, options := c.connect(token), client.AppendOptions{IdempotencyKey: "k"}
		first, err := goClient.AppendWith(ctx, "shared", options, []byte("same"))
		check(t, err)

		callCtx, conn := c.grpc(token)
		request := &api.AppendRequest{Stream: "shared", Events: payloads("same"), IdempotencyKey: "k"}
		again, err := api.NewTidelineClient(conn).Append(callCtx, request)
		check(t, err)
		if again.Offset != first.Offset {
			t.Errorf("%s got offset %d from the Go client, and %d over gRPC", name, first.Offset, again.Offset)
		}
		request.Events = payloads("other")
		_, err = api.NewTidelineClient(conn).Append(callCtx, request)
		expectCode(t, err, codes.InvalidArgument)
	}
	page, err := c.admin.Read(ctx, "shared", client.ReadOptions{})
	if err != nil || len(page.Events) != 2 {
		t.Errorf("the stream has %d events, want one for each token: %v", len(page.Events), err)
	}
}
