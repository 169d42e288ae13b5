package web

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// serveAppends returns a handler, and the appends that reach the service behind it.
func serveAppends(t *testing.T) (http.Handler, <-chan *api.AppendRequest) {
	received := make(chan *api.AppendRequest, 1)
	return serve(t, nil, func(stream grpc.ServerStream) error {
		request := new(api.AppendRequest)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		received <- request
		return stream.SendMsg(new(api.WriteResponse))
	}), received
}

func TestAnAppendStoresThePayloadThatWasMeant(t *testing.T) {
	h, received := serveAppends(t)
	const curl, jsonType = "application/x-www-form-urlencoded", "application/json"
	for _, c := range []struct {
		query, body, contentType string
		want                     []string
	}{
		{"?stream=s", "paid", curl, []string{"paid"}},
		{"?stream=s", "a=1&stream=t%20+", curl, []string{"a=1&stream=t%20+"}},
		{"?stream=s", `{"id": 17, "text": "paid"}`, jsonType, []string{`{"id": 17, "text": "paid"}`}},
		{"?stream=s", "\xff\xfe\x00\r\n", "", []string{"\xff\xfe\x00\r\n"}},
		{"?stream=s", `{"events": ["aGk="]}`, "application/octet-stream", []string{`{"events": ["aGk="]}`}},
		{"", `{"stream": "s", "text": "paid"}`, curl, []string{"paid"}},
		{"", `{"text": ["é\n", ""] , "stream": "s"}`, jsonType, []string{"é\n", ""}},
		{"", "\ufeff" + `{"stream": "s", "text": "paid"}`, jsonType, []string{"paid"}},
		{"", `{"stream": "s", "events": ["aGk=", "text"]}`, curl, []string{"hi", "\xb5\xec\x6d"}},
		{"", `{"stream": "s", "events": ["aGk="]}`, "text/plain", []string{"hi"}},
	} {
		if code, answer := do(h, "POST /v1/append"+c.query, c.body, "Content-Type", c.contentType); code != 200 {
			t.Errorf("%s %q answered %d %s", c.query, c.body, code, answer)
			continue
		}
		want := &api.AppendRequest{Stream: "s"}
		for _, event := range c.want {
			want.Events = append(want.Events, []byte(event))
		}
		if got := <-received; !proto.Equal(got, want) {
			t.Errorf("%s %q became %v", c.query, c.body, got)
		}
	}
}

func TestARawAppendKeepsItsConditions(t *testing.T) {
	h, received := serveAppends(t)
	if code, answer := do(h, "POST /v1/append?stream=s&if_last=&fence.lock=l&fence.token=010", "x", keyHeader, "k"); code != 200 {
		t.Fatal(code, answer)
	}
	want := &api.AppendRequest{Stream: "s", Events: [][]byte{{'x'}}, IfLast: new(""), IdempotencyKey: "k", Fence: &api.FencingToken{Lock: "l", Token: 10}}
	if got := <-received; !proto.Equal(got, want) {
		t.Errorf("it became %v", got)
	}
}

func TestAMarkMayBePastedIntoTheQuery(t *testing.T) {
	h, received := serveAppends(t)
	for _, mark := range []string{"+/+/", "%2B%2F%2B%2F"} {
		if code, answer := do(h, "POST /v1/append?stream=s&mark="+mark, "x", keyHeader, "k"); code != 200 {
			t.Fatal(mark, code, answer)
		}
		if got := (<-received).GetMark(); string(got) != "\xfb\xff\xbf" {
			t.Errorf("%s became %q", mark, got)
		}
	}
}

func TestAnAppendWithTwoMeaningsIsRefused(t *testing.T) {
	h, received := serveAppends(t)
	for _, c := range []struct {
		query, body string
		headers     []string
		cause       string
	}{
		{"?stream=s", "", nil, "empty"},
		{"?stream=s&if_lats=", "x", nil, "if_lats"},
		{"?stream=s&fence.lok=l", "x", nil, "fence.lok"},
		{"?stream=caf%e9", "x", nil, "UTF-8"},
		{"?stream=s&headers[caf%e9]=a", "x", nil, "UTF-8"},
		{"?stream=s&stream=t", "x", nil, "too many"},
		{"?stream=s&events=aGk=", "x", nil, "in the body"},
		{"?stream=s", `{"events": ["aGk="]}`, nil, "octet-stream"},
		{"?stream=s", "x", []string{"Content-Encoding", "gzip"}, "gzip"},
		{"?stream=s", "x", []string{"Content-Type", "multipart/form-data; boundary=b"}, "data-binary"},
		{"", `{"stream": "s", "text": "a", "events": ["aGk="]}`, nil, "not both"},
		{"", `{"stream": "s", "text": "a", "text": "b"}`, nil, "text"},
		{"", `{"stream": "s", "text": {"id": 17}}`, nil, "?stream="},
		{"", `{"stream": "s", "text": "\ud800"}`, nil, "text"},
		{"", "{\"stream\": \"s\", \"text\": \"\xe9\"}", nil, "UTF-8"},
		{"", `{"stream": "s", "events": ["order 17"]}`, nil, "base64"},
	} {
		if code, answer := do(h, "POST /v1/append"+c.query, c.body, c.headers...); code != 400 || !strings.Contains(answer, c.cause) {
			t.Errorf("%s %q answered %d %s", c.query, c.body, code, answer)
		}
		if len(received) > 0 {
			t.Errorf("%s %q became %v", c.query, c.body, <-received)
		}
	}
}

func TestAnswersHaveTextBesideBase64(t *testing.T) {
	for payload, isText := range map[string]bool{"paid": true, "": true, "é\r\n": true, "\xff": false, "\x00": false} {
		event := &api.Event{Type: api.Event_APPENDED, Data: []byte(payload)}
		h := serve(t, nil, func(stream grpc.ServerStream) error {
			if _, isWatch := stream.(scriptedCall).request.(*api.WatchRequest); isWatch {
				return stream.SendMsg(proto.Clone(event))
			}
			return stream.SendMsg(&api.ReadResponse{Events: []*api.Event{proto.CloneOf(event)}})
		})
		for route, before := range map[string]string{"read": "[", "read-last": "[", "watch": "data: "} {
			_, answer := do(h, "GET /v1/"+route+"?stream=s", "")
			_, rest, _ := strings.Cut(answer, before)
			var got struct {
				Data []byte
				Text *string
			}
			err := json.NewDecoder(strings.NewReader(rest)).Decode(&got)
			if err != nil || string(got.Data) != payload || isText != (got.Text != nil) || isText && *got.Text != payload {
				t.Errorf("%s gave %q as %s", route, payload, answer)
			}
		}
	}
}

func TestAPrefixInAQueryMayEndInAStar(t *testing.T) {
	h := serve(t, nil, func(stream grpc.ServerStream) error {
		request := new(api.DiscoverRequest)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		return stream.SendMsg(&api.DiscoverResponse{Cursor: "<" + request.GetPrefix() + ">"})
	})
	for prefix, want := range map[string]string{"web/*": "web/", "*": "", "web/%5C*": "web/*", "a,b*c": "a,b*c"} {
		if _, answer := do(h, "GET /v1/discover?prefix="+prefix, ""); !strings.Contains(answer, "<"+want+">") {
			t.Errorf("%s gave %s", prefix, answer)
		}
	}
}

// Whatever surrounds it, a text is stored as its own bytes, and a request without one is left alone.
func FuzzTextToEvents(f *testing.F) {
	f.Add("paid", `{"stream": "text", "events": ["text"]}`)
	f.Add(`"text": "\`, `{"fence": {"text": 1}, "text" : [] }`)
	f.Fuzz(func(t *testing.T, text, body string) {
		if got, err := textToEvents([]byte(body)); err == nil {
			if json.Valid(got) != json.Valid([]byte(body)) || isAppendRequest([]byte(body)) && string(got) != body {
				t.Fatalf("%q became %q", body, got)
			}
		}
		if !utf8.ValidString(text) {
			return
		}
		asJSON, _ := json.Marshal(map[string]string{"idempotency_key": text, "stream": text, "text": text})
		got, err := textToEvents(asJSON)
		if err != nil {
			t.Fatal(err)
		}
		request := new(api.AppendRequest)
		want := &api.AppendRequest{IdempotencyKey: text, Stream: text, Events: [][]byte{[]byte(text)}}
		if err := protojson.Unmarshal(got, request); err != nil || !proto.Equal(request, want) {
			t.Fatalf("%s became %s; error %v", asJSON, got, err)
		}
	})
}

func TestAnUpdateOfAGroupMustSayWhenToPark(t *testing.T) {
	h, _ := serveAppends(t) // Its service answers 501 to an update that gets through.
	for fields, want := range map[string]int{``: 400, `, "park_after": null`: 400, `, "park_after": 0`: 501, `, "parkAfter": 3`: 501} {
		if code, answer := do(h, "POST /v1/update-group", `{"group": "g"`+fields+`}`); code != want {
			t.Errorf("with %q, it answered %d %s", fields, code, answer)
		}
	}
}
