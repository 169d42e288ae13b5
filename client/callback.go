package client

// A callback is the user's code, which must run without the lock.
type callback interface{ run() }

type callbackFunc func()

func (f callbackFunc) run() { f() }

// unlock is for a caller's goroutine. Callbacks never run there, since the caller
// may hold a lock that they need.
func (c *Client) unlock() {
	c.flush()
	c.armTimer()
	if len(c.callbacks) > 0 && !c.dispatching {
		go func() {
			c.mu.Lock()
			c.dispatch()
		}()
	}
	c.mu.Unlock()
}

// dispatch unlocks, and runs the callbacks that are due unless another goroutine
// is already doing so.
func (c *Client) dispatch() {
	c.flush()
	c.armTimer()
	for len(c.callbacks) > 0 && !c.dispatching {
		batch := c.callbacks
		c.callbacks, c.dispatching = c.spare[:0], true
		c.mu.Unlock()
		for _, f := range batch {
			f.run()
		}
		clear(batch)
		c.mu.Lock()
		c.spare, c.dispatching = batch, false
	}
	c.mu.Unlock()
}
