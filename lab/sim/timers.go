package sim

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/request"
)

// TimerAt returns the write that sets a timer, as the Go client makes it.
func TimerAt(stream, id string, at time.Time, payload string) *api.Write {
	t := &api.TimerChange{Id: id, AtMs: at.Add(time.Millisecond - 1).UnixMilli(), Data: []byte(payload)}
	return clientcore.Replacing(&api.Write{Name: stream, Command: command(api.OpSetTimer, t)})
}

// TimerAfter is TimerAt for a delay that the shard's writer counts.
func TimerAfter(stream, id string, delay time.Duration, payload string) *api.Write {
	t := &api.TimerChange{Id: id, AfterMs: new(uint64(delay.Milliseconds())), Data: []byte(payload)}
	return clientcore.Replacing(&api.Write{Name: stream, Command: command(api.OpSetTimer, t)})
}

// TimerCancellation returns the write that cancels a timer.
func TimerCancellation(stream, id string) *api.Write {
	return clientcore.Replacing(&api.Write{Name: stream, Command: command(api.OpCancelTimer, &api.TimerChange{Id: id})})
}

// Timers waits for a shard's pending timers under a prefix, unsure ones too, which it asks for two at a time.
func (cl *Client) Timers(shard record.ShardID, prefix string) (timers []*api.Timer) {
	cl.cluster.t.Helper()
	for after := ""; ; {
		var page api.ListTimersResponse
		if err := page.UnmarshalVT(cl.LookupWith(shard, request.TimerListing(prefix, "", after, 2, true)).Must().Response.Result); err != nil {
			cl.cluster.Failf("decode a listing: %v", err)
		}
		timers = append(timers, page.Timers...)
		if page.Next == "" {
			return timers
		}
		after = page.Next
	}
}
