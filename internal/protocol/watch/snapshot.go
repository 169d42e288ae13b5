package watch

import (
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Snapshot is some state as it was at one offset, whatever happens to it later. Its pieces are
// encoded only as they are sent, so taking a large one doesn't make a turn long.
type Snapshot struct {
	// Bytes is about the size of all the pieces.
	Pieces, Bytes int
	// Encode returns a piece, which nobody may modify. One that is nil is left out.
	Encode func(piece int) []byte

	taken int
}

// Encoded returns a snapshot of pieces that are encoded already.
func Encoded(pieces [][]byte) Snapshot {
	s := Snapshot{Pieces: len(pieces), Encode: func(i int) []byte { return pieces[i] }}
	for i, piece := range pieces {
		if s.Bytes += len(piece); piece == nil {
			pieces[i] = []byte{}
		}
	}
	return s
}

// Take returns the next pieces, until they have so many bytes.
func (s *Snapshot) Take(bytes int) (pieces [][]byte) {
	const typical = 16
	pieces = make([][]byte, 0, min(s.Pieces-s.taken, typical))
	for ; s.More() && bytes > 0; s.taken++ {
		if piece := s.Encode(s.taken); piece != nil {
			pieces, bytes = append(pieces, piece), bytes-len(piece)
		}
	}
	return pieces
}

// More reports whether some pieces have not been taken.
func (s *Snapshot) More() bool { return s.taken < s.Pieces }

// Whole returns all of a snapshot's pieces.
func Whole(s Snapshot) [][]byte { return s.Take(math.MaxInt) }

// A Transfer is a snapshot on its way to a client, as api.Response.More describes it.
type Transfer struct {
	Snapshot
	// To gets all the pages but the last, with this ID.
	To Conn
	ID uint64
	// Wanted is asked before each page. Once it says no, nothing more is called.
	Wanted func() bool
	// Finish sends the answer that has the last page. aged bounds how much staler the snapshot has grown.
	Finish func(last [][]byte, aged time.Duration)
	// Fail is called instead if the transfer is given up.
	Fail func(code api.Code, message string)
}

// Aged returns a staleness in microseconds as it is some time later.
func Aged(stalenessUs uint64, by time.Duration) uint64 {
	if by == 0 {
		return stalenessUs
	}
	return min(stalenessUs+api.Micros(by), api.UnknownStaleness)
}

// restart tells the subscriber that its history begins again: with the present
// state for the registry, and at next for events.
func (s *Subscription) restart(why api.Restart, next record.Offset) {
	log := s.hub.log
	if s.next = next; !s.hasState() {
		s.conn.Send(s.restarted(why, nil))
		return
	}
	s.next = log.Applied()
	snapshot := log.Snapshot(s.filter)
	if s.SendPaged == nil {
		s.conn.Send(s.restarted(why, Whole(snapshot)))
		return
	}
	staleness, held := api.Micros(log.Staleness()), log.ExpiryHeldFor(s.filter)
	s.transferring = true
	s.SendPaged(&Transfer{
		Snapshot: snapshot, To: s.conn, ID: s.id,
		Wanted: func() bool { return !s.over() },
		Fail:   func(code api.Code, message string) { s.end(&api.Response{Code: code, Message: message}) },
		Finish: func(last [][]byte, aged time.Duration) {
			if s.transferring = false; s.hub.MissedNothing(s.filter, s.next) {
				s.next = log.Applied()
			}
			answer := s.restarted(why, last)
			if !s.live() {
				answer.StalenessUs = Aged(staleness, aged)
				answer.SetExpiryHeld(held)
			}
			s.conn.Send(answer)
			s.hub.watches.schedule(s)
		},
	})
}

// restarted makes the subscription live if its cursor is current, and returns the answer that begins its history there.
func (s *Subscription) restarted(why api.Restart, snapshot [][]byte) *api.Response {
	if s.next == s.hub.log.Applied() {
		s.goLive()
	}
	answer := s.position()
	answer.Restart, answer.Snapshot, answer.Horizon = why, snapshot, uint64(s.hub.log.Horizon())
	return answer
}
