package shardlog

import (
	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/record"
)

// This file is a replica's side of an epoch change. Both requests may be
// repeated, and may come from several nodes at once.

// seal makes this node take, acknowledge and confirm nothing more in an epoch.
func (s *Shard) seal(epoch record.Epoch) { s.sealed = max(s.sealed, epoch) }

// onSeal answers with what this node has, once that is all synced. This is the
// only place where a tail is read, so a tail is never read before it is final.
func (s *Shard) onSeal(from peer.Sender, at peer.At) {
	s.seal(at.Epoch)
	s.log.sync(func() {
		answer := peer.Sealed{
			At:      at,
			Held:    s.log.Disk.Held(s.ID, at.Epoch),
			Commit:  s.log.Disk.Checkpointed(s.ID),
			Ready:   s.Ready(),
			Trusted: s.log.TrustDisk,
		}
		if s.member && at == s.at() {
			answer.Tail, answer.Commit = s.tail, max(answer.Commit, s.commit)
		}
		e := s.log.To(from.Addr, peer.Control)
		e.Sealed = append(e.Sealed, answer)
	})
}

// onCopy gets what this node lacks of a range, and answers once all of it is synced.
func (s *Shard) onCopy(from peer.Sender, c peer.Copy) {
	s.seal(c.At.Epoch)
	if !s.copying {
		s.copying = true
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
	s.bring(c.At.Epoch, gaps[0], func(_ record.Page, err error) {
		if s.copying = err == nil; s.copying {
			s.log.sync(func() { s.copy(from, c) })
		}
	})
}

// bring fetches the first page of a range and appends it to this node's disk.
func (s *Shard) bring(epoch record.Epoch, r record.Range, done func(record.Page, error)) {
	q := record.Query{Shard: s.ID, Epoch: epoch, Range: r, MaxRecords: s.log.PageRecords, MaxBytes: pageBytes}
	s.fetch(q, func(page record.Page, err error) {
		if err == nil {
			run := record.Run{Shard: s.ID, Epoch: epoch, First: r.From, Records: make([]record.Record, 0, len(page.Entries))}
			for _, e := range page.Entries {
				run.Records = append(run.Records, e.Record)
			}
			s.log.Disk.Append(run)
		}
		done(page, err)
	})
}
