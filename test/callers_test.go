package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// A webCaller makes HTTP calls to one node, which must succeed.
type webCaller struct {
	t    *testing.T
	addr string
}

// open makes a POST if there is a body, and a GET if not.
func (w webCaller) open(path, body string) io.Reader {
	w.t.Helper()
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(deadline(w.t), method, "http://"+w.addr+"/v1/"+path, strings.NewReader(body))
	check(w.t, err)
	response, err := http.DefaultClient.Do(request)
	check(w.t, err)
	w.t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		w.t.Fatalf("%s %s: %s", path, body, text)
	}
	return response.Body
}

func (w webCaller) call(answer proto.Message, path, body string) {
	w.t.Helper()
	text, err := io.ReadAll(w.open(path, body))
	check(w.t, err)
	check(w.t, protojson.Unmarshal(text, answer))
}

// events returns a function that reads the next server-sent event.
func (w webCaller) events(path, body string) func(proto.Message) {
	lines := bufio.NewScanner(w.open(path, body))
	return func(event proto.Message) {
		w.t.Helper()
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "data: ") {
		}
		check(w.t, protojson.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), event))
	}
}

func TestCallersWithoutTheGoClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, test := range map[string]func(*testing.T, cluster){
		"a group over HTTP": groupOverHTTP, "a member that falls silent": silentMember, "a member that hangs up": memberThatHangsUp,
		"a lock over HTTP": lockOverHTTP, "values over HTTP": valuesOverHTTP,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, c)
		})
	}
}

func groupOverHTTP(t *testing.T, c cluster) {
	w := webCaller{t, c.Node(0).Addr}
	check(t, errOf(c.ownClient().Append(deadline(t), "web/1", payloads("good", "bad", "last")...)))
	next, batch := w.events("consume", `{"group": "web", "streams": "web/", "park_after": 1, "max_events": 1}`), new(api.Batch)
	expect := func(text, reply string) {
		t.Helper()
		for next(batch); len(batch.Events) == 0; next(batch) {
		}
		if batch.Events[0].GetText() != text {
			t.Fatalf("got %v, want %q", batch, text)
		}
		w.call(new(api.AcknowledgeResponse), "acknowledge", fmt.Sprintf(`{"member": %q, `+reply+"}", batch.Member, batch.Id))
	}
	expect("good", `"ids": [%d]`)
	expect("bad", `"failures": [{"id": %d, "error": "no"}]`)
	expect("last", `"ids": [%d]`)
	var parked api.ParkedResponse
	if w.call(&parked, "retry-parked", `{"group": "web", "force": true}`); len(parked.Events) != 1 || parked.Events[0].Error != "no" {
		t.Errorf("the parked events are %v", &parked)
	}
	expect("bad", `"ids": [%d], "leave": true`)

	var list api.GroupsResponse
	if w.call(&list, "groups?prefix=web", ""); len(list.Groups) != 1 || len(list.Groups[0].Members) != 0 || list.Groups[0].Lag.Events+list.Groups[0].Lag.Parked != 0 {
		t.Errorf("the groups are %v", &list)
	}
	w.call(new(api.GroupChanged), "reset-group", `{"group": "web", "from": "1h", "force": true}`)
	w.call(new(api.GroupChanged), "delete-group", `{"group": "web", "force": true}`)
}

// takeBatch joins a group by gRPC, and answers its pulses until it gets events. It returns until when it may work on them.
func takeBatch(ctx context.Context, t *testing.T, n *localcluster.Node, name string) (api.Tideline_ConsumeClient, time.Time) {
	service := api.NewTidelineClient(dialGRPC(t, n))
	call, err := service.Consume(ctx, &api.ConsumeRequest{Group: name, Streams: &name, TtlMs: 3000})
	check(t, err)
	for {
		batch, err := call.Recv()
		check(t, err)
		sent := time.Now()
		answer, err := service.Acknowledge(ctx, &api.AcknowledgeRequest{Member: batch.Member})
		if check(t, err); len(batch.Events) > 0 {
			return call, sent.Add(time.Duration(answer.ValidMs) * time.Millisecond)
		}
	}
}

func expectTakeoverAfter(t *testing.T, c cluster, name string, valid time.Time) {
	if takeBatch(deadline(t), t, c.Node(1), name); time.Now().Before(valid) {
		t.Errorf("another member has the event %v before the first must stop", time.Until(valid))
	}
}

func silentMember(t *testing.T, c cluster) {
	check(t, errOf(c.ownClient().Append(deadline(t), "silent", []byte("x"))))
	call, valid := takeBatch(deadline(t), t, c.Node(0), "silent")
	expectTakeoverAfter(t, c, "silent", valid)
	var err error
	for err == nil {
		_, err = call.Recv()
	}
	expectCode(t, err, codes.NotFound)
}

func memberThatHangsUp(t *testing.T, c cluster) {
	check(t, errOf(c.ownClient().Append(deadline(t), "rude", []byte("x"))))
	ctx, hangUp := context.WithCancel(deadline(t))
	_, valid := takeBatch(ctx, t, c.Node(0), "rude")
	hangUp()
	expectTakeoverAfter(t, c, "rude", valid)
}

func lockOverHTTP(t *testing.T, c cluster) {
	a, b := webCaller{t, c.Node(0).Addr}, webCaller{t, c.Node(1).Addr}
	again := func(place *api.LockResponse) string {
		return fmt.Sprintf(`{"lock": "leader", "ticket": %q, "token": "%d"}`, place.Ticket, place.Token)
	}
	var first, second api.LockResponse
	for _, node := range []webCaller{b, a} { // The first answer is lost.
		node.call(&first, "lock", `{"lock": "leader", "value": "a", "ticket": "chosen-by-the-caller"}`)
	}
	a.call(&second, "lock", `{"lock": "leader", "value": "b"}`)
	if b.call(&first, "lock", again(&first)); !first.Held || second.Held || second.Token <= first.Token {
		t.Fatalf("the places are %v and %v", &first, &second)
	}
	var queue api.LockQueue
	next := b.events("watch-lock?lock=leader", "")
	if next(&queue); len(queue.Queue) != 2 || queue.Queue[0].Value != "a" {
		t.Errorf("the queue is %v", &queue)
	}
	b.call(new(api.WriteResponse), "unlock", again(&first))
	b.call(&second, "lock", again(&second))
	if next(&queue); !second.Held || queue.Queue[0].Value != "b" {
		t.Errorf("after the release, the second has %v and the queue is %v", &second, &queue)
	}
}

func valuesOverHTTP(t *testing.T, c cluster) {
	w := webCaller{t, c.Node(0).Addr}
	var put api.WriteResponse
	var value api.Value
	var list api.Values
	w.call(&put, "put", `{"key": "config/a", "text": "one", "revision": 0}`)
	w.call(&value, "get?key=config/a", "")
	if w.call(&list, "values?prefix=config/*", ""); value.GetText() != "one" || value.Revision != put.Revision || len(list.Values) != 1 || !proto.Equal(list.Values[0], &value) {
		t.Errorf("the value is %v, and the list %v", &value, &list)
	}
	next, e := w.events("watch?values=config/*", ""), new(api.Event)
	for next(e); len(e.Values) == 0; next(e) {
	}
	w.call(&put, "delete", `{"key": "config/a", "force": true}`)
	for next(e); len(e.Values) == 0; next(e) {
	}
	if e.Type != api.Event_VALUE_DELETED {
		t.Errorf("the watch gave %v", e)
	}
	_, err := api.NewTidelineClient(dialGRPC(t, c.Node(1))).Get(deadline(t), &api.GetRequest{Key: "config/a"})
	expectCode(t, err, codes.NotFound)
}

func TestAMemberIsSentAwayFromANodeThatCannotRenewItsLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	call, err := service.Consume(deadline(t), &api.ConsumeRequest{Group: "workers", Streams: new(""), TtlMs: 3000})
	check(t, err)
	batch, err := call.Recv()
	check(t, err)
	localcluster.Kill(c.Nodes()[1:]...)
	for uselessPulses := 0; err == nil && uselessPulses < 3; batch, err = call.Recv() {
		if answer, _ := service.Acknowledge(deadline(t), &api.AcknowledgeRequest{Member: batch.Member}); answer.GetValidMs() == 0 {
			uselessPulses++
		}
	}
	expectCode(t, err, codes.Unavailable)
}
