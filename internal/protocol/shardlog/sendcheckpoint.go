package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A node with a new disk asks for the checkpoints of all its shards at once. Making
// them all together could take all of this node's memory and CPU. So
// requests are answered at a pace, and those beyond it wait here.

const (
	// sentCheckpointBytesPerTick is the pace. A larger checkpoint is sent whole, and
	// the next waits until it has been paid for.
	sentCheckpointBytesPerTick = 1 << 20
	// preparedAtOnce bounds those that are being encoded or loaded, whose size is not yet known.
	preparedAtOnce = 2
)

type checkpointSender struct {
	// waiting has at most one request for each shard and peer, oldest first.
	waiting []checkpointRequest
	// unpaid is the bytes that have been sent and that ticks have yet to pay for.
	unpaid    int
	preparing int
}

type checkpointRequest struct {
	shard *Shard
	from  string
	fetch peer.Fetch
}

func (s *Shard) onCheckpointRequest(from peer.Sender, m peer.Fetch) {
	if s.awaitsReclaim() {
		return // It will be asked again.
	}
	sender, request := &s.log.checkpointSender, checkpointRequest{s, from.Addr, m}
	i := slices.IndexFunc(sender.waiting, func(r checkpointRequest) bool { return r.shard == s && r.from == from.Addr })
	if i >= 0 {
		sender.waiting[i] = request
	} else {
		sender.waiting = append(sender.waiting, request)
	}
	sender.send()
}

func (c *checkpointSender) tick() {
	c.unpaid = max(c.unpaid-sentCheckpointBytesPerTick, 0)
	c.send()
}

func (c *checkpointSender) send() {
	for len(c.waiting) > 0 && c.unpaid < sentCheckpointBytesPerTick && c.preparing < preparedAtOnce {
		request := c.waiting[0]
		c.waiting = c.waiting[1:]
		c.answer(request)
	}
}

// answer sends a checkpoint that is past the offset in the request, or says that there is none.
func (c *checkpointSender) answer(r checkpointRequest) {
	s, past := r.shard, r.fetch.Query.Range.From
	reply := func(data []byte) {
		c.unpaid += len(data)
		c.preparing--
		s.log.History.Answer(r.from, r.fetch, peer.Fetched{Checkpoint: data})
		c.send()
	}
	c.preparing++
	switch {
	case s.state.loaded && !s.tentative() && s.state.applied > past:
		s.checkpoint(reply)
	case s.log.Disk.Checkpointed(s.ID) > past:
		s.loadToSend(past, reply)
	default:
		reply(nil)
	}
}

// loadToSend gives the checkpoint on the disk, unless that went with an accepted loss. A writer
// goes on without lost records only once every member has said that it has no state beyond them.
func (s *Shard) loadToSend(past record.Offset, reply func(data []byte)) {
	s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
		if s.Info().Fork.Epoch == 0 && !s.givenUp(past) {
			reply(data)
			return
		}
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, unusable error) {
			if s.overruled(c) || unusable != nil && s.givenUp(past) {
				data = nil
			}
			reply(data)
		})
	})
}
