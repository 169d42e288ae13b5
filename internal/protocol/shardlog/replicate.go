package shardlog

import (
	"math"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file gets new records to the disk and to the followers. Nothing here waits
// for the writer's own sync: the three copies are made side by side.

// sendBytes is about the most that one shard sends a follower in one flush.
const sendBytes = 1 << 20

type follower struct {
	shardmap.Replica
	// sent and synced are its tails, and told is the commit that it was sent.
	sent, synced, told record.Offset
	// inFlight is its part of the lane's window, and waiting is set while it is in line for more.
	lane     *lane
	inFlight int
	waiting  bool
	// polled is the writer's tail as of the last sweep.
	polled record.Offset
	// stalledSweeps counts the sweeps in a row in which it had records to acknowledge, and didn't.
	stalledSweeps int
	// idle is set if the last review, at notedAt, found that it is not taking records. absence
	// is the time that it has taken none, less what it has made up for.
	idle             bool
	absence, notedAt time.Duration
	// rewound allows one rewind a sweep, however many gaps are reported.
	rewound bool
	// leftBehind means that it lacks records which have left the window. It
	// starts again in the next epoch, and repair fills the gap.
	leftBehind bool
	// ready and saved are from its last ReadIndexAck.
	ready bool
	saved record.Offset
}

// noteAbsence accounts for the time since the last review. Many short absences add up to a long one.
func (f *follower) noteAbsence(now time.Duration) {
	const presentPerAbsent = 3
	if f.idle {
		f.absence = min(f.absence+now-f.notedAt, timing.LatestReplacement)
	} else {
		f.absence = max(f.absence-(now-f.notedAt)/presentPerAbsent, 0)
	}
	f.notedAt = now
}

// leaveBehind gives up on the follower for this epoch. It is sent nothing more, so it can't stall.
func (f *follower) leaveBehind() {
	f.writeOff(f.inFlight)
	f.leftBehind, f.stalledSweeps = true, 0
}

// isStalled reports whether a follower has acknowledged nothing for long, though it was sent
// records. On an overloaded cluster, long is as long as the detector's timeout says.
func (s *Shard) isStalled(f follower) bool {
	return time.Duration(f.stalledSweeps)*timing.Sweep >= max(timing.StuckAfter, 2*s.log.detector.Timeout())
}

// isTaking reports whether a follower can be expected to acknowledge the next record.
func (s *Shard) isTaking(f follower) bool {
	m := s.log.detector.View().Member(f.Node)
	// A disk that is only far too slow still commits, which counts when no other node can.
	stuck := m.Said.Stuck || m.IsRelievedAs(health.Stuck)
	return m.Reachable && m.Boot == f.Boot && !stuck && !f.leftBehind && !s.isStalled(f)
}

// InSync returns this writer, and the followers that are taking its records.
func (s *Shard) InSync() []shardmap.NodeID {
	nodes := []shardmap.NodeID{s.log.ID()}
	for _, f := range s.writer.followers {
		if !f.idle {
			nodes = append(nodes, f.Node)
		}
	}
	return nodes
}

// follower returns the follower that sent a message about at, if this node is that epoch's writer.
func (s *Shard) follower(from peer.Sender, at peer.At) *follower {
	if s.writer == nil || at != s.at() {
		return nil
	}
	for i := range s.writer.followers {
		if f := &s.writer.followers[i]; f.Replica == from.Replica() {
			return f
		}
	}
	return nil
}

// A storedTail is how far a shard's epoch had been given to the disk when a sync began.
type storedTail struct {
	shard *Shard
	epoch record.Epoch
	tail  record.Offset
}

// storeAndSend gives the disk every shard's new records, for one group commit. A
// writer sends them to its followers meanwhile.
func (l *Log) storeAndSend() {
	var commit pendingSync
	l.prefetchStoring()
	l.dirty.drain(func(s *Shard) {
		if !s.open() {
			return
		}
		if s.tail < s.storable() {
			commit.bytes += s.store()
			commit.tails++
			l.stored.Push(storedTail{s, s.segment.Epoch, s.tail})
		}
		if s.writer != nil {
			s.replicate()
		}
		s.checkInvariants()
	})
	l.sendWaiting()
	if commit.tails > 0 {
		l.unsyncedBytes += commit.bytes
		l.startSync(commit)
	}
}

func (l *Log) finishGroupCommit(commit pendingSync) {
	l.detector.NoteSync(commit.began)
	l.unsyncedBytes -= commit.bytes
	l.prefetchSynced(commit.tails)
	for range commit.tails {
		stored := l.stored.Pop()
		stored.shard.onSynced(stored.epoch, stored.tail)
	}
}

// storable returns how far the window may go to the disk, and so to the followers. A writer's whole writes must end
// below the start of the next epoch, which is at least a skip beyond its commit point (shardmap/skips.go).
func (s *Shard) storable() record.Offset {
	end := s.commit + shardmap.EpochSkip - 1
	if s.writer == nil || s.window.end() <= end {
		return s.window.end()
	}
	for end > s.tail && s.window.slot(end-1).record.More() {
		end--
	}
	return end
}

// store gives the disk the storable records that it has not been given, and returns their size.
func (s *Shard) store() (bytes int) {
	end := s.storable()
	records, bytes := s.window.appendRecords(s.log.scratch, s.tail, end, math.MaxInt)
	if len(records) > 0 {
		s.stampRecords(stamp.Stored, s.tail, end)
		s.log.Disk.Append(record.Run{Shard: s.ID, Epoch: s.segment.Epoch, First: s.tail, Records: records})
		s.tail = end
	}
	s.log.keepScratch(records)
	return bytes
}

func (l *Log) keepScratch(used []record.Record) {
	clear(used)
	l.scratch = used[:0]
}

// replicate sends each follower what it has not been sent, as far as its lane has room.
func (s *Shard) replicate() {
	for i := range s.writer.followers {
		if f := &s.writer.followers[i]; f.sent < s.tail {
			s.sendInTurn(f)
		}
	}
}

// sendRecords sends at least one whole write. A follower that has stalled is only polled, since
// its bytes no longer count towards the window.
func (s *Shard) sendRecords(f *follower) {
	if !s.canSend(f) || (f.synced < f.sent && s.isStalled(*f)) {
		return
	}
	records, bytes := s.window.appendRecords(s.log.scratch, f.sent, s.tail, min(f.lane.window.Room(), sendBytes))
	f.inFlight += bytes
	f.lane.window.InFlight += bytes
	s.send(f, records, false)
	s.log.keepScratch(records)
	if f.sent < s.tail {
		s.log.dirty.add(s)
	}
}

// canSend reports whether the follower's next record is still in the window. If not, it is left behind.
func (s *Shard) canSend(f *follower) bool {
	if f.sent < s.window.start {
		f.leaveBehind()
	}
	return !f.leftBehind
}

// send tells a follower the commit, with its next records or with none.
func (s *Shard) send(f *follower, records []record.Record, poll bool) {
	run := record.Run{Shard: s.ID, Epoch: s.segment.Epoch, First: f.sent, Records: records}
	s.log.ToNode(f.Node, peer.Replication).AddReplicate(peer.Replicate{Run: run, Commit: s.commit, Poll: poll})
	f.sent, f.told = run.End(), s.commit
}

// pollFollowers asks after records that have gone a whole sweep unacknowledged.
func (s *Shard) pollFollowers() {
	if !s.Serving() {
		return
	}
	for i := range s.writer.followers {
		f := &s.writer.followers[i]
		if f.synced < f.polled && s.canSend(f) {
			f.stalledSweeps++
			s.send(f, nil, true)
		}
		if s.isStalled(*f) {
			f.writeOff(f.inFlight) // Or one shard that the follower refuses would block the lane for all.
		}
		f.polled, f.rewound = s.tail, false
	}
}
