package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
	"github.com/harborline/tideline/internal/server/storage"
)

// Disks is some open data directories of one cluster.
type Disks struct {
	stores []*storage.Store
	newest *shardmap.Map
}

// OpenDisks opens data directories as a node would, so it fails for one that is in use.
func OpenDisks(dirs []string) (*Disks, error) {
	d := new(Disks)
	for _, dir := range dirs {
		if err := d.open(dir); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

func (d *Disks) open(dir string) error {
	if names, err := os.ReadDir(dir); !storage.HasIdentity(names) { // Opening it would make it a new data directory.
		return cmp.Or(err, fmt.Errorf("%s is no data directory, or has lost its identity", dir))
	}
	// Nothing here waits for a write, so one that fails costs the backup nothing.
	store, err := storage.Open(storage.Options{Dir: dir, Post: func(done func()) { done() }, Fail: func(error) {}})
	if err != nil {
		return err
	}
	d.stores = append(d.stores, store)
	switch m := epochstore.ReadMap(store); {
	case m == nil:
		return fmt.Errorf("%s has no map of a cluster, so nothing says which of its records count", dir)
	case m.CheckVersion(api.NewestClusterVersion) != nil:
		return m.CheckVersion(api.NewestClusterVersion)
	case d.newest != nil && (m.Cluster != d.newest.Cluster || m.History() != d.newest.History()):
		return fmt.Errorf("%s is of another cluster or history than the directories before it", dir)
	case d.newest == nil || m.Version > d.newest.Version:
		d.newest = m
	}
	return nil
}

// Close ends the use of the Remains too.
func (d *Disks) Close() (err error) {
	for _, store := range d.stores {
		err = errors.Join(err, store.Close())
	}
	return err
}

func await[T any](start func(done func(T))) T {
	result := make(chan T, 1)
	start(func(value T) { result <- value })
	return <-result
}

// Remains returns all that the disks have together.
func (d *Disks) Remains() *Remains {
	r := &Remains{known: d.newest, unconfirmed: true}
	r.halfRestored = d.newest.IsBeingRestored()
	for i := 0; r.halfRestored && i < len(d.stores); i++ {
		if end := epochstore.EndOfRestore(d.stores[i]); end != nil {
			r.halfRestored, r.endedInDoubt = false, end.InDoubt
		}
	}
	if d.newest.TableRevision > 0 {
		r.namespaces = d.newest.Namespaces()
	}
	for id := range d.newest.Shards {
		r.shards = append(r.shards, d.shard(record.ShardID(id)))
	}
	return r
}

func (d *Disks) shard(id record.ShardID) shardRemains {
	info := d.newest.Shards[id]
	s, isReplica := shardRemains{floors: info.Floors()}, len(info.Open().Replicas) == 0
	var held []record.Stretch
	for _, store := range d.stores {
		saved := shardlog.ReadCheckpoint(await(func(done func([]byte)) { store.LoadCheckpoint(id, done) }), info)
		if saved.Next > s.saved.Next {
			s.saved = saved
		}
		_, named := info.Open().On(shardmap.NodeID(store.Identity().Node))
		held, isReplica = append(held, store.HeldFrom(id, 0)...), isReplica || named
	}
	slices.SortFunc(held, func(a, b record.Stretch) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Range.From, b.Range.From))
	})
	skips := d.newest.SkipsFromNowOn(info)
	s.unsureFrom = max(info.Open().Start, info.Committed(), s.saved.Next, min(d.heldByTwo(id), s.spanOf(info, info.Open().Epoch, held, skips).To))
	s.skipped = s.saved.Index.Epochs.Skips(record.Range{To: s.saved.Next})
	next := info.Base()
	// The map and the checkpoint know the epochs up to this one.
	last := max(info.Open().Epoch, s.saved.Index.Epochs.SegmentAt(shardmap.NoEnd).Epoch)
	for i, stretch := range held {
		counted := stretch.Range.Within(s.spanOf(info, stretch.Epoch, held[i:], skips))
		if stretch.Epoch > last && counted.From < counted.To {
			end := max(next, info.Open().Start, s.saved.Next)
			if skips && shardmap.EndBefore(last, stretch.Epoch, counted.From) == end {
				s.skipped = s.skipped.Add(record.Range{From: end, To: counted.From})
			}
			last = stretch.Epoch
		}
		for _, r := range info.Lost.Gaps(counted) {
			for next = max(next, r.From); next < r.To; {
				q := record.Query{Shard: id, Epoch: stretch.Epoch, Range: record.Range{From: next, To: min(next+1+(r.To-r.From)/backup.Rounds, r.To)}}
				s.pieces, next = append(s.pieces, piece{q.Range, func(take func(batch) error) error { return d.read(q, take) }}), q.Range.To
			}
		}
	}
	s.heedCommitNotes()
	if s.end = max(s.unsureFrom, next, info.Horizon); !isReplica {
		s.end++ // The open epoch may have any number of records, all of them elsewhere.
	}
	return s
}

// heldByTwo returns how far two replicas of a shard's open epoch have its records, which is what commits them.
func (d *Disks) heldByTwo(id record.ShardID) record.Offset {
	info := d.newest.Shards[id]
	var ends []record.Offset
	for _, replica := range info.Open().Replicas {
		if i := slices.IndexFunc(d.stores, func(store *storage.Store) bool { return shardmap.NodeID(store.Identity().Node) == replica.Node }); i >= 0 {
			ends = append(ends, d.stores[i].Held(id, info.Open().Epoch).End())
		}
	}
	if len(ends) < 2 || info.RebuiltIn == info.Open().Epoch {
		return 0
	}
	slices.Sort(ends)
	return ends[len(ends)-2]
}

// heedCommitNotes takes for sure what the unsure records themselves say was committed. A note speaks only for its own
// epoch: the map may not say where an earlier one ended, and a disk may have records of that from beyond its end.
func (s *shardRemains) heedCommitNotes() {
	var epoch record.Epoch
	var end, earlierEnd record.Offset // Of the records other than notes: all so far, and the earlier epochs'.
	for _, p := range s.pieces {
		if p.To <= s.unsureFrom {
			continue
		}
		_ = p.read(func(b batch) error { // The copy reports what can't be read.
			for _, e := range b.entries {
				if e.Epoch != epoch {
					epoch, earlierEnd = e.Epoch, end
				}
				if below := streams.CommittedBelow(e); below == 0 {
					end = e.Offset + 1
				} else if earlierEnd <= s.unsureFrom {
					s.unsureFrom = max(s.unsureFrom, below)
				}
			}
			return nil
		})
	}
}

// spanOf returns the offsets at which an epoch's records count. later has what the disks hold, from that epoch on.
// skips says that each epoch after the map's open one began with a skip.
func (s *shardRemains) spanOf(info *shardmap.Shard, epoch record.Epoch, later []record.Stretch, skips bool) record.Range {
	open := info.Open()
	if _, span, found := info.Segment(epoch); found && epoch < open.Epoch {
		return span
	}
	_, span, indexed := s.saved.Index.Epochs.Segment(epoch)
	switch {
	case epoch < open.Epoch:
		return span.Within(record.Range{To: min(s.saved.Next, info.Start())})
	case !indexed:
		span = record.Range{From: max(open.Start, s.saved.Next), To: shardmap.NoEnd}
		if s.saved.Index.Epochs.EndOf(epoch) < s.saved.Next {
			return record.Range{} // The checkpoint has passed it by.
		}
	}
	// The map may be stale. An epoch ends at the latest where a later one has records.
	for _, other := range later {
		if other.Epoch > epoch && skips {
			span.To = min(span.To, shardmap.EndBefore(epoch, other.Epoch, other.Range.From))
		} else if other.Epoch > epoch {
			span.To = min(span.To, other.Range.From)
		}
	}
	return span
}

// read goes from one disk to the next wherever one has damage.
func (d *Disks) read(q record.Query, take func(batch) error) error {
	q.MaxRecords, q.MaxBytes = math.MaxInt, history.PageBytes
	for i := 0; q.Range.From < q.Range.To; {
		if i == len(d.stores) {
			return errGone
		}
		page := await(func(done func(record.Page)) { d.stores[i].Read(q, done) })
		if i++; page.Next != q.Start() {
			if err := take(batch{entries: page.Entries}); err != nil {
				return err
			}
			q, i = q.Rest(page.Next), 0
		}
	}
	return nil
}
