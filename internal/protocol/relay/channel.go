package relay

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// windowBytes is how much may be on its way to the other end. It is well below what a
	// link or an inbox holds, since those drop envelopes when they are full.
	windowBytes = 4 << 20
	// renewalWindowBytes is less, since an inbox keeps all relays' renewals with its own clients'.
	renewalWindowBytes = 256 << 10
	// A reserve beyond the window, of one part in reserveShare, is for tenants with at most one part in shortLineShare
	// waiting. Without it, their calls would wait a round trip whenever another tenant's flood has filled the window.
	reserveShare, shortLineShare = 2, 16
	// maxQueuedBytes waiting for the window break the channel. Requests, pages
	// and watches are held back long before that.
	maxQueuedBytes = 128 << 20
	// maxQueuedRequestBytes is the part of that for requests, which tokens share.
	maxQueuedRequestBytes = maxQueuedBytes / 2
)

// An end is the relay's or the target's part of a channel.
type end interface {
	take(c *channel, messages []peer.Forwarded)
	// tick reports whether the channel is still of use.
	tick(c *channel) bool
	// broken is called once, and last.
	broken(c *channel, why string)
}

// A channel carries messages both ways, once each and in order, until it breaks. An end that
// has closed says nothing of it, but resets the other when that next sends a batch.
type channel struct {
	channels *channels
	addr     string
	lane     peer.Lane
	end      end
	// peerID is 0 until the target has accepted the channel.
	id, peerID uint64
	closed     bool

	// queue waits for room in the window, and weighs queued.
	queue  queue
	queued int
	// queuedRequests is each tenant's part of that. It lasts even if the caller cancels or hangs up.
	queuedRequests fairshare.Account
	// These count batches.
	nextOut, nextIn uint64
	// These are running totals of weight: what this end has sent and the other has
	// acknowledged, and what this end has received and acknowledged.
	sent, sentAcked, received, receivedAcked uint64
	// due is set if a batch must go even without messages, and hurried if the next messages can't wait for the spacing.
	due, hurried bool
	// statedSpacing is what this end has last said of its node, and peerSpacing what the other has.
	statedSpacing, peerSpacing time.Duration

	// sentAt and heardAt are on channels.clock, and peerClock is the other end's latest SentAt.
	sentAt, heardAt, peerClock time.Duration
	// movedAt is when the other end last showed that it gets what this one sends.
	movedAt time.Duration
	// flushedAt is when it last sent, on the node's own clock. Until lapsedUntil, the other end is expected to have closed it.
	flushedAt, lapsedUntil time.Duration
	// batchAt is when a whole batch last came, and pieces is the lane's count of parts of one. See arriving.go.
	batchAt time.Duration
	pieces  uint64
}

func (c *channel) send(m peer.Forwarded) {
	if c.closed {
		return
	}
	c.hurry(&m)
	c.queue.push(m)
	c.countQueued(&m, 1)
}

func (c *channel) countQueued(m *peer.Forwarded, sign int) {
	c.queued += sign * m.Weight()
	if m.IsRequest() {
		c.queuedRequests.Add(m.Tenant, sign*heldBy(m))
	}
}

// heldBy is a request's Weight, with what it holds in memory in place of its size.
func heldBy(m *peer.Forwarded) int { return m.Weight() - m.Bytes + api.HeldBytes(m.Request, m.Bytes) }

func (c *channel) window() uint64 {
	if c.kind() == peer.ForwardedRenewals {
		return renewalWindowBytes
	}
	return windowBytes
}

func (c *channel) receive(b *peer.Batch) {
	if c.peerID == 0 {
		// The target has been asked nothing yet, so its earlier batches were empty. A slow dial drops them.
		c.nextIn = b.Number
	}
	if b.Number < c.nextIn {
		return // It is a repeat.
	}
	if b.Number > c.nextIn {
		c.lose("messages from it were lost")
		return
	}
	if b.Received > c.sentAcked || b.Received == c.sent {
		c.movedAt = c.channels.clock
	}
	c.peerID, c.nextIn, c.sentAcked = b.From, c.nextIn+1, b.Received
	c.heardAt, c.batchAt, c.peerClock = c.channels.clock, c.channels.clock, b.SentAt
	for i := range b.Messages {
		c.received += uint64(b.Messages[i].Weight())
		c.noteSpacing(&b.Messages[i])
	}
	c.end.take(c, b.Messages)
	c.due = c.due || c.received-c.receivedAcked >= c.window()/4
}

func (c *channel) tick() {
	c.listen()
	clock := c.channels.clock
	switch {
	case c.closed:
	case clock-c.heardAt > timing.ChannelSilence:
		c.fail("it is silent")
	case clock-c.sentAt < timing.ChannelKeepalive:
	case c.end.tick(c):
		c.due = true
	default:
		c.close()
	}
}

func (c *channel) flush(spacing time.Duration) {
	if c.queued > maxQueuedBytes {
		c.fail("too much is waiting for it")
		return
	}
	messages := c.dequeue()
	if len(messages) == 0 && !c.due {
		return
	}
	h := c.channels.host
	if c.flushedAt != 0 && h.Now()-c.flushedAt > timing.ChannelSilence {
		c.lapsedUntil = c.channels.clock + timing.ChannelDoubt
	}
	c.flushedAt, c.hurried = h.Now(), c.hurried && len(messages) == 0
	messages = c.stateSpacing(messages, spacing)
	e := h.To(c.addr, c.lane)
	e.Batches = append(e.Batches, peer.Batch{
		Lane: c.lane, From: c.id, To: c.peerID, Number: c.nextOut, Received: c.received, SentAt: h.Now(), Messages: messages,
	})
	c.due, c.sentAt, c.receivedAcked = false, c.channels.clock, c.received
	if c.peerID != 0 {
		c.nextOut++
	}
}

// dequeue takes the messages that the window has room for. The last may overdraw it.
func (c *channel) dequeue() (messages []peer.Forwarded) {
	for window := c.window(); c.peerID != 0 && c.queue.count > 0; {
		var m peer.Forwarded
		if inFlight := c.sent - c.sentAcked; inFlight < window {
			m = c.queue.pop()
		} else if short := c.queue.shortLine(int(window / shortLineShare)); short >= 0 && inFlight < window+window/reserveShare {
			m = c.queue.popFrom(short)
		} else {
			break
		}
		if messages == nil {
			messages = make([]peer.Forwarded, 0, min(c.queue.count+1, keptMessages))
		}
		c.sent += uint64(m.Weight())
		c.countQueued(&m, -1)
		messages = append(messages, m)
	}
	return messages
}

func (c *channel) fail(why string) {
	if c.closed {
		return
	}
	c.close()
	c.end.broken(c, why)
}

func (c *channel) close() {
	c.closed, c.queue, c.queued = true, queue{}, 0
	delete(c.channels.byID, c.id)
}
