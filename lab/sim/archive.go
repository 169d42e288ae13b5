package sim

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

// The nodes run package archive itself, on buckets in memory. Each job runs all at once, some time after it
// was started, so it goes by a map that may be stale. Its changes may
// then reach the bucket one by one, among those of other jobs (interleave.go). Reads may be made at the same time, and so draw no random numbers.

// A Bucket is an archive.Bucket whose faults may be changed at any time.
type Bucket struct {
	Objects map[string][]byte
	BucketFaults
	cluster *Cluster
	asked   atomic.Bool
	// hasLostOne is set once Harm has deleted an object.
	hasLostOne bool
}

// BucketFaults leave the objects as they are.
type BucketFaults struct {
	Down bool
	// Hung keeps a job that asks the bucket anything from ending, for as long as it is set. That job then fails.
	Hung bool
	// Delay is the longest that a job waits to run, and then again to be finished.
	Delay time.Duration
	// Stagger is the longest that each put or delete of a job takes.
	Stagger time.Duration
	// Flaky is the chance that a put or a delete fails. Half of those take effect all the same, up to seconds later.
	Flaky float64
	// The objects whose names contain Hidden seem to be missing, and those with Garbled are read with a wrong byte.
	Hidden, Garbled string
	// NoRanges fails each read of a part of an object.
	NoRanges bool
	// The objects whose names contain Locked can't be deleted.
	Locked string
}

var errBucketDown = errors.New("the bucket is down")

// NewBucket returns an empty one.
func (c *Cluster) NewBucket() *Bucket { return &Bucket{Objects: map[string][]byte{}, cluster: c} }

// Names returns those of the objects that end with a suffix, in order.
func (b *Bucket) Names(suffix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.Objects)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func (b *Bucket) isDown() bool {
	b.asked.Store(true)
	return b.Down || b.Hung
}

func strikes(fault, name string) bool { return fault != "" && strings.Contains(name, fault) }

func (b *Bucket) change(apply func()) error {
	c := b.cluster
	if b.isDown() {
		return errBucketDown
	}
	if !c.Chance(b.Flaky) {
		apply()
		return nil
	}
	if c.Chance(0.5) {
		c.After(c.Between(0, 3*time.Second), apply)
	}
	return errBucketDown
}

// Put implements archive.Bucket.
func (b *Bucket) Put(name string, contents []byte) error {
	return b.change(func() { b.Objects[name] = contents })
}

// Delete implements archive.Bucket.
func (b *Bucket) Delete(name string) error {
	if strikes(b.Locked, name) {
		return errors.New("the object is locked")
	}
	return b.change(func() {
		delete(b.Objects, name)
		b.cluster.archiveUnchecked = b.cluster.archiveUnchecked || b == b.cluster.Bucket
	})
}

// ReadAt implements archive.Bucket.
func (b *Bucket) ReadAt(name string, p []byte, at int64) error {
	contents, found := b.Objects[name]
	switch {
	case b.isDown():
		return errBucketDown
	case !found || strikes(b.Hidden, name):
		return fs.ErrNotExist
	case at+int64(len(p)) > int64(len(contents)):
		return io.EOF
	case b.NoRanges && len(p) < len(contents):
		return errors.New("the bucket gives only whole objects")
	}
	if copy(p, contents[at:]); strikes(b.Garbled, name) {
		p[len(p)/2] ^= 1
	}
	return nil
}

// List implements archive.Bucket.
func (b *Bucket) List(folder string) (map[string]int64, error) {
	if b.isDown() {
		return nil, errBucketDown
	}
	sizes := map[string]int64{}
	for name, contents := range b.Objects {
		if base, inside := strings.CutPrefix(name, folder); inside && !strikes(b.Hidden, name) {
			sizes[base] = int64(len(contents))
		}
	}
	return sizes, nil
}

func (p *process) openArchive() history.Archive {
	c, bucket := p.cluster, p.machine.Bucket
	if p.bucket = bucket; bucket == nil {
		return nil
	}
	later := func(f func()) { c.After(c.Between(0, time.Millisecond+bucket.Delay), f) }
	view := &jobView{Bucket: bucket}
	return archive.New(view, c.NewBucket(), func(work, done func()) {
		later(func() {
			bucket.asked.Store(false)
			changes := view.run(work)
			var finish func()
			asked := bucket.asked.Load()
			finish = func() {
				if asked && bucket.Hung {
					c.After(100*time.Millisecond, finish)
				} else {
					p.input(done)
				}
			}
			p.makeChanges(bucket, changes, func() { later(finish) })
		})
	})
}

// checkArchive checks rules A1 to A3: the cluster's bucket has every record that the newest map
// says is archived, just as it was committed. A script that harms the objects themselves must set ArchiveHarmed.
func (c *Cluster) checkArchive() {
	if !c.archiveUnchecked || c.ArchiveHarmed || c.checker.Waived() {
		return
	}
	c.archiveUnchecked = false
	reader := archive.New(&Bucket{Objects: c.Bucket.Objects}, c.NewBucket(), nil)
	for id, s := range c.newest.Shards {
		of := history.ArchivedShard{Archive: s.Archive, Cluster: c.newest.Cluster, Shard: record.ShardID(id), Floor: s.ArchiveFloor()}
		log := c.Log(of.Shard)
		for q := (record.Query{Shard: of.Shard, Range: s.Archived(), MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}); q.Range.From < q.Range.To; {
			kept := c.epochs(of.Shard).Skips(q.Range).Union(s.Skipped).Gaps(q.Range)
			if len(kept) == 0 {
				break
			}
			next := q
			next.Range = kept[0]
			page, err := reader.Read(of, next)
			if err != nil {
				c.Failf("L3: the archive lacks offset %d of shard %d: %v", q.Range.From, id, err)
			}
			for i, e := range page.Entries {
				at := indexIn(log, e.Offset)
				if at != indexIn(log, q.Range.From)+i || at >= len(log) || e.Offset != log[at].Offset || e.Epoch != log[at].Epoch ||
					!bytes.Equal(e.Record, log[at].Record) && (!history.IsRemoved(e) || !c.checker.IsPurgeable(of.Shard, e.Offset)) {
					c.Failf("P1: offset %d of shard %d is not in the archive as it was committed", e.Offset, id)
				}
			}
			q = q.Rest(page.Next)
		}
	}
}

// noteArchive takes the map that follows the newest.
func (c *Cluster) noteArchive(m *shardmap.Map) {
	for id, s := range m.Shards {
		old := c.newest.Shards[id]
		c.archiveUnchecked = c.archiveUnchecked || !slices.Equal(s.Archive.Volumes, old.Archive.Volumes)
		if s.Archive.Evicted > s.Archived().To || s.Archive.Evicted > old.Archive.Evicted && c.config.Local == 0 {
			c.Failf("L3: the disks may give up shard %d below %d, and the archive ends at %d", id, s.Archive.Evicted, s.Archived().To)
		}
	}
}

// ShareBucket has the node see the cluster's bucket from now on, without a restart, as a mount would.
func (n *Node) ShareBucket() {
	if n.Bucket = n.cluster.Bucket; n.Running() {
		n.process.bucket.Objects = n.Bucket.Objects
	}
}
