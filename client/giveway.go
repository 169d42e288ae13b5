package client

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/giveway"
)

// A gateway's callers share one producer, which sends in order. So the shard's writer can't hold back their
// writes for the relayed one that they keep overtaking. They wait here instead, before they are queued.

// maxContests bounds the keys that a gateway's client follows. Forgetting one costs only another attempt.
const maxContests = 1024

// A contest is a key that a relayed write is trying to replace or destroy.
type contest struct {
	giveway.Pause
	ended chan struct{}
}

// needsWay reports whether w is a relayed write for which others wait.
func needsWay(w *api.Write) bool {
	return w.Relayed && (w.Command.GetOperation() == api.OpDeleteStream || w.FenceChange != nil || w.Register != nil && !w.IfAbsent)
}

// noteAttempt notes an attempt that is about to be queued.
func (c *Client) noteAttempt(key giveway.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.contests[key] == nil {
		if c.contests == nil || len(c.contests) >= maxContests {
			c.contests = map[giveway.Key]*contest{}
		}
		c.contests[key] = &contest{ended: make(chan struct{})}
	}
	c.contests[key].Attempt(c.now())
}

// endContest lets the writes to a key go on.
func (c *Client) endContest(key giveway.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if over := c.contests[key]; over != nil {
		close(over.ended)
		delete(c.contests, key)
	}
}

// lockInTurn is lock, after any pause that w must wait for.
func (c *Client) lockInTurn(ctx context.Context, w *api.Write) error {
	if err := c.lock(); err != nil || len(c.contests) == 0 || !giveway.Waits(w) {
		return err
	}
	rival := c.contests[giveway.KeyOf(w)]
	if rival == nil || rival.Left(c.now()) <= 0 {
		return nil
	}
	over := time.After(rival.Left(c.now()))
	c.mu.Unlock()
	select {
	case <-rival.ended:
	case <-over:
	case <-c.closing:
	case <-ctx.Done():
		return ctx.Err()
	}
	return c.lock()
}
