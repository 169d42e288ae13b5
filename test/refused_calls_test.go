package test

import "testing"

const (
	earlierFence  = `, "fence": {"lock": "job", "token": 4}`
	laterFence    = `, "fence": {"lock": "job", "token": 6}`
	strangeLease  = `"service": NAME, "instance": "b", "incarnation": $incarnation`
	otherInstance = `register "registration": {"service": NAME, "instance": "a", "endpoint": "other:1"}`
)

// refusedCalls has the ways in which each call's own content or condition can refuse it, and their codes.
var refusedCalls = func() map[string]map[string]string {
	const invalid, conflict, absent = "INVALID_ARGUMENT", "FAILED_PRECONDITION", "NOT_FOUND"
	// A later fence must not be raised by a write that something else refuses.
	fenced := func(call, unmet string) map[string]string {
		return map[string]string{call + earlierFence: conflict, call + unmet + laterFence: conflict, call + `, "fence": {"token": 6}`: invalid}
	}
	return map[string]map[string]string{
		"Append":      fenced(appendCall, `, "if_last": ""`),
		"Put":         fenced(putCall, `, "revision": 0`),
		"Delete":      fenced(deleteCall, `, "revision": 0`),
		"SaveCursor":  fenced(`save-cursor "name": NAME, "cursor": $cursor`, `, "revision": 0`),
		"SetTimer":    fenced(timerCall, `, "if_last": ""`),
		"CancelTimer": {cancelCall + laterFence: absent, cancelCall + earlierFence: conflict, `cancel-timer "stream": NAME`: invalid},
		"AppendPipeline": {
			`AppendPipeline "appends": [{"stream": NAME` + laterFence + `}]`:                                    invalid,
			`AppendPipeline "appends": [{"stream": NAME, "events": ["eA=="], "if_last": ""` + laterFence + `}]`: conflict,
		},
		"TrimStream":   {`trim-stream "stream": NAME, "before": "nonsense"`: invalid},
		"DeleteStream": {`delete-stream "stream": NAME, "if_last": ""`: conflict, `delete-stream "stream": NAME, "if_last": "nonsense"`: invalid},
		"Register": {
			otherInstance + `, "if_absent": true`: conflict, otherInstance + `, "replaces": 0`: conflict,
			`register "registration": {"service": NAME, "instance": "a", "ttl_ms": 1}`: invalid,
		},
		"Renew":         {"renew " + strangeLease: absent},
		"RenewMany":     {`renew-many "leases": [{` + strangeLease + `}]`: absent},
		"RenewPipeline": {`RenewPipeline "leases": [{` + strangeLease + `}]`: absent},
		"Deregister":    {"deregister " + strangeLease: absent},
		"Update":        {`update "registration": {` + strangeLease + `}`: absent, `update "registration": {` + leaseFields + `, "revision": 1, "endpoint": "new:1"}`: conflict},
		"DrainInstance": {`drain-instance "service": NAME, "instance": "b"`: absent, drainCall + `, "seen": 0`: conflict},
		"EvictInstance": {"evict-instance " + strangeLease: absent, `evict-instance "service": NAME, "instance": "a"`: conflict},
		"RaiseFence":    {`raise-fence "stream": NAME` + earlierFence: conflict, `raise-fence "stream": NAME`: invalid},
		"RemoveFence":   {`remove-fence "stream": NAME` + earlierFence: conflict, `remove-fence "stream": NAME, "seen": 0` + laterFence: conflict},
		"Lock":          {lockCall + `, "ticket": "short"`: invalid, `lock "lock": NAME, "ttl_ms": 1`: invalid, `lock "ttl_ms": 5000, ` + placeFields: invalid},
		"Unlock":        {`unlock "lock": NAME, "ticket": "another", "token": $token`: absent},
		"Consume":       {`consume "group": NAME, "streams": "other/"`: conflict, `consume "group": NAME, "streams": NAME, "ttl_ms": 1`: invalid},
		"Acknowledge":   {`acknowledge "member": $member, "ids": [$id]`: absent},
		"CreateGroup":   {newGroupCall: conflict, `create-group "group": NAME, "streams": NAME, "park_after": 9`: conflict, `create-group "group": NAME`: invalid},
		"UpdateGroup":   {setGroupCall + `, "from": "now"`: invalid, setGroupCall + `, "seen": 0`: conflict},
		"ResetGroup":    {`reset-group "group": NAME`: invalid, `reset-group "group": NAME, "from": "now", "seen": 0`: conflict},
		"DeleteGroup":   {`delete-group "group": NAME, "seen": 0`: conflict},
		"RetryParked":   {`retry-parked "group": NAME, "offset": 1`: invalid, `retry-parked "group": NAME, "seen": 0`: invalid},
		"DiscardParked": {`discard-parked "group": NAME, "offset": 1`: invalid, `discard-parked "group": NAME, "seen": 0`: invalid},
		"SetNamespace":  {`set-namespace "prefix": NAME, "retention_ms": 5000`: conflict, `set-namespace "prefix": NAME, "retention_ms": 5000, "forever": true`: invalid},
	}
}()

func TestARefusedCallLeavesNoTrace(t *testing.T) {
	t.Parallel()
	forEachWrite(t, refusedCalls, func(_ *testing.T, c *namedCaller, refusals map[string]string) {
		for _, call := range []string{
			parkCall, lockCall, "raise" + fenceCall, putCall + `, "fence": {"lock": "job", "token": 5}`, registerCall + `, "if_absent": true`, appendCall,
		} {
			c.must(call)
		}
		for call, code := range refusals {
			c.changesNothing(call, code)
		}
	})
}
