package sim

import (
	"encoding/binary"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Trim starts the removal of a stream's events below an offset.
func (cl *Client) Trim(stream string, before uint64) *Op {
	return cl.Write(&api.Write{Name: stream, Command: &api.Command{Operation: api.OpTrimStream, Args: binary.AppendUvarint(nil, before)}})
}

// Delete starts the deletion of a stream. ifNext may be nil.
func (cl *Client) Delete(stream string, ifNext *uint64) *Op {
	w := &api.Write{Name: stream, Command: &api.Command{Operation: api.OpDeleteStream}, IfNext: ifNext}
	if w.GetIfNext() == 0 {
		clientcore.Replacing(w)
	}
	return cl.Write(w)
}

// ListStreams starts a look-up of one page of a shard's streams.
func (cl *Client) ListStreams(shard record.ShardID, prefix, after string, limit uint32) *Op {
	args, _ := (&api.ListStreamsRequest{After: after, Limit: limit}).MarshalVT() // It can't fail.
	return cl.LookupWith(shard, &api.Lookup{Filter: &api.Filter{Name: prefix}, Command: &api.Command{Operation: api.OpListStreams, Args: args}})
}

// Streams waits for the names of a shard's streams, which it asks for two at a time.
func (cl *Client) Streams(shard record.ShardID, prefix string) (names []string) {
	cl.cluster.t.Helper()
	for after := ""; ; {
		var page api.ListStreamsResponse
		if err := page.UnmarshalVT(cl.ListStreams(shard, prefix, after, 2).Must().Response.Result); err != nil {
			cl.cluster.Failf("decode a listing: %v", err)
		}
		for _, s := range page.Streams {
			names = append(names, s.Stream)
		}
		if after = page.Next; after == "" {
			return names
		}
	}
}
