package storage

import (
	"fmt"
	"sync"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A checkpoint file is next (8) | data | checksum (4). The checksum is seeded
// with the shard, so a file under the wrong name doesn't pass.
const checkpointFormat = "%05d.ckpt"

func checkpointName(shard record.ShardID) string { return fmt.Sprintf(checkpointFormat, shard) }

func parseCheckpointName(name string) (shard record.ShardID, ok bool) {
	_, err := fmt.Sscanf(name, "%d.ckpt", &shard)
	return shard, err == nil && name == checkpointName(shard)
}

func encodeCheckpoint(shard record.ShardID, next record.Offset, data []byte) []byte {
	b := le.AppendUint64(pages.Grow(nil, len(data)+12), uint64(next))
	return logfile.Seal(append(b, data...), 0, uint32(shard))
}

func decodeCheckpoint(shard record.ShardID, sealed []byte) (next record.Offset, data []byte, err error) {
	b, ok := logfile.Unseal(sealed, uint32(shard))
	if !ok || len(b) < 8 {
		return 0, nil, logfile.ErrDamaged
	}
	return record.Offset(le.Uint64(b)), b[8:], nil
}

func readCheckpoint(dir directory, shard record.ShardID) (next record.Offset, data []byte, err error) {
	b, err := dir.readFile(checkpointName(shard))
	if err != nil {
		return 0, nil, err
	}
	return decodeCheckpoint(shard, b)
}

// checkpoints keeps a file for each shard that has a checkpoint.
type checkpoints struct {
	*env
	dir directory
	// files serializes the use of a shard's file, so that a load never sees a
	// checkpoint whose name is not yet synced. Shards share these locks.
	files [64]sync.Mutex

	mu   sync.Mutex
	good map[record.ShardID]checkpointInfo
}

type checkpointInfo struct {
	next record.Offset
	size int
}

func openCheckpoints(e *env) (*checkpoints, error) {
	c := &checkpoints{env: e, dir: e.dir.sub(checkpointsDir), good: make(map[record.ShardID]checkpointInfo)}
	names, err := c.dir.prepare()
	if err != nil {
		return nil, err
	}
	return c, inParallel(names, func(name string) error {
		shard, ok := parseCheckpointName(name)
		if !ok {
			return nil
		}
		if _, err := c.dir.syncFile(name); err != nil {
			return err
		}
		next, data, err := readCheckpoint(c.dir, shard)
		if isDamage(err) {
			return c.reportDamage(c.dir.join(name), err)
		} else if err == nil {
			c.remember(shard, next, data)
		}
		return err
	})
}

func (c *checkpoints) fileLock(shard record.ShardID) *sync.Mutex {
	return &c.files[int(shard)%len(c.files)]
}

func (c *checkpoints) save(shard record.ShardID, next record.Offset, data []byte) error {
	c.fileLock(shard).Lock()
	defer c.fileLock(shard).Unlock()
	if err := c.dir.replace(checkpointName(shard), encodeCheckpoint(shard, next, data)); err != nil {
		return err
	}
	c.remember(shard, next, data)
	return nil
}

// load returns a shard's checkpoint. One that it can't read is forgotten, so
// that the node saves another.
func (c *checkpoints) load(shard record.ShardID) []byte {
	c.fileLock(shard).Lock()
	defer c.fileLock(shard).Unlock()
	want, ok := c.info(shard)
	if !ok {
		return nil
	}
	next, data, err := readCheckpoint(c.dir, shard)
	if err == nil && next != want.next {
		err = fmt.Errorf("checkpoint is at %d, not %d", next, want.next)
	}
	if err != nil {
		forget := func() error {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.good, shard)
			return nil
		}
		c.attempt(func() error { return c.cureDamage(c.dir.join(checkpointName(shard)), err, forget) })
		return nil
	}
	return data
}

func (c *checkpoints) remember(shard record.ShardID, next record.Offset, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.good[shard] = checkpointInfo{next, len(data)}
}

func (c *checkpoints) info(shard record.ShardID) (checkpointInfo, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	info, ok := c.good[shard]
	return info, ok
}

func (c *checkpoints) next(shard record.ShardID) record.Offset {
	info, _ := c.info(shard)
	return info.next
}

// list returns the shards that have good checkpoints, and the size of those.
func (c *checkpoints) list() (shards []record.ShardID, size uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard, info := range c.good {
		shards, size = append(shards, shard), size+uint64(info.size)
	}
	return shards, size
}
