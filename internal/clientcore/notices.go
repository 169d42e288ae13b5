package clientcore

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// Nodes of two histories may be out of each other's reach, and both acknowledge writes. A session that has been
// answered by both carries notices between them, and the superseded one stops. The nodes check and decide
// everything (server/notices.go), so it works even where the session's token is denied.

const (
	// exchangeLegs brings each node an answer to its own challenge.
	exchangeLegs = 4
	// maxExchanges bounds those that begin in exchangeLasts. A node that stops tells its fellow members.
	maxExchanges = 3
)

// An exchange has a connection of its own for each leg, since a node closes that of a caller without a token.
type exchange struct {
	s     *Session
	addrs [2]string
	// legs counts those that have begun, and link is the last one's, or 0 once there is none.
	legs int
	link LinkID
	end  timer
}

// noteHistory takes the history that n has named in its first answer on a link.
func (s *Session) noteHistory(n *node, history uint64) {
	n.history = &history
	if s.closed || s.cluster == 0 {
		return
	}
	for _, other := range s.nodes {
		if other.history == nil || *other.history == history || len(s.exchanges) == maxExchanges {
			continue
		}
		if !other.link.joined() {
			other.history = nil // It may have stopped, or followed. Its next answer says.
		}
		x := &exchange{s: s, addrs: [2]string{n.addr, other.addr}}
		x.end.fire = x.forget
		s.exchanges = append(s.exchanges, x)
		s.timers.set(&x.end, s.world.Now()+exchangeLasts)
		x.carry(&api.NoticeExchange{Cluster: s.cluster})
	}
}

// CarriesNotices reports whether an exchange awaits an answer. None does for longer than exchangeLasts.
func (s *Session) CarriesNotices() bool {
	return slices.ContainsFunc(s.exchanges, func(x *exchange) bool { return x.link != 0 })
}

// carry ends the leg that is under way, and takes its answer to the other node, if there is one.
func (x *exchange) carry(answer *api.NoticeExchange) {
	s := x.s
	if x.link != 0 {
		s.world.Close(x.link)
		x.link = 0
	}
	if answer == nil || x.legs == exchangeLegs {
		return
	}
	s.lastLink++
	x.link = s.lastLink
	s.world.Dial(x.link, x.addrs[x.legs%2])
	s.world.Send(x.link, &api.Request{Id: 1, NoticeExchange: answer})
	x.legs++
}

func (x *exchange) forget() {
	s := x.s
	x.carry(nil)
	s.timers.stop(&x.end)
	s.exchanges = slices.DeleteFunc(s.exchanges, func(other *exchange) bool { return other == x })
}

// receiveExchange takes a response, and reports whether its link is an exchange's.
func (s *Session) receiveExchange(id LinkID, r *api.Response) bool {
	for _, x := range s.exchanges {
		if x.link != id {
			continue
		}
		if r.Id != 0 {
			x.carry(r.NoticeExchange)
		}
		return true
	}
	return false
}
