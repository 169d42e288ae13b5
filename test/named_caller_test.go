package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/calls"
)

// parkCall stands for a member that parks one event of the stream NAME in the group NAME, and leaves.
const parkCall = "park"

// A namedCaller makes calls that are written as a route, or a pipeline, and the fields of a body.
// NAME stands for its name, and $field for that field of the last answer that had it.
type namedCaller struct {
	cluster
	own            *client.Client
	name           string
	answer, fields map[string]any
}

// forEachWrite runs the case of each call in the table that may change something, and fails if one has none.
func forEachWrite[C any](t *testing.T, cases map[string]C, run func(*testing.T, *namedCaller, C)) {
	all := startCluster(t, localcluster.Config{})
	own := all.ownClient()
	for _, row := range calls.All {
		name := path.Base(row.Method)
		if strings.HasPrefix(row.Route, "GET") || name == "Backup" || name == "WatchPipeline" || name == "Standby" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			story, ok := cases[name]
			if !ok {
				t.Fatal("this call has no case")
			}
			c := &namedCaller{cluster: all, own: own, name: name + "-case", fields: map[string]any{}}
			c.shell = c.in(t)
			run(t, c, story)
		})
	}
}

func (c *namedCaller) fill(call string) string {
	return os.Expand(strings.ReplaceAll(call, "NAME", `"`+c.name+`"`), func(field string) string { return fmt.Sprintf(`"%v"`, c.fields[field]) })
}

// send returns a call's code, or that of its only result. It is empty for a success.
func (c *namedCaller) send(call string) string {
	route, fields, _ := strings.Cut(c.fill(call), " ")
	body := "{" + fields + "}"
	switch c.answer = nil; route {
	case parkCall:
		c.park()
	case "AppendPipeline":
		c.pipe(api.Tideline_AppendPipeline_FullMethodName, body, new(api.AppendManyRequest))
	case "RenewPipeline":
		c.pipe(api.Tideline_RenewPipeline_FullMethodName, body, new(api.RenewManyRequest))
	default:
		request, err := http.NewRequestWithContext(deadline(c.t), http.MethodPost, "http://"+c.addrs[0]+"/v1/"+route, strings.NewReader(body))
		check(c.t, err)
		response, err := http.DefaultClient.Do(request)
		check(c.t, err)
		defer response.Body.Close()
		check(c.t, json.NewDecoder(response.Body).Decode(&c.answer))
	}
	maps.Copy(c.fields, c.answer)
	outcome := c.answer
	if results, ok := c.answer["outcomes"].([]any); ok {
		outcome = results[0].(map[string]any)
	}
	if number, ok := outcome["code"].(float64); ok {
		return code.Code(number).String()
	}
	name, _ := outcome["code"].(string)
	return name
}

func (c *namedCaller) pipe(method, body string, request proto.Message) {
	stream, err := dialGRPC(c.t, c.Node(1)).NewStream(deadline(c.t), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	check(c.t, err)
	check(c.t, protojson.Unmarshal([]byte(body), request))
	check(c.t, stream.SendMsg(request))
	response := new(api.Outcomes)
	for len(response.Outcomes) == 0 {
		check(c.t, stream.RecvMsg(response))
	}
	check(c.t, json.Unmarshal([]byte(protojson.Format(response)), &c.answer))
}

func (c *namedCaller) park() {
	c.must(appendCall)
	service := api.NewTidelineClient(dialGRPC(c.t, c.Node(1)))
	batches, err := service.Consume(deadline(c.t), &api.ConsumeRequest{Group: c.name, Streams: &c.name, ParkAfter: 1, TtlMs: 3_600_000})
	check(c.t, err)
	var batch *api.Batch
	for len(batch.GetEvents()) == 0 {
		batch, err = batches.Recv()
		check(c.t, err)
	}
	_, err = service.Acknowledge(deadline(c.t), &api.AcknowledgeRequest{Member: batch.Member, Failures: []*api.AcknowledgeRequest_Failure{{Id: batch.Id, Error: "bad"}}, Leave: true})
	check(c.t, err)
	eventually(c.t, "the member has parked its event and left", func() bool {
		status, err := c.own.GroupStatus(deadline(c.t), c.name)
		return err == nil && status.Lag.Parked == 1 && len(status.Members) == 0
	})
	c.answer = map[string]any{"member": batch.Member, "id": batch.Id, "generation": batch.Generation}
}

// must makes calls that are parted by semicolons. It adds force where that is asked for.
func (c *namedCaller) must(calls string) {
	for call := range strings.SplitSeq(calls, "; ") {
		code := c.send(call)
		if c.wasAskedFor("force=true") {
			code = c.send(call + `, "force": true`)
		}
		if code != "" {
			c.t.Fatalf("%s got %v", call, c.answer)
		}
	}
}

// wasAskedFor reports whether the last answer's message has a text.
func (c *namedCaller) wasAskedFor(text string) bool {
	message, _ := c.answer["message"].(string)
	return strings.Contains(message, text)
}

// changesNothing makes a call that must get one of some codes.
func (c *namedCaller) changesNothing(call string, codes ...string) {
	want := c.state()
	if !slices.Contains(codes, c.send(call)) {
		c.t.Errorf("%s got %v, want %q", call, c.answer, codes)
	}
	if got := c.state(); got != want {
		c.t.Fatalf("%s changed %s to %s", call, want, got)
	}
}

// state describes everything that has the caller's name.
func (c *namedCaller) state() (state string) {
	add := func(part any, err error) {
		check(c.t, err)
		encoded, err := json.Marshal(part)
		check(c.t, err)
		state += string(encoded)
	}
	add(c.own.ListStreams(deadline(c.t), c.name, "", 0))
	add(c.own.Values(deadline(c.t), c.name))
	add(c.own.Fences(deadline(c.t), c.name))
	add(c.own.ListTimers(deadline(c.t), client.TimerQuery{Prefix: c.name}))
	page, err := c.own.ReadLast(deadline(c.t), c.name, 10, 0)
	add(len(page.Events), err)
	groups, err := c.own.Groups(deadline(c.t), c.name)
	add(groups, err)
	for _, g := range groups {
		add(c.own.Parked(deadline(c.t), g.Name, client.ParkedFilter{}))
	}
	for _, service := range []string{c.name, api.QueueOf(c.name), api.MembersOf(c.name)} {
		listing, err := c.own.Discover(deadline(c.t), service, client.DiscoverOptions{})
		add(listing.Instances, err)
	}
	namespaces, err := c.own.ListNamespaces(deadline(c.t), c.name)
	add(namespaces.GetRevision(), err)
	return state
}
