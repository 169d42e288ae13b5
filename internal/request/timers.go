package request

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// TimerChange returns the write that sets or cancels a timer. The names and the timer have been checked.
func TimerChange(c Cluster, operation, stream string, t *api.TimerChange, ifLast *string, f Fence) (*api.Write, error) {
	fence, err := f.Encode()
	if err != nil {
		return nil, err
	}
	if err := c.CheckEvents([][]byte{t.Data}, 0); err != nil {
		return nil, err
	}
	args, _ := t.MarshalVT() // It can't fail.
	w := &api.Write{Name: stream, Fence: fence, Command: &api.Command{Operation: operation, Args: args}}
	if ifLast != nil {
		next, err := c.OffsetIn(stream, *ifLast)
		if err != nil {
			return nil, err
		}
		w.IfNext = &next
	}
	return clientcore.Replacing(w), nil // Even with a condition, since a change of a timer doesn't move the head.
}

// TimerListing returns the look-up of one shard's page of timers: those of a stream, or without one those under a prefix.
func TimerListing(prefix, stream, after string, limit int, includeUnsure bool) *api.Lookup {
	list := &api.ListTimersRequest{After: after, Limit: uint32(limit)}
	if stream != "" {
		prefix = stream
		list.Source = &api.ListTimersRequest_Stream{} // The filter has its name.
	}
	args, _ := list.MarshalVT() // It can't fail.
	return &api.Lookup{Filter: &api.Filter{Name: prefix}, Command: &api.Command{Operation: api.OpListTimers, Args: args}, IncludeUnsure: includeUnsure}
}
