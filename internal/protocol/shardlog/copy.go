package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A recovery's third step is to get the tail that it keeps onto two disks, since the
// close will commit it. A Copy may be repeated, and may come from several nodes at once.

// safe reports whether the loss of one disk would leave the whole tail.
func (r *recovery) safe() bool { return r.tail.From == r.tail.To || len(r.holders) >= 2 }

// sendCopies asks the epoch's own replicas first, since they lack the least.
func (s *Shard) sendCopies(now time.Duration) {
	r := s.recovery
	var targets []shardmap.NodeID
	for _, replica := range s.segment.Replicas {
		if s.log.detector.View().Reachable(replica.Node) {
			targets = append(targets, replica.Node)
		}
	}
	if len(targets) < 2 || now > r.decidedAt {
		// A plan may name only nodes that are gone, and the tail would then never get its second copy.
		for _, replica := range s.bestReplicas() {
			targets = append(targets, replica.Node)
		}
	}
	lone := s.log.Map.ClusterVersion() >= api.ClusterVersion4 && s.endsWithLoneRecord()
	for i, node := range targets {
		if !slices.Contains(r.holders, node) && !slices.Contains(targets[:i], node) {
			e := s.log.ToNode(node, peer.Control)
			e.Copies = append(e.Copies, peer.Copy{At: s.at(), Range: r.tail, Lone: lone})
		}
	}
}

// onCopy gets what this node lacks of a range, and answers once all of it is synced.
func (s *Shard) onCopy(from peer.Sender, c peer.Copy) {
	s.seal(c.At.Epoch)
	if s.copying {
		return
	}
	s.copying = true
	if s.isReplica && c.At == s.at() && s.synced == s.tail {
		s.copy(from, c) // It has nothing of this epoch queued, so a sync would only wait for other shards.
	} else {
		s.log.sync(func() { s.copy(from, c) })
	}
}

func (s *Shard) copy(from peer.Sender, c peer.Copy) {
	gaps := s.log.Disk.Held(s.ID, c.At.Epoch).Gaps(c.Range)
	if len(gaps) == 0 {
		s.copying = false
		e := s.log.To(from.Addr, peer.Control)
		e.Copied = append(e.Copied, c)
		return
	}
	if s.storeSharedTail(c.At, gaps[0]) {
		s.log.sync(func() { s.copy(from, c) })
		return
	}
	if s.mustNoteCopy(c) {
		s.copying = false
		s.log.store.NoteCopy(s.ID, c.At.Epoch, func() {
			s.notedCopy = c.At.Epoch
			s.onCopy(from, c)
		})
		return
	}
	s.bring(c.At.Epoch, gaps[0], func(_ record.Page, err error) {
		if s.copying = err == nil; s.copying {
			s.log.sync(func() { s.copy(from, c) })
		}
	})
}

// mustNoteCopy reports whether a follower is about to fetch a last record that perhaps only the writer has. A later
// recovery would otherwise take that record for one that may have been committed: see endsWithLoneRecord.
func (s *Shard) mustNoteCopy(c peer.Copy) bool {
	_, named := s.segment.On(s.log.ID())
	mayFollow := c.At.Epoch > s.segment.Epoch || c.At == s.at() && named && s.segment.Writer().Node != s.log.ID()
	return c.Lone && mayFollow && s.notedCopy != c.At.Epoch && s.log.Disk.Held(s.ID, c.At.Epoch).End() < c.Range.To && s.log.store.MayAccept()
}

func (s *Shard) onCopied(from peer.Sender, c peer.Copy) {
	if r := s.recovery; r != nil && r.decidedAt != 0 && c.At == s.at() && c.Range == r.tail {
		s.addHolder(from.Node)
	}
}

func (s *Shard) addHolder(node shardmap.NodeID) {
	if r := s.recovery; !r.safe() && !slices.Contains(r.holders, node) {
		if r.holders = append(r.holders, node); r.safe() {
			s.press(s.log.Now())
		}
	}
}

// bring fetches the first page of a range and appends it to this node's disk.
func (s *Shard) bring(epoch record.Epoch, r record.Range, done func(record.Page, error)) {
	q := record.Query{Shard: s.ID, Epoch: epoch, Range: r, MaxRecords: s.log.PageRecords, MaxBytes: history.PageBytes}
	s.History.FetchMissing(q, func(page record.Page, err error) {
		if err == nil {
			run := record.Run{Shard: s.ID, Epoch: epoch, First: r.From, Records: make([]record.Record, 0, len(page.Entries))}
			for _, e := range page.Entries {
				run.Records = append(run.Records, e.Record)
			}
			s.log.Disk.Append(run)
			s.keepCopied(run)
		}
		done(page, err)
	})
}

// keepCopied adds a copied run to the window, so that the next epoch need not read it back from the disk before it serves.
func (s *Shard) keepCopied(run record.Run) {
	if s.isReplica && run.Epoch == s.segment.Epoch && run.First == s.window.end() {
		s.window.add(run.Epoch, run.Records)
	}
}
