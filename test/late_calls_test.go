package test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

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

func TestAMemberThatIsRefusedCreatesNoGroup(t *testing.T) {
	t.Parallel()
	own := startCluster(t, localcluster.Config{}).ownClient()
	_, refusal := own.Join(deadline(t), "billing", "orders/", client.ConsumeOptions{TTL: time.Millisecond})
	groups, err := own.Groups(deadline(t), "")
	if check(t, err); !errors.Is(refusal, client.ErrInvalid) || len(groups) > 0 {
		t.Errorf("after %v, the groups are %v", refusal, groups)
	}
}
