package session

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A snapshot of many megabytes would make a turn long, and hold up the renewals behind it on its
// connection. So it goes a page at a time, as the connection has room, and other answers pass it.
// A session sends one at a time, so that its client holds at most one that is incomplete.

const (
	// bytesPerPageRecord turns Config.PageRecords into the size of a snapshot's page.
	bytesPerPageRecord = 128
	// maxUnpagedBytes is the largest snapshot for a client that takes no pages. A session with 64 MiB unread is closed.
	maxUnpagedBytes = 48 << 20
	// pieceBytes is what a transfer holds for each piece of its snapshot.
	pieceBytes = 16
)

// A transfer is a snapshot that a session has yet to send all of.
type transfer struct {
	*watch.Transfer
	taken time.Duration
}

func (t transfer) heldBytes() int { return waitingReadOverhead + pieceBytes*t.Pieces }

// transfers are one session's, oldest first.
type transfers struct {
	queue []transfer
	// movedAt is when a page was last sent, or the queue began.
	movedAt time.Duration
}

// SnapshotSender returns how to send the snapshots of a request, which may or may not take pages.
func (s *Session) SnapshotSender(pages bool) func(*watch.Transfer) {
	if pages {
		return s.sendPaged
	}
	return sendWhole
}

func sendWhole(t *watch.Transfer) {
	if t.Bytes > maxUnpagedBytes {
		t.Fail(api.Code_INVALID, "the list has over 48 MiB, and this release of the client can't take it in pages: upgrade it")
		return
	}
	t.Finish(watch.Whole(t.Snapshot), 0)
}

func (set *Set) pageBytes() int { return set.pageRecords * bytesPerPageRecord }

func (s *Session) sendPaged(what *watch.Transfer) {
	set := s.set
	if what.Bytes <= set.pageBytes() {
		sendWhole(what)
		return
	}
	t := transfer{what, set.host.Now()}
	if s.closed || !set.waitingReads.Take(s.tenant, t.heldBytes(), maxWaitingReadBytes) {
		t.Fail(api.Code_BUSY, tooManyWaiting)
		return
	}
	if len(s.transfers.queue) == 0 {
		s.transfers.movedAt = t.taken
	}
	s.transfers.queue = append(s.transfers.queue, t)
	s.listAsCongested()
}

// sendPage sends the next page of the oldest transfer, and reports whether there may be more to send now.
func (s *Session) sendPage() bool {
	if len(s.transfers.queue) == 0 {
		return false
	}
	switch t, now := s.transfers.queue[0], s.set.host.Now(); {
	case !t.Wanted():
		s.dropTransfer()
	case !s.Backlogged() && s.hasRoomForSnapshot():
		s.transfers.movedAt = now
		if page := t.Take(s.set.pageBytes()); t.More() {
			t.To.Send(&api.Response{Id: t.ID, More: true, Snapshot: page})
		} else {
			s.dropTransfer()
			t.Finish(page, host.Padded(s.set.host.Now()-t.taken))
		}
	case now-s.transfers.movedAt > timing.StalledTransfer: // It keeps registrations in memory that may have ended since.
		s.dropTransfer()
		t.Fail(api.Code_BUSY, "the connection had no room for the list's next page")
	default:
		return false
	}
	return true
}

func (s *Session) dropTransfer() {
	queue := s.transfers.queue
	s.set.waitingReads.Add(s.tenant, -queue[0].heldBytes())
	queue[0], s.transfers.queue = transfer{}, queue[1:]
}
