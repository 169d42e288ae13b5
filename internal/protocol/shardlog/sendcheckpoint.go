package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node with a new disk asks for the checkpoints of all its shards at once. Making
// them all together could take all of this node's memory and CPU. So
// requests are answered at a pace, and those beyond it wait here. Of a large
// checkpoint, the answer has only the first piece: see history/checkpoints.go.

const (
	// sentCheckpointBytesPerTick is the pace at which they are made. After a
	// larger checkpoint, the next waits until it has been paid for.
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
	// kept has at most one for each shard and peer too.
	kept []keptCheckpoint
}

type keptCheckpoint struct {
	checkpointRequest
	id      uint64
	data    []byte
	askedAt time.Duration
}

type checkpointRequest struct {
	shard *Shard
	from  string
	fetch peer.Fetch
}

func (r checkpointRequest) replaces(earlier checkpointRequest) bool {
	return r.shard == earlier.shard && r.from == earlier.from
}

func (s *Shard) onCheckpointRequest(from peer.Sender, m peer.Fetch) {
	sender, request := &s.log.checkpointSender, checkpointRequest{s, from.Addr, m}
	if m.Piece != nil {
		sender.sendPiece(request)
		return
	}
	if s.awaitsReclaim() {
		return // It will be asked again.
	}
	i := slices.IndexFunc(sender.waiting, request.replaces)
	if i >= 0 {
		sender.waiting[i] = request
	} else {
		sender.waiting = append(sender.waiting, request)
	}
	sender.send()
}

func (c *checkpointSender) tick(now time.Duration) {
	c.kept = slices.DeleteFunc(c.kept, func(k keptCheckpoint) bool { return now-k.askedAt > timing.KeepCheckpoint })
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
		s.log.History.Answer(r.from, r.fetch, c.firstPiece(r, data))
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

// firstPiece returns the answer that begins a checkpoint, and keeps any rest.
func (c *checkpointSender) firstPiece(r checkpointRequest, data []byte) peer.Fetched {
	l, most := r.shard.log, r.fetch.FirstPiece
	if most <= 0 || len(data) <= most {
		return peer.Fetched{Checkpoint: data}
	}
	kept := keptCheckpoint{r, l.Rand.Uint64(), data, l.Now()}
	c.kept = append(slices.DeleteFunc(c.kept, func(k keptCheckpoint) bool { return r.replaces(k.checkpointRequest) }), kept)
	return peer.Fetched{Checkpoint: data[:most], Kept: &peer.KeptCheckpoint{Node: l.ID(), ID: kept.id, Size: len(data)}}
}

func (c *checkpointSender) sendPiece(r checkpointRequest) {
	l, piece := r.shard.log, r.fetch.Piece
	i := slices.IndexFunc(c.kept, func(k keptCheckpoint) bool { return k.id == piece.Pack })
	var answer peer.Fetched
	switch {
	case piece.Size <= 0:
		if i >= 0 {
			c.kept = slices.Delete(c.kept, i, i+1)
		}
		return
	case i >= 0 && piece.At >= 0 && piece.Size <= len(c.kept[i].data)-piece.At:
		c.kept[i].askedAt = l.Now()
		answer.Piece = c.kept[i].data[piece.At:][:piece.Size]
	}
	l.History.Answer(r.from, r.fetch, answer)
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
