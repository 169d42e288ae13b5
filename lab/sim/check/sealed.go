package check

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// sealed checks P2: each epoch has one writer and one end, and nothing that was
// committed lies past that end.
type sealed struct {
	*ledger
	writers map[position]writer // By shard and epoch.
}

type writer struct {
	addr string
	boot uint64
}

func newSealed(l *ledger) *sealed { return &sealed{l, map[position]writer{}} }

func (c *sealed) queued(run record.Run) {
	for i, r := range run.Records {
		at := position{run.Shard, run.Epoch, run.First + record.Offset(i)}
		if e := c.numbered[at]; r.Kind() == record.Removed {
			if e != nil && !c.shards[at.shard].isPurgeable(e) {
				c.failf("L3", "%v was purged, though nothing has removed it", e)
			}
		} else if e == nil {
			c.numbered[at] = &entry{
				Entry: record.Entry{Epoch: at.epoch, Offset: at.offset, Record: r}, shard: at.shard, proposed: c.Now(),
			}
			for revision := range c.tables {
				c.numbered[at].table = max(c.numbered[at].table, revision)
			}
		} else if !bytes.Equal(e.Record, r) {
			c.failf("P2", "a second, different record was written in the place of %v", e)
		}
	}
}

func (c *sealed) opened(shard record.ShardID, epoch record.Epoch, start record.Offset) {
	s := &c.shards[shard]
	i, known := slices.BinarySearchFunc(s.epochs, epoch, func(e epochStart, epoch record.Epoch) int { return cmp.Compare(e.epoch, epoch) })
	if known {
		if s.epochs[i].start != start {
			c.failf("P2", "epoch %d of shard %d starts at %d in one map and at %d in another", epoch, shard, s.epochs[i].start, start)
		}
		return
	}
	if n := len(s.epochs); n > 0 && epoch < s.epochs[n-1].epoch {
		if start > s.epochs[n-1].start {
			c.failf("P2", "epoch %d of shard %d starts after the later epoch %d", epoch, shard, s.epochs[n-1].epoch)
		}
		return // It came and went between two looks at the map.
	}
	if start < c.next(shard) {
		c.failf("P2", "epoch %d of shard %d starts at %d, which drops the committed %v", epoch, shard, start, c.at(shard, start))
	}
	s.epochs = append(s.epochs, epochStart{epoch, start, c.Now()})
	c.commit(shard, start)
	if last := c.before(shard, start); last != nil && last.Record.More() {
		c.failf("P1", "an epoch was closed in the middle of a batch, after %v", last)
	}
}

// renewed checks that a deposed writer acknowledged no renewal. Waiting for the
// early expiry that this may lead to would take a far rarer run.
func (c *sealed) renewed(shard record.ShardID, epoch record.Epoch, sent time.Duration) {
	for _, later := range slices.Backward(c.shards[shard].epochs) {
		if later.epoch <= epoch {
			return
		}
		if later.opened < sent {
			c.failf("P2", "epoch %d of shard %d acknowledged a renewal sent after epoch %d had opened", epoch, shard, later.epoch)
		}
	}
}

func (c *sealed) answered(shard record.ShardID, r *api.Response) {
	if r.Code != api.Code_OK || r.Writer == "" {
		return
	}
	key, named := position{shard: shard, epoch: record.Epoch(r.Epoch)}, writer{r.Writer, r.WriterBoot}
	if first, ok := c.writers[key]; ok && first != named {
		c.failf("P2", "epoch %d of shard %d has two writers, %v and %v", r.Epoch, shard, first, named)
	}
	c.writers[key] = named
}
