package test

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/calls"
)

// A lateCall has calls over HTTP, each a route and the fields of its body. NAME stands for a name of its own.
// The late one is prepared after before, and arrives after later. If that is empty, it stands for the repeat of both.
type lateCall struct {
	before, late, later string
	// learns is the field that the late call takes from a conflict. Unless that is seen, it is refused without it.
	learns string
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
)

var lateCalls = map[string]lateCall{
	"DeleteStream":  {appendCall, `delete-stream "stream": NAME`, appendCall, "seen"},
	"Register":      {registerCall, registerCall, drainCall, "seen"},
	"DrainInstance": {registerCall, drainCall + `, "undo": true`, registerCall, "seen"},
	"EvictInstance": {registerCall + `, "if_absent": true`, `evict-instance "service": NAME, "instance": "a"`, "", "incarnation"},
	"SaveCursor":    {putCall, `save-cursor "name": NAME`, putCall, "seen"},
	"RemoveFence":   {"raise" + fenceCall, "remove" + fenceCall, "raise" + fenceCall, "seen"},
	"Put":           {deleteCall, putCall + `, "revision": 0`, deleteCall, "seen"},
	"Delete":        {putCall, deleteCall, putCall, "seen"},
	"UpdateGroup":   {newGroupCall, setGroupCall, setGroupCall, "seen"},
	"ResetGroup":    {newGroupCall, `reset-group "group": NAME, "from": "now"`, setGroupCall, "seen"},
	"DeleteGroup":   {newGroupCall, `delete-group "group": NAME`, setGroupCall, "seen"},
	"SetNamespace": {
		`set-namespace "prefix": NAME`, `set-namespace "prefix": NAME, "retention_ms": 5000, "confirm": true`,
		`set-namespace "prefix": NAME, "forever": true`, "revision",
	},
}

// withoutLateCall says why each of the other writes has no case.
var withoutLateCall = map[string]string{
	"Append": "adds", "Lock": "adds", "RaiseFence": "adds", "CreateGroup": "adds", "Consume": "adds", "RetryParked": "adds",
	"TrimStream": "names a cursor", "Update": "names a revision", "Acknowledge": "names its batches", "DiscardParked": "can name an offset",
	"Renew": "names an incarnation", "RenewMany": "names an incarnation", "Deregister": "names an incarnation", "Unlock": "names an incarnation",
}

// All calls go to one node, whose client numbers the late one last.
func TestALateCallUndoesNothing(t *testing.T) {
	t.Parallel()
	all := startCluster(t, localcluster.Config{})
	own := all.ownClient()
	for _, row := range calls.All {
		name := path.Base(row.Method)
		if !strings.HasPrefix(row.Route, "POST") || withoutLateCall[name] != "" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			c := all
			c.shell = c.in(t)
			story, ok := lateCalls[name]
			if !ok {
				t.Fatal("nothing says what this call does if it is late")
			}
			send := func(call string) reply {
				route, fields, _ := strings.Cut(call, " ")
				return c.call("/v1/"+route, "{%s}", strings.ReplaceAll(fields, "NAME", `"`+name+`"`))
			}
			must := func(call string) {
				if r := send(call); r.Code != "" {
					t.Fatalf("%s got %+v", call, r)
				}
			}
			prepare := func() string {
				r := send(story.late + map[string]string{"seen": `, "seen": 0`}[story.learns])
				if r.Code != "FAILED_PRECONDITION" || r.Conflict == nil {
					t.Fatalf("a caller who has seen nothing got %+v", r)
				}
				learned := map[string]string{"seen": r.Conflict.Seen, "revision": r.Conflict.Revision, "incarnation": r.Conflict.Incarnation}
				return fmt.Sprintf("%s, %q: %s", story.late, story.learns, learned[story.learns])
			}
			must(story.before)
			late := prepare()
			if story.later == "" {
				must(late)
			}
			must(cmp.Or(story.later, story.before))
			want := allNamed(t, own, name)
			if r := send(late); r.Code != "FAILED_PRECONDITION" && r.Code != "ALREADY_EXISTS" {
				t.Fatalf("the late call got %+v", r)
			}
			if got := allNamed(t, own, name); got != want {
				t.Fatalf("the refusal changed %s to %s", want, got)
			}
			// A change of writer costs another try.
			eventually(t, "a call that is in time succeeds", func() bool { return send(prepare()).Code == "" })
		})
	}
}

// allNamed describes everything that has a name.
func allNamed(t *testing.T, c *client.Client, name string) (state string) {
	ctx := deadline(t)
	add := func(part any, err error) {
		check(t, err)
		state += fmt.Sprint(part)
	}
	add(c.ListStreams(ctx, name, "", 0))
	add(c.Values(ctx, name))
	add(c.Fences(ctx, name))
	add(c.Groups(ctx, name))
	listing, err := c.Discover(ctx, name, client.DiscoverOptions{})
	add(listing.Instances, err)
	namespaces, err := c.ListNamespaces(ctx, name)
	add(namespaces.GetRevision(), err)
	return state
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
