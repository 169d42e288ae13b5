package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// conflictOf requires that a gRPC call was refused with a conflict whose message has advice, and returns that.
func conflictOf(t *testing.T, err error, advice string) *api.Conflict {
	t.Helper()
	s := status.Convert(err)
	if s.Code() != codes.FailedPrecondition || len(s.Details()) != 1 || !strings.Contains(s.Message(), advice) {
		t.Fatalf("got %v with the details %v, want a conflict that says %q", err, s.Details(), advice)
	}
	return s.Details()[0].(*api.Conflict)
}

// A reply is any answer over HTTP.
type reply struct {
	Code, Message, Cursor, Revision, Incarnation, Offset, Mark string
	Conflict                                                   *struct {
		Revision, Incarnation, Cursor, Seen string
		FencingToken                        string `json:"fencing_token"`
		Registration                        struct{ Endpoint string }
	}
}

// call gets a path from the first node, or posts to it if there is a body.
func (c cluster) call(path, body string, args ...any) (r reply) {
	c.t.Helper()
	method := http.MethodGet
	if body != "" {
		method, body = http.MethodPost, fmt.Sprintf(body, args...)
	}
	request, err := http.NewRequestWithContext(deadline(c.t), method, "http://"+c.addrs[0]+path, strings.NewReader(body))
	check(c.t, err)
	response, err := http.DefaultClient.Do(request)
	check(c.t, err)
	defer response.Body.Close()
	check(c.t, json.NewDecoder(response.Body).Decode(&r))
	return r
}

func TestAWriteSaysWhatItReplaces(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service, own := api.NewTidelineClient(dialGRPC(t, c.Node(1))), c.ownClient()
	var cursors []string
	for _, ack := range c.start("append", "orders").feed(numbers(0, 3)).finish(0) {
		cursors = append(cursors, ack.Cursor)
	}

	t.Run("an instance over gRPC", func(t *testing.T) {
		in := &api.Registration{Service: "billing", Instance: "a", Endpoint: "first", TtlMs: 600_000}
		register := func(replaces uint64) (*api.RegisterResponse, error) {
			return service.Register(deadline(t), &api.RegisterRequest{Registration: in, Replaces: &replaces})
		}
		update := func(endpoint string, revision uint64) (*api.WriteResponse, error) {
			in.Endpoint, in.Revision = endpoint, revision
			return service.Update(deadline(t), &api.UpdateRequest{Registration: in})
		}
		registered, err := register(0)
		check(t, err)
		in.Incarnation = registered.Incarnation
		second, err := update("second", 0)
		check(t, err)
		for _, stale := range []uint64{0, registered.Write.Revision} {
			found := conflictOf(t, errOf(update("late", stale)), fmt.Sprint("revision ", second.Revision))
			if found.Revision != second.Revision || found.Registration.GetEndpoint() != "second" {
				t.Errorf("with revision %d, the conflict is %v", stale, found)
			}
		}
		third, err := update("third", second.Revision)
		check(t, err)
		listing, err := service.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "billing"}})
		if check(t, err); listing.Instances[0].Revision != third.Revision || listing.Instances[0].Endpoint != "third" {
			t.Errorf("after %v, the listing is %v", third, listing)
		}
		if found := conflictOf(t, errOf(register(0)), "replaces"); found.Incarnation != registered.Incarnation {
			t.Errorf("the conflict is %v", found)
		}
		check(t, errOf(register(registered.Incarnation)))
	})

	t.Run("a cursor over HTTP", func(t *testing.T) {
		save := func(cursor, more string) reply {
			return c.call("/v1/save-cursor", `{"name": "reader", "cursor": %q%s}`, cursor, more)
		}
		const forwards = `, "only_forwards": true`
		var saved reply
		for _, cursor := range []string{cursors[0], cursors[1], cursors[1]} {
			if saved = save(cursor, forwards); saved.Code != "" {
				t.Fatalf("a move forwards, or its repeat, got %+v", saved)
			}
		}
		for _, refused := range []reply{save(cursors[0], forwards), save("", forwards), save(cursors[2], ""), save("", ""), save(cursors[2], `, "revision": 0`)} {
			if found := refused.Conflict; refused.Code != "FAILED_PRECONDITION" || found == nil || found.Revision != saved.Revision || found.Cursor != cursors[1] {
				t.Fatalf("got %+v, with the conflict %+v", refused, found)
			}
		}
		back := save(cursors[0], `, "revision": `+saved.Revision)
		if loaded := c.call("/v1/load-cursor?name=reader", ""); loaded.Cursor != cursors[0] || loaded.Revision != back.Revision {
			t.Errorf("after %+v, it is %+v", back, loaded)
		}
		if deleted := save("", `, "revision": `+back.Revision); deleted.Revision != "0" || save(cursors[2], `, "revision": 0`).Code != "" {
			t.Errorf("deleting it got %+v, or it could not be made again", deleted)
		}
	})

	t.Run("Go does it by itself", func(t *testing.T) {
		lease, err := own.Register(deadline(t), client.Instance{Service: "web", Name: "a"}, client.LeaseOptions{})
		check(t, err)
		in := client.Instance{Service: "web", Name: "a", Incarnation: lease.Incarnation()}
		for i, cursor := range []string{cursors[2], cursors[0], "", cursors[1]} {
			writer := []*client.Client{own, c.ownClient()}[i%2]
			check(t, errOf(writer.SaveCursor(deadline(t), "mine", client.Cursor(cursor))))
			in.Endpoint = fmt.Sprint(i)
			check(t, errOf(writer.Update(deadline(t), in)))
		}
		in.Revision = lease.Ack().Revision
		found, _ := errors.AsType[*client.ConflictError](errOf(own.UpdateIf(deadline(t), in)))
		if !errors.Is(found, client.ErrConflict) || found.Instance.Endpoint != "3" {
			t.Fatalf("a stale update got %+v", found)
		}
		check(t, errOf(own.UpdateIf(deadline(t), *found.Instance)))
	})
}

func TestAConflictShowsTheValueOnlyToATokenThatMayReadIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	in := client.Instance{Service: "app/api", Name: "a", Endpoint: "secret"}
	both := c.connect(c.token("both", client.Rights{Read: []string{"app/"}, Write: []string{"app/"}}))
	ack, err := both.RegisterOnce(deadline(t), in, false)
	check(t, err)
	check(t, errOf(both.SaveCursor(deadline(t), "app/c", ack.Cursor())))
	for caller, mayRead := range map[*client.Client]bool{both: true, c.connect(c.token("writer", writesApp)): false} {
		instance, _ := errors.AsType[*client.ConflictError](errOf(caller.RegisterOnce(deadline(t), in, true)))
		cursor, _ := errors.AsType[*client.ConflictError](errOf(caller.SaveCursorWith(deadline(t), "app/c", "", client.SaveOptions{OnlyForwards: true})))
		if instance.Incarnation != ack.Incarnation() || cursor.Revision == 0 || (instance.Instance != nil) != mayRead || (cursor.Cursor != "") != mayRead {
			t.Errorf("with the right to read = %t, the conflicts are %#v and %#v", mayRead, *instance, *cursor)
		}
	}
}

func TestAKeyWithAMarkIsOneWriteByEveryWayIn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	mark := c.call("/v1/mark?name=orders", "").Mark
	first := c.call("/v1/append", `{"stream": "orders", "text": "once", "idempotency_key": "k", "mark": %q}`, mark)
	if again := c.run("append", "orders", "once", "--idempotency-key", "k", "--mark", mark)[0]; again.Cursor != first.Cursor {
		t.Errorf("got %+v, and then %+v", first, again)
	}
	for _, more := range []string{fmt.Sprintf(`"mark": %q`, mark), `"idempotency_key": "j", "mark": "AAAAAAAAAAAA"`} {
		if r := c.call("/v1/append", `{"stream": "orders", "text": "wrong", %s}`, more); r.Code != "INVALID_ARGUMENT" {
			t.Errorf("with %s, got %+v", more, r)
		}
	}
	c.start("append", "orders", "wrong", "--idempotency-key", "j", "--mark", "").finish(2)
	c.expect("once", "orders")
}
