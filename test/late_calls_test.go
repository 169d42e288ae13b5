package test

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// A lateCall has calls over HTTP, as a caller sends them.
// The late one is prepared after before, and arrives after later. If that is empty, it stands for the repeat of both.
type lateCall struct {
	before, late, later string
	// learns is the field that the late call takes from a conflict. Unless that is seen, it is refused without it.
	learns string
	// gets is the code of a late call that learns nothing, since it names what it changes.
	gets string
}

const (
	appendCall   = `append "stream": NAME, "text": "x"`
	putCall      = `put "key": NAME, "text": "x"`
	deleteCall   = `delete "key": NAME`
	registerCall = `register "registration": {"service": NAME, "instance": "a", "ttl_ms": 3600000}`
	drainCall    = `drain-instance "service": NAME, "instance": "a"`
	fenceCall    = `-fence "stream": NAME, "fence": {"lock": "job", "token": 5}`
	newGroupCall = `create-group "group": NAME, "streams": "none/"`
	setGroupCall = `update-group "group": NAME, "park_after": 2`
	lockCall     = `lock "lock": NAME, "ttl_ms": 3600000`
	unlockCall   = `unlock ` + placeFields
	retryCall    = `retry-parked "group": NAME, "stream": NAME`
	discardCall  = `discard-parked "group": NAME, "stream": NAME`
	updateCall   = `update "registration": {` + leaseFields + `, "revision": $incarnation, "endpoint": "new:1"}`
	timerCall    = `set-timer "stream": NAME, "id": "t", "after_ms": 3600000`
	cancelCall   = `cancel-timer "stream": NAME, "id": "t"`
	leaseFields  = `"service": NAME, "instance": "a", "incarnation": $incarnation`
	placeFields  = `"lock": NAME, "ticket": $ticket, "token": $token`
)

var lateCalls = map[string]lateCall{
	"DeleteStream":  {appendCall, `delete-stream "stream": NAME`, appendCall, "seen", ""},
	"Register":      {registerCall, registerCall, drainCall, "seen", ""},
	"DrainInstance": {registerCall, drainCall + `, "undo": true`, registerCall, "seen", ""},
	"EvictInstance": {registerCall + `, "if_absent": true`, `evict-instance "service": NAME, "instance": "a"`, "", "incarnation", ""},
	"SaveCursor":    {putCall, `save-cursor "name": NAME`, putCall, "seen", ""},
	"RemoveFence":   {"raise" + fenceCall, "remove" + fenceCall, "raise" + fenceCall, "seen", ""},
	"Put":           {deleteCall, putCall + `, "revision": 0`, deleteCall, "seen", ""},
	"Delete":        {putCall, deleteCall, putCall, "seen", ""},
	"SetTimer":      {timerCall, timerCall, cancelCall, "seen", ""},
	"CancelTimer":   {timerCall, cancelCall, timerCall, "seen", ""},
	"CreateGroup":   {appendCall, newGroupCall, newGroupCall + `; delete-group "group": NAME`, "seen", ""},
	"UpdateGroup":   {newGroupCall, setGroupCall, setGroupCall, "seen", ""},
	"ResetGroup":    {newGroupCall, `reset-group "group": NAME, "from": "now"`, setGroupCall, "seen", ""},
	"DeleteGroup":   {newGroupCall, `delete-group "group": NAME`, setGroupCall, "seen", ""},
	"RetryParked":   {parkCall, retryCall, retryCall, "seen", ""},
	"DiscardParked": {parkCall, discardCall, retryCall, "seen", ""},
	"SetNamespace": {
		`set-namespace "prefix": NAME`, `set-namespace "prefix": NAME, "retention_ms": 5000, "confirm": true`,
		`set-namespace "prefix": NAME, "forever": true`, "revision", "",
	},

	"Append":         {appendCall, appendCall + `, "if_last": $cursor`, appendCall, "", "FAILED_PRECONDITION"},
	"TrimStream":     {appendCall, `trim-stream "stream": NAME, "before": $cursor`, appendCall + `; trim-stream "stream": NAME, "before": $cursor; ` + appendCall, "", ""},
	"RaiseFence":     {appendCall, "raise" + fenceCall, `raise-fence "stream": NAME` + laterFence, "", "FAILED_PRECONDITION"},
	"Update":         {registerCall, updateCall, drainCall, "", "FAILED_PRECONDITION"},
	"Renew":          {registerCall, "renew " + leaseFields, registerCall, "", "ALREADY_EXISTS"},
	"RenewMany":      {registerCall, `renew-many "leases": [{` + leaseFields + `}]`, registerCall, "", "ALREADY_EXISTS"},
	"Deregister":     {registerCall, "deregister " + leaseFields, registerCall, "", "ALREADY_EXISTS"},
	"Lock":           {lockCall, "lock " + placeFields, unlockCall, "", "NOT_FOUND"},
	"Unlock":         {lockCall, unlockCall, unlockCall + "; " + lockCall, "", "NOT_FOUND"},
	"Consume":        {parkCall, `consume "group": NAME, "streams": NAME, "generation": $generation`, `delete-group "group": NAME`, "", "FAILED_PRECONDITION"},
	"Acknowledge":    {parkCall, `acknowledge "member": $member, "ids": [$id]`, retryCall, "", "NOT_FOUND"},
	"AppendPipeline": {appendCall, `AppendPipeline "appends": [{"stream": NAME, "events": ["eA=="], "if_last": $cursor}]`, appendCall, "", "FAILED_PRECONDITION"},
	"RenewPipeline":  {registerCall, `RenewPipeline "leases": [{` + leaseFields + `}]`, registerCall, "", "ALREADY_EXISTS"},
}

// All calls go to one node, whose client numbers the late one last.
func TestALateCallUndoesNothing(t *testing.T) {
	t.Parallel()
	forEachWrite(t, lateCalls, func(t *testing.T, c *namedCaller, story lateCall) {
		prepare := func() string {
			if story.learns == "" {
				return c.fill(story.late)
			}
			if code := c.send(story.late + map[string]string{"seen": `, "seen": 0`}[story.learns]); code != "FAILED_PRECONDITION" {
				t.Fatalf("a caller who has seen nothing got %v", c.answer)
			}
			conflict, _ := c.answer["conflict"].(map[string]any)
			return fmt.Sprintf("%s, %q: %s", story.late, story.learns, conflict[story.learns])
		}
		c.must(story.before)
		late := prepare()
		if story.later == "" {
			c.must(late)
		}
		c.must(cmp.Or(story.later, story.before))
		if story.learns == "" {
			c.changesNothing(late, story.gets)
			return
		}
		c.changesNothing(late, "FAILED_PRECONDITION", "ALREADY_EXISTS")
		// A change of writer costs another try.
		eventually(t, "a call that is in time succeeds", func() bool { return c.send(prepare()) == "" })
	})
}

// A node can't tell such a call from one that its caller gave up before its last writes.
func TestACallThatNamesNothingReplacesNothing(t *testing.T) {
	t.Parallel()
	stories := maps.Clone(lateCalls)
	stories["Put"] = lateCall{before: putCall, late: putCall, learns: "revision"}
	stories["SaveCursor"] = lateCall{before: appendCall + `; save-cursor "name": NAME, "cursor": $cursor; ` + appendCall, late: `save-cursor "name": NAME, "cursor": $cursor`, learns: "seen"}
	stories["SetNamespace"] = lateCall{before: `set-namespace "prefix": NAME`, late: `set-namespace "prefix": NAME, "rate": 5`, learns: "revision"}
	stories["EvictInstance"] = lateCall{before: registerCall, late: `evict-instance "service": NAME, "instance": "a"`, learns: "incarnation"}
	stories["CreateGroup"] = lateCall{before: newGroupCall} // It takes only a free name.
	forEachWrite(t, stories, func(t *testing.T, c *namedCaller, story lateCall) {
		if story.learns == "" {
			return // It can't be made without naming what it changes.
		}
		for call := range strings.SplitSeq(story.before, "; ") {
			if c.send(call) != "" {
				t.Fatalf("%s, for a free name, got %v", call, c.answer)
			}
		}
		// A change of writer costs another try.
		eventually(t, "a call that follows the refusal succeeds", func() bool {
			c.changesNothing(story.late, "FAILED_PRECONDITION")
			conflict, _ := c.answer["conflict"].(map[string]any)
			if !c.wasAskedFor(fmt.Sprintf("%s=%s", story.learns, conflict[story.learns])) || !c.wasAskedFor("force=true") {
				t.Fatalf("the refusal is %v", c.answer)
			}
			return c.send(fmt.Sprintf("%s, %q: %s", story.late, story.learns, conflict[story.learns])) == ""
		})
		c.name = "forced-" + c.name
		c.must(story.before)
		if c.send(story.late+`, "force": true`) != "" {
			t.Errorf("with force it got %v", c.answer)
		}
		switch c.name = "more-" + c.name; story.late {
		case putCall:
			c.must(putCall + "; " + deleteCall)
			c.changesNothing(putCall, "FAILED_PRECONDITION")
			c.changesNothing(deleteCall, "")
		case discardCall, retryCall:
			c.must(parkCall)
			c.changesNothing(strings.TrimSuffix(story.late, `, "stream": NAME`), "FAILED_PRECONDITION")
		}
	})
}

// Whatever is appended once such a call has returned is delivered, and nothing from before the call.
func TestAStartFromNowIsFixedWhenItsCallReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service, own := api.NewTidelineClient(dialGRPC(t, c.Node(0))), c.ownClient()
	add := func(stream, text string) { check(t, errOf(own.Append(deadline(t), stream, []byte(text)))) }
	for i, since := range []string{"", "now"} {
		stream := fmt.Sprint("watched-", i)
		add(stream, "before")
		watch, err := service.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Streams{Streams: stream}, Since: since})
		check(t, err)
		check(t, errOf(watch.Header()))
		request, err := http.NewRequestWithContext(deadline(t), http.MethodGet, fmt.Sprintf("http://%s/v1/watch?streams=%s&since=%s", c.addrs[1], stream, since), nil)
		check(t, err)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		add(stream, "after")
		if e := nextEvent(t, watch, api.Event_APPENDED); string(e.Data) != "after" && since == "" {
			t.Errorf("over gRPC it began with %v", e)
		} else if string(e.Data) != "after" { // A time has whole milliseconds.
			nextEvent(t, watch, api.Event_APPENDED)
		}
		lines := bufio.NewScanner(response.Body)
		for !strings.Contains(lines.Text(), `"after"`) {
			if !lines.Scan() {
				t.Fatalf("over HTTP it ended with %v", lines.Err())
			}
		}
	}

	consume := func() (*api.Batch, error) {
		batches, err := service.Consume(deadline(t), &api.ConsumeRequest{Group: "g", Streams: new("jobs"), From: "now"})
		var batch *api.Batch
		for err == nil && len(batch.GetEvents()) == 0 {
			batch, err = batches.Recv()
		}
		return batch, err
	}
	add("jobs", "before")
	expectCode(t, errOf(consume()), codes.InvalidArgument)
	check(t, errOf(service.CreateGroup(deadline(t), &api.Group{Group: "g", Streams: new("jobs"), From: "now"})))
	add("jobs", "after")
	batch, err := consume()
	if check(t, err); string(batch.Events[0].Data) != "after" {
		t.Errorf("the group began with %v", batch)
	}
}

func TestAMemberThatIsRefusedCreatesNoGroup(t *testing.T) {
	t.Parallel()
	own := startCluster(t, localcluster.Config{}).ownClient()
	_, refusal := own.Join(deadline(t), "billing", "orders/", client.ConsumeOptions{TTL: time.Millisecond})
	groups, err := own.Groups(deadline(t), "")
	if check(t, err); !errors.Is(refusal, client.ErrInvalid) || len(groups) > 0 {
		t.Errorf("after %v, the groups are %v", refusal, groups)
	}
}
