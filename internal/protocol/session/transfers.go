package session

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flow"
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
	// asked is set while the next page waits for the node's budget. toldAt is when that began, or the client last heard of it.
	asked  bool
	toldAt time.Duration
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

// sendPage has the next page of the oldest transfer wait for the node's budget, if the connection has
// room. It reports whether that transfer has ended instead, so that the next may begin.
func (s *Session) sendPage() bool {
	if len(s.transfers.queue) == 0 {
		return false
	}
	switch t := s.transfers.queue[0]; {
	case s.transfers.asked:
		s.tellOfWaitingPage()
	case !t.Wanted():
		s.dropTransfer()
		return true
	case s.hasRoomForPage():
		s.transfers.asked, s.transfers.toldAt = true, s.set.host.Now()
		s.set.host.Bulk.Ask(flow.Flow{Kind: flow.Snapshots, Tenant: s.tenant}, s.set.pageBytes(), s.sendGrantedPage)
	case s.set.host.Now()-s.transfers.movedAt > timing.StalledTransfer: // It keeps registrations in memory that may have ended since.
		s.dropTransfer()
		t.Fail(api.Code_BUSY, "the connection had no room for the list's next page")
		return true
	}
	return false
}

// tellOfWaitingPage keeps the client from taking the wait for silence. It would subscribe again, and its pages so far would be thrown away.
func (s *Session) tellOfWaitingPage() {
	if now := s.set.host.Now(); now-s.transfers.toldAt >= api.ProgressInterval/2 {
		s.transfers.toldAt = now
		s.Send(&api.Response{Arriving: true})
	}
}

func (s *Session) hasRoomForPage() bool { return !s.Backlogged() && s.hasRoomForSnapshot() }

func (s *Session) sendGrantedPage(g flow.Grant) {
	s.transfers.asked = false
	s.transfers.movedAt = s.set.host.Now()
	if len(s.transfers.queue) == 0 || !s.transfers.queue[0].Wanted() || !s.hasRoomForPage() {
		g.DoneWithoutReading(0)
		return
	}
	t := s.transfers.queue[0]
	page := t.Take(g.Bytes)
	g.DoneWithoutReading(bytesIn(page))
	if t.More() {
		t.To.Send(&api.Response{Id: t.ID, More: true, Snapshot: page})
	} else {
		s.dropTransfer()
		t.Finish(page, host.Padded(s.set.host.Now()-t.taken))
	}
	for s.sendPage() {
	}
}

func (s *Session) dropTransfer() {
	queue := s.transfers.queue
	s.set.waitingReads.Add(s.tenant, -queue[0].heldBytes())
	queue[0], s.transfers.queue = transfer{}, queue[1:]
}
