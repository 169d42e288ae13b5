package storage

import (
	"cmp"
	"sync"

	"github.com/harborline/tideline/internal/server/storage/pack"
)

const (
	// maxOpenPacks bounds the packs whose indexes are kept in memory, at about 50 kB each.
	maxOpenPacks = 512
	// maxLoadedBytes bounds the packs that are wholly in memory, for readers of a whole shard.
	maxLoadedBytes = 256 << 20
)

// A packCache keeps packs open while they are being read. Readers of one pack share it.
type packCache struct {
	mu   sync.Mutex
	open map[packID]*cachedPack
}

type cachedPack struct {
	*pack.Pack
	// idle is set by cool, and finished by a reader that has got to the pack's edge. Each use clears both.
	idle, finished bool
}

func (c *packCache) get(id packID, open func() (*pack.Pack, error)) (*pack.Pack, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[id] == nil {
		c.mu.Unlock()
		opened, err := open()
		if c.mu.Lock(); err != nil {
			return nil, err
		}
		if c.open == nil {
			c.open = make(map[packID]*cachedPack)
		}
		for victim := range c.open {
			if len(c.open) < maxOpenPacks {
				break
			}
			delete(c.open, victim)
		}
		c.open[id] = cmp.Or(c.open[id], &cachedPack{Pack: opened})
	}
	cached := c.open[id]
	cached.idle, cached.finished = false, false
	return cached.Pack, nil
}

// trim follows a read that may have loaded a pack. Beyond the finished ones it evicts at random:
// by age, more readers than fit would each evict the pack that the next one wants.
func (c *packCache) trim(read packID, finished bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached := c.open[read]; cached != nil {
		cached.finished = finished
	}
	size := 0
	for _, cached := range c.open {
		size += cached.Footprint()
	}
	evict := func(limit int, all bool) {
		for id, cached := range c.open {
			if size > limit && id != read && (all || cached.finished) {
				size -= cached.Footprint()
				delete(c.open, id)
			}
		}
	}
	evict(maxLoadedBytes/4, false)
	evict(maxLoadedBytes, true)
}

// cool closes the packs that have not been read since it was last called.
func (c *packCache) cool() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, cached := range c.open {
		if cached.idle {
			delete(c.open, id)
		}
		cached.idle = true
	}
}

func (c *packCache) forget(id packID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, id)
}
