package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// A stamped is an event's time and headers, as the command line and HTTP print them.
type stamped struct {
	Time    time.Time
	Headers map[string]string
}

func TestTimesAndHeadersByEveryWayInAndOutAndThroughABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own, service := c.ownClient(), api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	began := time.Now().Truncate(time.Millisecond)
	by := func(way string) map[string]string { return map[string]string{"by": way, "Größe": "a=b, c"} }

	empty, err := own.Read(deadline(t), "orders", client.ReadOptions{})
	check(t, err)
	start := empty.Cursor()
	check(t, errOf(own.AppendWith(deadline(t), "orders", client.AppendOptions{Headers: by("go")}, payloads("1", "2")...)))
	check(t, errOf(service.Append(deadline(t), &api.AppendRequest{Stream: "orders", Events: payloads("3"), Headers: by("grpc")})))
	for _, request := range [][2]string{
		{"/v1/append", `{"stream": "orders", "text": "4", "headers": {"by": "json", "Größe": "a=b, c"}}`},
		{"/v1/append?stream=orders&headers[by]=query&headers[Gr%C3%B6%C3%9Fe]=a%3Db,+c", "5"},
	} {
		if code, body := post(t, c.Node(1), request[0], request[1][:1], request[1])(); code != http.StatusOK {
			t.Fatalf("%s gave %d: %s", request[0], code, body)
		}
	}
	c.run("append", "orders", "6", "--header", "by=command", "--header", "Größe=a=b, c")
	c.run("append", "orders", "7")
	want := []map[string]string{by("go"), by("go"), by("grpc"), by("json"), by("query"), by("command"), nil}

	read := func(from *client.Client) (events []stamped) {
		page, err := from.Read(deadline(t), "orders", client.ReadOptions{})
		check(t, err)
		for _, e := range page.Events {
			events = append(events, stamped{e.Time, e.Headers})
		}
		return events
	}
	stored := read(own)
	expect := func(way string, got []stamped) {
		t.Helper()
		if len(got) != len(want) {
			t.Fatalf("%s gave %v", way, got)
		}
		for i, e := range got {
			if !maps.Equal(e.Headers, want[i]) || !e.Time.Equal(stored[i].Time) || e.Time.Before(began.Add(-time.Second)) || time.Until(e.Time) > time.Second {
				t.Errorf("%s gave %v as event %d, with the headers %v stored at %v", way, e, i, want[i], stored[i].Time)
			}
		}
	}
	expect("Go", stored)

	watch, err := service.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "orders"}, After: string(start)})
	check(t, err)
	var watched []stamped
	for range want {
		e := nextEvent(t, watch, api.Event_APPENDED)
		watched = append(watched, stamped{time.UnixMilli(e.TimeMs), e.Headers})
	}
	expect("a gRPC watch", watched)

	response, err := http.Get("http://" + c.Node(2).Addr + "/v1/read?stream=orders")
	check(t, err)
	defer response.Body.Close()
	var page struct{ Events []stamped }
	check(t, json.NewDecoder(response.Body).Decode(&page))
	expect("HTTP", page.Events)

	var printed []stamped
	for _, l := range c.read("orders") {
		printed = append(printed, l.stamped)
	}
	expect("the command line", printed)

	file, target := filepath.Join(t.TempDir(), "backup"), startCluster(t, localcluster.Config{})
	c.run("backup", file)
	target.run("restore", file)
	expect("a restored cluster", read(target.ownClient()))
}

func TestHeadersPastALimitAreRefusedAndAreWhatAKeyStandsFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	ctx, own := deadline(t), c.ownClient()
	c.start("append", "orders", "x", "--header", "k="+strings.Repeat("v", api.MaxHeaderBytes)).fails("4096 bytes")
	c.start("append", "orders", "x", "--header", "k=1", "--header", "k=2").finish(2)
	c.start("append", "orders", "x", "--header", "k").finish(2)

	large := client.AppendOptions{Headers: map[string]string{"k": strings.Repeat("v", 4000)}}
	batch := bytes.SplitAfterN(make([]byte, 500_000), []byte{0}, api.MaxBatchEvents)
	if _, err := own.AppendWith(ctx, "orders", large, batch...); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a batch that its headers make too large gave %v", err)
	}
	for i, value := range []string{"1", "1", "2"} {
		_, err := own.AppendWith(ctx, "orders", client.AppendOptions{IdempotencyKey: "once", Headers: map[string]string{"k": value}}, []byte("x"))
		if i < 2 && err != nil || i == 2 && !errors.Is(err, client.ErrKeyReused) {
			t.Errorf("call %d with the key gave %v", i, err)
		}
	}
	if events := c.read("orders"); len(events) != 1 {
		t.Errorf("the stream has %d events", len(events))
	}
}
