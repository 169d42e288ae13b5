package archive

import "sync"

// A cache keeps open objects by name, within a limit on their memory. Readers of one object share it.
type cache[T interface{ Footprint() int }] struct {
	limit int

	mu      sync.Mutex
	entries map[string]*cached[T]
	bytes   int
}

type cached[T any] struct {
	open  func() (T, error)
	bytes int
	// idle is set by cool, and cleared by each use.
	idle bool
}

// use calls read with an object, which it opens if need be. After any error, the next use opens it again.
func (c *cache[T]) use(name string, open func() (T, error), read func(T) error) error {
	c.mu.Lock()
	if c.entries == nil {
		c.entries = map[string]*cached[T]{}
	}
	if c.entries[name] == nil {
		c.entries[name] = &cached[T]{open: sync.OnceValues(open)}
	}
	entry := c.entries[name]
	entry.idle = false
	c.mu.Unlock()

	object, err := entry.open()
	if err == nil {
		err = read(object)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[name] != entry {
		return err
	}
	if err != nil {
		c.evict(name)
		return err
	}
	size := object.Footprint()
	c.bytes, entry.bytes = c.bytes+size-entry.bytes, size
	// Victims are random. By age, more readers than fit would each evict the object that the next one wants.
	for victim := range c.entries {
		if c.bytes <= c.limit {
			break
		}
		if victim != name {
			c.evict(victim)
		}
	}
	return nil
}

// evict needs mu.
func (c *cache[T]) evict(name string) {
	if entry := c.entries[name]; entry != nil {
		c.bytes -= entry.bytes
		delete(c.entries, name)
	}
}

func (c *cache[T]) forget(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(name)
}

func (c *cache[T]) cool() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, entry := range c.entries {
		if entry.idle {
			c.evict(name)
		}
		entry.idle = true
	}
}
